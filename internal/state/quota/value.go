package quota

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// The table's name spaces.
const (
	spaceKeys table.Space = iota
	spaceHolds
	spaceOnce
	spaceSessions // holds nothing: sessions only borrow its hash, to find their chunk
	spaceOutcomes // only in the names of entries
	spaceClaims   // likewise

	spaceEvents table.Space = 15 // likewise
)

// value is what a key holds.
type value struct {
	// kind is EntryCounter, EntryBucket, EntryWindow, EntrySliding, an opaque kind, or EntryNothing for a
	// missing key. A key that was removed stays as nothing until the agreed
	// clock passes its time, so that its time cannot run backwards.
	kind EntryKind
	last command.Time // of the latest write

	// marked says that the key is watched, and has not changed since its time: see watch.go.
	marked   bool
	markEnds command.Time // only for a missing key

	// A counter.
	balance   Int128
	expiresMs int64 // the last millisecond of its life, as in Redis; zero for none
	holds     holdSet

	// A bucket or window.
	ends   command.Time // when it is full again, or over
	amount int64        // a window's use; for a bucket see bucket.go
	since  command.Time // zero until a joint hold draws on it: see since.go

	// A bucket.
	worth    Worth
	turnover Turnover

	// An opaque value has this and expiresMs. It points into the table or a command. For a sliding window see sliding.go.
	data []byte
}

// endsByItself reports whether it is a bucket or a window.
func (v *value) endsByItself() bool {
	return v.kind == EntryBucket || v.kind == EntryWindow || v.kind == EntrySliding
}

// remembersTime reports whether the key's time is its version, and so matters after the agreed clock has passed it.
func (v *value) remembersTime() bool { return v.marked || v.kind.IsOpaque() }

// deadline is the first time at which the value is gone.
func (v *value) deadline() command.Time {
	switch {
	case v.kind == EntryNothing:
		return max(v.last, v.markEnds)
	case v.endsByItself():
		return v.ends
	case v.expiresMs != 0:
		return command.Millisecond.PlusMs(v.expiresMs)
	}
	return command.Never
}

// In the table a value is a tag, its time, and one 64-bit word; then whatever
// else its kind or the tag calls for. A plain counter takes 17 bytes.
const (
	tagKindMask = 0x0f
	tagWide     = 0x10 // the balance needs 128 bits
	tagTurnover = 0x10 // of a bucket, and only in the table
	tagExpires  = 0x20
	tagHolds    = 0x40
	tagSince    = 0x40 // of a bucket or window; in the table it comes last
	tagTime     = 0x80 // only in entries, which leave out a time that no longer matters
	tagMarked   = 0x80 // only in the table

	plainValueBytes = 1 + 8 + 8
	maxValueBytes   = plainValueBytes + 8 + 8 // leaving out holdSetBytes, which holds pay for
	holdSetBytes    = 8 + 4 + 8 + 8
)

// A packed counter has a balance of up to 137 billion either way, and expires
// before the year 2109. Its word holds the balance and the top of the expiry.
const (
	tagPacked         = tagKindMask // no kind has this number; only in the table
	packedBalanceBits = 38
	packedExpiryBits  = 42
	packedValueBytes  = plainValueBytes + 2
)

var le = binary.LittleEndian

func appendUint56(dst []byte, n uint64) []byte {
	return append(le.AppendUint32(dst, uint32(n)), byte(n>>32), byte(n>>40), byte(n>>48))
}

// uint56 takes bytes that are missing as zeros.
func uint56(b []byte) uint64 {
	var word [8]byte
	copy(word[:7], b)
	return le.Uint64(word[:])
}

// packs reports whether the value is a counter whose balance and expiry fit in
// ten bytes together, and that has nothing else. That saves six bytes.
func (v *value) packs() bool {
	const spareBits = 64 - packedBalanceBits
	balance := int64(v.balance.lo)
	return v.expiresMs != 0 && uint64(v.expiresMs) < 1<<packedExpiryBits && v.holds.generation == 0 &&
		v.kind == EntryCounter && v.balance.fits() && balance<<spareBits>>spareBits == balance
}

// isPlainCounter reports whether an encoded value is a counter that time cannot change.
func isPlainCounter(b []byte) bool { return isPlain(b, EntryCounter) }

// isPlain reports whether an encoded value is of that kind, and has nothing else in its tag.
func isPlain(b []byte, kind EntryKind) bool { return len(b) > 0 && b[0] == byte(kind) }

// hasTurnover reports whether an encoded value is a bucket that counts its [Turnover].
func hasTurnover(b []byte) bool { return b[0]&^(tagMarked|tagSince) == byte(EntryBucket)|tagTurnover }

// timeOfValue is that of an encoded value, or zero for nil.
func timeOfValue(b []byte) command.Time {
	if b == nil {
		return 0
	}
	return command.Time(le.Uint64(b[1:]))
}

func decodePlainCounter(b []byte) (last command.Time, balance int64) {
	return command.Time(le.Uint64(b[1:])), int64(le.Uint64(b[9:]))
}

func encodePlainCounter(b []byte, last command.Time, balance int64) {
	le.PutUint64(b[1:], uint64(last))
	le.PutUint64(b[9:], uint64(balance))
}

// plainLimit is what a charge changes in a plain bucket or window.
type plainLimit struct {
	last, ends command.Time
	amount     int64
}

func decodePlainLimit(b []byte) plainLimit {
	return plainLimit{ends: command.Time(le.Uint64(b[17:])), amount: int64(le.Uint64(b[9:])), last: timeOfValue(b)}
}

func (l plainLimit) encode(b []byte) {
	le.PutUint64(b[17:], uint64(l.ends))
	le.PutUint64(b[9:], uint64(l.amount))
	le.PutUint64(b[1:], uint64(l.last))
}

func worthOfPlainBucket(b []byte) Worth { return Worth(le.Uint64(b[25:])) }

// tableLayout is layout, or the packed form where that will do.
func (v *value) tableLayout() (tag byte, size int) {
	if v.packs() {
		return tagPacked, packedValueBytes
	}
	return v.layout()
}

func (v *value) layout() (tag byte, size int) {
	tag, size = byte(v.kind), plainValueBytes
	if v.since != 0 {
		tag, size = tag|tagSince, size+sinceBytes
	}
	if v.turnover != 0 {
		return tag | tagTurnover, size + 8 + 8 + turnoverBytes
	}
	if v.kind == EntryBucket {
		return tag, size + 8 + 8
	}
	if v.kind == EntryWindow || v.kind == EntrySliding {
		return tag, size + 8 + len(v.data)
	}
	if v.kind.IsOpaque() {
		return tag, size + len(v.data)
	}
	if !v.balance.fits() {
		tag, size = tag|tagWide, size+8
	}
	if v.expiresMs != 0 {
		tag, size = tag|tagExpires, size+8
	}
	if v.holds.generation != 0 {
		tag, size = tag|tagHolds, size+holdSetBytes
	}
	return tag, size
}

// encode fills b, whose tag and size come from tableLayout.
func (v *value) encode(b []byte, tag byte) {
	if b[0] = tag; v.marked {
		b[0] |= tagMarked
	}
	le.PutUint64(b[1:], uint64(v.last))
	if v.kind == EntryNothing {
		le.PutUint64(b[9:], uint64(v.markEnds))
		return
	}
	if v.endsByItself() {
		le.PutUint64(b[9:], uint64(v.amount))
		if le.PutUint64(b[17:], uint64(v.ends)); v.kind == EntryBucket {
			le.PutUint64(b[25:], uint64(v.worth))
		} else if v.kind == EntrySliding {
			copy(b[25:], v.data)
		}
		if v.turnover != 0 {
			appendUint56(b[:33], uint64(v.turnover))
		}
		if v.since != 0 {
			le.PutUint64(b[len(b)-sinceBytes:], uint64(v.since))
		}
		return
	}
	if tag == tagPacked {
		le.PutUint64(b[9:], v.balance.lo<<(64-packedBalanceBits)|uint64(v.expiresMs)>>16)
		le.PutUint16(b[17:], uint16(v.expiresMs))
		return
	}
	if v.kind.IsOpaque() {
		le.PutUint64(b[9:], uint64(v.expiresMs))
		copy(b[plainValueBytes:], v.data)
		return
	}
	le.PutUint64(b[9:], v.balance.lo)
	b = b[plainValueBytes:]
	if tag&tagWide != 0 {
		le.PutUint64(b, uint64(v.balance.hi))
		b = b[8:]
	}
	if tag&tagExpires != 0 {
		le.PutUint64(b, uint64(v.expiresMs))
		b = b[8:]
	}
	if tag&tagHolds != 0 {
		le.PutUint64(b, v.holds.word())
		le.PutUint32(b[8:], uint32(v.holds.root))
		le.PutUint64(b[12:], uint64(v.holds.soonest))
		le.PutUint64(b[20:], uint64(v.holds.latest))
	}
}

// decode reads what encode wrote. Nil is a missing key.
func (v *value) decode(b []byte) {
	*v = value{}
	if b == nil {
		return
	}
	tag, word := b[0]&^tagMarked, int64(le.Uint64(b[9:]))
	v.kind, v.last, v.marked = EntryKind(tag&tagKindMask), timeOfValue(b), b[0]&tagMarked != 0
	b = b[plainValueBytes:]
	if v.kind == EntryNothing {
		v.markEnds = command.Time(word)
		return
	}
	if v.endsByItself() {
		if rest := len(b) - sinceBytes; tag&tagSince != 0 {
			v.since, tag, b = command.Time(le.Uint64(b[rest:])), tag&^tagSince, b[:rest]
		}
		if v.amount, v.ends = word, command.Time(le.Uint64(b)); v.kind == EntryBucket {
			v.worth = Worth(le.Uint64(b[8:]))
		}
		if tag == byte(EntrySliding) {
			v.kind, v.data = EntrySliding, b[8:]
		} else if tag&tagTurnover != 0 {
			v.turnover = Turnover(uint56(b[16:]))
		}
		return
	}
	if tag == tagPacked {
		v.kind, v.balance = EntryCounter, wide(word>>(64-packedBalanceBits))
		v.expiresMs = (word<<16 | int64(le.Uint16(b))) & (1<<packedExpiryBits - 1)
		return
	}
	if v.kind.IsOpaque() {
		v.expiresMs, v.data = word, b
		return
	}
	v.balance = wide(word)
	if tag&tagWide != 0 {
		v.balance.hi, b = int64(le.Uint64(b)), b[8:]
	}
	if tag&tagExpires != 0 {
		v.expiresMs, b = int64(le.Uint64(b)), b[8:]
	}
	if tag&tagHolds != 0 {
		v.holds = holdSet{root: nodeID(le.Uint32(b[8:])), soonest: command.Time(le.Uint64(b[12:])), latest: command.Time(le.Uint64(b[20:]))}
		v.holds.generation, v.holds.borrowed = splitHoldsWord(le.Uint64(b))
	}
}
