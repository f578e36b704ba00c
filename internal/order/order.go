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
// The package does no I/O, and the same calls always give the same results.
package order

import "github.com/tallyhouse/tallyhouse/internal/quota"

// Gate orders one connection's commands. The zero value is ready to use. It is
// not safe for concurrent use.
type Gate struct {
	// OrdersWrites is call.Backend's: a write then gives up its keys as soon as
	// it has been sent, instead of when it is answered. Set it before any use.
	OrdersWrites bool

	locks lockTable
	// The tickets that hold all their keys and await Release, oldest first.
	firstReady, lastReady *Ticket

	spare   *Ticket // a list of those that are done
	touches []quota.Touch
	bytes   int // of all tickets
}

// Ticket stands for a command from Admit until Done.
type Ticket struct {
	tag     uint64
	mode    quota.Mode
	missing int32    // claims that are still queued
	next    *Ticket  // in the list of the ready, or of the spare
	claims  []claim  // one for each distinct key
	only    [1]claim // the space for claims, unless there are more keys
}

type claim struct {
	lock   *lock
	ticket *Ticket
	next   *claim // behind this one in the lock's queue
}

// Admit takes the connection's next command. If send is true the caller sends
// it now; otherwise it keeps it until Release returns its tag. Either way it
// passes the ticket, which may be nil, to Done when the answer is final.
func (g *Gate) Admit(tag uint64, cmd quota.Command) (ticket *Ticket, send bool) {
	if g.OrdersWrites && g.locks.count == 0 && cmd.Mode() == quota.ModeWrite {
		return nil, true
	}
	g.touches = cmd.Touches(g.touches[:0])
	if len(g.touches) == 0 {
		return nil, true
	}
	t := g.newTicket(len(g.touches))
	t.tag, t.mode = tag, g.touches[0].Mode
	for i := range g.touches {
		t.claim(g.locks.get(g.touches[i].Key))
		g.touches[i].Key = nil // it points into the caller's buffer
	}
	for i := range t.claims {
		t.claims[i].lock.claimed = false
	}
	if t.missing > 0 {
		return t, false
	}
	g.sent(t)
	return t, true
}

// newTicket makes room for every claim now, because queues will point at them.
func (g *Gate) newTicket(keys int) *Ticket {
	t := g.spare
	if t == nil {
		t = new(Ticket)
		t.claims = t.only[:0]
		g.bytes += ticketBytes
	}
	g.spare, t.next = t.next, nil
	if keys > cap(t.claims) {
		g.bytes += (keys - cap(t.claims)) * claimBytes
		t.claims = make([]claim, 0, keys)
	}
	return t
}

func (t *Ticket) claim(l *lock) {
	if l.claimed {
		return
	}
	l.claimed = true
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

// Release returns the tag of a held command that may go now. Call it after
// Done until ok is false, and send the commands in the order returned.
func (g *Gate) Release() (tag uint64, ok bool) {
	t := g.firstReady
	if t == nil {
		return 0, false
	}
	g.firstReady = t.next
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
	g.spare, t.next = t, g.spare
}

func (g *Gate) unlock(t *Ticket) {
	for i := range t.claims {
		l := t.claims[i].lock
		l.holders--
		for l.first != nil && l.admits(l.first.ticket.mode) {
			g.grantFirst(l)
		}
		if l.holders == 0 {
			g.locks.remove(l)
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
		g.lastReady.next = t
	}
	g.lastReady = t
}

const ticketBytes, claimBytes, lockBytes = 80, 24, 48

// Bytes is the gate's memory. Tickets and locks are reused, so it is that of
// the deepest pipeline so far; replace an idle gate to free it.
func (g *Gate) Bytes() int { return g.bytes + g.locks.made*lockBytes + len(g.locks.buckets)*8 }
