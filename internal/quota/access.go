package quota

// Access is the right that a command needs. Each includes those before it.
type Access uint8

const (
	AccessRead  Access = iota // look, and change nothing
	AccessSpend               // charge, reserve, settle, and use rate limits
	AccessAdmin               // also top up, set, expire and delete
)

// Access is the highest right that any of the command's ops needs.
func (c Command) Access() Access {
	r := c.body()
	need := AccessRead
	var op Op
	for r.nextOp(&op) {
		need = max(need, op.Access())
	}
	if need == AccessRead && c.storesID() {
		return AccessSpend // a reader must not use up memory, or another's id
	}
	return need
}

// Access is the right that the op needs on its key.
func (op Op) Access() Access {
	switch op.Kind {
	case KindAdd, KindIncrBy:
		if op.N > 0 {
			return AccessAdmin
		}
	case KindDebit, KindTake, KindWindow, KindThrottle:
		if op.N == 0 {
			return AccessRead
		}
		// Refunding a rate limit gives a spender nothing new, since it names the
		// limit itself. Refunding a debit is a top-up.
		if op.Kind == KindDebit && op.Flags.any(FlagRefund) {
			return AccessAdmin
		}
	}
	return shapes[op.Kind&kindMask].access
}

func (c Command) storesID() bool {
	var space [4]Touch
	for _, touch := range c.Touches(space[:0]) {
		if touch.Once {
			return true
		}
	}
	return false
}
