package envoy

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// While an edit spreads, edges count one visitor under different keys. So an edge that knows of another shape charges
// its key too, in the same TH.ALL, and that key has the hits of all. Refunds go to both, or the next carry would undo them.

// opsOfMirror is the most that one adds to a TH.ALL: a charge and a look.
const opsOfMirror = 2

// mirror is a former key that follows a check's own.
type mirror struct {
	rules.Former
	// binds means that its count is still carried. It may then grow to bound, which is by what the new rule had left at the look.
	binds bool
	bound int64
}

func haveRoomForMirrors(checks []*check, carries []carry) bool {
	together := plan(checks).together
	ops := countOps(together)
	for _, one := range carries {
		if slices.Contains(together, one.check) {
			ops += opsOfMirror * len(one.from)
		}
	}
	return ops <= command.MaxChecks
}

func (c carry) setMirrors(counts []int64, now time.Time) {
	used := counts[0]
	for i, former := range c.from {
		used = max(used, c.dueFrom(former, counts[1+i], now))
	}
	for i, former := range c.from {
		m, count := mirror{Former: former}, counts[1+i]
		if now.Before(former.Until) {
			m.binds = true
			m.bound = count + c.Rule.Capacity() - used
		}
		c.check.mirrors = append(c.check.mirrors, m)
	}
}

// mirrorsOf returns the ops that follow the check's own.
func (c *check) mirrorsOf(own command.Op) (ops []command.Op) {
	for _, m := range c.mirrors {
		if own.N > 0 {
			op := unboundedOp(m.Before, m.Key, own.N)
			op.Flags = own.Flags
			ops = append(ops, op)
		}
		if m.binds {
			ops = append(ops, lookWithin(m.Before, m.Key, m.bound))
		}
	}
	return ops
}

// alone returns an op of the check as a command of its own.
func (c *check) alone(own command.Op) command.Command {
	if mirrors := c.mirrorsOf(own); mirrors != nil {
		return allOf(append([]command.Op{own}, mirrors...)...)
	}
	return appendAlone(make([]byte, 0, len(c.Key)+opBytes), own, c.Sources)
}

// countReplies is for a check in a TH.ALL.
func (c *check) countReplies() int {
	if c.mirrors == nil {
		return 1
	}
	return 1 + len(c.mirrorsOf(c.op()))
}

// recordAlone takes the reply to what alone returned.
func (c *check) recordAlone(reply command.Reply, now time.Time) {
	if c.countReplies() == 1 {
		c.record(reply, nil, now)
		return
	}
	_, parts, err := ask.ReadAll(reply, c.countReplies())
	if c.err = err; err == nil {
		c.record(parts[0], parts[1:], now)
	}
}

// heedMirrors tightens the check's own verdict by the replies to mirrorsOf.
func (c *check) heedMirrors(replies []command.Reply, now time.Time) {
	for _, m := range c.mirrors {
		if c.op().N > 0 {
			replies = replies[1:]
		}
		if !m.binds {
			continue
		}
		look, err := ask.ReadVerdict(replies[0])
		replies = replies[1:]
		if err != nil {
			c.err = err
			return
		}
		own, endsInMs := &c.verdict, max(m.Until.Sub(now).Milliseconds(), 1)
		if own.Granted && (!look.Granted || look.Left < own.Left) { // the count is not all under the new key
			own.Granted = look.Granted
			own.RetryAfterMs = max(own.RetryAfterMs, min(look.RetryAfterMs, endsInMs))
			own.ResetAfterMs = max(own.ResetAfterMs, min(look.ResetAfterMs, endsInMs))
		}
		own.Left = min(own.Left, look.Left)
	}
}
