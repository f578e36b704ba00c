// Package order keeps one connection's commands in order on each key, while
// letting through everything that need not wait.
//
// A backend may run the commands that it holds in any order. Waiting for each
// reply before sending the next command would restore the order, at the price
// of a round trip each. A Gate holds a command back while an earlier one
// of the same connection is unanswered on one of its keys.
//
// That goes even for commands that commute. Two reads in flight together may
// show a new value and then an old one, and of two adds another client may see
// only the second. So that a hot key does not cost a round trip for each, a run
// of adds is sent as one add of their sum, and a run of equal reads as one read.
// Other commands that wait for each other go as one transaction, and so do
// those that follow a waiting write (coalesce.go).
//
// Each key in use has a queue. A command joins the queues of all its keys at
// once and goes when it is first in all of them, so the oldest command can
// always go, and nothing deadlocks. Each step costs a constant for each key,
// however deep the pipeline.
//
// An edge can keep the order itself, with no wait at all. chain.go says when a connection leaves it to that.
//
// The package does no I/O, and the same calls always give the same results.
package order

import (
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Gate orders one connection's commands. The zero value is ready to use. It is
// not safe for concurrent use.
type Gate struct {
	// OrdersWrites is submit.Backend's: a write then leaves its queues as soon as
	// it is sent, instead of when it is answered. Set it before any use.
	OrdersWrites bool
	// Store keeps the gate's own transactions within a slot.
	Store Store

	queues queueTable
	// The tickets that await nothing but Release, in the order to send them.
	firstReady, lastReady *Ticket

	newest   *Ticket // the last to be made; it may be done
	spare    *Ticket // a list of those that are done
	touches  []command.Touch
	found    []*queue // of those touches
	admitted uint64
	bytes    int // of all tickets

	// Nothing is coalesced until so many have been admitted.
	coalescesFrom uint64
	conflicted    bool
}

// Admit copies the connection's next command, to come out of Release now or
// later. It reports whether the command has to wait.
func (g *Gate) Admit(tag uint64, cmd command.Command) (held bool) { return g.admit(tag, cmd, false) }

// AdmitRoaming is Admit for a script that may use keys which it does not name, and for the commands that go with such scripts.
// All of them are kept in order with each other. The caller must see to it that the gate holds no others meanwhile.
func (g *Gate) AdmitRoaming(tag uint64, cmd command.Command) (held bool) {
	return g.admit(tag, cmd, true)
}

func (g *Gate) admit(tag uint64, cmd command.Command, roams bool) (held bool) {
	if g.touches = cmd.Touches(g.touches[:0]); roams {
		g.touches = append(g.touches, command.Touch{Mode: command.ModeWrite}) // no real key is empty
	}
	defer clear(g.touches) // they point into the caller's buffer

	g.found, g.conflicted = g.found[:0], false
	for i := range g.touches {
		q := g.queues.get(queueName(&g.touches[i]))
		g.conflicted = g.conflicted || q.last != nil && q.mode.Conflicts(g.touches[i].Mode)
		g.found, q.mode = append(g.found, q), g.touches[i].Mode
	}
	blocker := youngest(g.found)
	if blocker != nil && g.combine(blocker, tag, cmd) {
		return blocker.ahead > 0
	}
	for _, t := range [...]*Ticket{g.coalesceWith(), blocker} {
		if t != nil && g.extend(t, tag, cmd, roams) {
			return true
		}
	}
	mode := command.ModeWrite
	if len(g.touches) > 0 {
		mode = g.touches[0].Mode
	}
	t := g.newTicket(tag, cmd, mode, len(g.touches))
	for _, q := range g.found {
		t.join(q)
	}
	if t.ahead == 0 {
		g.pushReady(t)
		g.leaveIfOrdered(t)
	}
	return t.ahead > 0
}

// Release returns a ticket whose command must be sent now, or nil. After any
// number of calls to Admit and Done, call it until it returns nil, and send
// the commands in that order.
func (g *Gate) Release() *Ticket {
	t := g.firstReady
	if t == nil {
		return nil
	}
	g.firstReady, t.released = t.next, true
	g.leaveIfOrdered(t)
	return t
}

// Done records that a ticket's command has its final answer, and ends the ticket.
func (g *Gate) Done(t *Ticket) {
	if !t.released {
		panic("order: Done of a ticket that is not released, or is done")
	}
	if t.apart && t.at+1 < len(t.ends) {
		t.at, t.next, t.released = t.at+1, nil, false
		g.coalescesFrom = g.admitted + coalescePause
		g.pushReady(t)
		return
	}
	g.leave(t)
	g.recycle(t)
}

func (g *Gate) pushReady(t *Ticket) {
	if g.firstReady == nil {
		g.firstReady = t
	} else {
		g.lastReady.next = t
	}
	g.lastReady = t
}

// leaveIfOrdered lets others follow a write whose turn to be sent is fixed, if
// the backend keeps them behind it. Reads and adds always stay until they are
// answered, since the backend may send them a second time. So does a transaction
// of the gate's own, which may have to go again in parts, and whatever may go to a runner.
func (g *Gate) leaveIfOrdered(t *Ticket) {
	if g.OrdersWrites && t.mode == command.ModeWrite && len(t.ends) == 0 && len(t.places) > 0 && !t.cmd.MayBeOvertaken() {
		g.leave(t)
	}
}

// leave takes a ticket from the front of all its queues.
func (g *Gate) leave(t *Ticket) {
	for i := range t.places {
		g.vacate(&t.places[i])
	}
	t.places = t.places[:0]
}

func (g *Gate) vacate(p *place) {
	if p.behind == nil {
		g.queues.remove(p.queue)
	} else if p.behind.ahead--; p.behind.ahead == 0 {
		g.pushReady(p.behind)
	}
}

// Bytes is the gate's memory. Tickets and queues are reused, so it is that of
// the deepest pipeline since Shrink.
func (g *Gate) Bytes() int { return g.bytes + g.queues.bytes() }

// Shrink gives back the memory that is kept for reuse.
func (g *Gate) Shrink() {
	for g.spare != nil {
		t := g.spare
		g.bytes -= int(unsafe.Sizeof(*t)) + t.sliceBytes()
		g.spare, t.next = t.next, nil // an old pointer to one must not keep the rest
	}
	g.queues.shrink()
}
