package order

import (
	"bytes"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Every command of a ticket arrived before it is sent, and is answered after.
// So they can all take effect at one moment, one right after the other. This file says which may share one.

// A transaction stays far below a command's limits.
const (
	maxParts            = 100
	maxTransactionBytes = 8 << 10
	maxTransactionKeys  = command.MaxOps / 2
	// maxRankLead is how far behind a transaction's first part another may bring a new key. The first must wait for all between.
	maxRankLead = 1024
	// maxCallsBytes is larger, since each call carries its script.
	maxCallsBytes = command.MaxCommandBytes / 4 * 3

	// coalesceKeys is the most keys in use at which commands are still coalesced. A deeper pipeline would fill
	// one transaction after another, each waiting for the last, where commands on cold keys could have gone at once.
	coalesceKeys = 256
	// coalescePause is for how many tickets none is coalesced, after a transaction has had to go again one part at
	// a time. Otherwise a tenant whose commands are refused would make those of all the others take that way too.
	coalescePause = 1 << 13
)

// lot measures what a ticket sends.
type lot struct {
	keys, size int
	// added is the sum of the sizes of the amounts, once adds are repeated. While that fits, so does the sum of any of them.
	added uint64
	// width counts the parts of a transaction as they are sent.
	width int
	slot  slot.Slot
	// follows is the tag of the last part to bring a key on which a write may have been sent, and be unanswered.
	follows uint64
}

// repeat has t, which is last in one of cmd's queues, stand for cmd as well, if both are the same read or are adds.
func (g *Gate) repeat(t *Ticket, tag uint64, cmd command.Command) bool {
	if t.released || t.mode == command.ModeWrite || !isRepeat(t.member(0), cmd) {
		return false
	}
	for i := range t.places {
		if t.places[i].behind != nil {
			return false
		}
	}
	if cmd.Kind() == command.KindAdd {
		added, more := max(t.added, amountSize(t.member(0))), amountSize(cmd)
		if added > math.MaxInt64 || added+more > math.MaxInt64 {
			return false
		}
		t.added = added + more
	}
	t.shared++
	t.add(tag, cmd)
	g.recount(t)
	return true
}

// isRepeat reports the same read twice, or two plain adds to one key.
func isRepeat(first, second command.Command) bool {
	if first.Kind() != command.KindAdd || second.Kind() != command.KindAdd {
		return first[0] == second[0] && second.Mode() == command.ModeRead && bytes.Equal(first, second)
	}
	a, _ := first.Op()
	b, _ := second.Op()
	return bytes.Equal(a.Key, b.Key) && !second.IsStrict()
}

func amountSize(add command.Command) uint64 {
	op, _ := add.Op()
	return min(uint64(op.N), -uint64(op.N))
}

// coalesceWith returns a waiting ticket that the next command should join, whatever its keys, or nil.
//
// Replies come in order, so nothing behind a waiting write can be answered sooner than it. Sending such commands ahead
// only gives later ones more to wait for: on skewed keys, tickets then form lines of four or five round trips. When they
// are coalesced, a connection has one lot in flight and one waiting, which makes two.
//
// A waiting add or read gathers nothing, so that commands that commute are never made
// into a transaction that does not. Nor is this needed where the backend keeps writes in order.
func (g *Gate) coalesceWith() *Ticket {
	t := g.newest
	if t == nil || t.mode != command.ModeWrite || g.OrdersWrites || g.queues.count > coalesceKeys || g.admitted < g.coalescesFrom {
		return nil
	}
	return t
}

// extend makes cmd the last part of t's transaction, if it can. That is only for a ticket that has to wait anyway, since
// a transaction commutes with nothing. Nothing in cmd's queues is younger than t, so it still waits only for older tickets.
func (g *Gate) extend(t *Ticket, tag uint64, cmd command.Command, roams bool) bool {
	if t.ahead == 0 || !mayBePart(cmd, roams) || !mayBePart(t.member(0), roams) {
		return false
	}
	if g.OrdersWrites && len(g.found) > 1 && tag > t.tags[0]+maxRankLead {
		return false
	}
	grown := t.lot
	if t.state == single {
		grown.width, grown.slot = Width(t.member(0)), g.slotOf(t.member(0))
	}
	grown.keys, grown.size, grown.width = grown.keys+len(g.found), grown.size+len(cmd), grown.width+Width(cmd)
	grown.slot = grown.slot.With(g.slotOf(cmd))
	if grown.width > maxParts || grown.keys > maxTransactionKeys || grown.slot == slot.Crossed || !suit(t.member(0), cmd, grown.size, roams) {
		return false
	}
	t.lot, t.state, t.mode = grown, whole, command.ModeWrite
	t.add(tag, cmd)
	had := len(t.places)
	if t.join(g.found); g.OrdersWrites && len(t.places) > had {
		t.follows = tag
	}
	g.recount(t)
	return true
}

// slotOf matters because no group would take a transaction that crosses slots.
func (g *Gate) slotOf(cmd command.Command) slot.Slot {
	if store := g.Store.Get(); store != nil {
		return store.Of(cmd)
	}
	return slot.Any
}

// mayBePart reports whether the gate may put a command in a transaction. Among commands that roam, so may a client's own
// transaction, or it would cost all the others a round trip. But a guard must stay first, and would stop the others too.
func mayBePart(cmd command.Command, roams bool) bool {
	return cmd.Kind().FitsInTransaction() || roams && cmd.Kind() == command.KindMulti && !script.IsGuarded(cmd)
}

// suit reports whether a transaction of that size is short enough, and its first and last parts are bound for the same
// place. A call goes to the replica of its first key, so it joins only calls with that key.
// Commands that roam join each other regardless, or each would wait a round trip for the last.
func suit(first, last command.Command, size int, roams bool) bool {
	switch calls := first.Kind() == command.KindCall; {
	case roams:
		return size <= maxCallsBytes
	case last.Kind() == command.KindCall:
		return size <= maxCallsBytes && calls && bytes.Equal(firstKey(first), firstKey(last))
	default:
		return size <= maxTransactionBytes && !calls
	}
}

func firstKey(cmd command.Command) []byte {
	for op := range cmd.Ops() {
		return op.Key
	}
	return nil
}

// Width is how many parts of a transaction a command takes. Transactions do not nest, so a client's own gives its parts.
func Width(cmd command.Command) int {
	width, _ := partsOf(cmd)
	return width
}

func partsOf(cmd command.Command) (width int, parts []byte) {
	if cmd.Kind() != command.KindMulti {
		return 1, cmd
	}
	r := command.NewReader(cmd)
	_, width = r.Group()
	return width, r.Rest()
}
