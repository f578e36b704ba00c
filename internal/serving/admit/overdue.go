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
	if !s.order.unsorted || s.empty() || now-max(s.oldest().queuedAt, s.order.sortedAt) < sortEvery {
		return
	}
	all := q.takeAll(s)
	slices.SortStableFunc(all, func(a, b queuedCommand) int { return cmp.Compare(a.tag, b.tag) })
	s.order = tagOrder{last: all[len(all)-1].tag, sortedAt: now}
	for i, c := range all {
		if i == 0 || c.arrival != all[i-1].arrival {
			s.arrivals = append(s.arrivals, *c.arrival)
			q.adjust(s, 0, arrivalBytes, c.arrival.deep)
		}
		s.commands = append(s.commands, c.item...)
		a := &s.arrivals[len(s.arrivals)-1]
		a.end, a.count = len(s.commands), a.count+1
	}
}

type queuedCommand struct {
	tag uint64
	// item is a pack of this one command, and arrival has a count of zero.
	item    submit.Pack
	arrival *arrival
}

// takeAll empties a source. The commands still count as queued, and their arrivals do not.
func (q *Queue) takeAll(s *Source) []queuedCommand {
	all, rest := make([]queuedCommand, 0, s.queued), s.commands[s.taken:]
	for i := s.first; i < len(s.arrivals); i++ {
		a := &s.arrivals[i]
		for q.adjust(s, 0, -arrivalBytes, a.deep); a.count > 0; a.count-- {
			tag, _, after, _ := rest.Next()
			all, rest = append(all, queuedCommand{tag, rest[:len(rest)-len(after)], a}), after
		}
	}
	s.commands, s.arrivals, s.taken, s.first = make(submit.Pack, 0, len(s.commands)-s.taken), nil, 0, 0
	return all
}
