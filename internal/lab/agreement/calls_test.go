//go:build !race

package agreement

import (
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Most random holds fail, for a key of another type or a name that is closed. So some worlds meter calls as a gateway does.

// customer has a key for each of its budgets and limits, and some calls that it has begun.
type customer struct {
	sources []command.Source
	limits  []command.Op
	calls   []string
}

func (w *world) newCustomer(number int) *customer {
	c, keys := new(customer), 0
	key := func() []byte {
		keys++
		name := fmt.Appendf(nil, "%c:c%d.%d", 'a'+number, number, keys)
		name = append(name, slices.Repeat([]byte{'k'}, among(w, 0, 0, 0, 40, 300, command.MaxAccountBytes-len(name)))...)
		w.keys = append(w.keys, name)
		return name
	}
	for range 1 + w.IntN(3) {
		c.sources = append(c.sources, command.Source{Key: key(), Plan: among(w, nil, w.plans[0], w.plans[number%2])})
	}
	for range w.IntN(4) {
		kind := among(w, command.KindTake, command.KindWindow, command.KindSlide)
		c.limits = append(c.limits, command.Op{Kind: kind, Key: key(), Limit: among[int64](w, 20, 100, 1000), PeriodMs: w.unitMs * among[int64](w, 2, 5, 16, 100)})
	}
	return c
}

// checks are those of one request. Now and then a limit or a plan has changed since the last.
func (w *world) checks(c *customer, options command.Flags) (checks []command.Command) {
	n, sources := w.Int64N(among[int64](w, 4, 12, 40)), slices.Clone(c.sources)
	if w.IntN(12) == 0 {
		sources[w.IntN(len(sources))].Plan = among(w, nil, w.plans[0], w.plans[1])
	}
	if checks = append(checks, command.Spend{N: n, Sources: sources, Options: options}.Append(nil)); len(sources) == 1 && sources[0].Plan == nil {
		checks[0] = command.Op{Kind: command.KindDebit, Key: sources[0].Key, N: n}.Append(nil)
	}
	for _, op := range c.limits {
		if op.N = among(w, 1, n, n); w.IntN(12) == 0 {
			op.Limit, op.PeriodMs = among(w, op.Limit, 7, 50), among(w, op.PeriodMs, w.lifeMs())
		}
		checks = append(checks, op.Append(nil))
	}
	return checks
}

// metered is a customer's next request. It may be invalid.
func (w *world) metered() command.Command {
	c, roll := among(w, w.customers...), w.IntN(20)
	budget := among(w, c.sources...).Key
	if roll < 4 || c.calls == nil {
		w.serial++
		c.calls = append(c.calls[max(len(c.calls)-5, 0):], fmt.Sprint("x.", w.serial))
		roll = 0
	}
	call := c.calls[len(c.calls)-1-w.IntN(min(len(c.calls), 1+roll))]
	switch {
	case roll < 7:
		return jointOf(command.KindHold, call, among(w, w.lifeMs(), 13*w.unitMs), w.checks(c, among(w, 0, 0, command.FlagUpTo))...)
	case roll < 11:
		return jointOf(command.KindClose, call, w.lifeMs(), w.checks(c, 0)...)
	case roll < 13:
		return groupOf(command.KindAll, w.checks(c, among(w, 0, 0, command.FlagUpTo, command.FlagForce))...)
	case roll == 13:
		reserve := command.Op{Kind: command.KindReserve, Key: c.sources[0].Key, Hold: []byte(call), N: w.Int64N(3), TTLMs: w.lifeMs()}
		return groupOf(command.KindAll, append(w.checks(c, 0)[1:], reserve.Append(nil))...)
	case roll == 14:
		return command.Op{Kind: command.KindSettle, Key: c.sources[0].Key, Hold: []byte(call), N: w.Int64N(3)}.Append(nil)
	case roll == 15:
		return command.Spend{N: w.Int64N(12), Sources: c.sources, Options: among(w, 0, command.FlagRefund)}.Append(nil)
	case roll == 16:
		return w.plan()
	case roll == 17:
		return command.Op{Kind: among(w, command.KindExpire, command.KindSet, command.KindDel), Key: budget, N: 30, TTLMs: w.lifeMs()}.Append(nil)
	}
	return command.Op{Kind: command.KindAdd, Key: budget, N: among[int64](w, 5, 20, 100, -10)}.Append(nil)
}
