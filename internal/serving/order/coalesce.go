package order

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// coalesceKeys is the most keys in use at which commands are still coalesced. A
// deeper pipeline would fill one transaction after another, each waiting for
// the last, where commands on cold keys could have gone at once.
const coalesceKeys = 256

// coalescePause is for how many tickets none is coalesced, after a transaction has had to go again one part at
// a time. Otherwise a tenant whose commands are refused would make those of all the others take that way too.
const coalescePause = 1 << 13

// coalesceWith returns a waiting ticket that the next command should join, whatever
// its keys, or nil.
//
// Replies come in order, so nothing behind a waiting write can be answered
// sooner than it. Sending such commands ahead only gives later ones more to wait
// for: on skewed keys, tickets then form chains of four or five round trips. When they
// are coalesced, a connection has one lot in flight and one waiting, which makes two.
//
// A waiting add or read gathers nothing, so that commands that commute are
// never made into a transaction that does not. Nor is this needed where the
// backend keeps writes in order.
func (g *Gate) coalesceWith() *Ticket {
	if g.admitted < g.coalescesFrom {
		return nil
	}
	t := g.newest
	if t == nil || t.ahead == 0 || t.mode != command.ModeWrite || g.OrdersWrites || g.queues.count > coalesceKeys {
		return nil
	}
	return t
}
