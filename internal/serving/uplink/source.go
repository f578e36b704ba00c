package uplink

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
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
	// delivering keeps the loop's deliveries apart from Submit's own.
	delivering sync.Mutex
	// refused counts the commands that the loop has not heard of. Only Submit uses it.
	refused int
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
	terms.Epoch = s.uplink.state.Start
	now := terms.At.Sub(terms.Epoch)
	if s.uplink.inbox.lag(now) > 0 && !terms.Patient {
		commands = s.shed(commands)
		if len(commands) == 0 {
			s.refused += terms.Refused
			return
		}
	}
	terms.Refused += s.refused
	s.refused = 0
	if !s.uplink.inbox.submit(now, s, commands, &terms) {
		s.refuse(commands)
	}
}

// shed refuses the commands for groups in which the user is overloaded, and returns the others. It is for when the loop is
// behind, which one thread soon is if several give it more than it can refuse. Every group and every user would then be late.
func (s *source) shed(commands submit.Pack) (kept submit.Pack) {
	view := s.uplink.view.Load()
	var refusals submit.Pack
	kept = commands.Rewritten(func(tag uint64, cmd []byte) []byte {
		if !s.queue.OverloadedFor(view, cmd, timeouts.StillOverloaded) {
			return cmd
		}
		refusals = refusals.Append(tag, admit.Overloaded)
		s.refused++
		return nil
	})
	if len(refusals) > 0 {
		s.answer(refusals)
	}
	return kept
}

func (s *source) refuse(commands submit.Pack) {
	if len(commands) > 0 {
		s.answer(commands.Rewritten(func(uint64, []byte) []byte { return replyDraining }))
	}
}

// Overloaded goes by one group if the caller's input has gathered for long. Its thread then has no time to
// tell one group's commands from another's, and all of them would wait in the sockets, for ever longer.
func (s *source) Overloaded(within time.Duration) bool {
	view := s.uplink.view.Load()
	if within > timeouts.LoopBehind {
		return s.queue.OverloadedAnywhere(view, within)
	}
	return s.queue.Overloaded(view, within)
}

func (s *source) Queued() time.Duration { return s.queue.Queued(s.uplink.view.Load()) }

func (s *source) Close() {
	if !s.closed.Swap(true) {
		s.uplink.inbox.leave(func(time.Duration) { s.uplink.state.Router.Close(&s.queue) })
	}
}

func (s *source) answer(replies submit.Pack) {
	s.delivering.Lock()
	defer s.delivering.Unlock()
	if !s.closed.Load() {
		s.deliver(replies)
	}
}
