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

// carryCounts goes on to next whatever happens. What stops it here is then likely to fail the charge too.
func (c *charging) carryCounts(clock func() time.Time, next func()) {
	carries := carriesOf(c.checks, clock)
	if len(carries) == 0 {
		next()
		return
	}
	var looks []command.Command
	for _, one := range carries {
		looks = one.appendLooks(looks)
	}
	c.askAside(looks, func(replies []command.Reply) {
		var raises []command.Command
		for _, one := range carries {
			if len(replies) > 0 {
				raises, replies = one.appendRaise(raises, replies, clock()), replies[1+len(one.from):]
			}
		}
		c.askAside(raises, func([]command.Reply) { next() })
	})
}

func carriesOf(checks []*check, clock func() time.Time) (carries []carry) {
	for _, c := range checks {
		one := carry{check: c}
		for _, former := range c.Formers {
			if c.limited() && !c.barred && clock().Before(former.Until) {
				one.from = append(one.from, former)
			}
		}
		if one.from != nil {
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

// appendRaise takes the replies to the looks.
func (c carry) appendRaise(raises []command.Command, replies []command.Reply, now time.Time) []command.Command {
	var due int64
	for i, former := range c.from {
		due = max(due, min(usedOf(former.Before, replies[1+i]), c.Rule.Capacity())-c.refilledIn(now.Sub(former.At)))
	}
	raise := plainOp(c.Rule, c.Key, due-usedOf(c.Rule, replies[0]))
	if raise.N <= 0 {
		return raises
	}
	if c.Rule.Algorithm == rules.Bucket {
		raise.Burst = due
	} else {
		raise.Limit = due
	}
	return append(raises, raise.Append(nil))
}

// refilledIn is what a bucket would have regained, had it been raised at the edit.
func (c carry) refilledIn(sinceEdit time.Duration) int64 {
	if c.Rule.Algorithm != rules.Bucket {
		return 0
	}
	return int64(max(sinceEdit, 0).Seconds() * float64(c.Rule.Limit) / c.Rule.Period.Seconds())
}

// usedOf takes the reply to a look. It is zero for an error.
func usedOf(rule *rules.Rule, look command.Reply) int64 {
	verdict, err := ask.ReadVerdict(look)
	if err != nil {
		return 0
	}
	return rule.Capacity() - verdict.Left
}
