package envoy

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A rate limit whose period or algorithm has been edited counts under new keys. For as long as the old counts can
// matter, a call first looks at both, and raises the new count to the old. A raise is granted only if the count has not
// risen since the look, so none is made twice. Other edges may still go by the old count, so the call's hits go there too.

// carry is a check with the former keys that still matter.
type carry struct {
	*check
	from []rules.Former
}

// carryCounts withholds the checks whose counts it cannot carry, and then goes on to next.
func (c *charging) carryCounts(now time.Time, next func()) {
	carries := c.carries(now)
	if len(carries) == 0 {
		next()
		return
	}
	c.carried = carries
	var looks []command.Command
	for _, one := range carries {
		looks = one.appendLooks(looks)
	}
	c.askFirst(looks, func(replies []command.Reply) {
		var raised []*check
		var raises []command.Command
		for _, one := range carries {
			writes, err := one.writes(replies, now)
			if err != nil {
				c.withhold(one.check, err)
			}
			for _, write := range writes {
				raised = append(raised, one.check)
				raises = append(raises, write)
			}
			replies = replies[1+len(one.from):]
		}
		c.askFirst(raises, func(replies []command.Reply) {
			for i, reply := range replies {
				if err := ask.Failure(reply); err != nil && raised[i].err == nil {
					c.withhold(raised[i], err)
				}
			}
			next()
		})
	})
}

// chargeFormers follows the call's charges. Nothing hangs on its success, since the new counts have the hits.
func (c *charging) chargeFormers(next func()) {
	var charges []command.Command
	for _, one := range c.carried {
		if one.wasCharged(refused(c.checks)) {
			charges = one.appendOnFormers(charges, command.FlagForce)
		}
	}
	c.askAs(c.asEdge(), charges, func([]command.Reply) { next() })
}

func (c carry) wasCharged(callIsRefused bool) bool {
	switch {
	case c.err != nil || c.looking || c.refund || c.hits == 0:
		return false
	case c.Rule.Charge == rules.Always:
		return true
	case c.waitsForOthers():
		return !callIsRefused
	}
	return !c.over
}

// appendOnFormers charges or refunds the check's hits under each former key.
func (c carry) appendOnFormers(commands []command.Command, flags command.Flags) []command.Command {
	for _, former := range c.from {
		op := wideOp(former.Before, former.Key, c.hits)
		op.Flags = flags
		commands = append(commands, op.Append(nil))
	}
	return commands
}

// askFirst is a trip that comes before the call's charges.
func (c *charging) askFirst(commands []command.Command, done func([]command.Reply)) {
	if len(commands) > 0 {
		c.progress.Asked(time.Now())
	}
	c.askAs(c.asEdge(), commands, func(replies []command.Reply) {
		c.caller = c.caller.FromNow()
		done(replies)
	})
}

func (c *charging) carries(now time.Time) (carries []carry) {
	for _, candidate := range c.checks {
		one := carry{check: candidate}
		for _, former := range one.Formers {
			if one.limited() && one.err == nil && now.Before(former.Until) {
				one.from = append(one.from, former)
			}
		}
		if one.from != nil && c.mayRun(one.check) {
			carries = append(carries, one)
		}
	}
	return carries
}

// appendLooks begins with the new key.
func (c carry) appendLooks(looks []command.Command) []command.Command {
	looks = append(looks, wideOp(c.Rule, c.Key, 0).Append(nil))
	for _, former := range c.from {
		looks = append(looks, wideOp(former.Before, former.Key, 0).Append(nil))
	}
	return looks
}

// writes takes the replies to the looks. A refund goes to the former keys first, or the next raise would take it back.
func (c carry) writes(replies []command.Reply, now time.Time) (writes []command.Command, err error) {
	raise, err := c.raise(replies, now)
	if err != nil {
		return nil, err
	}
	if raise != nil {
		writes = append(writes, raise)
	}
	if c.refund && c.hits > 0 {
		writes = c.appendOnFormers(writes, command.FlagRefund)
	}
	return writes, nil
}

// raise takes the replies to the looks. It returns nil if the new count is high enough.
func (c carry) raise(replies []command.Reply, now time.Time) (command.Command, error) {
	most := c.Rule.Capacity()
	if c.Rule.Charge == rules.Always { // it can be overdrawn, and only then refuses a look
		most = wideCapacity(c.Rule)
	}
	var due int64
	for i, former := range c.from {
		used, err := usedOf(former.Before, replies[1+i])
		if err != nil {
			return nil, err
		}
		due = max(due, min(used, most)-c.refilledIn(now.Sub(former.At)))
	}
	used, err := usedOf(c.Rule, replies[0])
	if err != nil || used >= due {
		return nil, err
	}
	raise := plainOp(c.Rule, c.Key, due-used)
	if c.Rule.Algorithm == rules.Bucket {
		raise.Burst = due
	} else {
		raise.Limit = due
	}
	return raise.Append(nil), nil
}

// refilledIn is what a bucket would have regained, had it been raised at the edit.
func (c carry) refilledIn(sinceEdit time.Duration) int64 {
	if c.Rule.Algorithm != rules.Bucket {
		return 0
	}
	return int64(max(sinceEdit, 0).Seconds() * float64(c.Rule.Limit) / c.Rule.Period.Seconds())
}

// wideOp has about the largest capacity that the store takes. So it is not refused, and its reply shows a use beyond the rule's own.
func wideOp(rule *rules.Rule, key []byte, hits int64) command.Op {
	op := plainOp(rule, key, hits)
	if rule.Algorithm == rules.Bucket {
		op.Burst = wideCapacity(rule)
	} else {
		op.Limit = wideCapacity(rule)
	}
	return op
}

func wideCapacity(rule *rules.Rule) int64 {
	const widest = command.NumberLimit / 2
	if rule.Algorithm != rules.Bucket {
		return widest
	}
	periods := command.MaxPeriodMs / rule.Period.Milliseconds() // a bucket must fill within that time
	return max(min(periods, widest/int64(rule.Limit))*int64(rule.Limit), rule.Capacity())
}

// usedOf takes the reply to a wide look. A key of another type has no count.
func usedOf(rule *rules.Rule, look command.Reply) (int64, error) {
	if look.Code() == command.CodeWrongType {
		return 0, nil
	}
	verdict, err := ask.ReadVerdict(look)
	return wideCapacity(rule) - verdict.Left, err
}
