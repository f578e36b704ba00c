package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/lineage"
	"github.com/tallyhouse/tallyhouse/internal/submit"
	"github.com/tallyhouse/tallyhouse/internal/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// Replicas tell each other of the scripts that clients load: see script.Library.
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

// scriptExchange has one piece of news on its way at a time, so that a flood cannot crowd the links.
type scriptExchange struct {
	turns  *share.Turns
	hear   func(submit.ScriptNews)
	number uint64
	// receipts has the number of each peer's latest, and received is signalled for each.
	receipts []atomic.Uint64
	received chan struct{}
}

func newScriptExchange(c Config) *scriptExchange {
	return &scriptExchange{turns: share.NewTurns(1), hear: c.HearScript, receipts: make([]atomic.Uint64, len(c.Peers)), received: make(chan struct{}, 1)}
}

// SpreadScript returns once the peers have the news. It does not wait for one that
// has yet to confirm the last, so a peer that is down delays only one caller.
func (s *Server) SpreadScript(ctx context.Context, news submit.ScriptNews) {
	x := s.scripts
	if !x.turns.Take(news.User, ctx.Done()) {
		return
	}
	defer x.turns.Release()
	x.number++
	frame := s.scriptFrame(scriptMessage{number: x.number, news: news})
	var awaited []int
	for peer := range x.receipts {
		if peer == s.settings.Protocol.ID || s.env.BulkBytes(peer) > command.MaxCommandBytes {
			continue
		}
		if x.receipts[peer].Load() == x.number-1 {
			awaited = append(awaited, peer)
		}
		s.env.Send(peer, frame, true)
	}
	x.await(awaited)
}

func (x *scriptExchange) await(peers []int) {
	late := time.After(timeouts.SpreadScript)
	for _, peer := range peers {
		for x.receipts[peer].Load() != x.number {
			select {
			case <-x.received:
			case <-late:
				return
			}
		}
	}
}

func (s *Server) hearScript(from int, m *scriptMessage) {
	x := s.scripts
	if m.receipt {
		x.receipts[from].Store(m.number)
		select {
		case x.received <- struct{}{}:
		default:
		}
		return
	}
	if x.hear != nil {
		x.hear(m.news)
	}
	if transport := s.transport.Load(); transport != nil {
		transport.Send(from, s.scriptFrame(scriptMessage{number: m.number, receipt: true}))
	}
}

// scriptFrame names no cluster, since a script is the same in all.
func (s *Server) scriptFrame(m scriptMessage) []byte {
	w := appendHeader(nil, kindScript, lineage.Name{}, max(s.settings.Formats.Oldest, s.settings.Handover.format.Get()))
	m.write(&w)
	return w
}
