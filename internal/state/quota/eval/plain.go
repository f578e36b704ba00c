package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Short cuts serve most of all traffic. They work on the table's bytes, without making a cell. For anything
// unusual they report false and have done nothing. The general path defines what they must do.

// WritePlainly takes only writes that are never held up.
func (e *Evaluator) WritePlainly(p command.Parts) (done bool) {
	switch op := &p[0].Op; op.Kind {
	case command.KindAdd, command.KindDebit:
		return e.ChangePlainCounter(op, command.ModeWrite)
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

// ChangePlainCounter is for an add or a debit on a counter with no expiry and no holds, far from overflow.
func (e *Evaluator) ChangePlainCounter(op *command.Op, mode command.Mode) (done bool) {
	key := e.store.KeyOf(op)
	b := e.store.Get(key)
	if !record.IsPlainCounter(b) || op.Flags != 0 || op.Kind == command.KindDebit && op.N == 0 {
		return false
	}
	last, balance := record.DecodePlainCounter(b)
	if e.txn.Tallies() && op.Kind == command.KindDebit {
		e.txn.Tally(op, balance >= op.N)
	}
	switch {
	case op.Kind == command.KindAdd:
		if !int128.Of(balance).Add(int128.Of(op.N)).Fits() {
			return false
		}
		balance, e.txn.Out = balance+op.N, command.AppendOK(e.txn.Out)
		e.txn.NotePlainAdd(op, mode, last, balance)
	case balance >= op.N:
		balance -= op.N
		e.txn.Out = meter.AppendVerdict(e.txn.Out, true, balance)
		if balance == 0 {
			e.store.NoteExhaustion(op.Key, max(e.txn.Stamp, e.store.Clock, last), int128.Int{})
		}
	default:
		e.txn.Out = meter.AppendVerdict(e.txn.Out, false, balance)
		e.txn.NoteRefusal(op, max(e.txn.Stamp, e.store.Clock, last), int128.Of(balance))
	}
	if mode != command.ModeAdd { // see BlindAdd
		last = max(e.txn.Stamp, e.store.Clock, last)
	}
	e.storePlainCounter(key, b, last, balance)
	return true
}

// debitPlainCounters is for a TH.ALL of debits, each of which leaves something in a plain counter of its own.
func (e *Evaluator) debitPlainCounters(checks command.Parts) (done bool) {
	now := max(e.txn.Stamp, e.store.Clock)
	for i := range checks {
		op := &checks[i].Op
		if op.Kind != command.KindDebit || !isPlainCharge(op) {
			return false
		}
		key := e.store.KeyOf(op)
		b := e.store.Get(key)
		if !record.IsPlainCounter(b) || e.mayHaveKey(checks[:i], key.Position()) {
			return false
		}
		last, balance := record.DecodePlainCounter(b)
		if now = max(now, last); balance <= op.N {
			return false
		}
	}
	e.txn.Out = command.AppendInt(command.AppendArray(e.txn.Out, 1+len(checks)), 1)
	for i := range checks {
		op := &checks[i].Op
		key := e.store.KeyOf(op)
		b := e.store.Get(key)
		_, balance := record.DecodePlainCounter(b)
		e.txn.Out = meter.AppendVerdict(e.txn.Out, true, balance-op.N)
		e.storePlainCounter(key, b, now, balance-op.N)
	}
	if e.txn.Tallies() {
		e.txn.TallyGranted(checks)
	}
	return true
}

func (e *Evaluator) mayHaveKey(ops command.Parts, at table.Position) bool {
	for i := range ops {
		if e.store.KeyOf(&ops[i].Op).Position() == at {
			return true
		}
	}
	return false
}

// storePlainCounter takes the bytes that the table has for the key.
func (e *Evaluator) storePlainCounter(key *table.Key, b []byte, last command.Time, balance int64) {
	record.EncodePlainCounter(b, last, balance)
	e.store.ChangedPlainCounter(key, last, balance)
	e.store.Reseal(key)
}

// takeFromPlainBucket is for a take that is granted, at the rate that its bucket has.
func (e *Evaluator) takeFromPlainBucket(op *command.Op) (done bool) {
	b := e.store.Get(e.store.KeyOf(op))
	if !record.IsPlain(b, record.KindBucket) || !isPlainCharge(op) {
		return false
	}
	limit, rate := record.DecodePlainLimit(b), meter.BucketOf(op)
	now, debt := max(e.txn.Stamp, e.store.Clock, limit.Last), rate.Cost(op.N)
	if limit.Ends > now {
		debt = debt.Add(rate.TicksIn(limit.Ends-now, limit.Amount))
	}
	wait, rounding := rate.Duration(debt)
	if record.WorthOfPlainBucket(b) != rate.Worth || rate.Capacity.Less(debt) || now.Plus(wait) == command.Never {
		return false
	}
	remaining, _ := rate.Capacity.Sub(debt).Divide(rate.TicksPerToken)
	e.grantPlainLimit(op, b, record.PlainLimit{Last: now, Amount: rounding, Ends: now + wait}, remaining)
	return true
}

// usePlainWindow is for a use that is granted, of a window whose period stays as it is.
func (e *Evaluator) usePlainWindow(op *command.Op) (done bool) {
	b := e.store.Get(e.store.KeyOf(op))
	if !record.IsPlain(b, record.KindWindow) || !isPlainCharge(op) {
		return false
	}
	limit := record.DecodePlainLimit(b)
	now := max(e.txn.Stamp, e.store.Clock, limit.Last)
	ends := now + meter.UntilPeriodEnds(op, now)
	if limit.Ends <= now {
		limit.Amount, limit.Ends = 0, ends
	}
	if limit.Ends != ends || limit.Amount > op.Limit-op.N {
		return false
	}
	limit.Last, limit.Amount = now, limit.Amount+op.N
	e.grantPlainLimit(op, b, limit, op.Limit-limit.Amount)
	return true
}

// grantPlainLimit stores a limit that ends no sooner than it did, and answers.
func (e *Evaluator) grantPlainLimit(op *command.Op, b []byte, limit record.PlainLimit, remaining int64) {
	key := e.store.KeyOf(op)
	limit.Encode(b)
	e.store.ChangedPlainLimit(key, b)
	if e.txn.Out = meter.AppendLimitVerdict(e.txn.Out, meter.Verdict{}, remaining, limit.Ends-limit.Last); e.txn.Tallies() {
		e.txn.Tally(op, true)
	}
	e.store.Reseal(key)
}
