package client

import (
	"context"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// MaxSources is the most that one Spend may draw on.
const MaxSources = command.MaxSources

// Source is a counter that a Spend may draw on. Under a [Plan] it gives the period's allowance first, and then its balance.
type Source struct {
	Key string
	// Plan is a plan's name, or empty. In "pro@tokyo" the plan pro follows the calendar of the plan tokyo.
	Plan string
}

// Spend is the check that [Client.Spend] makes.
func Spend(n int64, first Source, then ...Source) Check {
	sources := append([]Source{first}, then...)
	return Check{kind: command.KindDebit, n: n, sources: &sources}
}

// SpendUpTo is the check that [Client.SpendUpTo] makes.
func SpendUpTo(n int64, first Source, then ...Source) Check {
	check := Spend(n, first, then...)
	check.options = command.FlagUpTo
	return check
}

// Spend draws n from the sources in their order, if together they have that much. The last may
// go below zero, by the overdraft of the last plan that is named.
func (c commands) Spend(ctx context.Context, n int64, first Source, then ...Source) (Decision, error) {
	return c.spend(ctx, Spend(n, first, then...))
}

// SpendUpTo is Spend for as much as there is, up to n. It is refused only if there is nothing.
func (c commands) SpendUpTo(ctx context.Context, n int64, first Source, then ...Source) (Decision, error) {
	return c.spend(ctx, SpendUpTo(n, first, then...))
}

func (c commands) spend(ctx context.Context, check Check) (Decision, error) {
	x := c.begin()
	x.command = check.spend().Append(x.command)
	return finish(ctx, c, x, decodeSpent)
}

func (c Check) spend() command.Spend {
	s := command.Spend{N: c.n, Options: c.options, Sources: make([]command.Source, len(*c.sources))}
	for i, source := range *c.sources {
		if s.Sources[i].Key = []byte(source.Key); source.Plan != "" {
			s.Sources[i].Plan = []byte(source.Plan)
		}
	}
	return s
}

// ops yields one op, or one for each source of a Spend.
func (c Check) ops(yield func(command.Op) bool) {
	if c.sources == nil {
		yield(c.op())
	} else {
		c.spend().Ops(yield)
	}
}

func countOps(checks []Check) int {
	ops := len(checks)
	for _, check := range checks {
		if check.sources != nil {
			ops += len(*check.sources) - 1
		}
	}
	return ops
}

func decodeSpent(reply command.Reply) (Decision, error) {
	s, ok := reply.Spent()
	if !ok {
		return Decision{}, unexpected(reply)
	}
	d := Decision{Granted: s.Granted, Remaining: s.Available, ResetAfter: duration(s.RenewsAfterMs), Amount: s.Amount}
	copy(d.Shares[:], s.Shares)
	return d, nil
}
