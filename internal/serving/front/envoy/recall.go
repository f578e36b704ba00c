package envoy

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// recall learns whether the call's rate limits have been edited. After a start or a reload, each call waits for its rules' records
// until one has read them. Later a call has them read again now and then, and does not wait. It goes on to next whatever happens.
func (c *charging) recall(clock func() time.Time, next func()) {
	var unknown []*rules.History
	for _, one := range c.checks {
		if !one.limited() || one.barred || one.History == nil {
			continue
		}
		history := one.History
		if !one.AwaitsHistory() {
			if now := clock(); takeTurn(history, now) {
				c.askAsEdge(looksAtRecords(history), func(replies []command.Reply) { c.learn(history, replies, now) })
			}
		} else if !slices.Contains(unknown, history) && ask.Vet(c.caller.User, one.op().Append(nil)) == nil {
			unknown = append(unknown, history)
		}
	}
	if len(unknown) == 0 {
		next()
		return
	}
	c.progress.Asked(time.Now())
	c.askAsEdge(looksAtRecords(unknown...), func(replies []command.Reply) {
		c.caller = c.caller.FromNow()
		for _, history := range unknown {
			if len(replies) > 0 && !history.IsKnown() {
				c.learn(history, replies, clock())
			}
			replies = replies[min(len(history.Names), len(replies)):]
		}
		for _, one := range c.checks {
			if one.limited() {
				one.FindFormers()
			}
		}
		next()
	})
}

// takeTurn is true for one caller each time that a record is due.
func takeTurn(history *rules.History, now time.Time) bool {
	due := history.Due.Load()
	return now.UnixNano() >= due && history.Due.CompareAndSwap(due, now.Add(timeouts.RuleRecord).UnixNano())
}

func looksAtRecords(histories ...*rules.History) (looks []command.Command) {
	for _, history := range histories {
		for _, name := range history.Names {
			looks = append(looks, lookAtRecord(name))
		}
	}
	return looks
}

// learn takes replies that begin with those to the history's looks, and brings its record up to date.
func (c *charging) learn(history *rules.History, replies []command.Reply, now time.Time) {
	found := make([]record, len(history.Names))
	for i, reply := range replies[:min(len(found), len(replies))] {
		var err error
		if found[i], err = readRecord(reply); err != nil && !lasts(err) {
			return
		}
	}
	due := encodeRecord(history.Learn(cmp.Or(found...).decode(), now))
	if due == found[0] {
		history.Due.Store(now.Add(timeouts.RuleRecord).UnixNano())
		return
	}
	history.Due.Store(now.Add(timeouts.RuleRecordAgain).UnixNano())
	c.askAsEdge([]command.Command{due.write(history.Names[0])}, func(replies []command.Reply) {
		if len(replies) == 0 {
			return
		}
		err := ask.Failure(replies[0])
		if _, denied := ask.Denial(err); err == nil || denied {
			history.Due.Store(now.Add(timeouts.RuleRecord).UnixNano())
		}
	})
}

// askAsEdge goes by the edge's own rights alone, since the caller may have only a part of the domain.
func (c *charging) askAsEdge(commands []command.Command, done func([]command.Reply)) {
	user := c.caller.User
	caller := ask.Caller{User: auth.AlreadyVetted(user.Name()), Arrived: c.caller.Arrived, Timeout: cmp.Or(c.caller.Timeout, user.Deadline()), Uncounted: true}
	c.line.Ask(caller, commands, func(replies []command.Reply, _ error) { done(replies) })
}
