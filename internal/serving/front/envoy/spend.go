package envoy

import (
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A budget with a plan or several sources is charged by a SPEND, which takes the place of its debit.

func spendFor(debit command.Op, sources []command.Source) (s command.Spend, isSpend bool) {
	return command.Spend{N: debit.N, Sources: sources, Options: debit.Flags}, sources != nil && !debit.Flags.Any(command.FlagRefund)
}

// appendAlone appends an op as a command of its own.
func appendAlone(dst []byte, op command.Op, sources []command.Source) command.Command {
	if s, isSpend := spendFor(op, sources); isSpend {
		return s.Append(dst)
	}
	return op.Append(dst)
}

// topsUpAccount reports whether the check refunds to a counter with a plan. That op goes in a
// TH.ALL of its own, by which ByDomain knows to shorten the key as it does in a SPEND.
func (c *check) topsUpAccount() bool {
	return c.Sources != nil && c.Sources[len(c.Sources)-1].Plan != nil && c.op().Flags.Any(command.FlagRefund)
}

// appendInAll appends the parts of a TH.ALL that stand for the check.
func (c *check) appendInAll(dst []byte) command.Command {
	s, isSpend := spendFor(c.op(), c.Sources)
	if !isSpend {
		return c.op().Append(dst)
	}
	for op := range s.Ops {
		dst = op.Append(dst)
	}
	return dst
}

// countOps is for checks in a TH.ALL.
func countOps(checks []*check) (parts int) {
	for _, c := range checks {
		parts += max(len(c.Sources), 1)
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
