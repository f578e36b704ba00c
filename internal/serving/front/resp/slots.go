package resp

import (
	"fmt"
	"math/bits"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// keptSlotBytes is the largest buffer that a slot keeps for its next reply.
const keptSlotBytes = 256

// slots holds what a connection has asked and not yet been told, in order. A command's tag is its place in that order.
//
// It owns the commands' bytes. A slot either begins with its reply, or comes from pushCommand, which copies the
// command. So whatever is unanswered can be sent again, and nobody has to foresee which commands will need that.
type slots struct {
	// ring is a power of two long, and holds the tags in [head, tail).
	ring       []slot
	head, tail uint64
	commands   commandLog
	// deepest is the greatest depth since shrink was called.
	deepest int
	// liveBytes sums the slots' sizes, and keptBytes the capacities of their replies' buffers.
	liveBytes, keptBytes int
}

type slot struct {
	// reply waits here for its turn, once the slot is answered.
	reply []byte
	// ticket is set while it awaits a reply for the gate, perhaps to several commands.
	ticket *order.Ticket
	dates
	// size is the command's, or the reply's if there was no command. The command ends at commandEnd in the log.
	size       int32
	commandEnd uint32
	slotState
}

type slotState struct {
	room slotRoom
	// isStraight means that it has passed the gate, and has yet to be packed. waited means that it could not go as it came.
	isStraight, waited bool
	awaits, answered   bool
	// resp3 is as of the command, since a HELLO behind it may already have run.
	resp3 bool
	// roams means that it may use keys which it does not name, or goes with commands that may: see roaming.go.
	roams bool
}

func (q *slots) depth() int            { return int(q.tail - q.head) }
func (q *slots) slot(tag uint64) *slot { return &q.ring[tag&uint64(len(q.ring)-1)] }

// pushCommand adds an unanswered slot.
func (q *slots) pushCommand(cmd command.Command) (tag uint64, s *slot) {
	q.commands.append(cmd)
	return q.push(len(cmd))
}

// pushReply adds a slot that needs no command.
func (q *slots) pushReply(reply []byte) *slot {
	_, s := q.push(len(reply))
	q.keepReply(s, append(s.reply[:0], reply...))
	return s
}

func (q *slots) push(size int) (tag uint64, s *slot) {
	if q.depth() == len(q.ring) {
		q.resize(max(2, 2*len(q.ring)))
	}
	tag, s = q.tail, q.slot(q.tail)
	s.size, s.commandEnd, s.slotState = int32(size), q.commands.end(), slotState{}
	q.tail++
	q.deepest = max(q.deepest, q.depth())
	q.liveBytes += size
	return tag, s
}

// command returns an unanswered command as it was pushed. It lasts until the next push, and must not be changed.
func (q *slots) command(tag uint64) command.Command {
	if tag < q.head || tag >= q.tail || q.slot(tag).answered {
		panic(fmt.Sprintf("resp: tag %d has no unanswered command; the pipeline is [%d, %d)", tag, q.head, q.tail))
	}
	return q.bytesOf(q.slot(tag))
}

// Unanswered is as in order.Earlier.
func (q *slots) Unanswered(tag uint64) command.Command {
	if s := q.slot(tag); !s.answered {
		return q.bytesOf(s)
	}
	return nil
}

func (q *slots) bytesOf(s *slot) command.Command { return q.commands.before(s.commandEnd, int(s.size)) }

// keepReply answers a slot. The reply may lie in the slot's own buffer.
func (q *slots) keepReply(s *slot, reply []byte) {
	q.keptBytes += cap(reply) - cap(s.reply)
	s.reply, s.answered = reply, true
}

// pop removes the oldest slot.
func (q *slots) pop() {
	s := q.slot(q.head)
	if cap(s.reply) > keptSlotBytes {
		q.keepReply(s, nil)
	}
	q.commands.dropBefore(s.commandEnd)
	q.liveBytes -= int(s.size)
	q.head++
}

func (q *slots) resize(size int) {
	ring := make([]slot, size)
	q.keptBytes = 0
	for tag := q.head; tag < q.tail; tag++ {
		ring[tag&uint64(size-1)] = *q.slot(tag)
		q.keptBytes += cap(q.slot(tag).reply)
	}
	q.ring = ring
}

// shrink gives back what a deeper pipeline has left behind, and reports whether there was any.
func (q *slots) shrink() bool {
	size := 2 << bits.Len(uint(q.deepest))
	if q.deepest = q.depth(); size >= len(q.ring) {
		return false
	}
	q.resize(size)
	q.commands.moveTo(nil)
	return true
}

func (q *slots) memory() int {
	return len(q.ring)*int(unsafe.Sizeof(slot{})) + q.keptBytes + cap(q.commands.bytes)
}

// commandLog is a queue of bytes. The commands lie in it end to end, since a buffer in each slot would
// cost a deep pipeline a cache miss for each command. A position counts all bytes so far, and may wrap around.
type commandLog struct {
	bytes []byte
	// start is the position of bytes[0], and dropped is how many of them are no longer needed.
	start   uint32
	dropped int
}

func (l *commandLog) end() uint32 { return l.start + uint32(len(l.bytes)) }

func (l *commandLog) append(cmd []byte) {
	// Moving no more than has been dropped keeps the cost for each byte constant.
	if len(l.bytes)+len(cmd) > cap(l.bytes) && 2*l.dropped >= len(l.bytes) {
		l.moveTo(l.bytes[:0])
	}
	l.bytes = append(l.bytes, cmd...)
}

// before returns the size bytes that end at a position.
func (l *commandLog) before(position uint32, size int) []byte {
	end := int(position - l.start)
	return l.bytes[end-size : end : end]
}

func (l *commandLog) dropBefore(position uint32) { l.dropped = int(position - l.start) }

// moveTo puts the bytes that are still needed in another buffer, or at the front of this one.
func (l *commandLog) moveTo(buffer []byte) {
	l.bytes, l.start, l.dropped = append(buffer, l.bytes[l.dropped:]...), l.start+uint32(l.dropped), 0
}
