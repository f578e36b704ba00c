package envoy

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A budget with a plan or several sources is charged by a SPEND, which takes the place of its debit.

func spendFor(debit command.Op, sources []command.Source) (s command.Spend, isSpend bool) {
	return command.Spend{N: debit.N, Sources: sources, Options: debit.Flags}, sources != nil && (!debit.Flags.Any(command.FlagRefund) || hasPlan(sources))
}

func hasPlan(sources []command.Source) bool {
	return slices.ContainsFunc(sources, func(s command.Source) bool { return s.Plan != nil })
}

// appendAlone appends an op as a command of its own.
func appendAlone(dst []byte, op command.Op, sources []command.Source) command.Command {
	if s, isSpend := spendFor(op, sources); isSpend {
		return s.Append(dst)
	}
	return op.Append(dst)
}

var errRefundHasNoSource = &ask.Error{Code: command.CodeErr,
	Text: "a budget with several sources and no plan takes no refund, since no books say what paid; charge the real cost after the response"}

// refundsToUnknownSource reports whether the check would give hits back without knowing which counter they came from.
// Any guess could turn a promotion into credit that never ends.
func (c *check) refundsToUnknownSource() bool {
	return c.refund && c.hits > 0 && len(c.Sources) > 1 && !hasPlan(c.Sources)
}

// noteShortRefund tells the caller of the hits that the open period's books could not take back.
func (c *check) noteShortRefund(reply command.Reply) {
	if s, isSpend := reply.Spent(); c.refund && c.Sources != nil && isSpend && s.Amount < c.hits {
		c.bar(&ask.Error{Code: command.CodeErr, Text: fmt.Sprintf("only %d of %d hits were refunded, since the open period's books do not say what paid for the rest", s.Amount, c.hits)})
	}
}

// appendInAll appends the parts of a TH.ALL that stand for an op.
func appendInAll(dst []byte, op command.Op, sources []command.Source) command.Command {
	s, isSpend := spendFor(op, sources)
	if !isSpend {
		return op.Append(dst)
	}
	for op := range s.Ops {
		dst = op.Append(dst)
	}
	return dst
}

// looksAheadOfSpend reports whether the check has only looked, and found something, at a budget whose reports
// are SPENDs. Those need the right to its plans, and room for its books or its debt. A look needs neither.
func (c *check) looksAheadOfSpend() bool {
	return c.binding() && c.Sources != nil && c.Rule.Charge == rules.Always && c.looksAtBudget() && c.err == nil && !c.over
}

// rehearsal returns a command that the replicas admit or refuse just as they would a report on these sources, but that changes nothing.
// It is such a report, in a TH.ALL that also takes one key for both a window and a bucket. So whenever it runs, it gets WRONGTYPE.
func rehearsal(sources []command.Source) command.Command {
	all := command.AppendGroup(nil, command.KindAll, len(sources)+2)
	for op := range (command.Spend{N: 1, Sources: sources, Options: command.FlagForce}).Ops {
		all = op.Append(all)
	}
	for _, kind := range []command.Kind{command.KindWindow, command.KindTake} {
		all = command.Op{Kind: kind, Key: sources[0].Key, Limit: 1, PeriodMs: 1}.Append(all)
	}
	return all
}

// countOps is for checks in a TH.ALL.
func countOps(checks []*check) (parts int) {
	for _, c := range checks {
		parts += max(len(c.Sources), 1)
		if c.mirrors != nil {
			parts += len(c.mirrorsOf(c.op()))
		}
	}
	return parts
}

func readVerdict(reply command.Reply, sources []command.Source) (ask.Verdict, error) {
	if sources != nil {
		if s, ok := reply.Spent(); ok {
			return ask.Verdict{Granted: s.Granted, Left: s.Available, ResetAfterMs: max(s.RenewsAfterMs, 0)}, nil
		}
	}
	return ask.ReadVerdict(reply)
}

// target is the same for two limits only if they charge the same counters under the same plans.
// A budget's key does not tell that: it has neither the names of its sources nor the entry that names a plan.
func target(key []byte, sources []command.Source) []byte {
	name := command.AppendBytes(nil, key)
	for _, source := range sources {
		name = command.AppendBytes(command.AppendBytes(name, source.Key), source.Plan)
	}
	return name
}
