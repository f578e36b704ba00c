package quota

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
