package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// An errand is a command that the Router sends to one group itself, as a step of something longer.

// sequel is what follows. It runs in Flush, outside the turn of any session client.
type sequel func(now time.Duration)

// ask sends a command, and has then called with its reply.
func (r *Router) ask(now time.Duration, g *Group, terms submit.Terms, cmd command.Command, then func(time.Duration, command.Reply)) {
	s := &Source{isErrand: true, hurriedUntil: never}
	s.Deliver = func(replies submit.Pack) {
		_, reply, _, _ := slices.Clone(replies).Next()
		r.sequels = append(r.sequels, func(now time.Duration) {
			r.Close(s)
			then(now, reply)
		})
	}
	if r.view.Map == nil || !g.serves() {
		s.answer(0, r.view.refusal())
	} else {
		r.pass(now, g, s, submit.Pack(nil).Append(0, cmd), terms)
	}
}

// askEach has then called with the replies of at least one group, in their order.
func (r *Router) askEach(now time.Duration, groups []*Group, op command.Op, then func(time.Duration, []command.Reply)) {
	replies, due := make([]command.Reply, len(groups)), len(groups)
	for i, g := range groups {
		r.ask(now, g, submit.Terms{User: prober}, op.Append(nil), func(now time.Duration, reply command.Reply) {
			replies[i], due = reply, due-1
			if due == 0 {
				then(now, replies)
			}
		})
	}
}

// later returns a function that leaves a reply to a sequel.
func (r *Router) later(then func(time.Duration, command.Reply)) func(command.Reply) {
	return func(reply command.Reply) {
		r.sequels = append(r.sequels, func(now time.Duration) { then(now, reply) })
	}
}

func (r *Router) runSequels(now time.Duration) {
	for len(r.sequels) > 0 {
		due := r.sequels
		r.sequels = nil
		for _, run := range due {
			run(now)
		}
	}
}

func (s *Source) answer(tag uint64, reply command.Reply) {
	if !s.closed {
		s.Deliver(submit.Pack(nil).Append(tag, reply))
	}
}
