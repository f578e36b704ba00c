package driver

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
)

func (s *Server) hearScript(from int, m *frames.ScriptMessage) {
	if from >= paxos.MaxReplicas {
		return
	}
	if m.Receipt {
		s.scripts.Confirm(from, m.Number)
		return
	}
	if s.takeScript != nil {
		s.takeScript(m.News)
	}
	if transport := s.transport.Load(); transport != nil {
		transport.Send(from, s.scriptFrame(frames.ScriptMessage{Number: m.Number, Receipt: true}))
	}
}

// scriptFrame names no cluster, since a script is the same in all.
func (s *Server) scriptFrame(m frames.ScriptMessage) []byte {
	w := frames.AppendHeader(nil, frames.KindScript, lineage.Name{}, max(s.settings.Formats.Oldest, s.settings.Handover.Format.Get()), 0)
	m.Write(&w)
	return w
}
