package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Short cuts serve most of all traffic. They work on the table's bytes, without making a cell. For anything
// unusual they report false and have done nothing. The general path defines what they must do.

// writePlainly takes only writes that are never held up.
func (e *evaluator) writePlainly(p command.Parts) (done bool) {
	switch op := &p[0].Op; op.Kind {
	case command.KindAdd, command.KindDebit:
		return e.changePlainCounter(op, command.ModeWrite)
	case command.KindTake:
		return e.takeFromPlainBucket(op)
	case command.KindWindow:
		return e.usePlainWindow(op)
	case command.KindAll:
		return e.debitPlainCounters(p[1:])
	}
	return false
}

// isPlainCharge leaves out looks, probes, refunds and everything with an option.
func isPlainCharge(op *command.Op) bool { return op.Flags == 0 && op.N > 0 && op.N != command.Probe }

// changePlainCounter is for an add or a debit on a counter with no expiry and no holds, far from overflow.
func (e *evaluator) changePlainCounter(op *command.Op, mode command.Mode) (done bool) {
	key := e.keyOf(op)
	b := e.table.Get(key)
	if !isPlainCounter(b) || op.Flags != 0 || op.Kind == command.KindDebit && op.N == 0 {
		return false
	}
	last, balance := decodePlainCounter(b)
	if e.tallies() && op.Kind == command.KindDebit {
		e.tally(op, balance >= op.N)
	}
	switch {
	case op.Kind == command.KindAdd:
		if !wide(balance).plus(wide(op.N)).fits() {
			return false
		}
		balance, e.out = balance+op.N, command.AppendOK(e.out)
		e.notePlainAdd(op, mode, last, balance)
	case balance >= op.N:
		balance -= op.N
		e.out = appendVerdict(e.out, true, balance)
		if balance == 0 {
			e.noteExhaustion(op.Key, max(e.stamp, e.clock, last), Int128{})
		}
	default:
		e.out = appendVerdict(e.out, false, balance)
		e.noteRefusal(op, max(e.stamp, e.clock, last), wide(balance))
	}
	if mode != command.ModeAdd { // see blindAdd
		last = max(e.stamp, e.clock, last)
	}
	e.storePlainCounter(key, b, last, balance)
	return true
}

// debitPlainCounters is for a TH.ALL of debits, each of which leaves something in a plain counter of its own.
func (e *evaluator) debitPlainCounters(checks command.Parts) (done bool) {
	now := max(e.stamp, e.clock)
	for i := range checks {
		op := &checks[i].Op
		if op.Kind != command.KindDebit || !isPlainCharge(op) {
			return false
		}
		key := e.keyOf(op)
		b := e.table.Get(key)
		if !isPlainCounter(b) || e.mayHaveKey(checks[:i], key.Position()) {
			return false
		}
		last, balance := decodePlainCounter(b)
		if now = max(now, last); balance <= op.N {
			return false
		}
	}
	e.out = command.AppendInt(command.AppendArray(e.out, 1+len(checks)), 1)
	for i := range checks {
		op := &checks[i].Op
		key := e.keyOf(op)
		b := e.table.Get(key)
		_, balance := decodePlainCounter(b)
		e.out = appendVerdict(e.out, true, balance-op.N)
		e.storePlainCounter(key, b, now, balance-op.N)
	}
	if e.tallies() {
		e.tallyGranted(checks)
	}
	return true
}

func (e *evaluator) mayHaveKey(ops command.Parts, at table.Position) bool {
	for i := range ops {
		if e.keyOf(&ops[i].Op).Position() == at {
			return true
		}
	}
	return false
}

// storePlainCounter takes the bytes that the table has for the key.
func (e *evaluator) storePlainCounter(key *table.Key, b []byte, last command.Time, balance int64) {
	encodePlainCounter(b, last, balance)
	e.changedPlainCounter(key, last, balance)
	e.table.Reseal(key)
}

// takeFromPlainBucket is for a take that is granted, at the rate that its bucket has.
func (e *evaluator) takeFromPlainBucket(op *command.Op) (done bool) {
	b := e.table.Get(e.keyOf(op))
	if !isPlain(b, EntryBucket) || !isPlainCharge(op) {
		return false
	}
	limit, rate := decodePlainLimit(b), bucketOf(op)
	now, debt := max(e.stamp, e.clock, limit.last), rate.cost(op.N)
	if limit.ends > now {
		debt = debt.plus(rate.ticksIn(limit.ends-now, limit.amount))
	}
	wait, rounding := rate.duration(debt)
	if worthOfPlainBucket(b) != rate.worth || rate.capacity.less(debt) || now.Plus(wait) == command.Never {
		return false
	}
	remaining, _ := rate.capacity.minus(debt).divide(rate.ticksPerToken)
	e.grantPlainLimit(op, b, plainLimit{last: now, amount: rounding, ends: now + wait}, remaining)
	return true
}

// usePlainWindow is for a use that is granted, of a window whose period stays as it is.
func (e *evaluator) usePlainWindow(op *command.Op) (done bool) {
	b := e.table.Get(e.keyOf(op))
	if !isPlain(b, EntryWindow) || !isPlainCharge(op) {
		return false
	}
	limit := decodePlainLimit(b)
	now := max(e.stamp, e.clock, limit.last)
	ends := now + untilPeriodEnds(op, now)
	if limit.ends <= now {
		limit.amount, limit.ends = 0, ends
	}
	if limit.ends != ends || limit.amount > op.Limit-op.N {
		return false
	}
	limit.last, limit.amount = now, limit.amount+op.N
	e.grantPlainLimit(op, b, limit, op.Limit-limit.amount)
	return true
}

// grantPlainLimit stores a limit that ends no sooner than it did, and answers.
func (e *evaluator) grantPlainLimit(op *command.Op, b []byte, limit plainLimit, remaining int64) {
	key := e.keyOf(op)
	limit.encode(b)
	e.changedPlainLimit(key, b)
	if e.out = appendLimitVerdict(e.out, verdict{}, remaining, limit.ends-limit.last); e.tallies() {
		e.tally(op, true)
	}
	e.table.Reseal(key)
}
