package order

import (
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// Placeholder stands in for a ticket that has been sent, and holds only its place.
//
// In a deep pipeline a ticket has left the cache by the time of its reply, and
// it takes four cache lines. A placeholder takes one, or none for a write that the
// backend keeps in order, and its ticket serves the next command while warm.
type Placeholder struct{ queue *queue }

// Swap ends a released ticket, if it is one command as it came, and waits on one
// key at most. That command's reply is then the backend's, as it comes, and
// Redeem takes the place of Done.
func (g *Gate) Swap(t *Ticket) (s Placeholder, ok bool) {
	if !t.released || len(t.tags) > 1 || len(t.ends) > 0 || len(t.places) > 1 {
		return s, false
	}
	if len(t.places) == 1 {
		p := &t.places[0]
		s.queue, t.places = p.queue, t.places[:0]
		s.queue.placeholder = place{queue: p.queue, behind: p.behind, number: p.number}
		if s.queue.last == p {
			s.queue.last = &s.queue.placeholder
		}
	}
	g.recycle(t)
	return s, true
}

// Redeem records that a placeholder's command has its answer.
func (g *Gate) Redeem(s Placeholder) {
	if s.queue != nil {
		g.vacate(&s.queue.placeholder)
	}
}

// Fetch asks for the memory that Redeem will use.
func (s Placeholder) Fetch() { prefetch.Value(s.queue) }
