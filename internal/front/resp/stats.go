package resp

import "sync/atomic"

// Stats are a server's gauges, and its counts since it started.
type Stats struct {
	Connections int   `json:"connections"`
	BufferBytes int64 `json:"buffer_bytes"`

	Accepted uint64 `json:"accepted"`
	// Rejected connections came when there were MaxConnections already.
	Rejected      uint64 `json:"rejected"`
	ClosedIdle    uint64 `json:"closed_idle"`
	ClosedStalled uint64 `json:"closed_stalled"`

	Commands uint64 `json:"commands"`
	// Held commands waited for an earlier one on the same key.
	Held uint64 `json:"held"`
	// Refused commands got an error without reaching the backend. Denied ones
	// are the part of them that lacked a credential or a permission.
	Refused        uint64 `json:"refused"`
	Denied         uint64 `json:"denied"`
	AuthFailures   uint64 `json:"auth_failures"`
	ProtocolErrors uint64 `json:"protocol_errors"`
}

type counters struct {
	accepted, rejected, closedIdle, closedStalled atomic.Uint64
	commands, held, refused, denied               atomic.Uint64
	authFailures, protocolErrors                  atomic.Uint64
}

// Stats is cheap, and safe to call at any time.
func (s *Server) Stats() Stats {
	s.mu.Lock()
	connections := len(s.conns)
	s.mu.Unlock()
	return Stats{
		Connections:    connections,
		BufferBytes:    s.bufferBytes.Load(),
		Accepted:       s.count.accepted.Load(),
		Rejected:       s.count.rejected.Load(),
		ClosedIdle:     s.count.closedIdle.Load(),
		ClosedStalled:  s.count.closedStalled.Load(),
		Commands:       s.count.commands.Load(),
		Held:           s.count.held.Load(),
		Refused:        s.count.refused.Load(),
		Denied:         s.count.denied.Load(),
		AuthFailures:   s.count.authFailures.Load(),
		ProtocolErrors: s.count.protocolErrors.Load(),
	}
}
