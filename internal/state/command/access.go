package command

// Access is the right that an op needs. Each includes those before it.
type Access uint8

const (
	AccessRead  Access = iota // look, and change nothing
	AccessSpend               // charge, reserve, settle, and use rate limits
	AccessAdmin               // also top up, set, expire and delete
)

// Access is the right that the op needs on its key.
//
// Every use of a rate limit is spending, since the caller names the limit: a
// look is a write under it, and a refund gives nothing that a higher one would not.
func (op Op) Access() Access {
	switch op.Kind {
	case KindAdd, KindIncrBy:
		if op.N > 0 {
			return AccessAdmin
		}
	case KindPlan:
		if op.Flags.Any(FlagGet) {
			return AccessRead
		}
	case KindAccount:
		return op.Verb().access()
	case KindWatch:
		if op.N > 0 {
			return AccessSpend // it takes room
		}
	case KindDebit:
		if op.N == 0 && !op.Flags.Any(FlagHeld|FlagActual) {
			return AccessRead
		}
		if op.Flags.Any(FlagRefund) {
			return AccessAdmin // a top-up, or a release
		}
	}
	return shapes[op.Kind&kindMask].access
}
