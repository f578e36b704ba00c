package envoy

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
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
	server   *Server
	line     *ask.Line
	dater    *dater // nil unless the call has reports
	progress *progress
	caller   ask.Caller
	// arrived stays the call's, while the caller's moves on with each round.
	arrived time.Time
	checks  []*check
	done    func(error)

	carriedApart    []carry // see mirror_apart.go
	countedAsFailed bool    // see countWithheld
}

// start fills in the checks' outcomes, and then calls done, perhaps before it
// returns. An error means that the user may not make the call, and that nothing was charged.
func (c *charging) start() {
	if c.carriedApart != nil {
		c.done = c.chargeFormersAfter(c.done)
	}
	all := plan(c.checks)
	if len(all.together) == 0 {
		c.ask(all, func(err error) {
			if err != nil {
				c.done(err)
				return
			}
			c.probe(func() { c.done(nil) })
		})
		return
	}
	if err := ask.Vet(c.caller.User, all.commands()...); err != nil {
		c.done(err)
		return
	}
	if !slices.ContainsFunc(all.apart, (*check).binding) && !refused(c.checks) && !slices.ContainsFunc(c.checks, (*check).inDoubt) {
		c.run(all, func() { c.salvage(all.together) })
		return
	}
	// Something outside the TH.ALL can refuse the request, so it goes first.
	c.run(round{apart: all.apart}, func() { c.probe(func() { c.runTogether(all) }) })
}

// runTogether follows the checks that stand apart, and charges only as their verdicts allow.
func (c *charging) runTogether(all round) {
	wasRefused, inDoubt := refused(c.checks), slices.ContainsFunc(c.checks, (*check).inDoubt)
	for _, one := range all.together {
		one.looking = one.waitsForOthers() && (wasRefused || inDoubt)
	}
	c.run(round{together: all.together}, func() { c.salvage(all.together) })
}

// run goes on to next. Should the user have lost a right since the first round, that
// is the error of this round's checks only, since others may have been charged.
func (c *charging) run(r round, next func()) {
	c.ask(r, func(err error) {
		if err != nil {
			for _, one := range slices.Concat(r.apart, r.together) {
				one.err = err
			}
		}
		next()
	})
}

func (c *charging) ask(r round, done func(error)) {
	commands := r.commands()
	if err := ask.Vet(c.caller.User, commands...); err != nil {
		done(err) // the cluster is not asked, and so owes no answer
		return
	}
	if len(commands) > 0 {
		c.progress.Asked(time.Now()) // its wait until now was for the edge, and not for the cluster
	}
	answered := func(replies []command.Reply, err error) {
		c.caller = c.caller.FromNow()
		if err == nil {
			r.record(replies, c.server.config.Now())
			c.blame(r.apart)
			c.blame(r.together)
		}
		done(err)
	}
	if c.dater != nil {
		c.dater.ask(c.line, c.caller, c.arrived, commands, answered)
	} else {
		c.line.Ask(c.caller, commands, answered)
	}
}

// blame marks the checks whose failure the visitors can have brought about.
func (c *charging) blame(checks []*check) {
	for _, one := range checks {
		c.noteProgress(one.err)
		one.crowdedOut = c.isVisitorsDoing(one.err)
	}
}

// noteProgress and isVisitorsDoing take the error of a command in the round that has just ended, or nil.
func (c *charging) noteProgress(err error) {
	if err == nil || lasts(err) {
		c.progress.Answered(c.caller.Arrived)
	}
}

func (c *charging) isVisitorsDoing(err error) bool {
	return lasts(err) || wasShed(err) && c.progress.steady(c.arrived, c.caller.Arrived)
}

// salvage follows a TH.ALL. One of its checks can fail them all, say by needing a new key in a full
// store. That refuses the request, but the checks that count every hit are still due theirs.
func (c *charging) salvage(checks []*check) {
	failure := checks[0].err
	if len(checks) == 1 || !lasts(failure) {
		c.done(nil)
		return
	}
	// Only those that wait for the others' verdicts have to share a slot.
	if parted := part(checks); crossesSlots(failure) && len(parted.apart) > 0 && len(parted.together) > 0 {
		for _, one := range checks {
			one.err, one.crowdedOut = nil, false
		}
		c.run(round{apart: parted.apart}, func() { c.runTogether(parted) })
		return
	}
	for _, one := range checks {
		one.looking = one.waitsForOthers()
	}
	c.run(round{apart: checks}, func() {
		// Unless another refuses, those that were only looked at must stand for the one that failed.
		if !refused(c.checks) {
			for _, one := range checks {
				if one.looking {
					one.err, one.crowdedOut = failure, true
				}
			}
		}
		c.done(nil)
	})
}

func part(checks []*check) (r round) {
	for _, c := range checks {
		if c.waitsForOthers() {
			r.together = append(r.together, c)
		} else {
			r.apart = append(r.apart, c)
		}
	}
	return r
}

func crossesSlots(err error) bool {
	failed, ok := errors.AsType[*ask.Error](err)
	return ok && command.AppendError(nil, command.CodeAborted, failed.Text).IsMisplaced()
}

// probe makes sure of room and rights for the limits that were only looked at, and whose usage will be
// reported later. Envoy ignores the answer to a report, so it is now or never that they can refuse.
// It also tells the replicas of the looks that have refused the request.
func (c *charging) probe(next func()) {
	var probed []*check
	var probes []command.Command
	mayAdmit := !refused(c.checks)
	for _, one := range c.checks {
		if mayAdmit && (one.awaitsFirstReport() || one.looksAheadOfSpend()) || one.isRefusedLook() {
			if probe := one.probe(); ask.Vet(c.caller.User, probe) == nil { // who may not spend will not report
				probed, probes = append(probed, one), append(probes, probe)
			}
		}
	}
	c.askAside(probes, func(replies []command.Reply) {
		for i, reply := range replies {
			err := probed[i].readProbe(reply)
			if c.noteProgress(err); c.isVisitorsDoing(err) && !probed[i].over {
				probed[i].err, probed[i].crowdedOut = err, true
			}
		}
		next()
	})
}

// askAside is for commands that charge none of the call's hits. There are no replies if the user may not run them.
func (c *charging) askAside(commands []command.Command, done func([]command.Reply)) {
	if len(commands) == 0 || ask.Vet(c.caller.User, commands...) != nil {
		done(nil)
		return
	}
	caller := c.caller
	caller.Persistent = false
	c.progress.Asked(time.Now())
	c.line.Ask(caller, commands, func(replies []command.Reply, _ error) {
		c.caller = c.caller.FromNow()
		done(replies)
	})
}

// wasShed reports whether a command did not run because too many others came with it.
func wasShed(err error) bool {
	failed, ok := errors.AsType[*ask.Error](err)
	if !ok {
		return false
	}
	reply := command.AppendError(nil, failed.Code, failed.Text)
	return bytes.Equal(reply, admit.Overloaded) || reply.IsCrowded()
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
	case command.CodeNoPerm: // the edge's own user may lack a key or a plan that a visitor has picked
		return true
	}
	return isHurried(err)
}

// isHurried reports a refusal that is only for what the tenant has in flight. Its share has room for the command.
func isHurried(err error) bool {
	failed, ok := errors.AsType[*ask.Error](err)
	return ok && command.AppendError(nil, failed.Code, failed.Text).IsHurried()
}

// inDoubt reports whether the check got no verdict this time, though it may the next.
func (c *check) inDoubt() bool {
	return c.err != nil && c.limited() && !c.Rule.Shadow && !c.crowdedOut
}

// plan uses a TH.ALL only if some check must know the others' verdicts.
func plan(checks []*check) (r round) {
	allOrNothing := slices.ContainsFunc(checks, (*check).waitsForOthers)
	r.apart = make([]*check, 0, len(checks))
	for _, c := range checks {
		switch {
		case c.err != nil: // barred or withheld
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
func (c *check) fitsInAll() bool {
	return c.binding() && !c.Rule.Quota && !c.looksAtBudget() && !c.looksAheadOfReport() && !c.looksAtBan()
}

// waitsForOthers reports whether the check is charged only if all have room.
func (c *check) waitsForOthers() bool {
	return c.fitsInAll() && c.Rule.Charge == rules.Admitted && c.hits > 0
}

func (r round) commands() []command.Command {
	commands := make([]command.Command, 0, len(r.apart)+1)
	for _, c := range r.apart {
		if c.isQuiet() {
			commands = append(commands, c.quietly())
		} else {
			commands = append(commands, c.alone(c.op()))
		}
	}
	if len(r.together) == 0 {
		return commands
	}
	all := command.AppendGroup(nil, command.KindAll, countOps(r.together))
	for _, c := range r.together {
		all = appendInAll(all, c.op(), c.Sources)
		for _, op := range c.mirrorsOf(c.op()) {
			all = op.Append(all)
		}
	}
	return append(commands, all)
}

func (r round) record(replies []command.Reply, now time.Time) {
	for i, c := range r.apart {
		if c.isQuiet() {
			c.recordQuietly(replies[i], now)
		} else {
			c.recordAlone(replies[i], now)
		}
	}
	if len(r.together) == 0 {
		return
	}
	count := 0
	for _, c := range r.together {
		count += c.countReplies()
	}
	_, parts, err := ask.ReadAll(replies[len(r.apart)], count)
	for _, c := range r.together {
		if c.err = err; err == nil {
			own := parts[:c.countReplies()]
			parts = parts[len(own):]
			c.record(own[0], own[1:], now)
		}
	}
}
