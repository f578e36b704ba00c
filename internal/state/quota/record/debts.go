package record

import "github.com/tallyhouse/tallyhouse/internal/base/int128"

// DebtMarks are what a counter remembers so that no expiry ends a SPEND's debt. See money/debts.go.
type DebtMarks struct {
	// Owes means that it was below zero after the last SPEND that its balance paid for.
	Owes bool
	// HadLongHold means that a hold has been given over a day to run since it last had none.
	HadLongHold bool
}

// IsInDebt tells a SPEND's debt from a counter that is merely below zero, as those of Redis's limiters are.
func (v *Value) IsInDebt() bool { return v.Owes && v.Balance.Less(int128.Int{}) }

// HasFunds reports whether a counter would have anything if all its holds came back.
func (v *Value) HasFunds() bool { return v.Balance.Add(v.Holds.Held()).Positive() }

// The marks share a word with the expiry. One that is 70 million years away leaves them no room.
const (
	marksBit = 1 << (63 - iota)
	owesBit
	longHoldBit
)

// ExpiryWord is how a counter's expiry and marks are stored.
func (v *Value) ExpiryWord() uint64 {
	if v.DebtMarks == (DebtMarks{}) || v.ExpiresMs >= longHoldBit {
		return uint64(v.ExpiresMs)
	}
	return uint64(v.ExpiresMs) | marksBit | uint64(OneIf(v.Owes))*owesBit | uint64(OneIf(v.HadLongHold))*longHoldBit
}

// SplitExpiryWord gives a negative time for a word that ExpiryWord cannot have made.
func SplitExpiryWord(word uint64) (expiresMs int64, marks DebtMarks) {
	if word&marksBit == 0 || word&(owesBit|longHoldBit) == 0 {
		return int64(word), DebtMarks{}
	}
	return int64(word & (longHoldBit - 1)), DebtMarks{Owes: word&owesBit != 0, HadLongHold: word&longHoldBit != 0}
}
