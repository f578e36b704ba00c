package uplink

import (
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var replyDraining = command.AppendError(nil, command.CodeLoading, "shutting down; the command did not run")

// source is one conversation with the uplink.
type source struct {
	uplink  *Uplink
	closed  atomic.Bool
	deliver func(replies submit.Pack)
	queue   route.Source // the loop's
}

// Open starts a conversation. deliver is called from the uplink's one loop, so
// every other source waits for it.
func (u *Uplink) Open(deliver func(replies submit.Pack)) submit.Source {
	s := &source{uplink: u, deliver: deliver}
	s.queue.Deliver = s.answer
	return s
}

func (s *source) Submit(commands submit.Pack, terms submit.Terms) {
	if terms.At.IsZero() {
		terms.At = time.Now()
	}
	if terms.Epoch = s.uplink.state.Start; !s.uplink.inbox.submit(terms.At.Sub(terms.Epoch), s, commands, &terms) {
		s.refuse(commands)
	}
}

func (s *source) refuse(commands submit.Pack) {
	if len(commands) > 0 {
		s.answer(commands.Rewritten(func(uint64, []byte) []byte { return replyDraining }))
	}
}

func (s *source) Overloaded(within time.Duration) bool {
	u := s.uplink
	return s.queue.Overloaded(u.view.Load(), within, func() bool { return u.inbox.lag(u.state.Elapsed()) > 0 })
}

func (s *source) Queued() time.Duration { return s.queue.Queued(s.uplink.view.Load()) }

func (s *source) Close() {
	if !s.closed.Swap(true) {
		s.uplink.inbox.leave(func(time.Duration) { s.uplink.state.Router.Close(&s.queue) })
	}
}

func (s *source) answer(replies submit.Pack) {
	if !s.closed.Load() {
		s.deliver(replies)
	}
}
