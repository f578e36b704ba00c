// Package order keeps one connection's commands in order on each key, while
// letting through everything that need not wait.
//
// A backend may run the commands that it holds in any order. Waiting for each
// reply before sending the next command would restore the order, at the price
// of a round trip each. A Gate holds a command back only while an earlier one
// of the same connection conflicts with it.
//
// It works like a table of fair read-write locks. Each key in use has holders,
// which commute with each other, and a queue. A command joins the queues of all
// its keys at once and goes when it holds them all, so the oldest command can
// always go, and nothing deadlocks. Each step costs a constant for each key,
// however deep the pipeline.
//
// The package does no I/O, and its results do not depend on map order.
package order

import (
	"github.com/zeebo/xxh3"

	"github.com/tallyhouse/tallyhouse/internal/quota"
)

// Gate orders one connection's commands. The zero value is ready to use. It is
// not safe for concurrent use.
type Gate struct {
	// OrdersWrites is call.Backend's: a write then gives up its keys as soon as
	// it has been sent, instead of when it is answered. Set it before any use.
	OrdersWrites bool

	// locks holds the keys in use, by hash. A collision only orders too much.
	locks map[uint64]*lock
	// The tickets that hold all their keys and await Release, oldest first.
	firstReady, lastReady *Ticket

	spareLocks   []*lock
	spareTickets []*Ticket
	touches      []quota.Touch
	bytes        int
}

// Ticket stands for a command from Admit until Done.
type Ticket struct {
	tag       uint64
	mode      quota.Mode
	claims    []claim // one for each distinct key
	missing   int     // claims that are still queued
	nextReady *Ticket
}

type claim struct {
	lock   *lock
	ticket *Ticket
	next   *claim // behind this one in the lock's queue
}

// lock is the state of one key. It has a holder as long as it exists.
type lock struct {
	hash        uint64
	mode        quota.Mode // of the holders
	holders     int
	first, last *claim
	// newest is the ticket that is being admitted, to spot a key named twice.
	newest *Ticket
}

// Admit takes the connection's next command. If send is true the caller sends
// it now; otherwise it keeps it until Release returns its tag. Either way it
// passes the ticket, which may be nil, to Done when the answer is final.
func (g *Gate) Admit(tag uint64, cmd quota.Command) (ticket *Ticket, send bool) {
	if g.OrdersWrites && len(g.locks) == 0 && cmd.Mode() == quota.ModeWrite {
		return nil, true
	}
	g.touches = cmd.Touches(g.touches[:0])
	if len(g.touches) == 0 {
		return nil, true
	}
	t := g.newTicket(tag, g.touches)
	for _, touch := range g.touches {
		g.claim(t, xxh3.Hash(touch.Key))
	}
	for _, c := range t.claims {
		c.lock.newest = nil
	}
	clear(g.touches) // they point into the caller's buffer
	if t.missing > 0 {
		return t, false
	}
	g.sent(t)
	return t, true
}

func (g *Gate) claim(t *Ticket, hash uint64) {
	l := g.locks[hash]
	if l == nil {
		l = g.newLock(hash)
	} else if l.newest == t {
		return
	}
	l.newest = t
	t.claims = append(t.claims, claim{lock: l, ticket: t})
	if l.first == nil && l.admits(t.mode) {
		l.mode = t.mode
		l.holders++
		return
	}
	c := &t.claims[len(t.claims)-1]
	if l.first == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	t.missing++
}

func (l *lock) admits(mode quota.Mode) bool { return l.holders == 0 || !l.mode.Conflicts(mode) }

// Release returns the tag of a held command that may go now. Call it after
// Done until ok is false, and send the commands in the order returned.
func (g *Gate) Release() (tag uint64, ok bool) {
	t := g.firstReady
	if t == nil {
		return 0, false
	}
	g.firstReady, t.nextReady = t.nextReady, nil
	g.sent(t)
	return t.tag, true
}

// sent lets the commands behind a write follow it, if the backend keeps them
// behind it. Reads and adds always keep their keys until they are answered,
// since the backend may send them a second time.
func (g *Gate) sent(t *Ticket) {
	if g.OrdersWrites && t.mode == quota.ModeWrite {
		g.unlock(t)
	}
}

// Done records that a command that was sent has its final answer.
func (g *Gate) Done(t *Ticket) {
	if t == nil {
		return
	}
	if t.missing > 0 {
		panic("order: Done of a command that is still held")
	}
	g.unlock(t)
	g.spareTickets = append(g.spareTickets, t)
}

func (g *Gate) unlock(t *Ticket) {
	for _, c := range t.claims {
		l := c.lock
		l.holders--
		for l.first != nil && l.admits(l.first.ticket.mode) {
			g.grantFirst(l)
		}
		if l.holders == 0 {
			delete(g.locks, l.hash)
			g.spareLocks = append(g.spareLocks, l)
		}
	}
	t.claims = t.claims[:0]
}

func (g *Gate) grantFirst(l *lock) {
	t := l.first.ticket
	l.first = l.first.next
	l.mode = t.mode
	l.holders++
	if t.missing--; t.missing > 0 {
		return
	}
	if g.firstReady == nil {
		g.firstReady = t
	} else {
		g.lastReady.nextReady = t
	}
	g.lastReady = t
}
