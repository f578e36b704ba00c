package envoy

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A rate limit whose period or algorithm has been edited counts under new keys. For as long as the old counts can
// matter, a call first looks at both, and raises the new count to the old. The old is left as it is, since other
// edges may still go by it. A raise is granted only if the count has not risen since the look, so none is made twice.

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
	var looks []command.Command
	for _, one := range carries {
		looks = one.appendLooks(looks)
	}
	c.askFirst(looks, func(replies []command.Reply) {
		var raised []*check
		var raises []command.Command
		for _, one := range carries {
			if raise, err := one.raise(replies, now); err != nil {
				c.withhold(one.check, err)
			} else if raise != nil {
				raised, raises = append(raised, one.check), append(raises, raise)
			}
			replies = replies[1+len(one.from):]
		}
		c.askFirst(raises, func(replies []command.Reply) {
			for i, reply := range replies {
				if err := ask.Failure(reply); err != nil {
					c.withhold(raised[i], err)
				}
			}
			next()
		})
	})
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
	looks = append(looks, plainOp(c.Rule, c.Key, 0).Append(nil))
	for _, former := range c.from {
		looks = append(looks, plainOp(former.Before, former.Key, 0).Append(nil))
	}
	return looks
}

// raise takes the replies to the looks. It returns nil if the new count is high enough.
func (c carry) raise(replies []command.Reply, now time.Time) (command.Command, error) {
	var due int64
	for i, former := range c.from {
		used, err := usedOf(former.Before, replies[1+i])
		if err != nil {
			return nil, err
		}
		due = max(due, min(used, c.Rule.Capacity())-c.refilledIn(now.Sub(former.At)))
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

// usedOf takes the reply to a look. A key of another type has no count.
func usedOf(rule *rules.Rule, look command.Reply) (int64, error) {
	if look.Code() == command.CodeWrongType {
		return 0, nil
	}
	verdict, err := ask.ReadVerdict(look)
	return rule.Capacity() - verdict.Left, err
}
