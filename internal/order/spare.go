package order

import "github.com/tallyhouse/tallyhouse/internal/quota"

// What each part costs, generously, with its place in the map or the spares.
const (
	ticketBytes = 80
	claimBytes  = 24
	lockBytes   = 96
)

// Bytes estimates the gate's memory. Tickets and locks are reused, so it is
// that of the deepest pipeline so far; replace an idle gate to free it.
func (g *Gate) Bytes() int { return g.bytes }

func (g *Gate) newTicket(tag uint64, touches []quota.Touch) *Ticket {
	t := reuse(&g.spareTickets, &g.bytes, ticketBytes)
	t.tag, t.mode = tag, touches[0].Mode
	// Queues point into claims, so it must not move once the first is queued.
	if short := len(touches) - cap(t.claims); short > 0 {
		t.claims = make([]claim, 0, len(touches))
		g.bytes += short * claimBytes
	}
	return t
}

func (g *Gate) newLock(hash uint64) *lock {
	if g.locks == nil {
		g.locks = map[uint64]*lock{}
	}
	l := reuse(&g.spareLocks, &g.bytes, lockBytes)
	*l = lock{hash: hash}
	g.locks[hash] = l
	return l
}

func reuse[T any](spares *[]*T, bytes *int, size int) *T {
	last := len(*spares) - 1
	if last < 0 {
		*bytes += size
		return new(T)
	}
	spare := (*spares)[last]
	*spares = (*spares)[:last]
	return spare
}
