package envoy

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// A rate limit counts only while the store has a record that names its period and algorithm, and only once its former counts
// have been carried over. So an edit finds every count. A check for which either step fails ends as if its own charge had failed.

// prepare takes both steps, and then goes on to next.
func (c *charging) prepare(now time.Time, next func()) {
	c.recall(now, func() { c.carryCounts(c.server.config.Now(), next) })
}

// recall sees that the call's rate limits have their records. After a start or a reload, each call waits
// for that until one has succeeded. Later a call has them read again now and then, and does not wait.
func (c *charging) recall(now time.Time, next func()) {
	var unknown []*rules.History
	for _, one := range c.checks {
		switch history := one.History; {
		case !one.limited() || one.barred || history == nil:
		case !one.AwaitsHistory():
			if history.TakeTurn(now) {
				c.keepRecords([]*rules.History{history}, now, func([]error) {})
			}
		case !slices.Contains(unknown, history) && c.mayRun(one):
			unknown = append(unknown, history)
		}
	}
	if len(unknown) == 0 {
		next()
		return
	}
	c.progress.Asked(time.Now())
	c.keepRecords(unknown, now, func(errs []error) {
		c.caller = c.caller.FromNow()
		for _, one := range c.checks {
			switch i := slices.Index(unknown, one.History); {
			case i < 0 || !one.limited() || one.barred || !one.AwaitsHistory():
			case errs[i] == nil:
				one.FindFormers()
			default:
				c.withhold(one, errs[i])
			}
		}
		next()
	})
}

// mayRun is false for a check that will fail its call for want of a right. The edge does nothing on its behalf.
func (c *charging) mayRun(one *check) bool {
	return ask.Vet(c.caller.User, one.op().Append(nil)) == nil
}

// withhold ends a check with the error of a command that had to come first. Its hits have surely not been charged.
func (c *charging) withhold(one *check, err error) {
	if one.err = err; grpcCode(err) == codes.Unknown {
		one.err = &ask.Error{Code: command.CodeTryAgain, Text: "the limit was not charged, since its earlier counts are not known: " + err.Error()}
	}
	c.blame([]*check{one})
	c.countWithheld(one)
}

// countWithheld counts a call once among its tenant's failed requests. The edge's own commands count for nobody.
func (c *charging) countWithheld(one *check) {
	if failure, ok := errors.AsType[*ask.Error](one.err); ok && usage.IsFailure(failure.Code) && !c.countedAsFailed {
		c.countedAsFailed = true
		c.line.Usage.Sheet().For(one.op().Append(nil)).CountFailure()
	}
}

// keepRecords reads some rules' records, writes those that are out of date, and gives done an error or nil for each.
func (c *charging) keepRecords(histories []*rules.History, now time.Time, done func([]error)) {
	var looks []command.Command
	for _, history := range histories {
		for _, name := range history.Names {
			looks = append(looks, lookAtRecord(name))
		}
	}
	caller, errs := c.asEdge(), make([]error, len(histories))
	c.askAs(caller, looks, func(replies []command.Reply) {
		writes := make([]command.Command, len(histories))
		for i, history := range histories {
			writes[i], errs[i] = learn(history, replies[:len(history.Names)], now)
			replies = replies[len(history.Names):]
		}
		due := slices.DeleteFunc(slices.Clone(writes), func(write command.Command) bool { return write == nil })
		c.askAs(caller.FromNow(), due, func(replies []command.Reply) {
			for i, history := range histories {
				if writes[i] != nil {
					errs[i], replies = ask.Failure(replies[0]), replies[1:]
				}
				if errs[i] == nil {
					history.Confirm(now)
				} else if lasts(errs[i]) {
					c.server.noteMissingRecord(history, errs[i])
				}
			}
			done(errs)
		})
	})
}

// learn takes the replies to a history's looks, and returns the command that brings its record up to date, if that needs one.
func learn(history *rules.History, replies []command.Reply, now time.Time) (write command.Command, err error) {
	found := make([]rules.Record, len(replies))
	for i, reply := range replies {
		if found[i], err = readRecord(reply); err != nil {
			return nil, err
		}
	}
	return writeRecord(history.Names[0], found[0], history.Learn(cmp.Or(found...), now), history.RecordLife()), nil
}

// asEdge goes by the edge's own rights alone, since the caller may have only a part of the domain, or may only read.
func (c *charging) asEdge() ask.Caller {
	user := c.caller.User
	return ask.Caller{User: auth.AlreadyVetted(user.Name()), Arrived: c.caller.Arrived, Timeout: cmp.Or(c.caller.Timeout, user.Deadline()), Uncounted: true}
}

// askAs gives done a reply for each command, also if they cannot be sent.
func (c *charging) askAs(caller ask.Caller, commands []command.Command, done func([]command.Reply)) {
	c.line.Ask(caller, commands, func(replies []command.Reply, err error) {
		if err != nil {
			replies = slices.Repeat([]command.Reply{command.AppendError(nil, command.CodeErr, err.Error())}, len(commands))
		}
		done(replies)
	})
}
