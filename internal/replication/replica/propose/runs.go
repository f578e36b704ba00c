package propose

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// The queue gives out runs: the commands of one submission, which is an edge's pack. They have one
// source, deadline and date, so those are looked at once, and the queue hears of them once.

// fate is what has become of a command at the head of the queue.
type fate int

const (
	// taken means that it is in the batch, refused, or set aside.
	taken fate = iota
	// postponed means that its source must wait, and others may go on.
	postponed
	// blocked means that all must wait. It keeps its turn, or small commands would starve a large one.
	blocked
)

// addRun takes commands of the run whose turn it is, as far as its turn, the batch and the credit go.
// It reports false if the next must wait for those in flight.
func (in *intake) addRun(f *flight, stamp command.Time, mostInFlight int) (more bool) {
	r := in.queue.NextRun(in.host.TurnTime())
	if r == nil {
		return false
	}
	c := admit.Command{
		Source: r.Source, ArrivedAt: r.ArrivedAt, Deadline: r.Deadline, Earliest: r.Earliest, Date: r.Date,
		Unhurried: r.Patient, For: r.For, Holding: r.Holding,
	}
	c.DateBy(stamp - command.Time(max(0, in.stamping.from-c.Earliest)+in.leaps.Since(c.Earliest)))
	isOld := max(time.Duration(stamp-c.Date), in.host.TurnTime()-c.Earliest) > timeouts.LateReserve

	rest, count, cost, last := r.Commands, 0, 0, taken
	for {
		after := rest
		c.Tag, c.Body, after, _ = rest.Next()
		if last = in.take(f, &c, stamp, isOld); last != taken {
			break
		}
		rest, count, cost = after, count+1, cost+c.Cost
		if len(rest) == 0 || cost >= r.Turn || in.queue.InFlight()+f.cost >= mostInFlight || in.batchFull() {
			break
		}
	}
	if count > 0 {
		in.queue.TakeRun(count, len(r.Commands)-len(rest), cost)
	} else if last == postponed {
		in.queue.Postpone()
	}
	return last != blocked
}

// take decides on one command, and fills in its Cost. isOld means that it has come too long ago to open a hold.
func (in *intake) take(f *flight, c *admit.Command, stamp command.Time, isOld bool) fate {
	if in.waiting.holdsBack(c.Source) {
		return postponed
	}
	cmd, heldBack := command.Command(c.Body), in.lookups.holdsBack(c.Source)
	hasCall, refusal := in.read(c)
	if refusal == nil && in.host.Ownership() != nil {
		if turnedAway := in.turnAway(c); turnedAway {
			return taken
		}
	}
	if refusal == nil && isOld && cmd.MayReserve() {
		refusal = command.HeldUp
	}
	if refusal == nil && !hasCall && in.inHand.Kind() == command.KindCommit && txn.IsStaleCommit(cmd, stamp, in.leaps.Landing()) {
		refusal = command.AppendNeedsRunner(nil)
	}
	if refusal != nil {
		in.queue.Reply(c.Source, c.Tag, refusal)
		in.queue.Served(c.Cost)
		return taken
	}
	in.date(cmd, c.ArrivedAt, stamp)
	if hasCall {
		return in.takeCall(c, heldBack)
	}
	if fate, yields := in.yield(c, stamp); yields {
		return fate
	}
	if heldBack || in.lookups.hasPredecessorOf(&in.inHand) {
		return takenIf(in.lookups.add(*c))
	}
	return takenIf(in.admit(f, c))
}

// takeCall is for a command with a call in it. heldBack means that it must not pass commands that are set aside.
func (in *intake) takeCall(c *admit.Command, heldBack bool) fate {
	switch {
	case c.Unhurried && (heldBack || in.runner.WouldRefuse(c.Source, c.Body)):
		return postponed
	case heldBack:
		return takenIf(in.lookups.add(*c))
	}
	in.run(c)
	return taken
}

func takenIf(hadRoom bool) fate {
	if hadRoom {
		return taken
	}
	return blocked
}

// read decodes a command into the one in hand, unless it has a call, which gets into the log only as a commit.
// It refuses what a front end should have, and the log cannot take.
func (in *intake) read(c *admit.Command) (hasCall bool, refusal command.Reply) {
	cmd := command.Command(c.Body)
	switch err := in.inHand.DecodeForLog(cmd); {
	case err == nil:
		c.Cost = in.inHand.Cost()
	case cmd.HasCall():
		c.Cost, hasCall = cmd.Cost(), true
	default:
		c.Cost, refusal = 1, command.AppendError(nil, command.CodeErr, err.Error())
	}
	return hasCall, refusal
}
