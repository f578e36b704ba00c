package order

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Gate holds back the commands of one connection that must wait. The zero value is ready to use. It is
// not safe for concurrent use.
//
// Each key in use has a queue. A command joins the queues of all its keys at once and goes when it is first in all of them,
// so the oldest command can always go, and nothing deadlocks. Each step costs a constant for each key, however deep the pipeline.
type Gate struct {
	// Set these two before any use.
	Backend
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
	// run counts the commands that have repeated the one before, and waryFor those that will not pass: see pass.go.
	run, waryFor int
	lookers      []looker
}

// Store says how keys fall into slots, or returns nil if any may go together. A nil Store always does.
type Store func() *slot.Store

// Get is a call that allows for nil.
func (s Store) Get() *slot.Store {
	if s == nil {
		return nil
	}
	return s()
}

// Admit copies the connection's next command, to come out of Release now or
// later. It reports whether the command has to wait.
func (g *Gate) Admit(tag uint64, cmd command.Command) (held bool) { return g.admit(tag, cmd, false) }

// AdmitRoaming is Admit for a script that may use keys which it does not name, and for the commands that go with such scripts.
// All of them are kept in order with each other. The caller must see to it that no others are unanswered meanwhile.
func (g *Gate) AdmitRoaming(tag uint64, cmd command.Command) (held bool) {
	return g.admit(tag, cmd, true)
}

func (g *Gate) admit(tag uint64, cmd command.Command, roams bool) (held bool) {
	if g.touches = cmd.Touches(g.touches[:0]); roams {
		g.touches = append(g.touches, command.Touch{Mode: command.ModeWrite}) // no real key is empty
	}
	defer clear(g.touches) // they point into the caller's buffer

	g.found = g.found[:0]
	for i := range g.touches {
		g.found = append(g.found, g.queues.get(queueName(&g.touches[i])))
	}
	blocker := youngest(g.found)
	if blocker != nil && g.repeat(blocker, tag, cmd) {
		return blocker.ahead > 0
	}
	for _, t := range [...]*Ticket{g.coalesceWith(), blocker} {
		if t != nil && g.extend(t, tag, cmd, roams) {
			return true
		}
	}
	t := g.newTicket(tag, cmd)
	if t.ahead == 0 {
		g.pushReady(t)
	}
	return t.ahead > 0
}

// youngest returns the last ticket to arrive among those that a command would wait for, or nil.
func youngest(queues []*queue) (t *Ticket) {
	for _, q := range queues {
		if q.last != nil && (t == nil || q.last.ticket.number > t.number) {
			t = q.last.ticket
		}
	}
	return t
}

// newTicket is for the command whose queues have just been found.
func (g *Gate) newTicket(tag uint64, cmd command.Command) *Ticket {
	t := g.spare
	if t == nil {
		t = new(Ticket)
		t.useOwnSpace()
	}
	g.admitted++
	g.spare, g.newest, t.next = t.next, t, nil
	t.number, t.mode, t.shared = g.admitted, command.ModeWrite, 1
	if t.lot = (lot{keys: len(g.found), size: len(cmd)}); len(g.touches) > 0 {
		t.mode = g.touches[0].Mode
	}
	t.add(tag, cmd)
	t.join(g.found)
	g.recount(t)
	return t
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
	if len(t.tags) > 1 {
		t.assemble()
		g.recount(t)
	}
	g.leaveIfOrdered(t)
	return t
}

// Done records that a ticket's command has been answered, and ends the ticket unless some of it has yet to go.
func (g *Gate) Done(t *Ticket) {
	switch {
	case !t.released:
		panic("order: Done of a ticket that is not released, or is done")
	case t.state == refusedWhole:
		t.state, g.coalescesFrom = apart, g.admitted+coalescePause
		g.pushReady(t)
	case t.state == apart:
		answered := t.tags[t.shared-1]
		g.goOnWithout(t, func(tag uint64) bool { return tag <= answered })
	default:
		g.end(t)
	}
}

// Sift is for several commands that went as one and certainly did not run, although only some may deserve that. It returns
// the tags of those that do. If there are any, it takes the place of Done, and Release returns the ticket again for the rest.
func (g *Gate) Sift(t *Ticket, deserves func(tag uint64, cmd command.Command) bool) (refused []uint64) {
	if t.state == apart || len(t.tags) == 1 {
		return nil
	}
	for i, tag := range t.tags {
		if deserves(tag, t.member(i)) {
			refused = append(refused, tag)
		}
	}
	if refused != nil {
		g.goOnWithout(t, func(tag uint64) bool {
			_, found := slices.BinarySearch(refused, tag)
			return found
		})
	}
	return refused
}

func (g *Gate) goOnWithout(t *Ticket, leaves func(tag uint64) bool) {
	if t.remove(leaves); len(t.tags) == 0 {
		g.end(t)
	} else {
		g.pushReady(t)
	}
}

func (g *Gate) pushReady(t *Ticket) {
	if t.next, t.released = nil, false; g.firstReady == nil {
		g.firstReady = t
	} else {
		g.lastReady.next = t
	}
	g.lastReady = t
}

// leave takes a ticket from the front of all its queues.
func (g *Gate) leave(t *Ticket) {
	for _, p := range t.places {
		if p.behind == nil {
			g.queues.remove(p.queue)
		} else if p.behind.ahead--; p.behind.ahead == 0 {
			g.pushReady(p.behind)
		}
	}
	t.places = t.places[:0]
}

// keptBytes is the most that a spare ticket keeps for its next command.
const keptBytes = 2 << 10

func (g *Gate) end(t *Ticket) {
	if g.leave(t); t.counted > keptBytes {
		t.useOwnSpace()
		g.recount(t)
	}
	t.tags, t.ends, t.members = t.tags[:0], t.ends[:0], t.members[:0]
	g.spare, t.next, t.released, t.state = t, g.spare, false, single
}

func (g *Gate) recount(t *Ticket) {
	bytes := t.bytes()
	g.bytes, t.counted = g.bytes+bytes-t.counted, bytes
}

// Forget readies an empty gate for another connection.
func (g *Gate) Forget() { g.coalescesFrom, g.run, g.waryFor, g.lookers = 0, 0, 0, g.lookers[:0] }

// Bytes is the gate's memory. Tickets and queues are reused, so it is that of
// the deepest pipeline since Shrink.
func (g *Gate) Bytes() int { return g.bytes + g.queues.bytes() }

// Shrink gives back the memory that is kept for reuse.
func (g *Gate) Shrink() {
	for g.spare != nil {
		t := g.spare
		g.bytes -= t.counted
		g.spare, t.next = t.next, nil // an old pointer to one must not keep the rest
	}
	g.queues.shrink()
	g.lookers = slices.Clone(g.lookers)
}
