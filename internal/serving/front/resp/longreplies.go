package resp

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Most replies are about as short as their commands, so the limits on what is unanswered
// bound them too. A reply that shows a value can be thousands of times longer, and nobody
// knows that until its command has run. Such a reply is never lost for lack of memory:
//
//   - A command that writes, or that passes the gate, is sent only once there is room for the longest reply.
//   - Any other read is sent at once, since most read a counter. If its reply is long and finds no
//     room, it is thrown away. The gate still holds its keys, so the read can be repeated.
//
// The gate sends commands out of order and several as one, so the room may all be taken by
// replies whose turn has not come. Then, or once a reply has been thrown away, the pipeline
// waits for what is in flight and starts again from its oldest unanswered command. This time
// it is careful: commands enter in order, each when it has room of its own.
//
// A connection whose client has taken its replies may have one more without paying for it.
// So it never waits for another connection, and at worst it runs one command at a time. What such
// replies hold in all is bounded by a reserve: see overdraft.go.
const (
	// maxReplyBytes is the most that a runner answers, also to a transaction.
	maxReplyBytes = command.MaxCommandBytes
	// carefulCommands is how long a pipeline stays careful after its last long reply. Starting
	// again costs a round trip, which is little if it happens no more often than this.
	carefulCommands = 1024
)

// replyBudget is the connection, as its pipeline sees it.
type replyBudget interface {
	// canAfford reports whether it may hold so many more bytes of replies.
	canAfford(bytes int) bool
	// keepsUp reports that its client has taken nearly all the replies whose turn has come.
	keepsUp() bool
}

// longReplies is a pipeline's state for all this.
type longReplies struct {
	budget replyBudget
	// setAside is the room that unanswered commands have paid for. unpaid means that one has room for nothing.
	setAside int
	unpaid   bool
	// kept counts the long replies that wait for their turn.
	kept int
	// seen is set by each long reply, for the connection to shrink the buffers that it has passed through.
	seen bool

	// parked have left the gate, and wait for room.
	parked []*order.Ticket
	// mustRestart means that a command has to be sent again.
	mustRestart bool
	// carefulUntil is the first tag that need not be careful.
	carefulUntil uint64
	// slowed is set when the backlog has to wait because of long replies. The connection clears it.
	slowed bool
}

// slotRoom is a slot's part in this.
type slotRoom struct {
	// setAside is in units of maxReplyBytes.
	setAside uint16
	unpaid   bool
	// viaRunner means that the command may reach a runner, and showsValue that its reply may then be long. TH.ACCOUNT GET counts as both.
	viaRunner, showsValue bool
	// careful means that it had room of its own before it went anywhere, if it needs any.
	careful bool
	// optimistic marks the oldest command of a read that is in flight, and has no room.
	optimistic bool
	long       bool
}

func isLong(reply command.Reply, commandBytes int) bool {
	return len(reply) > keptSlotBytes+commandBytes
}

// waitsForRoom reports that commands which have been read cannot be sent yet.
func (p *pipeline) waitsForRoom() bool {
	return len(p.parked) > 0 || p.backlog > 0 || p.mustRestart || p.mustResend
}

// nextTicket returns a ticket that may be sent now, or nil.
func (p *pipeline) nextTicket() *order.Ticket {
	if len(p.parked) > 0 && p.findRoom(p.parked[0]) {
		t := p.parked[0]
		p.parked = p.parked[1:]
		return t
	}
	for {
		t := p.gate.Release()
		if t == nil || p.findRoom(t) {
			return t
		}
		p.parked = append(p.parked, t)
	}
}

// findOwnRoom is for a command that may reach a runner, and reports whether it can do without a ticket.
func (p *pipeline) findOwnRoom(tag uint64, s *slot) bool {
	s.room.careful = s.room.careful || p.setRoomAside(s, 1, tag == p.head && p.mayHoldUnpaid(1))
	return s.room.careful
}

// findRoom reports whether a ticket may be sent, and sets room aside if it needs some.
func (p *pipeline) findRoom(t *order.Ticket) bool {
	tags, lacksRoom := t.Tags(), false
	for _, tag := range tags {
		s := p.slot(tag)
		lacksRoom = lacksRoom || s.room.showsValue && !s.room.careful
	}
	if !lacksRoom {
		return true
	}
	switch first := p.slot(tags[0]); {
	case p.mustRestart:
		return false
	case t.Command().Kind() == command.KindGet || t.Command().IsRead():
		first.room.optimistic = true
		return true
	default:
		return p.setRoomAside(first, t.Copies(), p.mayHoldUnpaid(t.Copies()))
	}
}

// mayHoldUnpaid reports whether so many copies of a reply would be all that the connection holds.
func (p *pipeline) mayHoldUnpaid(copies int) bool {
	return copies == 1 && p.kept == 0 && !p.unpaid && p.budget.keepsUp()
}

func (p *pipeline) setRoomAside(s *slot, replies int, unpaid bool) bool {
	switch {
	case unpaid:
		s.room.unpaid, p.unpaid = true, true
	case p.budget.canAfford(replies * maxReplyBytes):
		s.room.setAside += uint16(replies)
		p.setAside += replies * maxReplyBytes
	default:
		return false
	}
	return true
}

func (p *pipeline) freeRoom(s *slot) {
	if s.room.setAside == 0 && !s.room.unpaid {
		return
	}
	p.setAside -= int(s.room.setAside) * maxReplyBytes
	p.unpaid = p.unpaid && !s.room.unpaid
	s.room.setAside, s.room.unpaid = 0, false
}

// mustRepeat reports whether to throw away the reply to a ticket, whose commands have then changed nothing.
func (p *pipeline) mustRepeat(t *order.Ticket, reply command.Reply) bool {
	if len(reply) < len(command.RunnerBusy) { // nearly all are, and so neither long nor that
		return false
	}
	s, copies, cmd := p.slot(t.Tags()[0]), t.Copies(), t.Command()
	if s.room.optimistic && isLong(reply, len(cmd)) {
		// After the first that is thrown away, later ones would only take the room that it needs.
		return p.mustRestart || !p.mayHoldUnpaid(copies) && !p.budget.canAfford(copies*len(reply))
	}
	// A call waits in the queue while the runner is full. Any other command
	// is found to need the runner only later, and so is refused.
	return bytes.Equal(reply, command.RunnerBusy) && !s.room.careful && t.HoldsItsKeys() && cmd.MayBeOvertaken() && !cmd.HasCall()
}

// settleRoom takes a reply that is kept.
func (p *pipeline) settleRoom(s *slot, reply command.Reply) {
	if p.freeRoom(s); !s.room.showsValue || !isLong(reply, int(s.size)) {
		return
	}
	s.room.long, p.seen = true, true
	if p.kept++; s.room.careful {
		p.carefulUntil = p.tail + carefulCommands
	}
}

// restart takes all unanswered commands out of the gate. None is in flight.
func (p *pipeline) restart() {
	if p.mustRestart || p.kept > 0 || !p.budget.keepsUp() {
		p.carefulUntil = p.tail + carefulCommands
	}
	for tag := p.head; tag < p.tail; tag++ {
		s := p.slot(tag)
		p.freeRoom(s)
		s.room.optimistic = false
	}
	p.gate = p.emptyGate()
	p.parked, p.mustRestart, p.mustResend, p.backlog = nil, false, false, p.depth()
}

// admitBacklog lets commands enter while there is room for their replies, and reports whether there were any.
func (p *pipeline) admitBacklog() (admitted bool) {
	for ; p.backlog > 0; p.backlog-- {
		tag := p.tail - uint64(p.backlog)
		s := p.slot(tag)
		if s.answered {
			continue
		}
		if !p.mayEnter(tag, s) {
			break
		}
		// Room is asked even where the reply will be short, which keeps the runner from filling.
		if s.room.viaRunner && !p.setRoomAside(s, 1, tag == p.head && p.budget.keepsUp()) {
			p.slowed = p.slowed || p.tail <= p.carefulUntil
			break
		}
		s.room.careful, admitted = true, true
		p.enter(tag, s, p.command(tag))
	}
	return admitted
}
