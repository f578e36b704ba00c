package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// executeRedis does one of the ops that Redis defines. The cell's kind has been checked.
func (m *Machine) executeRedis(op *command.Op, c *cell) {
	switch op.Kind {
	case command.KindGet:
		m.get(c)
	case command.KindSet:
		m.set(op, c)
	case command.KindSetNX:
		m.out = command.AppendInt(m.out, oneIf(!c.exists()))
		if !c.exists() {
			m.assign(c, op.N)
		}
	case command.KindGetDel:
		m.get(c)
		m.clear(c)
	case command.KindDel:
		m.out = command.AppendInt(m.out, oneIf(c.exists()))
		m.clear(c)
	case command.KindExists:
		m.out = command.AppendInt(m.out, oneIf(c.exists()))
	case command.KindType:
		m.out = command.AppendStatus(m.out, c.kind.typeName())
	case command.KindIncrBy:
		m.incrBy(op, c)
	case command.KindExpire:
		m.expire(op, c)
	case command.KindTTL, command.KindPTTL:
		m.out = command.AppendInt(m.out, c.ttl(op.Kind))
	case command.KindPersist:
		m.out = command.AppendInt(m.out, oneIf(c.expiresMs != 0))
		if c.expiresMs != 0 {
			c.change()
			c.expiresMs = 0
		}
	}
}

func (k EntryKind) typeName() string {
	switch k {
	case EntryNothing:
		return "none"
	case EntryCounter:
		return "string"
	}
	return k.String()
}

func (m *Machine) get(c *cell) {
	if !c.exists() {
		m.out = command.AppendNil(m.out)
		return
	}
	if c.kind == EntryString {
		m.out = command.AppendBulk(m.out, m.contents(&c.value))
		return
	}
	var digits [maxDecimalBytes]byte
	m.out = command.AppendBulk(m.out, c.balance.AppendDecimal(digits[:0]))
}

func (m *Machine) set(op *command.Op, c *cell) {
	skip := op.Flags.Any(command.FlagNX) && c.exists() || op.Flags.Any(command.FlagXX) && !c.exists()
	switch {
	case op.Flags.Any(command.FlagGet) && !c.is(EntryCounter) && c.kind != EntryString:
		m.out, skip = appendWrongType(m.out), true
	case op.Flags.Any(command.FlagGet):
		m.get(c)
	case skip:
		m.out = command.AppendNil(m.out)
	default:
		m.out = command.AppendOK(m.out)
	}
	if skip {
		return
	}
	m.assign(c, op.N)
	if op.TTLMs != 0 {
		m.expireAt(c, c.expiryOf(op))
	} else if !op.Flags.Any(command.FlagKeepTTL) {
		c.expiresMs = 0
	}
}

// assign makes the cell a counter of n. It keeps its expiry, and a counter its holds.
func (m *Machine) assign(c *cell, n int64) {
	if expiresMs := c.expiresMs; c.kind != EntryCounter {
		m.clear(c)
		c.expiresMs = expiresMs
	}
	c.become(EntryCounter)
	c.balance = wide(n)
}

func (m *Machine) incrBy(op *command.Op, c *cell) {
	if c.kind == EntryString {
		m.out = command.AppendError(m.out, command.CodeErr, textNotInteger)
		return
	}
	sum, fits := c.balance.plus(wide(op.N)).Int64()
	if !fits {
		m.out = appendOverflow(m.out)
		return
	}
	m.assign(c, sum)
	m.out = command.AppendInt(m.out, sum)
}

func (c *cell) nowMs() int64 { return int64(c.now / command.Millisecond) }

func (c *cell) expiryOf(op *command.Op) int64 {
	if op.Flags.Any(command.FlagAt) {
		return op.TTLMs
	}
	return c.nowMs() + op.TTLMs
}

func (m *Machine) expireAt(c *cell, ms int64) {
	if ms <= c.nowMs() {
		m.clear(c)
	} else {
		c.change()
		c.expiresMs = ms
	}
}

func (m *Machine) expire(op *command.Op, c *cell) {
	ms, expires := c.expiryOf(op), c.expiresMs != 0
	skip := !c.exists() ||
		op.Flags.Any(command.FlagNX) && expires ||
		op.Flags.Any(command.FlagXX) && !expires ||
		op.Flags.Any(command.FlagGT) && (!expires || ms <= c.expiresMs) ||
		op.Flags.Any(command.FlagLT) && expires && ms >= c.expiresMs
	if !skip {
		m.expireAt(c, ms)
	}
	m.out = command.AppendInt(m.out, oneIf(!skip))
}

// ttl answers TTL and PTTL. A bucket lives until it is full, and a window until it is over.
func (c *cell) ttl(kind command.Kind) int64 {
	var ms int64
	switch {
	case !c.exists():
		return -2
	case c.endsByItself():
		ms = ceilMs(c.ends - c.now)
	case c.expiresMs == 0:
		return -1
	default:
		ms = c.expiresMs - c.nowMs()
	}
	if kind == command.KindPTTL {
		return ms
	}
	return ms/1000 + oneIf(ms%1000 >= 500)
}
