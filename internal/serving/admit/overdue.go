package admit

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// A command that has waited for an earlier one of its connection is submitted late, and joins the queue behind
// thousands of later ones. None of their replies can pass it. So a long queue is put back in its connection's order.

// sortEvery is how long a source's queue must be, in time, and how often it is sorted at most. That keeps the work small.
const sortEvery = 250 * time.Millisecond

// tagOrder is what a source knows of the tags in its queue, if they are submit.Terms.Ranked.
type tagOrder struct {
	last     uint64
	unsorted bool
	sortedAt time.Duration
}

func (o *tagOrder) note(tag uint64) { o.last, o.unsorted = tag, o.unsorted || tag < o.last }

func (q *Queue) sortIfOverdue(now time.Duration, s *Source) {
	if !s.order.unsorted || s.empty() || now-max(s.first.queuedAt, s.order.sortedAt) < sortEvery {
		return
	}
	all := listCommands(s)
	slices.SortStableFunc(all, func(a, b queuedCommand) int { return cmp.Compare(a.tag, b.tag) })
	s.order = tagOrder{last: all[len(all)-1].tag, sortedAt: now}
	unsorted := s.last
	for len(all) > 0 {
		from, r := all[0].run, q.spares.run()
		r.Run, r.queuedAt, r.timeout = from.Run, from.queuedAt, from.timeout
		for r.Count, r.charge = 0, 0; len(all) > 0 && all[0].run == from; all = all[1:] {
			r.buffer, r.Count = append(q.spares.grow(r.buffer, len(all[0].item)), all[0].item...), r.Count+1
		}
		if r.Commands = r.buffer; from.charge > 0 {
			r.charge = len(r.Commands) + runBytes
		}
		q.push(s, r)
	}
	for sorted := unsorted.next; s.first != sorted; {
		q.remove(s, s.first.Count, len(s.first.Commands))
	}
}

type queuedCommand struct {
	tag uint64
	// item is a pack of this one command.
	item submit.Pack
	run  *queuedRun
}

func listCommands(s *Source) []queuedCommand {
	all := make([]queuedCommand, 0, s.queued)
	for r := s.first; r != nil; r = r.next {
		for rest := r.Commands; len(rest) > 0; {
			tag, _, after, _ := rest.Next()
			all, rest = append(all, queuedCommand{tag, rest[:len(rest)-len(after)], r}), after
		}
	}
	return all
}
