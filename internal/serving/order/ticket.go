package order

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Ticket is one command for the backend, which stands for one or more of the
// connection's. It lasts from Admit until Done.
type Ticket struct {
	next     *Ticket // in the list of the ready, or of the spare
	ahead    int32   // in how many queues it is not first
	mode     command.Mode
	released bool
	calls    bool    // its commands are calls
	places   []place // one for each distinct key
	tags     []uint64
	cmd      command.Command
	amounts  []int64 // of each add, if several were combined

	// number orders tickets by arrival, and touches counts its first command's.
	number  uint64
	touches int
	transaction

	// Space for the three slices, which is enough for most commands.
	onePlace [1]place
	oneTag   [1]uint64
	shortCmd [40]byte
}

// place is a ticket's place in one queue.
type place struct {
	queue          *queue
	ticket, behind *Ticket // the first is nil for a Placeholder
	number         uint64  // the ticket's
}

func (t *Ticket) join(q *queue) {
	if q.last != nil {
		if q.last.ticket == t {
			return // the command names this key twice
		}
		q.last.behind = t
		t.ahead++
	}
	t.places = append(t.places, place{queue: q, ticket: t, number: t.number})
	q.last = &t.places[len(t.places)-1]
}

func (g *Gate) newTicket(tag uint64, cmd command.Command, mode command.Mode, keys int) *Ticket {
	t := g.spare
	if t == nil {
		t = new(Ticket)
		t.useOwnSpace()
		g.bytes += int(unsafe.Sizeof(*t)) + t.sliceBytes()
	}
	g.spare, t.next = t.next, nil
	g.admitted++
	g.newest = t
	t.number, t.touches, t.calls = g.admitted, keys, cmd.Kind() == command.KindCall
	before := t.sliceBytes()
	t.mode, t.tags, t.cmd = mode, append(t.tags[:0], tag), append(t.cmd[:0], cmd...)
	if keys > cap(t.places) {
		// Queues point at places, which therefore must not move later.
		t.places = make([]place, 0, keys)
	}
	g.bytes += t.sliceBytes() - before
	return t
}

// keptBytes is the most that a spare ticket's slices keep for its next command.
const keptBytes = 1 << 10

func (g *Gate) recycle(t *Ticket) {
	if before := t.sliceBytes(); before > keptBytes {
		t.useOwnSpace()
		g.bytes += t.sliceBytes() - before
	}
	g.spare, t.next, t.released = t, g.spare, false
	t.transaction, t.amounts = transaction{ends: t.ends[:0]}, t.amounts[:0]
}

func (t *Ticket) useOwnSpace() {
	t.places, t.tags, t.cmd, t.ends, t.amounts = t.onePlace[:0], t.oneTag[:0], t.shortCmd[:0], nil, nil
}

func (t *Ticket) sliceBytes() int {
	return cap(t.places)*int(unsafe.Sizeof(place{})) + (cap(t.tags)+cap(t.ends)+cap(t.amounts))*8 + cap(t.cmd)
}
