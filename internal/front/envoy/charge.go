package envoy

import (
	"errors"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/command"
	"github.com/tallyhouse/tallyhouse/internal/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/front/envoy/rules"
)

// opBytes is room for what an ordinary command holds beside its key.
const opBytes = 24

// round is one trip to the backend.
type round struct {
	apart    []*check // a command each, so that they conflict with as little as possible
	together []*check // one TH.ALL
}

// charging is one call's way through its rounds.
type charging struct {
	line   *ask.Line
	caller ask.Caller
	checks []*check
	done   func(error)
}

// charge fills in the checks' outcomes, and then calls done, perhaps before it
// returns. An error means that the user may not make the call, and that nothing was charged.
func charge(line *ask.Line, caller ask.Caller, checks []*check, done func(error)) {
	all, c := plan(checks), &charging{line, caller, checks, done}
	if len(all.together) == 0 {
		all.run(line, caller, func(err error) {
			if err != nil {
				done(err)
				return
			}
			c.lookAtFailed(all.apart, func() { done(nil) })
		})
		return
	}
	if err := ask.Vet(caller.User, all.commands()...); err != nil {
		done(err)
		return
	}
	if !slices.ContainsFunc(all.apart, (*check).binding) {
		c.run(all, func() { c.salvage(all.together) })
		return
	}
	// Something outside the TH.ALL can refuse the request, so it goes first.
	c.run(round{apart: all.apart}, func() {
		wasRefused, inDoubt := refused(checks), slices.ContainsFunc(all.apart, (*check).inDoubt)
		for _, one := range all.together {
			if one.waitsForOthers() && wasRefused {
				one.hits = 0
			}
			one.looking = one.waitsForOthers() && inDoubt
		}
		c.run(round{together: all.together}, func() { c.salvage(all.together) })
	})
}

// run goes on to next. Should the user have lost a right since the first round, that
// is the error of this round's checks only, since others may have been charged.
func (c *charging) run(r round, next func()) {
	r.run(c.line, c.caller, func(err error) {
		if err != nil {
			for _, one := range slices.Concat(r.apart, r.together) {
				one.err = err
			}
		}
		c.caller = c.caller.FromNow()
		c.lookAtFailed(r.apart, next)
	})
}

// lookAtFailed follows checks that were charged alone. One whose charge failed, say for lack of room
// for its key, may be a ban or an account that has never paid. A look needs no room, and finds
// that out. If it finds no reason to refuse, the error stands, since the hits were not counted.
func (c *charging) lookAtFailed(checks []*check, next func()) {
	var failed []*check
	var errs []error
	for _, one := range checks {
		if one.binding() && !one.looking && one.hits > 0 && lasts(one.err) {
			one.looking, failed, errs = true, append(failed, one), append(errs, one.err)
		}
	}
	if len(failed) == 0 {
		next()
		return
	}
	c.caller = c.caller.FromNow()
	c.run(round{apart: failed}, func() {
		for i, one := range failed {
			if !one.over {
				one.err = errs[i]
			} else if one.Rule.Charge == rules.Always {
				one.uncounted = errs[i]
			}
		}
		next()
	})
}

// salvage follows a TH.ALL. One of its checks can fail them all, say by needing a new key in a full
// store. Envoy would admit that request, and so every other that names something new. So
// each check is looked at by itself, and then charged unless the request is refused.
func (c *charging) salvage(checks []*check) {
	if len(checks) == 1 || !lasts(checks[0].err) {
		c.lookAtFailed(checks, func() { c.done(nil) })
		return
	}
	onlyLooked := slices.ContainsFunc(checks, func(one *check) bool { return one.looking })
	for _, one := range checks {
		one.looking = true
	}
	c.run(round{apart: checks}, func() {
		holdBack := onlyLooked || refused(c.checks) || slices.ContainsFunc(checks, (*check).inDoubt)
		due := slices.DeleteFunc(slices.Clone(checks), func(one *check) bool {
			return one.err != nil || one.hits == 0 || holdBack && one.waitsForOthers()
		})
		for _, one := range due {
			one.looking = false
		}
		c.run(round{apart: due}, func() { c.done(nil) })
	})
}

// lasts reports whether a command did not run because of what it names, and not because
// of the moment. A tenant that is near its share is refused new keys with TRYAGAIN.
func lasts(err error) bool {
	failed, ok := errors.AsType[*ask.Error](err)
	if !ok {
		return false
	}
	switch failed.Code {
	case command.CodeOOM, command.CodeWrongType, command.CodeErr:
		return true
	}
	return command.AppendError(nil, failed.Code, failed.Text).IsHurried()
}

// inDoubt reports whether the check got no verdict this time, though it may the next.
func (c *check) inDoubt() bool { return c.err != nil && !c.Rule.Shadow && !lasts(c.err) }

// plan uses a TH.ALL only if some check must know the others' verdicts.
func plan(checks []*check) (r round) {
	allOrNothing := slices.ContainsFunc(checks, (*check).waitsForOthers)
	r.apart = make([]*check, 0, len(checks))
	for _, c := range checks {
		switch {
		case allOrNothing && c.fitsInAll():
			r.together = append(r.together, c)
		case c.limited():
			r.apart = append(r.apart, c)
		}
	}
	return r
}

// fitsInAll reports whether the check refuses the request exactly when it
// would refuse a TH.ALL.
func (c *check) fitsInAll() bool { return c.binding() && !c.Rule.Quota && !c.looksAtBudget() }

// waitsForOthers reports whether the check is charged only if all have room.
func (c *check) waitsForOthers() bool {
	return c.fitsInAll() && c.Rule.Charge == rules.Admitted && c.hits > 0
}

func (r round) commands() []command.Command {
	commands := make([]command.Command, 0, len(r.apart)+1)
	for _, c := range r.apart {
		commands = append(commands, c.op().Append(make([]byte, 0, len(c.Key)+opBytes)))
	}
	if len(r.together) == 0 {
		return commands
	}
	all := command.AppendGroup(nil, command.KindAll, len(r.together))
	for _, c := range r.together {
		all = c.op().Append(all)
	}
	return append(commands, all)
}

func (r round) run(line *ask.Line, caller ask.Caller, done func(error)) {
	line.Ask(caller, r.commands(), func(replies []command.Reply, err error) {
		if err == nil {
			r.record(replies)
		}
		done(err)
	})
}

func (r round) record(replies []command.Reply) {
	for i, c := range r.apart {
		c.record(replies[i])
	}
	if len(r.together) == 0 {
		return
	}
	_, parts, err := ask.ReadAll(replies[len(r.apart)], len(r.together))
	for i, c := range r.together {
		if c.err = err; err == nil {
			c.record(parts[i])
		}
	}
}
