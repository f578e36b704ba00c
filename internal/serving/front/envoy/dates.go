package envoy

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// didNotRun refuses a request in a flood, and fails its call in an outage.
var didNotRun = admit.Overloaded

// dater keeps reports that stall on their way from counting in a later window, or under a rule that has been edited since.
// It tells the replicas to take each for a moment only. One that comes later is sent again if neither has happened.
// Otherwise it is like any other that did not run, and the backlog charges what still counts.
type dater struct {
	config *Config
	// pausedUntil is in Unix nanoseconds.
	pausedUntil atomic.Int64
}

// ask is Line.Ask for commands that have reports among them. Their dates count from when they came.
func (d *dater) ask(line *ask.Line, caller ask.Caller, came time.Time, commands []command.Command, done func([]command.Reply, error)) {
	if !slices.ContainsFunc(commands, mayLapse) || time.Now().UnixNano() < d.pausedUntil.Load() {
		line.Ask(caller, commands, done)
		return
	}
	loaded, sent, now := d.config.Rules.Rules(), time.Now(), d.config.Now()
	dated, at := make([]command.Command, len(commands)), now.Add(-sent.Sub(came))
	for i, cmd := range commands {
		dated[i] = withDates(cmd, at, now)
	}
	line.Ask(caller, dated, func(replies []command.Reply, err error) {
		var places []int
		var again []command.Command
		for i, reply := range replies {
			if string(reply) != string(command.Lapsed) {
				continue
			}
			replies[i] = didNotRun // which stays if the user has lost its rights
			switch {
			case time.Since(came) <= timeouts.LateUsage/2: // its group's time is ahead of ours
				d.pausedUntil.Store(time.Now().Add(timeouts.UndatedUsage).UnixNano())
			case time.Since(sent) <= timeouts.LateUsage/2, loaded != d.config.Rules.Rules(), !countsAt(commands[i], at, d.config.Now()):
				continue
			}
			places, again = append(places, i), append(again, commands[i])
		}
		if again == nil {
			done(replies, err)
			return
		}
		d.ask(line, caller.FromNow(), came, again, func(later []command.Reply, _ error) {
			for i, reply := range later {
				replies[places[i]] = reply
			}
			done(replies, nil)
		})
	})
}

func mayLapse(cmd command.Command) bool {
	for op := range cmd.Ops() {
		if op.MayLapse() {
			return true
		}
	}
	return false
}

func withDates(cmd command.Command, came, now time.Time) command.Command {
	return rewriteOps(cmd, func(op command.Op) command.Op {
		if !op.MayLapse() {
			return op
		}
		last := max(lapseOf(op, came.UnixMilli()), came.Add(timeouts.LateUsage).UnixMilli())
		return op.LapsingAt(min(last, now.Add(timeouts.LateUsage).UnixMilli()))
	})
}

// countsAt reports whether none of a command's reports has lapsed.
func countsAt(cmd command.Command, came, now time.Time) bool {
	for op := range cmd.Ops() {
		if op.MayLapse() && lapseOf(op, came.UnixMilli()) <= now.UnixMilli() {
			return false
		}
	}
	return true
}

// lapseOf returns when hits that came at some time begin not to count, as sum.lapse has it.
func lapseOf(op command.Op, cameMs int64) int64 {
	switch op.Kind {
	case command.KindWindow:
		return cameMs - cameMs%op.PeriodMs + op.PeriodMs
	case command.KindSlide:
		return cameMs + op.PeriodMs + op.PeriodMs/command.SlidingSteps + 1
	}
	return cameMs + int64(float64(op.Burst)*float64(op.PeriodMs)/float64(op.Limit))
}

// rewriteOps takes an op, a TH.SPEND, a TH.ALL or a TH.CLOSE.
func rewriteOps(cmd command.Command, rewrite func(command.Op) command.Op) (out command.Command) {
	r := cmd.Body()
	if r.Kind() == command.KindOnce {
		name, lifeMs := r.Once()
		out = command.AppendOnce(out, name, lifeMs)
	}
	if r.Kind().IsGroup() {
		kind, parts := r.Group()
		out = command.AppendGroup(out, kind, parts)
	}
	for op := range cmd.Ops() {
		out = rewrite(op).Append(out)
	}
	return out
}

var errUndated = errors.New("it waited unread for so long that its window may have ended")

// dateOf is by the cluster's clock.
func (r *reports) dateOf(t time.Time) time.Time { return r.now().Add(-time.Since(t)) }

// mayHaveLapsed reports whether a check is a report that may have lain in its socket until it no longer counts in full.
// Nobody can tell, since the kernel dates only the last of the packets that wait.
func (r *reports) mayHaveLapsed(call *rpc.Call, c *check) bool {
	return call.Unread >= timeouts.LateUsage && c.isReport() && !c.isStep() && r.sureHits(call, c) < c.op().N
}

// sureHits are those of a report that still count, even if it came as early as it can have.
func (r *reports) sureHits(call *rpc.Call, c *check) int64 {
	s := newSum("", "", c.op(), nil, r.dateOf(call.Arrived.Add(-call.Unread)))
	s.lapse(r.now())
	return s.Op.N
}
