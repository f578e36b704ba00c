package workload

// taggingBytes are the braces, and a digit that tells a customer's keys apart.
const taggingBytes = 3

// TagKeys makes the workload one that groups can serve. Every key keeps its popularity as the first of a request,
// and its length if that has room for a tag. A limit that all share is a customer by itself, and so has commands of its own.
func (s *Spec) TagKeys() {
	for i := range s.Streams {
		stream := &s.Streams[i]
		stream.Tagged = true
		stream.KeyBytes = max(stream.KeyBytes, len(stream.Prefix)+stream.suffixBytes())
		stream.Keys -= stream.Keys % stream.customerKeys()
	}
}

func (s *Stream) suffixBytes() int { return keySuffixBytes + taggingBytes*int(bit(s.Tagged)) }

// together reports whether each key has fixed partners in TH.ALL.
func (s *Stream) together() bool { return s.AllTogether || s.Tagged && s.has("all") }

func (s *Stream) customerKeys() int {
	if s.together() {
		return s.allKeys()
	}
	return 1
}

// appendTagged ends a key with the number of its customer's first key in braces, and its place after that one.
func (p *plan) appendTagged(out []byte, number uint64, index uint32) []byte {
	if p.checks != nil {
		return p.appendCheckTagged(out, index)
	}
	place := uint64(index) % p.perCustomer
	out = appendBase32(append(out, '{'), number-place, generationDigits+indexDigits)
	return appendBase32(append(out, '}'), place, 1)
}
