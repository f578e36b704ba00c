package resp

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// pipeline turns commands that are answered in any order into replies in the order asked. It does no
// I/O: the connection gives takeReady to the backend (send.go), and out to the socket.
//
// Most commands go straight from their slot into the next pack, and their reply straight to out. Those
// whose order the backend does not keep, or that may have to go again, get a ticket from the gate.
type pipeline struct {
	slots
	gate order.Gate
	// backlog is how many of the newest slots have yet to go either way.
	backlog int
	sending
	out []byte

	longReplies
	resends resends
	roamers roamers

	// sawError is given each of the backend's replies that is an error, and the command that it answers.
	sawError func(command.Command, command.Reply)
	// isExpired, if set, reports whether a command that came at some time has no more claim to be sent.
	isExpired func(came dates) bool
	// edit, if set, changes the reply under editTag.
	edit    func(command.Reply) command.Reply
	editTag uint64
}

// owed describes the commands whose replies are still owed.
func (p *pipeline) owed() admit.Backlog {
	return admit.Backlog{Commands: p.depth(), Bytes: p.liveBytes}
}

// addAnswered queues a reply that needed no backend.
func (p *pipeline) addAnswered(reply []byte) {
	if p.depth() == 0 {
		p.out = p.resends.guard(append(p.out, reply...), len(p.out))
		return
	}
	s := p.pushReply(reply)
	p.keepReply(s, p.resends.guard(s.reply, 0))
	if p.backlog > 0 {
		p.backlog++
	}
}

// completeAll takes a pack of the backend's replies.
func (p *pipeline) completeAll(replies submit.Pack) {
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		p.resends.foresee(tag, reply)
	}
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		p.complete(tag, command.Reply(reply))
	}
}

// complete takes the backend's reply to a command.
func (p *pipeline) complete(tag uint64, reply command.Reply) {
	if tag < p.head || tag >= p.tail || !p.slot(tag).awaits {
		panic(fmt.Sprintf("resp: a second or stray reply to tag %d; the pipeline is [%d, %d)", tag, p.head, p.tail))
	}
	s := p.slot(tag)
	s.awaits = false
	p.inFlight--
	if t := s.ticket; t != nil {
		s.ticket = nil
		p.completeTicket(t, reply)
	} else {
		p.answer(tag, reply)
	}
}

func (p *pipeline) completeTicket(t *order.Ticket, reply command.Reply) {
	oldest := p.slot(t.Tags()[0])
	if p.mustRepeat(t, reply) {
		p.mustRestart, p.seen = true, true
		return
	}
	if oldest.waited && bytes.Equal(reply, admit.Overloaded) {
		p.noteRefusal(oldest)
	}
	if oldest.roams {
		if reply = p.learn(t, reply); reply == nil {
			p.mustResend = true
			return
		}
	}
	if oldest.room.optimistic = false; !oldest.room.careful {
		p.freeRoom(oldest) // now, since a transaction may have to go again in parts
	}
	if refused := p.sift(t, reply); refused != nil {
		for _, tag := range refused {
			p.answer(tag, reply)
		}
		return
	}
	for tag, reply := range t.Replies(reply) {
		p.answer(tag, reply)
	}
	p.gate.Done(t)
}

// noteRefusal is for a command that was too late after waiting for earlier ones. The gate may release those behind it one at a
// time, and the backend would then refuse them more slowly than they come. So the older half of that line is refused here.
func (p *pipeline) noteRefusal(s *slot) {
	if s.arrivedAt >= p.lateUntil {
		p.lateUntil = (s.arrivedAt + sinceStart()) / 2
	}
}

// sift is for commands that went as one, under the dates of the oldest. If that has got them refused, it returns those that
// are plainly too old, and the others go again. To ask for each would leave a connection that is far behind no way to catch up.
func (p *pipeline) sift(t *order.Ticket, reply command.Reply) (refused []uint64) {
	switch {
	case reply.IsHeldUp():
		lateUntil := sinceStart() - time.Duration(command.Grace)
		return p.gate.Sift(t, func(tag uint64, cmd command.Command) bool {
			s := p.slot(tag)
			return cmd.MayReserve() && s.earliest <= lateUntil || cmd.MayHaveID() && s.arrivedAt-cmd.Doubt() <= lateUntil
		})
	case bytes.Equal(reply, command.RunnerOverloaded): // to send any of them again would feed that
		return p.gate.Sift(t, func(uint64, command.Command) bool { return true })
	case isPassingRefusal(reply) && p.isExpired != nil:
		return p.gate.Sift(t, func(tag uint64, _ command.Command) bool { return p.isExpired(p.slot(tag).dates) })
	}
	return nil
}

func (p *pipeline) answer(tag uint64, reply command.Reply) {
	s := p.slot(tag)
	if s.roams {
		p.roamers.remove(tag)
	}
	if p.edit != nil && tag == p.editTag {
		reply, p.edit = p.edit(reply), nil
	}
	if s.room != (slotRoom{}) {
		p.settleRoom(s, reply)
	}
	if s.room.showsValue {
		p.gate.SeeValues(reply)
	}
	if reply.Code() != 0 || auth.MayHaveDenial(reply) {
		p.sawError(p.command(tag), reply)
		if p.resends.hidesDoubt(tag, reply) && p.command(tag).IsRead() { // a write's refusal tells that it did not run, which must not be lost
			reply = replyReadAheadOfDoubt
		}
	}
	if tag != p.head {
		p.keepReply(s, p.resends.guard(appendReply(s.reply[:0], reply, s.resp3), 0))
		return
	}
	p.out = p.resends.guard(appendReply(p.out, reply, s.resp3), len(p.out))
	for p.retire(); p.depth() > 0 && p.slot(p.head).answered; p.retire() {
		p.out = append(p.out, p.slot(p.head).reply...)
	}
}

// retire ends the oldest command, whose reply is in out.
func (p *pipeline) retire() {
	if p.slot(p.head).room.long {
		p.kept--
	}
	p.pop()
}

// shrink gives back what a deeper pipeline has left behind, and reports whether there was any. The pipeline may be busy.
func (p *pipeline) shrink() bool {
	if !p.slots.shrink() {
		return false
	}
	p.gate.Shrink()
	p.ready, p.out = nil, append([]byte(nil), p.out...)
	return true
}

// reset frees the memory, and forgets whatever is queued, but not who the client is.
func (p *pipeline) reset() {
	p.resends.lastInDoubt = 0 // the tags begin again
	*p = pipeline{gate: p.emptyGate(), longReplies: longReplies{budget: p.budget}, resends: p.resends, sawError: p.sawError, isExpired: p.isExpired}
}

func (p *pipeline) emptyGate() order.Gate {
	return order.Gate{Backend: p.gate.Backend, Store: p.gate.Store}
}

func (p *pipeline) memory() int {
	return p.gate.Bytes() + p.gate.LookersBytes() + p.slots.memory() + p.roamers.bytes + p.setAside + cap(p.ready) + cap(p.out)
}
