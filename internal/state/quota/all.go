package quota

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// checks is the working space of TH.ALL. Checks on one key share a cell.
type checks struct {
	ops      []command.Op
	verdicts [command.MaxChecks]verdict
	cellOf   [command.MaxChecks]int
	cells    []cell
	// repeat means that an earlier try has charged all the checks, so that this one changes nothing.
	repeat    bool
	tentative []cell // copies, to try the charges on
	// alone means that the command is a TH.SPEND, whose reply is that of its one check.
	alone bool
	// hasSpend says whether any check is a SPEND. Only then is spending in use.
	hasSpend bool
	spending spending
}

// all runs TH.ALL or TH.SPEND.
func (e *checker) all(p command.Parts) {
	if e.checks == nil {
		e.checks = new(checks)
	}
	all := e.checks
	e.openChecks(all, p)
	if !e.wellTyped(all) {
		e.out = appendWrongType(e.out)
	} else if hasLapsed(all) {
		e.out = append(e.out, command.Lapsed...)
	} else if all.mixesRates() {
		e.out = command.AppendError(e.out, command.CodeErr, textMixedRates)
	} else if err := e.openSpends(all, nil, e.rules.holdsInBalance); err != nil {
		e.out = command.AppendError(e.out, command.CodeErr, err.Error())
	} else if granted := e.judgeAll(all); all.namesClosedHold() {
		e.out = appendClosedHold(e.out)
	} else if !e.rules.chargesPartialRepeats && all.repeatsInPart() {
		e.out = command.AppendError(e.out, command.CodeErr, textPartialRepeat)
	} else if all.overflows(granted) {
		e.out = appendOverflow(e.out)
	} else {
		if e.commitAll(all, granted); e.tallies() {
			e.tallyAll(all, granted)
		}
		if all.hasSpend {
			all.spending.keepDebts()
		}
	}
	for i := range all.cells {
		e.store(&all.cells[i])
	}
}

func (e *checker) openChecks(all *checks, group command.Parts) {
	all.ops, all.cells = all.ops[:0], all.cells[:0]
	all.alone, all.hasSpend = group[0].Kind == command.KindSpend, false
	for i := range group[1:] {
		all.ops = append(all.ops, group[1+i].Op)
		all.hasSpend = all.hasSpend || all.ops[i].IsSource()
		key, at := e.keyOf(&all.ops[i]), 0
		for at < len(all.cells) && !all.cells[at].key.Equal(key) {
			at++
		}
		if all.cellOf[i] = at; at == len(all.cells) {
			all.cells = append(all.cells, cell{})
			e.openForWrite(&all.cells[at], key)
		}
	}
}

// wellTyped reports whether each check suits its key, and the other checks on that key.
func (e *checker) wellTyped(all *checks) bool {
	var used [command.MaxChecks]EntryKind
	for i := range all.ops {
		kind, at := needs[all.ops[i].Kind], all.cellOf[i]
		if !e.suits(&all.cells[at], kind) || used[at] != EntryNothing && used[at] != kind {
			return false
		}
		used[at] = kind
	}
	return true
}

func hasLapsed(all *checks) bool {
	for i := range all.ops {
		if all.ops[i].HasLapsed(all.cells[all.cellOf[i]].now) {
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
			op.Kind == command.KindTake && bucketOf(op).worth != bucketOf(other).worth:
			return true
		}
	}
	return false
}

// judgeAll judges each check as if those before it that had room were charged.
func (e *checker) judgeAll(all *checks) (granted bool) {
	all.tentative = append(all.tentative[:0], all.cells...)
	all.adoptRates(all.tentative) // the command may yet fail, and must then have changed nothing
	granted = true
	for i := range all.ops {
		op, c := &all.ops[i], &all.tentative[all.cellOf[i]]
		v := e.judge(op, c)
		if op.IsSource() {
			v = all.spending.judge(i)
		} else if earlier := all.opensSameHold(i); earlier != nil {
			v = e.judgeRepeat(op, earlier.N)
		}
		switch {
		case !v.charges(op, v.room()):
		case op.IsSource():
			all.spending.try(i, c)
		default:
			chargeValue(op, c)
		}
		all.verdicts[i], granted = v, granted && v.room()
	}
	if all.hasSpend {
		all.spending.forgetTries()
	}
	if all.repeat = !e.rules.grantsAnyRepeat && all.repeatsEveryHold(); all.repeat {
		for i := range all.ops {
			all.verdicts[i] = verdict{free: true}
		}
	}
	return granted || all.repeat
}

// repeatsEveryHold reports whether there are reserves, and all of them are repeats.
func (all *checks) repeatsEveryHold() (repeats bool) {
	for i := range all.ops {
		if all.ops[i].Kind == command.KindReserve {
			if repeats = all.verdicts[i].repeat; !repeats {
				break
			}
		}
	}
	return repeats
}

const textPartialRepeat = "only some reserves repeat open holds, so the other checks may have been charged already"

const _ = uint(groupReplyBytes + partReplyBytes - 3 - len(textPartialRepeat))

// repeatsInPart reports a command that may be new, or a repeat of which one hold has lapsed. Reserves are safe either way, but no other charge is.
func (all *checks) repeatsInPart() bool {
	var repeats, charges bool
	for i := range all.ops {
		op := &all.ops[i]
		repeats, charges = repeats || all.verdicts[i].repeat, charges || op.Kind != command.KindReserve && op.N != 0
	}
	return repeats && charges && !all.repeat
}

func (all *checks) namesClosedHold() bool {
	return slices.ContainsFunc(all.verdicts[:len(all.ops)], func(v verdict) bool { return v.closed })
}

func (all *checks) adoptRates(cells []cell) {
	for i := range all.ops {
		adoptRate(&all.ops[i], &cells[all.cellOf[i]])
	}
}

// opensSameHold returns an earlier check that would open the hold which this one names, or nil.
func (all *checks) opensSameHold(i int) *command.Op {
	if all.ops[i].Kind != command.KindReserve {
		return nil
	}
	for earlier := range i {
		if all.cellOf[earlier] == all.cellOf[i] && all.verdicts[earlier] == (verdict{}) &&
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
		c.balance = balanceAfter(op, c, all.verdicts[i].charges(op, granted))
	}
	for i := range all.tentative {
		if !all.tentative[i].balance.fits() {
			return true
		}
	}
	return false
}

func (e *checker) commitAll(all *checks, granted bool) {
	if !granted {
		e.noteRefusals(all)
	}
	if !all.repeat {
		all.adoptRates(all.cells)
	}
	for i := range all.ops {
		switch op := &all.ops[i]; {
		case !all.verdicts[i].charges(op, granted):
		case op.IsSource():
			all.spending.charge(i)
		default:
			e.charge(op, &all.cells[all.cellOf[i]])
		}
	}
	if all.hasSpend {
		all.spending.save()
	}
	if !all.alone {
		e.out = command.AppendInt(command.AppendArray(e.out, 1+all.count()), oneIf(granted))
	}
	e.reportChecks(all)
}

// count is the number of checks as their sender counts them, for whom a SPEND is one.
func (all *checks) count() int {
	checks := len(all.ops)
	for i := 0; all.hasSpend && i < len(all.ops); i++ {
		checks -= int(oneIf(all.ops[i].Flags.Any(command.FlagThen)))
	}
	return checks
}

func (e *checker) reportChecks(all *checks) {
	for i := range all.ops {
		if op := &all.ops[i]; !op.IsSource() {
			e.report(op, &all.cells[all.cellOf[i]], all.verdicts[i])
		} else if op.Flags.Any(command.FlagSpend) {
			e.out = all.spending.report(e.out, i)
		}
	}
}
