package envoy

import (
	"math"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A rate limit whose period or algorithm has been edited counts under new keys. For as long as the old counts can
// matter, a call first looks at both, and raises the new count to the old. A raise is granted only if the count
// has not risen since the look, so none is made twice. Other edges may still go by the old keys, so the call's hits go there too (mirror.go).

// mostCount leaves room for sums of counts.
const mostCount = 1 << 60

// carry is a check with the former keys that still matter.
type carry struct {
	*rules.Match
	check *check
	from  []rules.Former
}

// carryCounts withholds the checks whose counts it cannot carry, and then goes on to next.
func (c *charging) carryCounts(now time.Time, next func()) {
	carries := c.carries(now)
	if len(carries) == 0 {
		next()
		return
	}
	c.carryOver(carries, haveRoomForMirrors(c.checks, carries), now, next)
}

// carryOver looks at a limit's keys in one command, unless that has failed. They can then have no mirrors either.
func (c *charging) carryOver(carries []carry, atOnce bool, now time.Time, next func()) {
	if !atOnce {
		carries = withoutNewer(carries)
		c.carriedApart = carries
	}
	var looks []command.Command
	for _, one := range carries {
		looks = append(looks, one.looks(atOnce)...)
	}
	c.askFirst(looks, func(replies []command.Reply) {
		if atOnce && slices.ContainsFunc(replies, keysAreApart) {
			c.carryOver(carries, false, now, next)
			return
		}
		var raised []*check
		var raises []command.Command
		for _, one := range carries {
			counts, rest, err := one.readCounts(replies, atOnce)
			replies = rest
			if err != nil {
				c.withhold(one.check, err)
				continue
			}
			if atOnce {
				one.setMirrors(counts, now)
			}
			for _, write := range one.writes(counts, now) {
				raised = append(raised, one.check)
				raises = append(raises, write)
			}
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

// keysAreApart takes the reply to a TH.ALL of looks.
func keysAreApart(reply command.Reply) bool {
	return reply.Code() == command.CodeWrongType || crossesSlots(ask.Failure(reply))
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
		one := carry{Match: &candidate.Match, check: candidate}
		for _, former := range one.Formers {
			if candidate.limited() && candidate.err == nil && former.Matters(now) {
				one.from = append(one.from, former)
			}
		}
		if one.from != nil && c.mayRun(one.check) {
			carries = append(carries, one)
		}
	}
	return carries
}

// looks begin with the new key.
func (c carry) looks(atOnce bool) (looks []command.Command) {
	ops := []command.Op{unboundedOp(c.Rule, c.Key, 0)}
	for _, former := range c.from {
		ops = append(ops, unboundedOp(former.Before, former.Key, 0))
	}
	if atOnce {
		return []command.Command{allOf(ops...)}
	}
	for _, op := range ops {
		looks = append(looks, op.Append(nil))
	}
	return looks
}

// readCounts takes the replies to the looks off the front of some.
func (c carry) readCounts(replies []command.Reply, atOnce bool) (counts []int64, rest []command.Reply, err error) {
	counts = make([]int64, 1+len(c.from))
	var looks []command.Reply
	if atOnce {
		rest = replies[1:]
		_, looks, err = ask.ReadAll(replies[0], len(counts))
	} else {
		looks, rest = replies[:len(counts)], replies[len(counts):]
	}
	for i := 0; i < len(counts) && err == nil; i++ {
		rule := c.Rule
		if i > 0 {
			rule = c.from[i-1].Before
		}
		counts[i], err = usedOf(rule, looks[i])
	}
	return counts, rest, err
}

// writes must come before the check's own op.
func (c carry) writes(counts []int64, now time.Time) (writes []command.Command) {
	if raise := c.raise(counts, now); raise != nil {
		writes = append(writes, raise)
	}
	if c.check.mirrors == nil && c.check.refund && c.check.hits > 0 {
		writes = append(writes, c.onFormers(command.FlagRefund)...)
	}
	return writes
}

// raise returns nil if the new count is high enough.
func (c carry) raise(counts []int64, now time.Time) command.Command {
	var due int64
	for i, former := range c.from {
		if c.check.mirrors == nil || !c.wouldLastTooLong(former, now) {
			due = max(due, c.dueFrom(former, counts[1+i], now))
		}
	}
	if counts[0] >= due {
		return nil
	}
	// It is the look that refuses a second raise, since that raises no event.
	return allOf(unboundedOp(c.Rule, c.Key, due-counts[0]), lookWithin(c.Rule, c.Key, due))
}

// wouldLastTooLong is true once a sliding window would date old hits over a step after the edit. The mirror then stands for them.
func (c carry) wouldLastTooLong(former rules.Former, now time.Time) bool {
	return c.Rule.Algorithm == rules.Sliding && now.Sub(former.At) > c.Rule.Period/command.SlidingSteps
}

// dueFrom is what a former count comes to under the new rule.
func (c carry) dueFrom(former rules.Former, used int64, now time.Time) int64 {
	if !now.Before(former.Until) {
		return 0
	}
	return c.carried(former, used) - c.refilledIn(now.Sub(former.At))
}

// carried is the part of a former count that is carried. A small bucket could take years over what a large limit has allowed, and so gets only its fill and the overdraft.
func (c carry) carried(former rules.Former, used int64) int64 {
	if c.Rule.Algorithm != rules.Bucket {
		return used
	}
	most := c.Rule.Capacity()
	if c.Rule.Charge == rules.Always {
		most += max(used-former.Before.Capacity(), 0)
	}
	return min(used, most, mostCapacity(c.Rule))
}

// refilledIn is what a bucket would have regained, had it been raised at the edit.
func (c carry) refilledIn(sinceEdit time.Duration) int64 {
	if c.Rule.Algorithm != rules.Bucket {
		return 0
	}
	return int64(max(sinceEdit, 0).Seconds() * float64(c.Rule.Limit) / c.Rule.Period.Seconds())
}

// usedOf takes the reply to an unbounded look. A key of another type has no count.
func usedOf(rule *rules.Rule, look command.Reply) (int64, error) {
	if look.Code() == command.CodeWrongType {
		return 0, nil
	}
	verdict, err := ask.ReadVerdict(look)
	return min(mostCapacity(rule)-verdict.Left, mostCount), err
}

// mostCapacity is the largest that the store takes for a rate limit with the same rate.
func mostCapacity(rule *rules.Rule) int64 {
	if rule.Algorithm != rules.Bucket {
		return math.MaxInt64
	}
	periods := min(command.MaxPeriodMs/rule.Period.Milliseconds(), mostCount/int64(rule.Limit))
	return max(periods*int64(rule.Limit), rule.Capacity())
}

func withCapacity(op command.Op, capacity int64) command.Op {
	if op.Kind == command.KindTake {
		op.Burst = max(capacity, 1) // zero would ask for the default
	} else {
		op.Limit = max(capacity, 0)
	}
	return op
}

// unboundedOp always has room, and so tells of a count that is beyond the rule's limit too.
func unboundedOp(rule *rules.Rule, key []byte, hits int64) command.Op {
	return withCapacity(plainOp(rule, key, hits), mostCapacity(rule))
}

// lookWithin is refused if the count is above a bound.
func lookWithin(rule *rules.Rule, key []byte, bound int64) command.Op {
	return withCapacity(plainOp(rule, key, 0), min(bound, mostCapacity(rule)))
}

func allOf(ops ...command.Op) command.Command {
	all := command.AppendGroup(nil, command.KindAll, len(ops))
	for _, op := range ops {
		all = op.Append(all)
	}
	return all
}
