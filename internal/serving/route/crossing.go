package route

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A group's session client keeps a source's order among the commands that it has. When a split gives a key to another
// group, a new command there could pass one that the old group has yet to hand back. So such a source waits until none of
// its commands is left in any group. Then those that were handed back go first, and the new ones behind them.

// crossing is a source's part in that.
type crossing struct {
	// view is one in which each of its unanswered commands belongs to the group that has it.
	view *View
	// moved have been handed back, and later have been submitted since.
	moved, later []submission
}

func (c *crossing) waits() bool { return len(c.moved)+len(c.later) > 0 }

// awaitCrossing reports whether it has taken the commands.
func (r *Router) awaitCrossing(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) bool {
	c := &s.crossing
	if c.view == nil {
		c.view = r.view
	}
	if len(commands) == 0 || !c.waits() && (c.view == r.view || !r.changeOwners(c.view, commands)) {
		return false
	}
	r.enlist(s)
	c.later = append(c.later, submission{s, slices.Clone(commands), terms, now})
	return true
}

// changeOwners reports whether any of the commands may have gone to other groups in an earlier view.
func (r *Router) changeOwners(earlier *View, commands submit.Pack) bool {
	m := r.view.Map
	for _, cmd, rest, ok := commands.Next(); ok && m != nil; _, cmd, rest, ok = rest.Next() {
		if at := m.Of(cmd); at == slot.Every || earlier.owner(at) != r.view.owner(at) {
			return true
		}
	}
	return false
}

// handOn takes what a group has handed back, or has run before it told of a child.
func (r *Router) handOn(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) {
	if terms.Ordered {
		r.enlist(s)
		s.crossing.moved = append(s.crossing.moved, submission{s, commands, terms, now})
	} else {
		r.Submit(now, s, commands, terms)
	}
}

// enlist comes before a source is given anything to wait with.
func (r *Router) enlist(s *Source) {
	if !s.crossing.waits() {
		r.crossers = append(r.crossers, s)
	}
}

// cross lets the sources go on that have nothing left in any group. All that was handed back has been forwarded by now.
func (r *Router) cross(now time.Duration) {
	crossers := r.crossers
	r.crossers = nil
	for _, s := range crossers {
		if !s.closed && (r.hasOrdered(s) || len(s.held.queue) > 0) {
			r.crossers = append(r.crossers, s)
			continue
		}
		waited := append(s.crossing.moved, s.crossing.later...)
		for s.crossing = (crossing{view: r.view}); !s.closed && len(waited) > 0; waited = waited[1:] {
			r.Submit(now, s, waited[0].commands, waited[0].terms.After(now-waited[0].at))
		}
	}
}

func (r *Router) hasOrdered(s *Source) bool {
	for group := range r.groups {
		if q := s.queue(group); q != nil && q.KeepsOrder() {
			return true
		}
	}
	return false
}
