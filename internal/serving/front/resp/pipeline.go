package resp

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// sameArrival is how far apart commands may have come, and still share a deadline.
const sameArrival = 2 * time.Millisecond

// noReserve stands for the arrival of a reserve where there is none.
const noReserve time.Duration = math.MaxInt64

// pipeline turns commands that are answered in any order into replies in the
// order asked. It does no I/O: the connection gives takeReady to the backend, and out to the socket.
type pipeline struct {
	gate   order.Gate
	bypass bypass
	// chainer is nil unless the backend is one.
	chain   order.Chain
	chainer submit.Chainer
	// mustResend means that a command has to be sent again, with more keys or because its chain has broken.
	mustResend bool
	slots

	ready submit.Pack
	// readyReserves is the earliest arrival of those in it that may reserve, or noReserve.
	readyReserves time.Duration
	// readyWaited means that all of those have had to wait for earlier commands.
	readyWaited bool
	// lateUntil is the arrival before which those are refused unsent: see noteRefusal.
	lateUntil time.Duration
	// released has left the gate, and goes first in the next pack.
	released *order.Ticket
	// inFlight counts the commands that the backend has yet to answer.
	inFlight int
	out      []byte

	longReplies
	resends resends
	roamers roamers

	// sawError is given each of the backend's replies that is an error, and whose command it answers.
	sawError func(*usage.Account, command.Reply)
	// isExpired, if set, reports whether a command that came at some time has no more claim to be sent.
	isExpired func(arrivedAt time.Duration) bool
	// edit, if set, changes the reply under editTag.
	edit    func(command.Reply) command.Reply
	editTag uint64
}

// owed describes the commands whose replies are still owed.
func (p *pipeline) owed() admit.Backlog {
	if p.depth() == 0 {
		return admit.Backlog{}
	}
	return admit.Backlog{Commands: p.depth(), Bytes: p.liveBytes, Since: p.slot(p.head).arrivedAt}
}

// add queues a command for the backend, and reports whether it has to wait.
func (p *pipeline) add(cmd command.Command, account *usage.Account, resp3 bool, arrivedAt time.Duration) (held bool) {
	tag, s := p.pushCommand(cmd)
	s.account, s.resp3, s.arrivedAt, s.earliest = account, resp3, arrivedAt, noReserve
	if cmd.MayNeedRunner() {
		s.room.viaRunner, s.room.showsValue = true, script.MayShowValue(cmd)
	}
	s.room.roams = p.goesRoaming(tag)
	careful := p.backlog > 0 || tag < p.carefulUntil || !p.mayEnter(tag, s)
	held = !careful && p.enter(tag, s, cmd)
	if careful {
		p.backlog++
		p.admitBacklog()
	} else if held {
		p.chainIfUnsent()
	}
	p.slot(tag).waited = (held || careful) && !p.chained()
	return held && !p.chained()
}

// dateReserve says that the command which was added last may reserve, and came no sooner than some time.
func (p *pipeline) dateReserve(earliest time.Duration) { p.slot(p.tail - 1).earliest = earliest }

func (p *pipeline) earliestReserve(t *order.Ticket) time.Duration {
	earliest := noReserve
	for _, tag := range t.Tags() {
		earliest = min(earliest, p.slot(tag).earliest)
	}
	return earliest
}

// takeReady returns commands that may go now and arrived at about the same time,
// and the earliest such time. They last until the next call.
func (p *pipeline) takeReady() (commands submit.Pack, arrivedAt time.Duration) {
	p.ready, p.readyReserves, p.readyWaited = p.ready[:0], noReserve, !p.chained()
	if p.released == nil {
		p.released = p.nextTicket()
	}
	for ; p.released != nil; p.released = p.nextTicket() {
		t := p.released
		tag, earliest := t.Tags()[0], p.earliestReserve(t)
		switch at := p.slot(tag).arrivedAt; {
		case len(p.ready) == 0:
			arrivedAt = at
		case (at - arrivedAt).Abs() > sameArrival:
			return p.ready, arrivedAt
		case max(earliest, p.readyReserves) != noReserve && (earliest-p.readyReserves).Abs() > sameArrival:
			return p.ready, arrivedAt
		}
		p.ready, p.readyReserves = p.ready.Append(t.Rank(), t.Command()), min(p.readyReserves, earliest)
		p.readyWaited = p.readyWaited && p.slot(tag).waited
		if rank := t.Rank(); rank != tag {
			p.slot(rank).ticket = t
		}
		p.inFlight++
		p.awaitReply(t)
	}
	return p.ready, arrivedAt
}

func (p *pipeline) awaitReply(t *order.Ticket) {
	s := p.slot(t.Tags()[0])
	placeholder, swapped := p.gate.Swap(t)
	if s.placeholder, s.awaits = placeholder, true; !swapped {
		s.ticket = t
	}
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
	for tag, reply, rest, ok := replies.Next(); ok && p.depth() > 0; tag, reply, rest, ok = rest.Next() {
		p.resends.foresee(tag, reply)
		s := p.slot(tag)
		s.placeholder.Fetch()
		prefetch.Room(s.reply)
	}
	for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
		p.complete(tag, command.Reply(reply))
	}
}

// oldestOf takes the tag under which commands were sent as one, once they are answered, and returns that of the oldest.
func (p *pipeline) oldestOf(rank uint64) (tag uint64) {
	s := p.slot(rank)
	if s.awaits || s.ticket == nil {
		return rank
	}
	tag, s.ticket = s.ticket.Tags()[0], nil
	return tag
}

// complete takes the backend's reply to a command.
func (p *pipeline) complete(tag uint64, reply command.Reply) {
	if p.depth() > 0 {
		tag = p.oldestOf(tag)
	}
	if tag < p.head || tag >= p.tail || !p.slot(tag).awaits {
		panic(fmt.Sprintf("resp: a second or stray reply to tag %d; the pipeline is [%d, %d)", tag, p.head, p.tail))
	}
	s := p.slot(tag)
	t, repeat := s.ticket, p.mustRepeat(tag, reply)
	s.ticket, s.awaits, s.room.optimistic = nil, false, false
	if p.inFlight--; repeat {
		p.mustRestart, p.seen = true, true
		return
	}
	if s.waited && bytes.Equal(reply, admit.Overloaded) {
		p.noteRefusal(s)
	}
	if p.chained() && reply.IsChainBroken() {
		p.breakChain()
		return
	}
	if s.room.roams {
		if reply = p.learn(tag, t, reply); reply == nil {
			p.mustResend = true
			return
		}
	}
	if !s.room.careful {
		p.freeRoom(s) // now, since a transaction may have to go again in parts
	}
	if t == nil {
		p.gate.Redeem(s.placeholder)
		p.answer(tag, reply)
		return
	}
	if reply.IsHeldUp() && p.refuseOnlyHeldUp(t) {
		return
	}
	if p.refuseOnlyExpired(t, reply) {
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

// refuseOnlyExpired is for commands that went as one, under the deadline of the oldest. If
// that has got them refused, those that still have time go again. It reports whether any do.
func (p *pipeline) refuseOnlyExpired(t *order.Ticket, reply command.Reply) bool {
	if !isPassingRefusal(reply) || p.isExpired == nil {
		return false
	}
	n := slices.IndexFunc(t.Tags(), func(tag uint64) bool { return !p.isExpired(p.slot(tag).arrivedAt) })
	if n <= 0 {
		return false
	}
	expired := slices.Clone(t.Tags()[:n])
	if !p.gate.Trim(t, n) {
		return false
	}
	for _, tag := range expired {
		p.answer(tag, reply)
	}
	return true
}

// refuseOnlyHeldUp is for commands that went as one, of which some came too late for an id or a hold. It reports whether others go again.
// Those that are plainly too old are refused here. To ask for each would cost a round trip, and leave a connection that is far behind no way to catch up.
func (p *pipeline) refuseOnlyHeldUp(t *order.Ticket) bool {
	lateUntil := sinceStart() - time.Duration(command.Grace)
	late, ok := p.gate.Sift(t, func(tag uint64, part command.Command) bool {
		s := p.slot(tag)
		return s.earliest <= lateUntil || part.MayHaveID() && s.arrivedAt-part.Doubt() <= lateUntil
	})
	for _, tag := range late {
		p.answer(tag, command.HeldUp)
	}
	return ok
}

func (p *pipeline) answer(tag uint64, reply command.Reply) {
	s := p.slot(tag)
	if s.room.roams {
		p.roamers.remove(tag)
	}
	if p.edit != nil && tag == p.editTag {
		reply, p.edit = p.edit(reply), nil
	}
	if p.freeRoom(s); s.room.showsValue && isLong(reply, int(s.size)) {
		p.noteLong(s)
	}
	if reply.Code() != 0 || auth.MayHaveDenial(reply) {
		p.sawError(s.account, reply)
	}
	if p.resends.hidesDoubt(tag, reply) && p.command(tag).IsRead() { // a write's refusal tells that it did not run, which must not be lost
		reply = replyReadAheadOfDoubt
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
	p.bypass.isLone = false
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
	*p = pipeline{
		gate: order.Gate{OrdersWrites: p.gate.OrdersWrites, Store: p.gate.Store}, longReplies: longReplies{budget: p.budget},
		chain: p.chain, chainer: p.chainer, resends: p.resends, sawError: p.sawError, isExpired: p.isExpired,
	}
}

func (p *pipeline) memory() int {
	return p.gate.Bytes() + p.slots.memory() + p.roamers.bytes + p.setAside + cap(p.ready) + cap(p.out)
}
