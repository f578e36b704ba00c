package frames

import (
	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Replicas tell each other of the scripts that clients load: see package library.
// That changes no state, so it passes the Node by.

// ScriptMessage is news, or else the receipt for the news of that number.
type ScriptMessage struct {
	Number  uint64
	Receipt bool
	News    submit.ScriptNews
}

func (m *ScriptMessage) Write(w *wire.Writer) {
	w.Uint(m.Number)
	w.Bool(m.Receipt)
	w.Bool(m.News.Flush)
	w.Bytes([]byte(m.News.User))
	w.Bytes(m.News.Source)
}

func readScriptMessage(r *wire.Reader) *ScriptMessage {
	m := &ScriptMessage{Number: r.Uint(), Receipt: r.Bool()}
	m.News = submit.ScriptNews{Flush: r.Bool(), User: string(r.Bytes()), Source: r.Bytes()}
	r.Require(len(m.News.Source) <= command.MaxCommandBytes)
	return m
}
