package money

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

const (
	textMixedRates    = "two checks give one key different rates or periods; use a key for each"
	textPartialRepeat = "only some reserves repeat open holds, so the other checks may have been charged already"

	_ = uint(record.GroupReplyBytes + record.PartReplyBytes - 3 - len(textPartialRepeat))
)

// All runs TH.ALL, or TH.SPEND, whose reply is that of its one check.
func (ck *Checker) All(p command.Parts) {
	g, t, isSpend := &ck.group, ck.txn, p[0].Kind == command.KindSpend
	g.open(p[1:])
	if !g.wellTyped {
		t.Out = txn.AppendWrongType(t.Out)
	} else if g.flags.Any(command.FlagFacts) && g.hasLapsed() {
		t.Out = append(t.Out, command.Lapsed...)
	} else if g.sharesKeys && g.mixesRates() {
		t.Out = command.AppendError(t.Out, command.CodeErr, textMixedRates)
	} else if err := g.openSpends(nil, ck.store.Rules.HoldsInBalance); err != nil {
		t.Out = command.AppendError(t.Out, command.CodeErr, err.Error())
	} else if isSpend && g.flags.Any(command.FlagRefund) {
		g.spending.refund()
	} else {
		g.chargeAll(isSpend)
	}
	g.save()
}

func (g *group) chargeAll(isSpend bool) {
	t, granted := g.e.txn, g.judge()
	if g.hasReserve {
		granted = g.grantRepeat() || granted
	}
	switch {
	case g.hasReserve && g.namesClosedHold():
		t.Out = txn.AppendClosedHold(t.Out)
		return
	case g.hasReserve && !g.e.store.Rules.ChargesPartialRepeats && g.repeatsInPart():
		t.Out = command.AppendError(t.Out, command.CodeErr, textPartialRepeat)
		return
	case g.overflows(granted):
		t.Out = txn.AppendOverflow(t.Out)
		return
	}
	if g.commit(granted); isSpend {
		t.Out = g.spending.report(t.Out, 0)
	} else {
		g.report(granted)
	}
	if g.hasSpend() {
		g.spending.keepDebts()
	}
}

func (g *group) hasLapsed() bool {
	return slices.ContainsFunc(g.checks, func(k check) bool { return k.HasLapsed(k.cell.Now) })
}

// mixesRates is for a group that is well typed.
func (g *group) mixesRates() bool {
	for i := range g.checks {
		if k := &g.checks[i]; k.ConflictsWith(&g.checks[k.first].Meter) {
			return true
		}
	}
	return false
}

// grantRepeat makes every check free, if all the reserves are repeats.
func (g *group) grantRepeat() (isRepeat bool) {
	if g.repeat = !g.e.store.Rules.GrantsAnyRepeat && g.repeatsEveryHold(); g.repeat {
		for i := range g.checks {
			g.checks[i].verdict = meter.Verdict{Free: true}
		}
	}
	return g.repeat
}

// repeatsEveryHold reports whether there are reserves, and all of them are repeats.
func (g *group) repeatsEveryHold() (repeats bool) {
	for i := range g.checks {
		if g.checks[i].Kind == command.KindReserve {
			if repeats = g.checks[i].verdict.Repeat; !repeats {
				break
			}
		}
	}
	return repeats
}

// repeatsInPart reports a command that may be new, or a repeat of which one hold has lapsed. Reserves are safe either way, but no other charge is.
func (g *group) repeatsInPart() bool {
	var repeats, charges bool
	for i := range g.checks {
		k := &g.checks[i]
		repeats, charges = repeats || k.verdict.Repeat, charges || k.Kind != command.KindReserve && k.N != 0
	}
	return repeats && charges && !g.repeat
}

func (g *group) namesClosedHold() (closed bool) {
	for i := range g.checks {
		closed = closed || g.checks[i].verdict.Closed
	}
	return closed
}

// opensSameHold returns an earlier check that would open the hold which this one names, or nil.
func (g *group) opensSameHold(i int) *check {
	k := &g.checks[i]
	if k.Kind != command.KindReserve {
		return nil
	}
	for j := range i {
		if earlier := &g.checks[j]; earlier.cell == k.cell && earlier.verdict == (meter.Verdict{}) && bytes.Equal(earlier.Hold, k.Hold) {
			return earlier
		}
	}
	return nil
}
