package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// executeRedis does one of the ops that Redis defines. The cell's kind has been checked.
func (e *evaluator) executeRedis(op *command.Op, c *cell) {
	switch op.Kind {
	case command.KindGet:
		e.get(c)
	case command.KindSet:
		e.set(op, c)
	case command.KindSetNX:
		e.out = command.AppendInt(e.out, oneIf(!c.exists()))
		if !c.exists() {
			e.assign(c, op.N)
		}
	case command.KindGetDel:
		e.get(c)
		e.clear(c)
	case command.KindDel:
		if op.UsesBooks() {
			e.deleteBooks(op, c)
			return
		}
		e.out = command.AppendInt(e.out, oneIf(c.exists()))
		e.clear(c)
	case command.KindExists:
		e.out = command.AppendInt(e.out, oneIf(c.exists()))
	case command.KindType:
		e.out = command.AppendStatus(e.out, e.shownKind(c).typeName())
	case command.KindIncrBy:
		e.incrBy(op, c)
	case command.KindExpire:
		e.expire(op, c)
	case command.KindTTL, command.KindPTTL:
		e.out = command.AppendInt(e.out, c.ttl(op.Kind))
	case command.KindPersist:
		e.out = command.AppendInt(e.out, oneIf(c.expiresMs != 0))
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

func (e *evaluator) get(c *cell) {
	if !c.exists() {
		e.out = command.AppendNil(e.out)
		return
	}
	if c.kind == EntryString {
		e.out = command.AppendBulk(e.out, e.contents(&c.value))
		return
	}
	var digits [maxDecimalBytes]byte
	e.out = command.AppendBulk(e.out, c.balance.AppendDecimal(digits[:0]))
}

func (c *cell) skipsSet(op *command.Op) bool {
	return op.Flags.Any(command.FlagNX) && c.exists() || op.Flags.Any(command.FlagXX) && !c.exists()
}

func (e *evaluator) set(op *command.Op, c *cell) {
	skip := c.skipsSet(op)
	switch {
	case op.Flags.Any(command.FlagGet) && !c.is(EntryCounter) && c.kind != EntryString:
		e.out, skip = appendWrongType(e.out), true
	case op.Flags.Any(command.FlagGet):
		e.get(c)
	case skip:
		e.out = command.AppendNil(e.out)
	default:
		e.out = command.AppendOK(e.out)
	}
	if skip {
		return
	}
	e.dropBorrowedHolds(c)
	e.assign(c, op.N)
	if op.TTLMs != 0 {
		e.expireAt(c, c.expiryOf(op))
	} else if !op.Flags.Any(command.FlagKeepTTL) {
		c.expiresMs = 0
	}
}

// assign makes the cell a counter of n. It keeps its expiry, and a counter its holds.
func (e *evaluator) assign(c *cell, n int64) {
	if expiresMs := c.expiresMs; c.kind != EntryCounter {
		e.clear(c)
		c.expiresMs = expiresMs
	}
	c.become(EntryCounter)
	c.balance = wide(n)
}

func (e *evaluator) incrBy(op *command.Op, c *cell) {
	if c.kind == EntryString {
		e.out = command.AppendError(e.out, command.CodeErr, textNotInteger)
		return
	}
	sum, fits := c.balance.plus(wide(op.N)).Int64()
	if !fits {
		e.out = appendOverflow(e.out)
		return
	}
	e.assign(c, sum)
	e.out = command.AppendInt(e.out, sum)
}

func (c *cell) nowMs() int64 { return int64(c.now / command.Millisecond) }

func (c *cell) expiryOf(op *command.Op) int64 {
	if op.Flags.Any(command.FlagAt) {
		return op.TTLMs
	}
	return c.nowMs() + op.TTLMs
}

func (e *evaluator) expireAt(c *cell, ms int64) {
	if ms <= c.nowMs() {
		e.clear(c)
	} else {
		c.change()
		if c.expiresMs = ms; c.deadline() < c.holds.latest {
			e.loseHolds(e.deadlines.count(c.holds.root)) // its holds will end with it
		}
	}
}

func (c *cell) skipsExpire(op *command.Op) bool {
	ms, expires := c.expiryOf(op), c.expiresMs != 0
	return !c.exists() ||
		op.Flags.Any(command.FlagNX) && expires ||
		op.Flags.Any(command.FlagXX) && !expires ||
		op.Flags.Any(command.FlagGT) && (!expires || ms <= c.expiresMs) ||
		op.Flags.Any(command.FlagLT) && expires && ms >= c.expiresMs
}

func (e *evaluator) expire(op *command.Op, c *cell) {
	skip := c.skipsExpire(op)
	if !skip {
		e.expireAt(c, c.expiryOf(op))
	}
	e.out = command.AppendInt(e.out, oneIf(!skip))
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
