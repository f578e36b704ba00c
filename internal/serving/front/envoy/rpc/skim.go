package rpc

import "encoding/binary"

// Skimmer reads a request for which there is no room as that comes, and keeps about
// CallBytes of it at most. It runs under its connection's lock, so it must be quick.
type Skimmer interface {
	Skim(piece []byte)
}

// skimming takes a message's prefix off for a Skimmer, and checks its length.
type skimming struct {
	skimmer Skimmer // may be nil
	prefix  [prefixBytes]byte
	got     int64
}

func (s *skimming) add(data []byte) {
	if s.got < prefixBytes {
		n := copy(s.prefix[s.got:], data)
		s.got, data = s.got+int64(n), data[n:]
	}
	if s.got += int64(len(data)); s.skimmer != nil {
		s.skimmer.Skim(data)
	}
}

// missing is how much of the message has yet to come. It is negative if more has come than was promised.
func (s *skimming) missing() int64 {
	return prefixBytes + int64(binary.BigEndian.Uint32(s.prefix[1:])) - s.got
}

// skim takes the next part of a request that is not kept.
func (call *Call) skim(data []byte) {
	if call.skimming == nil {
		call.skimming = new(skimming)
		if newSkimmer := call.conn.newSkimmer; newSkimmer != nil {
			call.skimming.skimmer = newSkimmer()
		}
	}
	call.skimming.add(data)
}

// endSkimming sets Skimmed, if exactly one plain message has come.
func (call *Call) endSkimming() {
	s := call.skimming
	if call.skimming = nil; s.missing() == 0 && s.prefix[0] == 0 {
		call.Skimmed = s.skimmer
	}
}
