package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Replicas tell each other of the scripts that clients load: see package library.
// That changes no state, so it passes the Node by.

// scriptMessage is news, or else the receipt for the news of that number.
type scriptMessage struct {
	number  uint64
	receipt bool
	news    submit.ScriptNews
}

func (m *scriptMessage) write(w *wire.Writer) {
	w.Uint(m.number)
	w.Bool(m.receipt)
	w.Bool(m.news.Flush)
	w.Bytes([]byte(m.news.User))
	w.Bytes(m.news.Source)
}

func readScriptMessage(r *wire.Reader) *scriptMessage {
	m := &scriptMessage{number: r.Uint(), receipt: r.Bool()}
	m.news = submit.ScriptNews{Flush: r.Bool(), User: string(r.Bytes()), Source: r.Bytes()}
	r.Require(len(m.news.Source) <= command.MaxCommandBytes)
	return m
}

func (s *Server) hearScript(from int, m *scriptMessage) {
	if from >= paxos.MaxReplicas {
		return
	}
	if m.receipt {
		s.scripts.Confirm(from, m.number)
		return
	}
	if s.takeScript != nil {
		s.takeScript(m.news)
	}
	if transport := s.transport.Load(); transport != nil {
		transport.Send(from, s.scriptFrame(scriptMessage{number: m.number, receipt: true}))
	}
}

// scriptFrame names no cluster, since a script is the same in all.
func (s *Server) scriptFrame(m scriptMessage) []byte {
	w := appendHeader(nil, kindScript, lineage.Name{}, max(s.settings.Formats.Oldest, s.settings.Handover.format.Get()), 0)
	m.write(&w)
	return w
}
