package money

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// checks is the working space of TH.ALL. Checks on one key share a cell.
type checks struct {
	ops      []command.Op
	verdicts [command.MaxChecks]meter.Verdict
	cellOf   [command.MaxChecks]int
	cells    []record.Cell
	// repeat means that an earlier try has charged all the checks, so that this one changes nothing.
	repeat    bool
	tentative []record.Cell // copies, to try the charges on
	// alone means that the command is a TH.SPEND, whose reply is that of its one check.
	alone bool
	// hasSpend says whether any check is a SPEND. Only then is spending in use.
	hasSpend bool
	spending spending
}

// All runs TH.ALL or TH.SPEND.
func (ck *Checker) All(p command.Parts) {
	if ck.checks == nil {
		ck.checks = new(checks)
	}
	all := ck.checks
	ck.openChecks(all, p)
	if !ck.wellTyped(all) {
		ck.txn.Out = txn.AppendWrongType(ck.txn.Out)
	} else if hasLapsed(all) {
		ck.txn.Out = append(ck.txn.Out, command.Lapsed...)
	} else if all.mixesRates() {
		ck.txn.Out = command.AppendError(ck.txn.Out, command.CodeErr, textMixedRates)
	} else if err := ck.openSpends(all, nil, ck.store.Rules.HoldsInBalance); err != nil {
		ck.txn.Out = command.AppendError(ck.txn.Out, command.CodeErr, err.Error())
	} else if all.alone && all.ops[0].Flags.Any(command.FlagRefund) {
		all.spending.refund()
	} else if granted := ck.judgeAll(all); all.namesClosedHold() {
		ck.txn.Out = txn.AppendClosedHold(ck.txn.Out)
	} else if !ck.store.Rules.ChargesPartialRepeats && all.repeatsInPart() {
		ck.txn.Out = command.AppendError(ck.txn.Out, command.CodeErr, textPartialRepeat)
	} else if all.overflows(granted) {
		ck.txn.Out = txn.AppendOverflow(ck.txn.Out)
	} else {
		if ck.commitAll(all, granted); ck.txn.Tallies() {
			ck.tallyAll(all, granted)
		}
		if all.hasSpend {
			all.spending.keepDebts()
		}
	}
	for i := range all.cells {
		ck.store.Save(&all.cells[i])
	}
}

func (ck *Checker) openChecks(all *checks, group command.Parts) {
	all.ops, all.cells = all.ops[:0], all.cells[:0]
	all.alone, all.hasSpend = group[0].Kind == command.KindSpend, false
	for i := range group[1:] {
		all.ops = append(all.ops, group[1+i].Op)
		all.hasSpend = all.hasSpend || all.ops[i].IsSource()
		key, at := ck.store.KeyOf(&all.ops[i]), 0
		for at < len(all.cells) && !all.cells[at].Key.Equal(key) {
			at++
		}
		if all.cellOf[i] = at; at == len(all.cells) {
			all.cells = append(all.cells, record.Cell{})
			ck.txn.OpenForWrite(&all.cells[at], key)
		}
	}
}

// wellTyped reports whether each check suits its key, and the other checks on that key.
func (ck *Checker) wellTyped(all *checks) bool {
	var used [command.MaxChecks]record.Kind
	for i := range all.ops {
		kind, at := record.Needs[all.ops[i].Kind], all.cellOf[i]
		if !ck.store.Suits(&all.cells[at], kind) || used[at] != record.KindNothing && used[at] != kind {
			return false
		}
		used[at] = kind
	}
	return true
}

func hasLapsed(all *checks) bool {
	for i := range all.ops {
		if all.ops[i].HasLapsed(all.cells[all.cellOf[i]].Now) {
			return true
		}
	}
	return false
}

const textMixedRates = "two checks give one key different rates or periods; use a key for each"

// mixesRates reports whether two checks on a key would each undo the other's count. They must be well typed.
func (all *checks) mixesRates() bool {
	var first [command.MaxChecks]*command.Op
	for i := range all.ops {
		op, at := &all.ops[i], all.cellOf[i]
		switch other := first[at]; {
		case other == nil:
			first[at] = op
		case (op.Kind == command.KindWindow || op.Kind == command.KindSlide) && op.PeriodMs != other.PeriodMs,
			op.Kind == command.KindTake && meter.BucketOf(op).Worth != meter.BucketOf(other).Worth:
			return true
		}
	}
	return false
}

// judgeAll judges each check as if those before it that had room were charged.
func (ck *Checker) judgeAll(all *checks) (granted bool) {
	all.tentative = append(all.tentative[:0], all.cells...)
	all.adoptRates(all.tentative) // the command may yet fail, and must then have changed nothing
	granted = true
	for i := range all.ops {
		op, c := &all.ops[i], &all.tentative[all.cellOf[i]]
		v := ck.judge(op, c)
		if op.IsSource() {
			v = all.spending.judge(i)
		} else if earlier := all.opensSameHold(i); earlier != nil {
			v = ck.judgeRepeat(op, earlier.N)
		}
		switch {
		case !v.Charges(op, v.Room()):
		case op.IsSource():
			all.spending.try(i, c)
		default:
			meter.ChargeValue(op, c)
		}
		all.verdicts[i], granted = v, granted && v.Room()
	}
	if all.hasSpend {
		all.spending.forgetTries()
	}
	if all.repeat = !ck.store.Rules.GrantsAnyRepeat && all.repeatsEveryHold(); all.repeat {
		for i := range all.ops {
			all.verdicts[i] = meter.Verdict{Free: true}
		}
	}
	return granted || all.repeat
}

// repeatsEveryHold reports whether there are reserves, and all of them are repeats.
func (all *checks) repeatsEveryHold() (repeats bool) {
	for i := range all.ops {
		if all.ops[i].Kind == command.KindReserve {
			if repeats = all.verdicts[i].Repeat; !repeats {
				break
			}
		}
	}
	return repeats
}

const textPartialRepeat = "only some reserves repeat open holds, so the other checks may have been charged already"

const _ = uint(record.GroupReplyBytes + record.PartReplyBytes - 3 - len(textPartialRepeat))

// repeatsInPart reports a command that may be new, or a repeat of which one hold has lapsed. Reserves are safe either way, but no other charge is.
func (all *checks) repeatsInPart() bool {
	var repeats, charges bool
	for i := range all.ops {
		op := &all.ops[i]
		repeats, charges = repeats || all.verdicts[i].Repeat, charges || op.Kind != command.KindReserve && op.N != 0
	}
	return repeats && charges && !all.repeat
}

func (all *checks) namesClosedHold() bool {
	return slices.ContainsFunc(all.verdicts[:len(all.ops)], func(v meter.Verdict) bool { return v.Closed })
}

func (all *checks) adoptRates(cells []record.Cell) {
	for i := range all.ops {
		meter.AdoptRate(&all.ops[i], &cells[all.cellOf[i]])
	}
}

// opensSameHold returns an earlier check that would open the hold which this one names, or nil.
func (all *checks) opensSameHold(i int) *command.Op {
	if all.ops[i].Kind != command.KindReserve {
		return nil
	}
	for earlier := range i {
		if all.cellOf[earlier] == all.cellOf[i] && all.verdicts[earlier] == (meter.Verdict{}) &&
			bytes.Equal(all.ops[earlier].Hold, all.ops[i].Hold) {
			return &all.ops[earlier]
		}
	}
	return nil
}

// overflows reports whether some balance would end up too large for its reply.
func (all *checks) overflows(granted bool) bool {
	copy(all.tentative, all.cells)
	for i := range all.ops {
		op, c := &all.ops[i], &all.tentative[all.cellOf[i]]
		c.Balance = meter.BalanceAfter(op, c, all.verdicts[i].Charges(op, granted))
	}
	for i := range all.tentative {
		if !all.tentative[i].Balance.Fits() {
			return true
		}
	}
	return false
}

func (ck *Checker) commitAll(all *checks, granted bool) {
	if !granted {
		ck.noteRefusals(all)
	}
	if !all.repeat {
		all.adoptRates(all.cells)
	}
	for i := range all.ops {
		switch op := &all.ops[i]; {
		case !all.verdicts[i].Charges(op, granted):
		case op.IsSource():
			all.spending.charge(i)
		default:
			ck.charge(op, &all.cells[all.cellOf[i]])
		}
	}
	if all.hasSpend {
		all.spending.save()
	}
	if !all.alone {
		ck.txn.Out = command.AppendInt(command.AppendArray(ck.txn.Out, 1+all.count()), record.OneIf(granted))
	}
	ck.reportChecks(all)
}

// count is the number of checks as their sender counts them, for whom a SPEND is one.
func (all *checks) count() int {
	checks := len(all.ops)
	for i := 0; all.hasSpend && i < len(all.ops); i++ {
		checks -= int(record.OneIf(all.ops[i].Flags.Any(command.FlagThen)))
	}
	return checks
}

func (ck *Checker) reportChecks(all *checks) {
	for i := range all.ops {
		if op := &all.ops[i]; !op.IsSource() {
			ck.report(op, &all.cells[all.cellOf[i]], all.verdicts[i])
		} else if op.Flags.Any(command.FlagSpend) {
			ck.txn.Out = all.spending.report(ck.txn.Out, i)
		}
	}
}

// tallyAll counts a TH.ALL once for each tenant in it, and blames only the keys that had no room.
func (ck *Checker) tallyAll(all *checks, granted bool) {
	counted := make([]*usage.Account, 0, command.MaxChecks)
	for i := range all.ops {
		op := &all.ops[i]
		if !txn.AsksForQuota(op) || op.KeepsNumber() {
			continue
		}
		account := ck.txn.Usage.Of(op.Key)
		if counted = txn.CountOnce(counted, account, granted); !all.verdicts[i].Room() {
			account.CountRefusedKey(op.Key)
		}
	}
}
