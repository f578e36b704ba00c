package rpc

import "encoding/binary"

// Skimmer reads a request for which there is no room as that comes, and keeps a few
// kilobytes of it at most. It runs under its connection's lock, so it must be quick.
type Skimmer interface {
	Skim(piece []byte)
	// Gist is asked for once the whole request has come. Nil means that nothing can be told.
	Gist() []byte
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

// gist ends the skimming. It returns nil unless that has seen exactly one plain message.
func (call *Call) gist() []byte {
	s := call.skimming
	if call.skimming, call.Skimmed = nil, true; s.skimmer == nil || s.missing() != 0 || s.prefix[0] != 0 {
		return nil
	}
	return s.skimmer.Gist()
}
