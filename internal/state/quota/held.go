package quota

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// What a joint hold holds of a budget is in that counter's tree of deadlines, as any hold is. But it has no record of its own: the
// name's record lists it. So the trees are rebuilt from that record, which must stay while a counter may count on it. See pins.

// budgetDraw is one budget's part of an open hold's record:
//
//	all that was drawn, what the counter holds of that, the generation of its set, the length of the key, the key, the advance
//
// A record has no room for very many long keys. Those have the length zero, and then most of their hash and a KeyDigest.
// Format 8 stores no advance, and leaves hasAdvance out of the first number.
type budgetDraw []byte

const (
	budgetHeadBytes = 3*8 + 1
	advanceBytes    = 8
	hasAdvance      = 1 << 63
	keyHashBytes    = 6
	longKeyBytes    = keyHashBytes + len(KeyDigest{})
	// mostDrawsBytes leaves room for a type, a length and the count of the budgets.
	mostDrawsBytes = maxOnceReplyBytes - 4

	_ = uint(mostDrawsBytes/command.MaxChecks - budgetHeadBytes - longKeyBytes)
)

// The draws begin with the count of the budgets. From format 9 that has the bit drawsOfFormat9, and is followed by the
// record's afterlife. A check may then take drawExcessBytes more than it can in a reply, and a sliding window its raises too.
const (
	drawsOfFormat9   = 0x80
	drawsHeadBytes   = 1 + 3
	drawExcessBytes  = 8
	maxOpenHoldBytes = maxOnceReplyBytes + drawsHeadBytes + command.MaxChecks*drawExcessBytes
	// mostRecordedBytes is for all draws together. It leaves room in any table for the longest name, a type and a length.
	mostRecordedBytes = table.MaxEntryBytes - command.MaxKeyBytes - rememberedBytes - 3 - drawsHeadBytes

	_ = uint(maxOpenHoldBytes - 3 - drawsHeadBytes - mostRecordedBytes)
	_ = uint(table.CheckedValueBytes - rememberedBytes - maxOpenHoldBytes)
	_ = uint(partReplyBytes + drawExcessBytes - (bucketDrawBytes + turnoverBytes + sinceBytes))
)

func (first remembered) maxReplyBytes() int {
	if first.isOpenHold() {
		return maxOpenHoldBytes
	}
	return maxOnceReplyBytes
}

// budgetDrawFootprint is what one may take outside its record. It is paid for when the hold opens.
var budgetDrawFootprint = Footprint{budgetDrawMemoryBytes, holdSetEntryBytes}

// KeyDigest stands for a key. Two keys are confused only if their secret hashes are alike too.
type KeyDigest [15]byte

// DigestOfKey is the start of its SHA-256.
func DigestOfKey(key []byte) KeyDigest {
	sum := sha256.Sum256(key)
	return KeyDigest(sum[:])
}

// spellsKey reports whether a hold with so many checks has room for the key.
func spellsKey(key []byte, checks int) bool {
	return len(key) <= min(mostDrawsBytes/checks-budgetHeadBytes, math.MaxUint8)
}

// MayBeDigested reports whether some hold would have only a KeyDigest of the key.
func MayBeDigested(key []byte) bool { return !spellsKey(key, command.MaxChecks) }

// budgetDrawBytes is the size of one of format 9, in a hold with so many checks.
func budgetDrawBytes(key []byte, checks int) int {
	if spellsKey(key, checks) {
		return budgetHeadBytes + len(key) + advanceBytes
	}
	return budgetHeadBytes + longKeyBytes + advanceBytes
}

// appendBudgetDraw is for a hold with so many checks.
func (ks *keyspace) appendBudgetDraw(dst []byte, d *draw, op *command.Op, checks int, ofFormat8 bool) []byte {
	dst = le.AppendUint64(dst, uint64(d.amount)|uint64(oneIf(!ofFormat8))*hasAdvance)
	dst = le.AppendUint64(le.AppendUint64(dst, uint64(d.held)), d.generation)
	if spellsKey(op.Key, checks) {
		dst = append(append(dst, byte(len(op.Key))), op.Key...)
	} else {
		hash, digest := ks.hashKeys.positions[spaceKeys].Sum(op.Key), DigestOfKey(op.Key)
		if d.advanced > 0 { // its books outlast the advance, and its counter may not
			hash = ks.hashKeys.positions[spaceOnce].Sum(command.AppendBooksID(nil, op.Key))
		}
		dst = append(append(append(dst, 0), le.AppendUint64(nil, hash)[8-keyHashBytes:]...), digest[:]...)
	}
	if ofFormat8 {
		return dst
	}
	return le.AppendUint64(dst, uint64(d.advanced))
}

// cutBudgetDraw is safe on any bytes, and returns nil if they are too few.
func cutBudgetDraw(b []byte) (first budgetDraw, rest []byte) {
	size := budgetHeadBytes + longKeyBytes
	if len(b) >= budgetHeadBytes && b[budgetHeadBytes-1] != 0 {
		size = budgetHeadBytes + int(b[budgetHeadBytes-1])
	}
	if len(b) >= size && budgetDraw(b).hasAdvance() {
		size += advanceBytes
	}
	if len(b) < size {
		return nil, nil
	}
	return b[:size], b[size:]
}

func (b budgetDraw) draw() draw {
	return draw{amount: int64(le.Uint64(b) &^ hasAdvance), held: b.held(), advanced: b.advanced(), generation: le.Uint64(b[16:])}
}

func (b budgetDraw) held() int64 { return int64(le.Uint64(b[8:])) }

func (b budgetDraw) hasAdvance() bool { return le.Uint64(b)&hasAdvance != 0 }

func (b budgetDraw) advanced() int64 {
	if !b.hasAdvance() {
		return 0
	}
	return int64(le.Uint64(b[len(b)-advanceBytes:]))
}

func (b budgetDraw) set(d draw) {
	if b.hasAdvance() {
		le.PutUint64(b[len(b)-advanceBytes:], uint64(d.advanced))
	}
	le.PutUint64(b, uint64(d.amount)|le.Uint64(b)&hasAdvance)
	le.PutUint64(b[8:], uint64(d.held))
	le.PutUint64(b[16:], d.generation)
}

// hold is what its counter's tree has for it.
func (b budgetDraw) hold(end command.Time) hold { return hold{end, b.held(), le.Uint64(b[16:])} }

// spelledKey is nil if it has only a digest.
func (b budgetDraw) spelledKey() []byte {
	if b[budgetHeadBytes-1] == 0 {
		return nil
	}
	return b[budgetHeadBytes:][:b[budgetHeadBytes-1]]
}

func (b budgetDraw) digest() KeyDigest { return KeyDigest(b[budgetHeadBytes+keyHashBytes:]) }

func (b budgetDraw) isOf(key []byte) bool {
	if own := b.spelledKey(); own != nil {
		return bytes.Equal(own, key)
	}
	return b.digest() == DigestOfKey(key)
}

// draws returns what an open hold's record has: its budgets, and behind them its limits. Any other record has none.
func (first remembered) draws() (budgets int, b []byte) {
	b = first.contents(command.TypeDraws)
	switch {
	case len(b) == 0:
		return 0, nil
	case first.isOfFormat8():
		return int(b[0]), b[1:]
	}
	return int(b[0] &^ drawsOfFormat9), b[drawsHeadBytes:]
}

func (first remembered) countBudgets() int64 {
	budgets, _ := first.draws()
	return int64(budgets)
}

// heldBudgets yields those of openBudgets that had something of a counter.
func (first remembered) heldBudgets(yield func(budgetDraw) bool) {
	first.openBudgets(func(b budgetDraw) bool { return b.held() <= 0 || yield(b) })
}

// openBudgets yields the draws that held something, or had an advance, when the record was written. They point into it.
func (first remembered) openBudgets(yield func(budgetDraw) bool) {
	var b budgetDraw
	for left, rest := first.draws(); left > 0; left-- {
		if b, rest = cutBudgetDraw(rest); b == nil || (b.held() > 0 || b.advanced() > 0) && !yield(b) {
			return
		}
	}
}

// end is when an open hold lapses.
func (first remembered) end() command.Time {
	if first.isOfFormat8() {
		return first.deadline - lapsedLife
	}
	return first.deadline - afterlife(le.Uint32(first.contents(command.TypeDraws))>>8).span()
}

// pins reports whether some counter may still count on the record, at that agreed clock. A
// command that does not write those counters may then neither remove nor replace it.
func (first remembered) pins(clock command.Time) bool {
	for range first.openBudgets {
		return first.end() > clock
	}
	return false
}

// copyOfDraw returns a copy of a name's record, and in that its draw on a counter, or nil if it holds nothing there.
func (ks *keyspace) copyOfDraw(name *table.Key, key []byte) (remembered, budgetDraw) {
	record := decodeRemembered(bytes.Clone(ks.table.Get(name)))
	for b := range record.openBudgets {
		if b.isOf(key) {
			return record, b
		}
	}
	return record, nil
}

// replaceID must be told of what an id's record is about to become. That is zero if it is deleted.
func (ks *keyspace) replaceID(name *table.Key, next remembered) {
	old := decodeRemembered(ks.table.Get(name))
	if !old.isOpenHold() && !next.isOpenHold() {
		return
	}
	if more := next.countBudgets() - old.countBudgets(); more != 0 {
		ks.countDraws(name, more)
	}
	ks.relistJointHold(name, old, next)
	ks.enterAdvances(next) // first, since a key without advances is forgotten
	ks.removeAdvances(old)
}

func (ks *keyspace) countDraws(name *table.Key, more int64) {
	ks.budgetDraws += more
	ks.countForTenant(spaceOnce, name.Position(), name.Name, budgetDrawFootprint.times(more))
}

// unpaidNodeBytes is what the trees take beyond the nodes that joint holds have paid for.
func (ks *keyspace) unpaidNodeBytes() int64 {
	return max(ks.deadlines.bytes()-ks.budgetDraws*nodeBytes, 0)
}

// drawsGrowth bounds what a command behind an id needs for its draws, beyond the room for its reply.
func drawsGrowth(body command.Parts) (growth Footprint) {
	if body[0].Kind != command.KindHold {
		return growth
	}
	for op := range body.Ops {
		if op.Kind == command.KindDebit {
			growth = growth.plus(named(budgetDrawFootprint.MemoryBytes, budgetDrawFootprint.SnapshotBytes, len(op.Key)))
		}
	}
	return growth.plus(drawsExcess(body))
}

// drawsExcess is the part of that which format 9 adds.
func drawsExcess(body command.Parts) (excess Footprint) {
	if body[0].Kind != command.KindHold {
		return excess
	}
	var room raisesRoom
	for op := range body.Ops {
		switch room.add(op, int(body[0].Count)); {
		case op.Kind == command.KindSlide:
		case op.Kind.IsLimit():
			excess = excess.plus(named(0, 0, drawExcessBytes))
		case needsNameKept(op, int(body[0].Count)):
			excess = excess.plus(emptyBooksFootprint)
		}
	}
	return excess.plus(named(0, 0, room.slides*(limitDrawBytes+room.bytes()-partReplyBytes)))
}

// HeldPart is what a joint hold has held of one counter. It counts only while the counter has that Generation.
type HeldPart struct {
	// Key is nil if Digest stands for it.
	Key        []byte
	Digest     KeyDigest
	Deadline   command.Time
	Amount     int64
	Generation uint64
	// Advanced is what it has of the key's allowance and overdraft besides, whatever becomes of the counter.
	Advanced int64
}

// HeldParts yields those of an id that is the name of a joint hold.
func (e *Entry) HeldParts(yield func(HeldPart) bool) {
	record := e.remembered()
	for b := range record.openBudgets {
		part := HeldPart{Advanced: b.advanced(), Key: b.spelledKey(), Deadline: record.end(), Amount: b.held(), Generation: b.draw().generation}
		if part.Key == nil {
			part.Digest = b.digest()
		}
		if !yield(part) {
			return
		}
	}
}

// remembered is the record of an id, and zero for any other entry.
func (e *Entry) remembered() remembered {
	if e.Kind != EntryOnce {
		return remembered{}
	}
	return remembered{e.Deadline, e.Fingerprint, e.Reply}
}
