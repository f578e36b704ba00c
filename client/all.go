package client

import (
	"context"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A Check is one part of a call to [Client.All].
type Check struct {
	kind      command.Kind
	key, hold string
	n         int64
	rate      Rate
	ttl       time.Duration
	// sources is a pointer so that checks can be compared.
	sources *[]Source
	options command.Flags
}

// Debit is the check that [Client.Debit] makes.
func Debit(key string, n int64) Check { return Check{kind: command.KindDebit, key: key, n: n} }

// Take is the check that [Client.Take] makes.
func Take(key string, n int64, rate Rate) Check {
	return Check{kind: command.KindTake, key: key, n: n, rate: rate}
}

// Window is the check that [Client.Window] makes.
func Window(key string, n, limit int64, period time.Duration) Check {
	return Check{kind: command.KindWindow, key: key, n: n, rate: Rate{Limit: limit, Period: period}}
}

// Slide is the check that [Client.Slide] makes.
func Slide(key string, n, limit int64, period time.Duration) Check {
	return Check{kind: command.KindSlide, key: key, n: n, rate: Rate{Limit: limit, Period: period}}
}

// Reserve is the check that [Client.Reserve] makes.
func Reserve(key, hold string, n int64, ttl time.Duration) Check {
	return Check{kind: command.KindReserve, key: key, hold: hold, n: n, ttl: ttl}
}

func (c Check) op() command.Op {
	return command.Op{
		Kind: c.kind, Key: []byte(c.key), Hold: []byte(c.hold), N: c.n,
		Limit: c.rate.Limit, PeriodMs: millis(c.rate.Period), Burst: c.rate.Burst, TTLMs: millis(c.ttl),
	}
}

// Verdict is the answer to All.
type Verdict struct {
	// Granted is whether every check had room, and so was charged.
	Granted bool
	// Checks has a decision for each check, in order. Its Granted says whether
	// that check had room, even if another's lack of it kept all from being charged.
	Checks []Decision
}

// All makes 1 to 64 checks, on any keys, and charges all of them or none. So a
// request that one limit refuses does not use up the others. If it has
// reserves and all of them repeat open holds, it is granted and charges nothing.
func (c commands) All(ctx context.Context, checks ...Check) (Verdict, error) {
	x := c.begin()
	x.command = command.AppendGroup(x.command, command.KindAll, countOps(checks))
	for _, check := range checks {
		for op := range check.ops {
			x.command = op.Append(x.command)
		}
	}
	return finish(ctx, c, x, decodeVerdict)
}
