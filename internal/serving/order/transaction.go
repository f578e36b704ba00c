package order

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// A transaction's count must fit in one byte, and it stays far below a
// command's limits.
const (
	headBytes           = 2
	maxParts            = 100
	maxTransactionBytes = 8 << 10
	maxTransactionKeys  = command.MaxOps / 2
	// maxRankLead is how far behind a transaction's first part another may bring a new key. The first must wait for all between.
	maxRankLead = 1024
	// maxCallsBytes is larger, since each call carries its script.
	maxCallsBytes = command.MaxCommandBytes / 4 * 3
)

// transaction describes a MULTI that the gate has made of waiting commands.
// The last tags have a part each, and those before them share the first.
type transaction struct {
	// ends holds where each part ends in the ticket's command.
	ends []int
	// width counts the parts as they are sent, and nests means that some are of a client's transaction: see nested.go.
	keys, width int
	nests       bool
	slot        slot.Slot
	// follows is the tag of the last part to bring a key on which a write may have been sent, and be unanswered.
	follows uint64
	// apart is set once the parts must go one by one, and at is the one in flight.
	apart bool
	at    int
}

// youngest returns the last ticket to arrive among those that cmd would wait for.
// It is nil if there is none, or only its placeholder.
func youngest(queues []*queue) (t *Ticket) {
	var number uint64
	for _, q := range queues {
		if q.last != nil && q.last.number > number {
			t, number = q.last.ticket, q.last.number
		}
	}
	return t
}

// extend makes cmd the last part of t's transaction, if it can. That is only for
// a ticket that has to wait anyway, since a transaction commutes with nothing.
// Nothing in cmd's queues is younger than t, so it still waits only for older tickets.
func (g *Gate) extend(t *Ticket, tag uint64, cmd command.Command, roams bool) bool {
	keys := max(t.keys, t.touches) + len(g.found)
	if t.ahead == 0 || !mayBePart(cmd, roams) || len(t.ends) == 0 && !mayBePart(t.cmd, roams) {
		return false
	}
	if g.OrdersWrites && len(g.found) > 1 && tag > t.tags[0]+maxRankLead {
		return false
	}
	width := t.width + Width(cmd)
	if len(t.ends) == 0 {
		width += Width(t.cmd)
	}
	if width > maxParts || keys > maxTransactionKeys || !t.suits(cmd, roams) {
		return false
	}
	joint := g.slotWith(t, cmd)
	if joint == slot.Crossed {
		return false
	}
	t.slot = joint
	t.width, t.nests = width, t.nests || cmd.Kind() == command.KindMulti || len(t.ends) == 0 && t.cmd.Kind() == command.KindMulti
	before := t.sliceBytes()
	var head [headBytes]byte
	if len(t.ends) == 0 {
		t.cmd, t.mode = slices.Insert(t.cmd, 0, head[:]...), command.ModeWrite
		t.ends = append(t.ends, len(t.cmd))
	}
	t.cmd = append(t.cmd, cmd...)
	t.ends, t.tags, t.keys = append(t.ends, len(t.cmd)), append(t.tags, tag), keys
	copy(t.cmd, command.AppendGroup(head[:0], command.KindMulti, len(t.ends)))
	t.makePlaces(len(g.found))
	had := len(t.places)
	for _, q := range g.found {
		t.join(q)
	}
	if g.OrdersWrites && len(t.places) > had {
		t.follows = tag
	}
	g.bytes += t.sliceBytes() - before
	return true
}

// suits reports whether the two are short enough to go together, and bound for the same
// place. A call goes to the replica of its first key, so it joins only calls with that key.
// Commands that roam join each other regardless, or each would wait a round trip for the last.
func (t *Ticket) suits(cmd command.Command, roams bool) bool {
	switch size := len(t.cmd) + len(cmd); {
	case roams:
		return size <= maxCallsBytes
	case cmd.Kind() == command.KindCall:
		return size <= maxCallsBytes && t.calls && bytes.Equal(firstKey(t.cmd), firstKey(cmd))
	default:
		return size <= maxTransactionBytes && !t.calls
	}
}

func firstKey(cmd command.Command) []byte {
	for op := range cmd.Ops() {
		return op.Key
	}
	return nil
}

// makePlaces makes room for more places. Queues point at places, so they must
// be told when those move.
func (t *Ticket) makePlaces(more int) {
	old := t.places
	t.places = slices.Grow(old, more)
	for i := range old {
		if q := old[i].queue; q.last == &old[i] {
			q.last = &t.places[i]
		}
	}
}

// Command is what to send.
func (t *Ticket) Command() command.Command {
	switch {
	case t.apart:
		return t.part(t.at)
	case t.nests:
		return t.flattened()
	}
	return t.cmd
}

// part returns one of those of a transaction that the gate has made.
func (t *Ticket) part(i int) command.Command {
	if i == 0 {
		return t.cmd[headBytes:t.ends[0]]
	}
	return t.cmd[t.ends[i-1]:t.ends[i]]
}

// Tags are those of the commands that Command stands for, oldest first.
func (t *Ticket) Tags() []uint64 {
	shared := len(t.tags) - len(t.ends) + 1
	switch {
	case !t.apart:
		return t.tags
	case t.at == 0:
		return t.tags[:shared]
	}
	return t.tags[shared+t.at-1:][:1]
}

// Rank is one of Tags, and higher than the tag of every unanswered command that must take effect before it.
func (t *Ticket) Rank() uint64 {
	tags := t.Tags()
	i, _ := slices.BinarySearch(tags[:len(tags)-1], t.follows)
	return tags[i]
}

// Copies is how many of those are given the same reply, or the same first part of one.
func (t *Ticket) Copies() int {
	if t.apart {
		return len(t.Tags())
	}
	return len(t.tags) - max(len(t.ends)-1, 0)
}

// Replies splits the backend's reply into one for each tag, oldest first. Range
// over it once, before Done.
//
// It gives none if a transaction got OOM or NOPERM, was refused for a ttl or a tenant's haste, or was aborted, which only some of
// its parts may deserve. Release then returns the ticket again for each part in turn.
func (t *Ticket) Replies(reply command.Reply) iter.Seq2[uint64, command.Reply] {
	return func(yield func(uint64, command.Reply) bool) { t.split(reply, yield) }
}

func (t *Ticket) split(reply command.Reply, yield func(uint64, command.Reply) bool) {
	tags, whole := t.Tags(), len(t.ends) > 0 && !t.apart
	if whole && (reply.Code() == command.CodeOOM || reply.Code() == command.CodeNoPerm || reply.Code() == command.CodeAborted || reply.BreaksRule() || reply.IsHurried()) {
		t.apart, t.at = true, -1
		return
	}
	part, rest, own := reply, command.Reply(nil), 0
	if whole && reply.Code() == 0 { // any other refusal is the same for all
		_, rest, _ = reply.Next()
		part, rest = t.cutReply(0, rest)
		own = len(t.ends) - 1
	}
	for i, tag := range tags {
		if shared := len(tags) - own; i >= shared {
			part, rest = t.cutReply(1+i-shared, rest)
		}
		if !yield(tag, part) {
			return
		}
	}
}
