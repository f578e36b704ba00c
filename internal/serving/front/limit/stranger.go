package limit

import (
	"net"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
)

// loginBytes is enough for a TLS handshake and a login. A connection's place
// pays for that, so a crowd that only logs in is never evicted for its memory.
const loginBytes = 8 << 10

// maxKeptBytes is the most that TLS and HPACK together keep of what they have read.
const maxKeptBytes = TLSBytes + 32<<10

// Stranger pays for the buffers of a RESP or gRPC connection that has shown no
// credential. They come from a room of their own, and never from the users' Pool.
// It is not safe for concurrent use.
type Stranger struct {
	claim *share.Claim
	held  int
}

// NewStranger closes socket if the stranger is evicted.
func NewStranger(buffers *share.Room, socket net.Conn) *Stranger {
	// A close waits for the socket's reader, which may be evicting us in turn.
	return &Stranger{claim: buffers.Claim(socket.RemoteAddr(), func() { go socket.Close() })}
}

// Pay covers the connection's buffers, and what TLS may have kept of the bytes
// read so far. If it reports false, the connection must end.
func (s *Stranger) Pay(bufferBytes int, readBytes int64) bool {
	due := max(0, bufferBytes+int(min(2*readBytes, maxKeptBytes))-loginBytes)
	if due != s.held && !s.claim.Hold(due) {
		return false
	}
	s.held = due
	return true
}

// Leave gives everything back, at a login or at the connection's end.
func (s *Stranger) Leave() { s.claim.Close() }
