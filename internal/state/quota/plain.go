package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// changePlainCounter is a short cut for most of all traffic: an add or a debit
// on a counter with no expiry and no holds, far from overflow. It works on the
// table's bytes, without making a cell. For anything else it reports false and
// has done nothing. The general path defines what it must do.
func (e *evaluator) changePlainCounter(j *job) (done bool) {
	op := &j.Parts[0].Op
	if op.Kind != command.KindAdd && op.Kind != command.KindDebit || op.Flags != 0 {
		return false
	}
	key := e.keyOf(op)
	b := e.table.Get(key)
	if !isPlainCounter(b) {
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
		e.notePlainAdd(j, last, balance)
	case balance >= op.N:
		balance -= op.N
		e.out = appendVerdict(e.out, true, balance)
		if balance == 0 && op.N > 0 {
			e.noteExhaustion(op.Key, max(e.stamp, e.clock, last), Int128{})
		}
	default:
		e.out = appendVerdict(e.out, false, balance)
		e.noteRefusal(op, max(e.stamp, e.clock, last), wide(balance))
	}
	if j.Mode != command.ModeAdd && (op.N != 0 || op.Kind == command.KindAdd) { // see blindAdd and onlyLooks
		last = max(e.stamp, e.clock, last)
		e.addToWriteSum(key, wide(balance).lo)
	}
	b = e.spaceToEncode(plainValueBytes)
	encodePlainCounter(b, last, balance)
	e.table.Put(key, b)
	e.changedPlainCounter(key, last, balance)
	return true
}
