package resp

import (
	"math"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/order"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// sameArrival is how far apart commands may have come, and still share a deadline.
const sameArrival = 2 * time.Millisecond

// noReserve stands for the earliest arrival of a command that opens no hold, if that was not worth finding out.
const noReserve time.Duration = math.MaxInt64

// dates say when commands came: by the kernel's date, and at the soonest. deadline is what TH.DEADLINE had set by then.
type dates struct{ arrivedAt, earliest, deadline time.Duration }

// join makes these the dates of a later command too, which goes as one with them.
func (d *dates) join(later dates) {
	d.earliest = min(d.earliest, later.earliest)
	if due := later.arrivedAt + later.deadline - d.arrivedAt; later.deadline != d.deadline && later.deadline != 0 && (d.deadline == 0 || due < d.deadline) {
		d.deadline = due
	}
}

// sending is the state of a pipeline's commands on their way to the backend.
type sending struct {
	// unsent is the first tag whose command may be going straight, and have yet to be packed.
	unsent uint64
	// released has left the gate, and goes first in the next pack.
	released *order.Ticket
	// inFlight counts the commands that the backend has yet to answer.
	inFlight int
	// mustResend means that a command has to be sent again, with more keys.
	mustResend bool

	ready submit.Pack
	// readyDates are the oldest of those in it, and readyWaited means that all have had to wait for earlier commands.
	readyDates  dates
	readyWaited bool
	// lateUntil is the arrival before which those are refused unsent: see noteRefusal.
	lateUntil time.Duration
}

// add queues a command for the backend, and reports whether it has to wait for an earlier one.
func (p *pipeline) add(cmd command.Command, resp3 bool, came dates) (held bool) {
	tag, s := p.pushCommand(cmd)
	s.resp3, s.dates, s.roams = resp3, came, p.goesRoaming(tag)
	if cmd.MayNeedRunner() {
		s.room.viaRunner, s.room.showsValue = true, script.MayShowValue(cmd)
	} else if cmd.ShowsAccount() {
		s.room.viaRunner, s.room.showsValue = true, true
	}
	if p.backlog > 0 || tag < p.carefulUntil || !p.mayEnter(tag, s) {
		s.waited = true
		p.backlog++
		p.admitBacklog()
		return false
	}
	s.waited = p.enter(tag, s, cmd)
	return s.waited
}

// enter sends a command straight or gives it to the gate, and reports whether it has to wait there.
func (p *pipeline) enter(tag uint64, s *slot, cmd command.Command) (held bool) {
	if p.roamers.inGate = s.roams; s.roams {
		return p.gate.AdmitRoaming(tag, p.withLearnedKeys(tag))
	}
	var before command.Command
	if tag > p.head && !p.slot(tag-1).answered {
		before = p.bytesOf(p.slot(tag - 1))
	}
	if s.isStraight = p.gate.Passes(cmd, before) && (!s.room.viaRunner || p.gate.PassesForRunner(tag, p.head, cmd, &p.slots) && p.findOwnRoom(tag, s)); s.isStraight {
		p.unsent = min(p.unsent, tag)
		return false
	}
	return p.gate.Admit(tag, cmd)
}

// takeReady returns commands that may go now and arrived at about the same time,
// and the earliest such time. They last until the next call.
func (p *pipeline) takeReady() (commands submit.Pack, arrivedAt time.Duration) {
	p.ready, p.readyDates, p.readyWaited = p.ready[:0], dates{earliest: noReserve}, true
	for p.packReleased() && p.packStraight(p.tail-uint64(p.backlog)) && p.takeUpBacklog() {
	}
	return p.ready, p.readyDates.arrivedAt
}

// packStraight takes the commands before a tag. Like packReleased, it reports false if something is left for another pack.
func (p *pipeline) packStraight(until uint64) bool {
	for p.unsent = max(p.unsent, p.head); p.unsent < until; p.unsent++ {
		if s := p.slot(p.unsent); s.isStraight {
			if !p.pack(p.unsent, p.bytesOf(s), s.dates) {
				return false
			}
			s.isStraight, p.readyWaited = false, false
		}
	}
	return true
}

// packReleased puts each ticket behind the commands that have passed the gate before its last one came.
func (p *pipeline) packReleased() bool {
	if p.released == nil {
		p.released = p.nextTicket()
	}
	for ; p.released != nil; p.released = p.nextTicket() {
		t, tags := p.released, p.released.Tags()
		came := p.slot(tags[0]).dates
		for _, tag := range tags {
			came.join(p.slot(tag).dates)
		}
		if !p.packStraight(tags[len(tags)-1]) || !p.pack(t.Rank(), t.Command(), came) {
			return false
		}
		p.slot(t.Rank()).ticket, p.readyWaited = t, p.readyWaited && p.slot(tags[0]).waited
	}
	return true
}

// pack reports false, and does nothing, if the command's dates are too far from those of the pack.
func (p *pipeline) pack(tag uint64, cmd command.Command, came dates) bool {
	switch all := &p.readyDates; {
	case len(p.ready) == 0:
		*all = came
	case came == *all:
	case came.deadline != all.deadline, (came.arrivedAt - all.arrivedAt).Abs() > sameArrival, (came.earliest - all.earliest).Abs() > sameArrival:
		return false
	default:
		all.earliest = min(all.earliest, came.earliest)
	}
	p.ready, p.slot(tag).awaits = p.ready.Append(tag, cmd), true
	p.inFlight++
	return true
}

// takeUpBacklog is for when all else has been packed, and reports whether there is more.
func (p *pipeline) takeUpBacklog() bool {
	if p.inFlight == 0 && (p.mustRestart || p.mustResend || len(p.parked) > 0) {
		p.restart()
	}
	return p.backlog > 0 && p.admitBacklog()
}
