package envoy

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// In a domain of accounts each check is a step: one command, which the store judges by the account's own terms.

// step is what such a check has beyond any other.
type step struct {
	account.Command
	// rules are those of the descriptors whose amounts it has.
	rules []*rules.Rule
	// end is set once the backlog has taken the step over.
	end *sum
	// waitsForEnds means that only a look was sent in its place.
	waitsForEnds bool
	verdict      account.Verdict
}

var stepOps = [...]account.Op{rules.StepCharge: account.OpCharge, rules.StepBegin: account.OpBegin, rules.StepEnd: account.OpEnd, rules.StepEndIfOpen: account.OpEnd}

var (
	errNoStep        = &ask.Error{Code: command.CodeErr, Text: "the descriptor names an account, but has no rule, or has two calls"}
	errStepIsPlain   = &ask.Error{Code: command.CodeErr, Text: "a descriptor of an account takes neither a limit nor negative hits"}
	errFollowsAnEnd  = &ask.Error{Code: command.CodeTryAgain, Text: "an earlier end of this call has yet to run"}
	refusedForOldEnd = account.Verdict{Limit: []byte("unsent usage"), Level: 1, RetryAfterMs: time.Second.Milliseconds()}
)

func (c *check) isStep() bool { return c.limited() && c.Rule.Algorithm == rules.Account }

// makeStep takes a check that has its hits.
func (c *check) makeStep(hasOwnLimit bool) {
	s := &step{rules: []*rules.Rule{c.Rule}}
	s.Op, s.Path, s.ID = stepOps[c.Rule.Step], c.Key, c.Call
	s.Left, s.IfOpen = !c.Rule.Step.Ends(), c.Rule.Step == rules.StepEndIfOpen
	s.count(c.Rule, c.hits)
	isPlain := !hasOwnLimit && !c.refund
	switch c.step, c.refund = s, false; { // a refund that is barred would not refuse
	case c.barred:
	case c.Rule.Step == rules.StepNone:
		c.bar(errNoStep)
	case c.keyIsLost:
		c.bar(errNoRoom)
	case !isPlain:
		c.bar(errStepIsPlain)
	default:
		c.vetStep()
	}
}

func (s *step) count(rule *rules.Rule, hits int64) {
	for meter, each := range rule.PerHit {
		if each > 0 {
			s.Amounts[meter] = min(hits, account.MaxAmount/each+1) * each // more than that is as wrong, and could overflow
		}
	}
}

func (c *check) vetStep() {
	if err := c.step.Validate(); err != nil {
		c.bar(&ask.Error{Code: command.CodeErr, Text: err.Error()})
	}
}

// findLostEnds takes a descriptor that has no rule for an end, if another of the request ends the same call.
func findLostEnds(checks []*check) {
	for _, c := range checks {
		if c.step == nil || c.Rule.Step != rules.StepNone {
			continue
		}
		if slices.ContainsFunc(checks, func(other *check) bool {
			return other.step != nil && other.Rule.Step.Ends() && other.step.isOfCall(c.step)
		}) {
			c.Rule = rules.NoEnd
			c.step.count(c.Rule, c.hits)
		}
	}
}

func (s *step) isOfCall(other *step) bool {
	return bytes.Equal(s.Path, other.Path) && bytes.Equal(s.ID, other.ID)
}

// onlyEndOpenCalls is for a domain whose rules have been removed. It limits nothing, but the calls that it has begun are paid.
func onlyEndOpenCalls(checks []*check) {
	for _, c := range checks {
		if c.isReport() && !c.barred {
			c.step.IfOpen = true
		} else {
			*c = check{}
		}
	}
}

// joinSteps leaves one check of those that make one command, since the store would take the others for repeats.
func joinSteps(checks []*check) {
	for i, c := range checks {
		if c.step != nil && !c.barred && slices.ContainsFunc(checks[:i], func(earlier *check) bool { return earlier.absorb(c) }) {
			c.Rule, c.step = nil, nil
		}
	}
}

// absorb reports whether the check now stands for a later one too. It adds the amounts of another rule for the same
// step, such as the price of output beside that of input. The same rule again, or an end after an end, is only a fallback.
func (c *check) absorb(later *check) bool {
	s, other := c.step, later.step
	switch {
	case s == nil || c.barred || !s.isOfCall(other):
		return false
	case c.Rule.Step != later.Rule.Step:
		return c.Rule.Step == rules.StepEnd && later.Rule.Step.Ends()
	case slices.Contains(s.rules, later.Rule):
		return true
	}
	for meter, n := range other.Amounts {
		s.Amounts[meter] += n
	}
	s.rules = append(s.rules, later.Rule)
	c.vetStep()
	return true
}

// takeSteps is start for a domain of accounts. It takes one round.
func (c *charging) takeSteps(domain *rules.Domain, call *rpc.Call) {
	r, isRefused := c.server.reports, refused(c.checks)
	var sent []*check
	var commands []command.Command
	for _, one := range c.checks {
		switch s := one.step; {
		case s == nil || one.barred || one.over || one.err != nil:
			continue
		case s.Op == account.OpEnd:
			if !r.announce(domain, c.caller.User, call, one) {
				continue
			}
		case isRefused:
			one.Rule = nil // nothing is held or charged for a request that cannot be admitted
			continue
		default:
			s.waitsForEnds = r.backlog.hasOldEnd(s.Customer(), r.now())
		}
		sent, commands = append(sent, one), append(commands, one.step.command())
	}
	if len(commands) > 0 {
		c.progress.Asked(time.Now())
	}
	if call.IsRepeatable { // a copy that outlasted an outage could come after the receipt of another edge's
		c.caller.Persistent = false
	}
	c.askAs(c.caller, commands, func(replies []command.Reply) {
		c.caller = c.caller.FromNow()
		for i, one := range sent {
			one.recordStep(replies[i])
			if end := one.step.end; end != nil {
				r.noteIfNotOpen(end, replies[i])
			}
		}
		c.blame(sent)
		for _, one := range sent {
			r.conclude(one)
		}
		c.done(nil)
	})
}

// command is only a look while the customer's usage waits here, since the holds that stood for it may have lapsed.
// If the look is answered the request is refused, and otherwise it fares as any other in that outage or flood.
func (s *step) command() command.Command {
	switch {
	case s.waitsForEnds:
		return lookAtAccount(s.Path)
	case s.end != nil:
		return s.end.End.try()
	}
	return s.Append(nil)
}

func lookAtAccount(path []byte) command.Command {
	return (&account.Command{Op: account.OpGet, Path: path}).Append(nil)
}

func (c *check) recordStep(reply command.Reply) {
	s := c.step
	if c.err = ask.Failure(reply); c.err != nil || s.Op == account.OpEnd {
		return
	}
	if s.waitsForEnds {
		s.verdict = refusedForOldEnd
	} else if verdict, ok := account.VerdictOf(reply); ok {
		s.verdict = verdict
	} else {
		c.err = &ask.Error{Code: command.CodeUnknown, Text: "unexpected reply " + reply.String()}
	}
	c.over = c.err == nil && !s.verdict.Granted
}
