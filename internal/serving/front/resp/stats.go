package resp

import "sync/atomic"

// Stats are a server's gauges, and its counts since it started.
type Stats struct {
	Connections int
	BufferBytes int64

	Accepted uint64
	// Rejected connections came when there were MaxConnections already.
	Rejected      uint64
	ClosedIdle    uint64
	ClosedStalled uint64

	Commands uint64
	// Held commands waited for an earlier one of their connection.
	Held uint64
	// Refused commands got an error without reaching the backend.
	Refused        uint64
	AuthFailures   uint64
	ProtocolErrors uint64
}

type counters struct {
	accepted, rejected, closedIdle, closedStalled atomic.Uint64
	commands, held, refused                       atomic.Uint64
	authFailures, protocolErrors                  atomic.Uint64
}

// Stats is cheap, and safe to call at any time.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	connections := len(s.conns)
	s.mu.Unlock()
	return Stats{
		Connections:    connections,
		BufferBytes:    int64(s.config.Buffers.Taken()),
		Accepted:       s.count.accepted.Load(),
		Rejected:       s.count.rejected.Load(),
		ClosedIdle:     s.count.closedIdle.Load(),
		ClosedStalled:  s.count.closedStalled.Load(),
		Commands:       s.count.commands.Load(),
		Held:           s.count.held.Load(),
		Refused:        s.count.refused.Load(),
		AuthFailures:   s.count.authFailures.Load(),
		ProtocolErrors: s.count.protocolErrors.Load(),
	}
}
