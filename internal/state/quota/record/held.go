package record

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// What a joint hold holds of a budget is in that counter's tree of deadlines, as any hold is. But it has no record of its own: the
// name's record lists it. So the trees are rebuilt from that record, which must stay while a counter may count on it. See pins.

// BudgetDraw is one budget's part of an open hold's record:
//
//	all that was drawn, what the counter holds of that, the generation of its set, the length of the key, the key, the advance
//
// A record has no room for very many long keys. Those have the length zero, and then most of their hash and a KeyDigest.
// Format 8 stores no advance, and leaves hasAdvance out of the first number.
type BudgetDraw []byte

const (
	BudgetHeadBytes = 3*8 + 1
	advanceBytes    = 8
	HasAdvance      = 1 << 63
	KeyHashBytes    = 6
	longKeyBytes    = KeyHashBytes + len(KeyDigest{})
	// MostDrawsBytes leaves room for a type, a length and the count of the budgets.
	MostDrawsBytes = MaxOnceReplyBytes - 4

	_ = uint(MostDrawsBytes/command.MaxChecks - BudgetHeadBytes - longKeyBytes)
)

// The draws begin with the count of the budgets. From format 9 that has the bit DrawsOfFormat9, and is followed by the
// record's retention. A check may then take DrawExcessBytes more than it can in a reply, and a sliding window its raises too.
const (
	DrawsOfFormat9   = 0x80
	drawsHeadBytes   = 1 + 3
	DrawExcessBytes  = 8
	MaxOpenHoldBytes = MaxOnceReplyBytes + drawsHeadBytes + command.MaxChecks*DrawExcessBytes
	// mostRecordedBytes is for all draws together. It leaves room in any table for the longest name, a type and a length.
	mostRecordedBytes = table.MaxEntryBytes - command.MaxKeyBytes - RememberedBytes - 3 - drawsHeadBytes

	_ = uint(MaxOpenHoldBytes - 3 - drawsHeadBytes - mostRecordedBytes)
	_ = uint(table.CheckedValueBytes - RememberedBytes - MaxOpenHoldBytes)
	_ = uint(PartReplyBytes + DrawExcessBytes - (bucketDrawBytes + TurnoverBytes + SinceBytes))
)

func (first Remembered) MaxReplyBytes() int {
	if first.IsOpenHold() {
		return MaxOpenHoldBytes
	}
	return MaxOnceReplyBytes
}

// KeyDigest stands for a key. Two keys are confused only if their secret hashes are alike too.
type KeyDigest [15]byte

// DigestOfKey is the start of its SHA-256.
func DigestOfKey(key []byte) KeyDigest {
	sum := sha256.Sum256(key)
	return KeyDigest(sum[:])
}

// SpellsKey reports whether a hold with so many checks has room for the key.
func SpellsKey(key []byte, checks int) bool {
	return len(key) <= math.MaxUint8 && (BudgetHeadBytes+len(key))*checks <= MostDrawsBytes
}

// MayBeDigested reports whether some hold would have only a KeyDigest of the key.
func MayBeDigested(key []byte) bool { return !SpellsKey(key, command.MaxChecks) }

// budgetDrawBytes is the size of one of format 9, in a hold with so many checks.
func budgetDrawBytes(key []byte, checks int) int {
	if SpellsKey(key, checks) {
		return BudgetHeadBytes + len(key) + advanceBytes
	}
	return BudgetHeadBytes + longKeyBytes + advanceBytes
}

// CutBudgetDraw is safe on any bytes, and returns nil if they are too few.
func CutBudgetDraw(b []byte) (first BudgetDraw, rest []byte) {
	size := BudgetHeadBytes + longKeyBytes
	if len(b) >= BudgetHeadBytes && b[BudgetHeadBytes-1] != 0 {
		size = BudgetHeadBytes + int(b[BudgetHeadBytes-1])
	}
	if len(b) >= size && BudgetDraw(b).hasAdvance() {
		size += advanceBytes
	}
	if len(b) < size {
		return nil, nil
	}
	return b[:size], b[size:]
}

func (b BudgetDraw) Draw() (d Draw) {
	b.ReadInto(&d)
	return d
}

// ReadInto is Draw without a copy.
func (b BudgetDraw) ReadInto(d *Draw) {
	*d = Draw{}
	d.Amount, d.Held, d.Advanced, d.Generation = int64(Le.Uint64(b)&^HasAdvance), b.Held(), b.Advanced(), Le.Uint64(b[16:])
}

func (b BudgetDraw) Held() int64 { return int64(Le.Uint64(b[8:])) }

func (b BudgetDraw) hasAdvance() bool { return Le.Uint64(b)&HasAdvance != 0 }

func (b BudgetDraw) Advanced() int64 {
	if !b.hasAdvance() {
		return 0
	}
	return int64(Le.Uint64(b[len(b)-advanceBytes:]))
}

func (b BudgetDraw) Set(d Draw) {
	if b.hasAdvance() {
		Le.PutUint64(b[len(b)-advanceBytes:], uint64(d.Advanced))
	}
	Le.PutUint64(b, uint64(d.Amount)|Le.Uint64(b)&HasAdvance)
	Le.PutUint64(b[8:], uint64(d.Held))
	Le.PutUint64(b[16:], d.Generation)
}

// Hold is what its counter's tree has for it.
func (b BudgetDraw) Hold(end command.Time) Hold { return Hold{end, b.Held(), Le.Uint64(b[16:])} }

// SpelledKey is nil if it has only a digest.
func (b BudgetDraw) SpelledKey() []byte {
	if b[BudgetHeadBytes-1] == 0 {
		return nil
	}
	return b[BudgetHeadBytes:][:b[BudgetHeadBytes-1]]
}

func (b BudgetDraw) Digest() KeyDigest { return KeyDigest(b[BudgetHeadBytes+KeyHashBytes:]) }

func (b BudgetDraw) IsOf(key []byte) bool {
	if own := b.SpelledKey(); own != nil {
		return bytes.Equal(own, key)
	}
	return b.Digest() == DigestOfKey(key)
}

// Draws returns what an open hold's record has: its budgets, and behind them its limits. Any other record has none.
func (first Remembered) Draws() (budgets int, b []byte) { return drawsOf(first.Reply) }

func drawsOf(reply command.Reply) (budgets int, b []byte) {
	b = contentsOf(reply, command.TypeDraws)
	switch {
	case len(b) == 0:
		return 0, nil
	case areOfFormat8(b):
		return int(b[0]), b[1:]
	}
	return int(b[0] &^ DrawsOfFormat9), b[drawsHeadBytes:]
}

// HeavyDraws is how many draws a heavy hold pays for beyond its own. See price/closing.go.
const HeavyDraws = 160

// CountPaidDraws is the number of its budgets, unless the hold is heavy.
func (first Remembered) CountPaidDraws() int64 {
	budgets, _ := drawsOf(first.Reply)
	if b := contentsOf(first.Reply, command.TypeDraws); !areOfFormat8(b) && retentionIn(b).isHeavy() {
		budgets += HeavyDraws
	}
	return int64(budgets)
}

func retentionIn(draws []byte) Retention { return Retention(Le.Uint32(draws) >> 8) }

// HeldBudgets yields those of OpenBudgets that had something of a counter.
func (first Remembered) HeldBudgets(yield func(BudgetDraw) bool) {
	first.OpenBudgets(func(b BudgetDraw) bool { return b.Held() <= 0 || yield(b) })
}

// OpenBudgets yields the draws that held something, or had an advance, when the record was written. They point into it.
func (first Remembered) OpenBudgets(yield func(BudgetDraw) bool) {
	var b BudgetDraw
	for left, rest := drawsOf(first.Reply); left > 0; left-- {
		if b, rest = CutBudgetDraw(rest); b == nil || (b.Held() > 0 || b.Advanced() > 0) && !yield(b) {
			return
		}
	}
}

// End is when an open hold lapses.
func (first Remembered) End() command.Time { return endOf(first.Deadline, first.Reply) }

func endOf(deadline command.Time, reply command.Reply) command.Time {
	draws := contentsOf(reply, command.TypeDraws)
	if areOfFormat8(draws) {
		return deadline - LapsedLife
	}
	return deadline - retentionIn(draws).Span()
}

// Pins reports whether some counter may still count on the record, at that agreed clock. A
// command that does not write those counters may then neither remove nor replace it.
func (first Remembered) Pins(clock command.Time) bool {
	for range first.OpenBudgets {
		return endOf(first.Deadline, first.Reply) > clock
	}
	return false
}

// What plans and joint holds mean while format 8 is in force. A hold that was opened then keeps its rules until it is closed.

// IsOfFormat8 is for the record of an open hold.
func (first Remembered) IsOfFormat8() bool {
	return areOfFormat8(contentsOf(first.Reply, command.TypeDraws))
}

func areOfFormat8(draws []byte) bool {
	return len(draws) < drawsHeadBytes || draws[0]&DrawsOfFormat9 == 0
}

// A joint hold (TH.HOLD, TH.CLOSE) has one record, under its name among the ids. While it is open, that
// has its budgets' keys, a hash of the other keys, and what it has drawn from each. The close replaces it with a receipt, which is the
// record that any TH.ONCE leaves, and is never larger.
//
// It is among the holds of each budget (see held.go), so the amount comes back at its end with no command. Buckets and
// windows get nothing back at a lapse: they recover by themselves.

// A lapsed hold is remembered for as long as its buckets and windows count it, so that a late close
// does not charge them twice, and for at least so long. That must be the same on every replica.
const LapsedLife = 30 * command.Second

// IsOpenHold reports whether the record is that of a joint hold which has not been closed. It may have lapsed.
func (first Remembered) IsOpenHold() bool {
	return len(first.Reply) > 0 && command.Type(first.Reply[0]) == command.TypeDraws
}

func (l LimitDraw) GiveUpRefund() { Le.PutUint64(l[8:], 0) }
