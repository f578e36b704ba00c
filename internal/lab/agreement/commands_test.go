//go:build !race

package agreement

import (
	"bytes"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func (w *world) op(kind command.Kind) command.Op {
	op := command.Op{
		Kind: kind, Key: w.key(), Hold: among(w, w.holds...),
		N: w.Int64N(5), Limit: w.Int64N(9), PeriodMs: among(w, 5*w.unitMs, 5*w.unitMs, w.lifeMs()), Burst: w.Int64N(4), TTLMs: w.lifeMs(),
	}
	if w.IntN(3) > 0 {
		op.Limit, op.Burst = 7, 0
	}
	op.N, op.Limit, op.Burst = w.orHuge(op.N), w.orHuge(op.Limit), w.orHuge(op.Burst)
	if kind == command.KindExpire || kind == command.KindSet {
		op.TTLMs = w.orHuge(op.TTLMs)
	}
	switch {
	case kind == command.KindWatch:
		op.N = min(op.N, 1)
	case kind == command.KindForget:
		op.Key = w.id()
	case w.IntN(40) == 0:
		op.N = among[int64](w, math.MaxInt64, math.MinInt64)
	case kind == command.KindAdd || kind == command.KindIncrBy || kind == command.KindThrottle:
		op.N -= w.Int64N(5)
	case kind == command.KindSet:
		op.N, op.TTLMs = 4*op.N, among(w, 0, 0, op.TTLMs)
	}
	if w.IntN(4) == 0 {
		op.Flags = command.Flags(w.Uint32()&w.Uint32()) & kind.Flags()
	}
	if op.Flags.Any(command.FlagAt) {
		op.TTLMs += int64((w.now - 3*w.unit()) / command.Millisecond)
	}
	if w.IntN(2) == 0 {
		op = op.LapsingAt(int64(w.stamp() / command.Millisecond))
	}
	return op
}

func (w *world) opOf(kinds ...command.Kind) command.Command {
	return w.op(among(w, kinds...)).Append(nil)
}

func (w *world) spendOn(keys ...[]byte) command.Command {
	return w.drawOn(command.Spend{N: w.orHuge(w.Int64N(12)), Options: among(w, 0, 0, 0, command.FlagUpTo, command.FlagForce)}, keys)
}

func (w *world) drawOn(s command.Spend, keys [][]byte) command.Command {
	for _, key := range keys {
		source := command.Source{Key: key}
		if w.IntN(w.planless) == 0 {
			source.Plan = among(w, w.plans[0], w.plans[0], w.plans[1], bytes.Join(w.plans, []byte("@")))
		}
		s.Sources = append(s.Sources, source)
	}
	return s.Append(nil)
}

// joint mostly keeps a name's keys and kinds, but not how its budgets are drawn on.
func (w *world) joint() command.Command {
	name := string(w.id())
	if w.IntN(20) == 0 {
		return command.Release([]byte(name), w.key())
	}
	if w.shapes[name] == nil || w.IntN(4*w.closes) == 0 {
		w.shapes[name] = nil
		for _, key := range w.someKeys(among(w, 3, command.MaxChecks)) {
			kind := among(w, command.KindDebit, command.KindDebit, command.KindDebit, command.KindDebit, command.KindTake, command.KindWindow, command.KindSlide)
			w.shapes[name] = append(w.shapes[name], command.Op{Kind: kind, Key: key})
		}
	}
	var checks []command.Command
	var sources [][]byte
	for _, shape := range w.shapes[name] {
		if shape.Kind == command.KindDebit && w.IntN(3) > 0 {
			sources = append(sources, shape.Key)
			continue
		}
		op := w.op(shape.Kind)
		op.Key, op.Flags, op.Facts = shape.Key, 0, nil
		checks = append(checks, op.Append(nil))
	}
	for some := range slices.Chunk(sources, 3) {
		checks = append(checks, w.spendOn(some...))
	}
	if w.IntN(w.closes) == 0 {
		return jointOf(command.KindClose, name, w.lifeMs(), checks...)
	}
	return jointOf(command.KindHold, name, w.lifeMs(), checks...)
}

func (w *world) group(kind command.Kind, part func() command.Command) command.Command {
	parts := make([]command.Command, 1+w.IntN(4))
	for i := range parts {
		parts[i] = part()
	}
	return groupOf(kind, parts...)
}

func (w *world) plan() command.Command {
	p := command.Plan{Allowance: w.orHuge(among[int64](w, 0, 3, 8, 20)), Overdraft: w.orHuge(among[int64](w, 0, 0, 2, 9))}
	p.Unit, p.LengthMs = command.Fixed, among(w, w.unitMs, 5*w.unitMs, 5*w.unitMs, w.lifeMs())
	p.Alerts = among(w, nil, []byte{50, 100})
	if w.broad {
		w.varyPlan(&p)
	}
	return command.SetPlan(among(w, w.plans...), &p).Append(nil)
}

func (w *world) bare() command.Command {
	switch among(w, w.weights...) {
	case 1:
		return w.opOf(command.KindAdd)
	case 2:
		return w.opOf(command.KindReserve, command.KindReserve, command.KindSettle)
	case 3:
		return w.joint()
	case 4:
		switch w.IntN(12) {
		case 0:
			return w.plan()
		case 1:
			return command.Op{Kind: command.KindDel, Flags: command.FlagBooks, Key: w.key()}.Append(nil)
		case 2, 3:
			return w.drawOn(command.Spend{N: w.orHuge(1 + w.Int64N(12)), Options: command.FlagRefund}, w.someKeys(3))
		}
		return w.spendOn(w.someKeys(3)...)
	case 5:
		return w.group(command.KindAll, func() command.Command {
			return among(w, w.spendOn(w.key()), w.opOf(command.KindDebit), w.opOf(command.KindDebit, command.KindTake, command.KindWindow, command.KindSlide, command.KindReserve))
		})
	case 6:
		return w.group(command.KindMulti, w.valid)
	case 7:
		return append(command.AppendOnce(nil, w.id(), w.lifeMs()), w.valid()...)
	case 8:
		return w.opOf(command.KindWatch, command.KindInspect, command.KindGet, command.KindPTTL)
	case 9:
		return w.opOf(command.KindTake, command.KindTake, command.KindWindow, command.KindSlide, command.KindThrottle)
	case 10:
		return w.opOf(command.KindSet, command.KindSet, command.KindDel, command.KindExpire, command.KindDebit, command.KindDebit)
	case 11:
		kinds := among(w, [2]command.Kind{command.KindMGet, command.KindGet}, [2]command.Kind{command.KindMDel, command.KindDel}, [2]command.Kind{command.KindMSet, command.KindSet})
		return w.group(kinds[0], func() command.Command { return w.opOf(kinds[1]) })
	}
	return w.opOf(command.KindAdd + command.Kind(w.IntN(int(command.KindDeclare-command.KindAdd))))
}

func (w *world) valid() command.Command {
	w.depth++
	defer func() { w.depth-- }()
	for {
		if w.depth > 3 || w.IntN(20) == 0 {
			return w.opOf(command.KindAdd)
		}
		build := w.bare
		if w.broad && w.IntN(8) == 0 {
			build = w.rare
		} else if w.customers != nil && w.IntN(8) > 0 {
			build = w.metered
		}
		if c := build(); c.Validate() == nil {
			return c
		}
	}
}

// longTransaction has so many settles that it is priced in another way.
func (w *world) longTransaction() command.Command {
	parts := []command.Command{w.opOf(command.KindReserve)}
	for range 130 {
		op := w.op(command.KindSettle)
		op.N = 0
		parts = append(parts, op.Append(nil))
	}
	return groupOf(command.KindMulti, append(parts, w.opOf(command.KindReserve))...)
}

// opsOf takes each SPEND apart into its sources, as a group of checks has them.
func opsOf(checks []command.Command) (ops []command.Op) {
	for _, check := range checks {
		ops = slices.AppendSeq(ops, check.Ops())
	}
	return ops
}

func groupOf(kind command.Kind, parts ...command.Command) command.Command {
	if kind != command.KindAll {
		return append(command.AppendGroup(nil, kind, len(parts)), slices.Concat(parts...)...)
	}
	ops := opsOf(parts)
	c := command.AppendGroup(nil, kind, len(ops))
	for _, op := range ops {
		c = op.Append(c)
	}
	return c
}

func jointOf(kind command.Kind, name string, lifeMs int64, checks ...command.Command) command.Command {
	j, ops := command.Joint{Kind: kind, Name: []byte(name), LifeMs: lifeMs}, opsOf(checks)
	c := j.AppendHead(nil, len(ops))
	for _, op := range ops {
		c = j.AppendCheck(c, op)
	}
	return c
}
