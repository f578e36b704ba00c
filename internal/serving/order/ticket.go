package order

import (
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Ticket is one command for the backend, which stands for one or more of the
// connection's: its members. It lasts from Admit until Done.
type Ticket struct {
	next     *Ticket // in the list of the ready, or of the spare
	number   uint64  // it orders tickets by arrival
	ahead    int32   // in how many queues it is not first
	mode     command.Mode
	state    state
	released bool
	places   []place // one for each distinct key

	// The members lie end to end as they came. The first few, shared, go as one add or read. Each of the others is a part of a transaction.
	tags    []uint64
	ends    []int32
	members []byte
	shared  int
	lot
	// assembled is what was last released for several members.
	assembled command.Command
	// counted is its share of the gate's bytes.
	counted int

	// Space for the slices, which is enough for most commands.
	onePlace [1]place
	oneTag   [1]uint64
	oneEnd   [1]int32
	shortCmd [76]byte
}

type state uint8

const (
	single       state = iota // it has never had more than the shared members
	whole                     // it goes as a transaction, if more than those are left
	refusedWhole              // and has been refused for what may be the fault of one part
	apart                     // so it goes one part at a time
)

// place is a ticket's place in one queue.
type place struct {
	queue          *queue
	ticket, behind *Ticket
}

func (t *Ticket) useOwnSpace() {
	t.places, t.tags, t.ends, t.members, t.assembled = t.onePlace[:0], t.oneTag[:0], t.oneEnd[:0], t.shortCmd[:0], nil
}

func (t *Ticket) bytes() int {
	return int(unsafe.Sizeof(*t)) + cap(t.places)*int(unsafe.Sizeof(place{})) + cap(t.tags)*8 + cap(t.ends)*4 + cap(t.members) + cap(t.assembled)
}

// join goes to the end of those queues in which it has no place yet.
func (t *Ticket) join(queues []*queue) {
	old := t.places
	t.places = slices.Grow(old, len(queues))
	for i := range old { // queues point at places, which may have moved
		if q := old[i].queue; q.last == &old[i] {
			q.last = &t.places[i]
		}
	}
	for _, q := range queues {
		if q.last != nil && q.last.ticket == t {
			continue
		}
		if q.last != nil {
			q.last.behind = t
			t.ahead++
		}
		t.places = append(t.places, place{queue: q, ticket: t})
		q.last = &t.places[len(t.places)-1]
	}
}

func (t *Ticket) add(tag uint64, cmd command.Command) {
	t.tags, t.members = append(t.tags, tag), append(t.members, cmd...)
	t.ends = append(t.ends, int32(len(t.members)))
}

func (t *Ticket) member(i int) command.Command {
	if i == 0 {
		return t.members[:t.ends[0]]
	}
	return t.members[t.ends[i-1]:t.ends[i]]
}

// remove takes some members out.
func (t *Ticket) remove(leaves func(tag uint64) bool) {
	tags, ends, members, shared := t.tags, t.ends, t.members, t.shared
	t.tags, t.ends, t.members, t.shared = tags[:0], ends[:0], members[:0], 0
	var start int32
	for i, end := range ends {
		if !leaves(tags[i]) {
			if t.add(tags[i], members[start:end]); i < shared {
				t.shared++
			}
		}
		start = end
	}
	t.shared = max(t.shared, 1)
}

// Tags are those of the commands that Command stands for, oldest first.
func (t *Ticket) Tags() []uint64 {
	if t.state == apart {
		return t.tags[:t.shared]
	}
	return t.tags
}

// Copies is how many of those are given the same reply, or the same first part of one.
func (t *Ticket) Copies() int { return t.shared }

func (t *Ticket) isTransaction() bool { return len(t.Tags()) > t.shared }

// HoldsItsKeys reports that no later command on them has been let go, so that it may be sent again.
func (t *Ticket) HoldsItsKeys() bool { return len(t.places) > 0 }

// Rank is one of Tags, and higher than the tag of every unanswered command that must take effect before it.
func (t *Ticket) Rank() uint64 {
	tags := t.Tags()
	i, _ := slices.BinarySearch(tags[:len(tags)-1], t.follows)
	return tags[i]
}

// Command is what to send for a ticket that is released.
func (t *Ticket) Command() command.Command {
	if len(t.tags) == 1 {
		return t.members
	}
	return t.assembled
}

func (t *Ticket) assemble() {
	if !t.isTransaction() {
		t.assembled = t.appendShared(t.assembled[:0], t.member(0))
		return
	}
	t.assembled = slices.Grow(t.assembled[:0], t.size+2*binary.MaxVarintLen64)
	width, first := partsOf(t.member(0))
	for i := t.shared; i < len(t.tags); i++ {
		width += Width(t.member(i))
	}
	t.assembled = t.appendShared(command.AppendGroup(t.assembled[:0], command.KindMulti, width), first)
	for i := t.shared; i < len(t.tags); i++ {
		_, parts := partsOf(t.member(i))
		t.assembled = append(t.assembled, parts...)
	}
}

// appendShared appends the sum of the shared members if they are several adds, and otherwise the first.
func (t *Ticket) appendShared(dst []byte, first command.Command) command.Command {
	if t.shared == 1 || first.Kind() != command.KindAdd {
		return append(dst, first...)
	}
	sum, _ := first.Op()
	for i := 1; i < t.shared; i++ {
		add, _ := t.member(i).Op()
		sum.N += add.N
	}
	return sum.Append(dst)
}

// Replies splits the backend's reply into one for each tag, oldest first. Range over it once, before Done.
//
// It gives none if a transaction got a refusal that only some of its parts
// may deserve. Release then returns the ticket again for each part in turn.
func (t *Ticket) Replies(reply command.Reply) iter.Seq2[uint64, command.Reply] {
	return func(yield func(uint64, command.Reply) bool) { t.split(reply, yield) }
}

func (t *Ticket) split(reply command.Reply, yield func(uint64, command.Reply) bool) {
	if t.isTransaction() && mayBeForOnePart(reply) {
		t.state = refusedWhole
		return
	}
	hasParts := t.isTransaction() && reply.Code() == 0 // any other refusal is the same for all
	part, rest := reply, command.Reply(nil)
	if hasParts {
		_, rest, _ = reply.Next()
	}
	for i, tag := range t.Tags() {
		if hasParts && (i == 0 || i >= t.shared) {
			part, rest = cutReply(t.member(i), rest)
		}
		if !yield(tag, part) {
			return
		}
	}
}

func mayBeForOnePart(reply command.Reply) bool {
	code := reply.Code()
	return code == command.CodeOOM || code == command.CodeNoPerm || code == command.CodeAborted || reply.BreaksRule() || reply.IsHurried() || reply.IsHeldUp()
}

// cutReply takes a member's reply off the front of those to a transaction's parts.
func cutReply(member command.Command, replies command.Reply) (reply, rest command.Reply) {
	if member.Kind() != command.KindMulti {
		reply, rest, _ = replies.Split()
		return reply, rest
	}
	rest = replies
	for range Width(member) {
		_, rest, _ = rest.Split()
	}
	return append(command.AppendArray(nil, Width(member)), replies[:len(replies)-len(rest)]...), rest
}
