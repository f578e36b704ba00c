package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// A check (DEBIT, TAKE, WINDOW or RESERVE) runs in three steps, so that TH.ALL
// can put its verdict between them: judge, charge, report.

// verdict is what judging a check found.
type verdict struct {
	// wait is zero if there is room. Otherwise it is how long until there is,
	// or never if waiting does not help.
	wait Time
	free bool // there is nothing to charge: it only looks, or repeats an open hold
}

func (v verdict) room() bool { return v.wait == 0 }

// charges reports whether the op takes effect, given whether all was granted.
func (v verdict) charges(op *Op, granted bool) bool {
	return !v.free && (granted || op.Flags.any(FlagForce|FlagRefund))
}

// check runs a check that stands alone.
func (m *Machine) check(op *Op, c *cell) {
	v := m.judge(op, c)
	charges := v.charges(op, v.room())
	if !balanceAfter(op, c, charges).fits() {
		m.out = appendOverflow(m.out)
		return
	}
	if charges {
		m.charge(op, c)
	}
	m.report(op, c, v)
}

func (m *Machine) judge(op *Op, c *cell) verdict {
	v := verdict{free: op.N == 0 && op.Kind != KindReserve}
	switch {
	case op.Flags.any(FlagRefund):
	case op.Kind == KindTake:
		b := bucketOf(op)
		v.wait = b.wait(c, op.N)
	case op.Kind == KindWindow:
		v.wait = windowWait(op, c)
	case op.Kind == KindReserve && m.isOpen(op, c):
		v.free = true
	case c.balance.less(wide(op.N)):
		v.wait = never
	}
	return v
}

// spent is the op's amount, negative for a refund.
func (op *Op) spent() int64 {
	if op.Flags.any(FlagRefund) {
		return -op.N
	}
	return op.N
}

func balanceAfter(op *Op, c *cell, charged bool) Int128 {
	if !charged || needs[op.Kind] != EntryCounter {
		return c.balance
	}
	return c.balance.minus(wide(op.spent()))
}

func (m *Machine) charge(op *Op, c *cell) {
	chargeValue(op, c)
	if op.Kind == KindReserve {
		m.openHold(op, c)
	}
}

// chargeValue is the part of a charge that changes nothing but the cell.
func chargeValue(op *Op, c *cell) {
	switch op.Kind {
	case KindTake:
		if b := bucketOf(op); op.Flags.any(FlagRefund) {
			b.giveBack(c, op.N)
		} else {
			b.take(c, op.N)
		}
	case KindWindow:
		useWindow(op, c, op.spent())
	default:
		c.become(EntryCounter)
		c.balance = c.balance.minus(wide(op.spent()))
	}
}

func (m *Machine) report(op *Op, c *cell, v verdict) {
	granted, retryAfterMs := oneIf(v.room()), int64(-1)
	if v.wait != never {
		retryAfterMs = ceilMs(v.wait)
	}
	switch op.Kind {
	case KindTake:
		b := bucketOf(op)
		m.out = AppendInts(m.out, granted, b.remaining(c), retryAfterMs, ceilMs(c.untilFull()))
	case KindWindow:
		m.out = AppendInts(m.out, granted, max(op.Limit-c.amount, 0), retryAfterMs, ceilMs(windowReset(op, c)))
	default:
		m.out = appendVerdict(m.out, v.room(), int64(c.balance.lo))
	}
}

// appendVerdict appends the reply of a check on a counter.
func appendVerdict(dst []byte, granted bool, balance int64) Reply {
	return AppendInt(AppendInt(AppendArray(dst, 2), oneIf(granted)), balance)
}

// checks is the working space of TH.ALL. Checks on one key share a cell.
type checks struct {
	ops      []Op
	verdicts [MaxChecks]verdict
	cellOf   [MaxChecks]int
	keys     [MaxChecks]table.Key
	cells    []cell
	trial    []cell // copies, to try the charges on
}

// all runs TH.ALL.
func (m *Machine) all(r *reader) {
	if m.checks == nil {
		m.checks = new(checks)
	}
	all := m.checks
	m.openChecks(all, r)
	if !all.wellTyped() {
		m.out = appendWrongType(m.out)
	} else if granted := m.judgeAll(all); all.overflows(granted) {
		m.out = appendOverflow(m.out)
	} else {
		m.commitAll(all, granted)
	}
	for i := range all.cells {
		m.store(&all.cells[i])
	}
}

func (m *Machine) openChecks(all *checks, r *reader) {
	_, parts := r.group()
	all.ops, all.cells = all.ops[:0], all.cells[:0]
	distinct := 0
	for i := range parts {
		all.ops = append(all.ops, Op{})
		key := &all.keys[distinct]
		m.nextOp(r, &all.ops[i], key)
		for all.cellOf[i] = 0; !all.keys[all.cellOf[i]].Equal(key); {
			all.cellOf[i]++
		}
		distinct = max(distinct, all.cellOf[i]+1)
	}
	m.table.Prefetch(all.keys[:min(distinct, table.PrefetchKeys)])
	for i := range distinct {
		all.cells = append(all.cells, cell{})
		m.openForWrite(&all.cells[i], &all.keys[i])
	}
}

// wellTyped reports whether each check suits its key, and the other checks on that key.
func (all *checks) wellTyped() bool {
	var used [MaxChecks]EntryKind
	for i := range all.ops {
		kind, at := needs[all.ops[i].Kind], all.cellOf[i]
		if !all.cells[at].is(kind) || used[at] != EntryNothing && used[at] != kind {
			return false
		}
		used[at] = kind
	}
	return true
}

// judgeAll judges each check as if those before it that had room were charged.
func (m *Machine) judgeAll(all *checks) (granted bool) {
	all.trial = append(all.trial[:0], all.cells...)
	granted = true
	for i := range all.ops {
		op, c := &all.ops[i], &all.trial[all.cellOf[i]]
		v := verdict{free: true}
		if !all.repeatsHold(i) {
			v = m.judge(op, c)
		}
		if v.charges(op, v.room()) {
			chargeValue(op, c)
		}
		all.verdicts[i], granted = v, granted && v.room()
	}
	return granted
}

// repeatsHold reports whether an earlier check would open the same hold.
func (all *checks) repeatsHold(i int) bool {
	if all.ops[i].Kind != KindReserve {
		return false
	}
	for earlier := range i {
		if all.cellOf[earlier] == all.cellOf[i] && all.verdicts[earlier].room() &&
			bytes.Equal(all.ops[earlier].Hold, all.ops[i].Hold) {
			return true
		}
	}
	return false
}

// overflows reports whether some balance would end up too large for its reply.
func (all *checks) overflows(granted bool) bool {
	copy(all.trial, all.cells)
	for i := range all.ops {
		op, c := &all.ops[i], &all.trial[all.cellOf[i]]
		c.balance = balanceAfter(op, c, all.verdicts[i].charges(op, granted))
	}
	for i := range all.trial {
		if !all.trial[i].balance.fits() {
			return true
		}
	}
	return false
}

func (m *Machine) commitAll(all *checks, granted bool) {
	for i := range all.ops {
		if all.verdicts[i].charges(&all.ops[i], granted) {
			m.charge(&all.ops[i], &all.cells[all.cellOf[i]])
		}
	}
	m.out = AppendInt(AppendArray(m.out, 1+len(all.ops)), oneIf(granted))
	for i := range all.ops {
		m.report(&all.ops[i], &all.cells[all.cellOf[i]], all.verdicts[i])
	}
}
