package propose

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

// A write to a key that a script is contesting yields to it: see eval.Contests. If its connection
// relies on order, that waits in the queue. An edge's does not, and carries other users'
// commands too. So its write is taken out, and comes back by way of the lookups.

// yieldPoll is how often it is asked whether they may go on.
const yieldPoll = time.Millisecond

// yielding has the writes that were taken out of the queue. They use up to half of the lookups' memory.
type yielding struct {
	writes []yieldingWrite
	bytes  int
	// postponed means that some writes wait in the queue in this turn.
	postponed bool
	polledAt  time.Duration
}

type yieldingWrite struct {
	admit.Command
	key []byte
}

func yieldsUntil(c *admit.Command) time.Duration {
	return c.ArrivedAt + (c.Deadline-c.ArrivedAt)/script.YieldShare
}

// yield reports whether the queue's next command has been made to wait, and where.
func (in *intake) yield(c *admit.Command, stamp command.Time) (_ fate, yields bool) {
	cmd, contests := command.Command(c.Body), &in.executor.Summary().Contests
	if !contests.Any(stamp) || in.host.TurnTime() >= yieldsUntil(c) || cmd.IsCommit() || cmd.IsStrict() {
		return blocked, false
	}
	in.touches = cmd.Touches(in.touches[:0])
	i := slices.IndexFunc(in.touches, func(t command.Touch) bool {
		return t.Mode != command.ModeRead && !t.Once && contests.Has(t.Key, stamp)
	})
	if i < 0 {
		return blocked, false
	}
	if leads(cmd) {
		in.yielding.postponed = true
		return postponed, true
	}
	w := yieldingWrite{*c, in.touches[i].Key}
	if most := in.bounds.LookupBytes(); in.yielding.bytes+w.bytes() > most/2 || in.lookups.bytes+w.bytes() > most {
		return blocked, false
	}
	w.Body, w.key = slices.Clone(w.Body), slices.Clone(w.key)
	in.yielding.writes = append(in.yielding.writes, w)
	in.countYielding(&w, +1)
	return taken, true
}

func (w *yieldingWrite) bytes() int { return len(w.Body) + len(w.key) + lookupOverheadBytes }

func (in *intake) countYielding(w *yieldingWrite, sign int) {
	in.yielding.bytes += sign * w.bytes()
	in.lookups.bytes += sign * w.bytes()
}

// tendYielding sends on the writes whose wait is over, and refuses those that cannot go on.
func (in *intake) tendYielding(obstacle health.Reason) {
	y := &in.yielding
	if len(y.writes) == 0 || isWaitedOut(obstacle) && in.host.TurnTime() < y.polledAt+yieldPoll {
		return
	}
	y.polledAt = in.host.TurnTime()
	y.writes = slices.DeleteFunc(y.writes, func(w yieldingWrite) (gone bool) {
		in.countYielding(&w, -1)
		if !isWaitedOut(obstacle) || in.lookups.isLate(&lookup{Command: w.Command}) {
			in.shed(&w.Command, obstacle)
			return true
		}
		if obstacle == health.None && !in.stillYields(&w) && in.lookups.add(w.Command) {
			return true
		}
		in.countYielding(&w, +1)
		return false
	})
	if len(y.writes) == 0 {
		y.writes = nil
	}
}

func (in *intake) stillYields(w *yieldingWrite) bool {
	machine := in.executor.Summary()
	return in.host.TurnTime() < yieldsUntil(&w.Command) && machine.Contests.Has(w.key, in.beacons.Time.Estimate(machine.Clock))
}

// due is when to look at the writes that yield.
func (y *yielding) due(now time.Duration) time.Duration {
	if len(y.writes) == 0 && !y.postponed {
		return never
	}
	return now + yieldPoll
}
