package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// changePlainCounter is a short cut for most of all traffic: an add or a debit
// on a counter with no expiry and no holds, far from overflow. It works on the
// table's bytes, without making a cell. For anything else it reports false and
// has done nothing. The general path defines what it must do.
func (m *Machine) changePlainCounter(j *job) (done bool) {
	op := &j.op
	if op.Kind != command.KindAdd && op.Kind != command.KindDebit || op.Flags != 0 {
		return false
	}
	b := m.table.Get(j.key)
	if !isPlainCounter(b) {
		return false
	}
	last, balance := decodePlainCounter(b)
	if m.tallies() && op.Kind == command.KindDebit {
		m.tally(op, balance >= op.N)
	}
	switch {
	case op.Kind == command.KindAdd:
		if !wide(balance).plus(wide(op.N)).fits() {
			return false
		}
		balance, m.out = balance+op.N, command.AppendOK(m.out)
	case balance >= op.N:
		balance -= op.N
		m.out = appendVerdict(m.out, true, balance)
	default:
		m.out = appendVerdict(m.out, false, balance)
	}
	if j.mode != command.ModeAdd && (op.N != 0 || op.Kind == command.KindAdd) { // see blindAdd and onlyLooks
		last = max(m.stamp, m.clock, last)
		m.writes.add(j.key.Name, wide(balance).lo)
	}
	b = m.spaceToEncode(plainValueBytes)
	encodePlainCounter(b, last, balance)
	m.table.Put(j.key, b)
	m.changedPlainCounter(j.key, last, balance)
	return true
}
