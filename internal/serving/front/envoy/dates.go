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

// dater keeps reports that stall on their way from counting in a later window. It tells the replicas when each lapses.
// One that comes too late is then like any other that did not run, and the backlog charges what still counts.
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
	dated, at := make([]command.Command, len(commands)), d.config.Now().Add(-time.Since(came))
	for i, cmd := range commands {
		dated[i] = withDates(cmd, at)
	}
	line.Ask(caller, dated, func(replies []command.Reply, err error) {
		var misdated []int
		for i, reply := range replies {
			switch lapsed := string(reply) == string(command.Lapsed); {
			case lapsed && time.Since(came) > timeouts.LateUsage/2:
				replies[i] = didNotRun
			case lapsed: // its group's time is ahead of ours
				misdated = append(misdated, i)
			}
		}
		if misdated == nil {
			done(replies, err)
			return
		}
		d.pausedUntil.Store(time.Now().Add(timeouts.UndatedUsage).UnixNano())
		askAgain(line, caller.FromNow(), commands, misdated, replies, done)
	})
}

// askAgain replaces the replies at some places.
func askAgain(line *ask.Line, caller ask.Caller, commands []command.Command, places []int, replies []command.Reply, done func([]command.Reply, error)) {
	again := make([]command.Command, len(places))
	for i, place := range places {
		again[i], replies[place] = commands[place], didNotRun // which stays if the user has lost its rights
	}
	line.Ask(caller, again, func(later []command.Reply, _ error) {
		for i, reply := range later {
			replies[places[i]] = reply
		}
		done(replies, nil)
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

func withDates(cmd command.Command, now time.Time) command.Command {
	return rewriteOps(cmd, func(op command.Op) command.Op {
		if !op.MayLapse() {
			return op
		}
		return op.LapsingAt(max(lapseOf(op, now.UnixMilli()), now.Add(timeouts.LateUsage).UnixMilli()))
	})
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
	return call.Unread >= timeouts.LateUsage && c.isReport() && r.sureHits(call, c) < c.op().N
}

// sureHits are those of a report that still count, even if it came as early as it can have.
func (r *reports) sureHits(call *rpc.Call, c *check) int64 {
	s := newSum("", "", c.op(), nil, r.dateOf(call.Arrived.Add(-call.Unread)))
	s.lapse(r.now())
	return s.Op.N
}
