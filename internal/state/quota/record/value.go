package record

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// The table's name spaces.
const (
	SpaceKeys table.Space = iota
	SpaceHolds
	SpaceOnce
	SpaceSessions // holds nothing: sessions only borrow its hash, to find their chunk
	SpaceOutcomes // only in the names of entries
	SpaceClaims   // likewise

	// SpaceAccounts has every kind of record that package account makes.
	SpaceAccounts table.Space = 7

	SpaceEvents table.Space = 15 // likewise
)

// Value is what a key holds.
type Value struct {
	// Kind is KindCounter, KindBucket, KindWindow, KindSliding, an opaque kind, or KindNothing for a
	// missing key. A key that was removed stays as nothing until the agreed
	// clock passes its time, so that its time cannot run backwards.
	Kind Kind
	Last command.Time // of the latest write

	// Marked says that the key is watched, and has not changed since its time: see cell.go.
	Marked   bool
	MarkEnds command.Time // only for a missing key

	// A counter.
	Balance   int128.Int
	ExpiresMs int64 // the last millisecond of its life, as in Redis; zero for none
	Holds     HoldSet
	DebtMarks

	// A bucket or window.
	Ends   command.Time // when it is full again, or over
	Amount int64        // a window's use; for a bucket see meter/bucket.go
	Since  command.Time // zero until a joint hold draws on it: see since.go

	// A bucket.
	Worth    Worth
	Turnover Turnover

	// An opaque value has this and expiresMs. It points into the table or a command. For a sliding window see sliding.go.
	Data []byte
}

// EndsByItself reports whether it is a bucket or a window.
func (v *Value) EndsByItself() bool {
	return v.Kind == KindBucket || v.Kind == KindWindow || v.Kind == KindSliding
}

// RemembersTime reports whether the key's time is its version, and so matters after the agreed clock has passed it.
func (v *Value) RemembersTime() bool { return v.Marked || v.Kind.IsOpaque() }

// Deadline is the first time at which the value is gone.
func (v *Value) Deadline() command.Time {
	switch {
	case v.Kind == KindNothing:
		return max(v.Last, v.MarkEnds)
	case v.EndsByItself():
		return v.Ends
	case v.ExpiresMs != 0:
		return command.Millisecond.PlusMs(v.ExpiresMs)
	case v.ParkedMs != 0:
		return v.deadlineOfParked()
	}
	return command.Never
}

// In the table a value is a tag, its time, and one 64-bit word; then whatever
// else its kind or the tag calls for. A plain counter takes 17 bytes. So does one with holds:
// those are in a [deadlines.Box], whose place it has instead of its balance.
const (
	TagKindMask = 0x0f
	TagWide     = 0x10 // the balance needs 128 bits
	tagTurnover = 0x10 // of a bucket, and only in the table
	TagExpires  = 0x20
	TagHolds    = 0x40
	TagSince    = 0x40 // of a bucket or window; in the table it comes last
	TagTime     = 0x80 // only in entries, which leave out a time that no longer matters
	TagMarked   = 0x80 // only in the table

	PlainValueBytes = 1 + 8 + 8
	MaxValueBytes   = PlainValueBytes + 8 + 8
	HoldSetBytes    = 28 // what each hold pays toward its counter's box and tree
)

// A packed counter has a balance of up to 137 billion either way, and expires
// before the year 2109. Its word holds the balance and the top of the expiry.
const (
	tagPacked         = TagKindMask // no kind has this number; only in the table
	packedBalanceBits = 38
	packedExpiryBits  = 42
	packedValueBytes  = PlainValueBytes + 2
)

var Le = binary.LittleEndian

func AppendUint56(dst []byte, n uint64) []byte {
	return append(Le.AppendUint32(dst, uint32(n)), byte(n>>32), byte(n>>40), byte(n>>48))
}

// Uint56 takes bytes that are missing as zeros.
func Uint56(b []byte) uint64 {
	var word [8]byte
	copy(word[:7], b)
	return Le.Uint64(word[:])
}

// packs reports whether a counter's balance and expiry fit in ten bytes together, and it has nothing else. That saves six bytes.
func (v *Value) packs() bool {
	const spareBits = 64 - packedBalanceBits
	balance := int64(v.Balance.Lo)
	return uint64(v.ExpiresMs) < 1<<packedExpiryBits && v.DebtMarks == (DebtMarks{}) && v.Balance.Fits() && balance<<spareBits>>spareBits == balance
}

// IsPlainCounter reports whether an encoded value is a counter that time cannot change.
func IsPlainCounter(b []byte) bool { return len(b) > 0 && b[0] == byte(KindCounter) }

// HasTurnover reports whether an encoded value is a bucket that counts its [Turnover].
func HasTurnover(b []byte) bool { return b[0]&^(TagMarked|TagSince) == byte(KindBucket)|tagTurnover }

// TimeOfValue is that of an encoded value, or zero for nil.
func TimeOfValue(b []byte) command.Time {
	if b == nil {
		return 0
	}
	return command.Time(Le.Uint64(b[1:]))
}

// TableLayout says how the table has the value.
func (v *Value) TableLayout() (tag byte, size int) {
	tag, size = byte(v.Kind), PlainValueBytes
	switch v.Kind {
	case KindCounter:
		if v.Holds.Generation != 0 {
			tag |= TagHolds
		}
		if v.ExpiresMs != 0 && v.packs() {
			return tag | tagPacked, packedValueBytes
		}
		if !v.Balance.Fits() {
			tag, size = tag|TagWide, size+8
		}
		if v.ExpiryWord() != 0 {
			tag, size = tag|TagExpires, size+8
		}
		return tag, size
	case KindBucket:
		if size += 8 + 8; v.Turnover != 0 {
			tag, size = tag|tagTurnover, size+TurnoverBytes
		}
	case KindWindow, KindSliding:
		size += 8 + len(v.Data)
	default:
		return tag, size + len(v.Data)
	}
	if v.Since != 0 {
		tag, size = tag|TagSince, size+SinceBytes
	}
	return tag, size
}

// Encode fills b, whose tag and size come from TableLayout. A counter with holds must have been put in the box.
func (v *Value) Encode(b []byte, tag byte, box deadlines.Place) {
	head, rest := (*[PlainValueBytes]byte)(b), b[PlainValueBytes:]
	word := v.Balance.Lo
	switch {
	case v.Kind == KindCounter:
		if tag&TagHolds != 0 {
			word = uint64(box)
		}
		if len(rest) > 0 {
			word = v.encodeRestOfCounter(rest, tag, word)
		}
	case v.EndsByItself():
		word = uint64(v.Amount)
		if Le.PutUint64(rest, uint64(v.Ends)); v.Kind == KindBucket {
			Le.PutUint64(rest[8:], uint64(v.Worth))
		} else if v.Kind == KindSliding {
			copy(rest[8:], v.Data)
		}
		if v.Turnover != 0 {
			AppendUint56(rest[:16], uint64(v.Turnover))
		}
		if v.Since != 0 {
			Le.PutUint64(rest[len(rest)-SinceBytes:], uint64(v.Since))
		}
	case v.Kind == KindNothing:
		word = uint64(v.MarkEnds)
	default:
		word = uint64(v.ExpiresMs)
		copy(rest, v.Data)
	}
	head[0] = tag | byte(OneIf(v.Marked))*TagMarked
	Le.PutUint64(head[1:], uint64(v.Last))
	Le.PutUint64(head[9:], word)
}

// encodeRestOfCounter returns the word, which a packed counter shares with its expiry.
func (v *Value) encodeRestOfCounter(rest []byte, tag byte, word uint64) uint64 {
	if tag&TagKindMask == tagPacked {
		Le.PutUint16(rest, uint16(v.ExpiresMs))
		return word<<(64-packedBalanceBits) | uint64(v.ExpiresMs)>>16
	}
	if tag&TagWide != 0 {
		Le.PutUint64(rest, uint64(v.Balance.Hi))
		rest = rest[8:]
	}
	if tag&TagExpires != 0 {
		Le.PutUint64(rest, v.ExpiryWord())
	}
	return word
}

// BoxOf is zero unless an encoded value, which may be nil, is a counter with holds.
func BoxOf(b []byte) deadlines.Place {
	if len(b) == 0 {
		return 0
	}
	switch b[0] & (TagKindMask | TagHolds) {
	case byte(KindCounter) | TagHolds:
		return deadlines.Place(Le.Uint64(b[9:]))
	case tagPacked | TagHolds:
		return deadlines.Place(Le.Uint64(b[9:]) >> (64 - packedBalanceBits))
	}
	return 0
}

// Decode reads what Encode wrote. Nil is a missing key.
func (v *Value) Decode(b []byte, boxes *deadlines.Pool) {
	*v = Value{}
	if b == nil {
		return
	}
	head, rest := (*[PlainValueBytes]byte)(b), b[PlainValueBytes:]
	tag, word := head[0]&^TagMarked, int64(Le.Uint64(head[9:]))
	v.Kind, v.Last, v.Marked = Kind(tag&TagKindMask), command.Time(Le.Uint64(head[1:])), head[0]&TagMarked != 0
	switch v.Kind {
	case tagPacked:
		v.ExpiresMs = (word<<16 | int64(Le.Uint16(rest))) & (1<<packedExpiryBits - 1)
		v.Kind, word = KindCounter, word>>(64-packedBalanceBits)
		fallthrough
	case KindCounter:
		if tag&TagHolds != 0 {
			box := boxes.Box(deadlines.Place(word))
			v.Holds.Generation, v.Holds.Borrowed = SplitHoldsWord(box.Generation)
			v.Holds.Tree, v.Holds.Soonest, word = box.Tree, box.Soonest, int64(box.Balance)
		}
		if v.Balance = int128.Of(word); tag&TagWide != 0 {
			v.Balance.Hi, rest = int64(Le.Uint64(rest)), rest[8:]
		}
		if tag&TagExpires != 0 {
			v.ExpiresMs, v.DebtMarks = SplitExpiryWord(Le.Uint64(rest))
		}
	case KindBucket, KindWindow:
		if end := len(rest) - SinceBytes; tag&TagSince != 0 {
			v.Since, tag, rest = command.Time(Le.Uint64(rest[end:])), tag&^TagSince, rest[:end]
		}
		if v.Amount, v.Ends = word, command.Time(Le.Uint64(rest)); v.Kind == KindBucket {
			v.Worth = Worth(Le.Uint64(rest[8:]))
		}
		if tag == byte(KindSliding) {
			v.Kind, v.Data = KindSliding, rest[8:]
		} else if tag&tagTurnover != 0 {
			v.Turnover = Turnover(Le.Uint64(rest[15:]) >> 8)
		}
	case KindNothing:
		v.MarkEnds = command.Time(word)
	default:
		v.ExpiresMs, v.Data = word, rest
	}
}

// MayDisownAt is zero for a hold that has lapsed by its key's own time, since nobody will count it again.
func (v *Value) MayDisownAt(h Hold) command.Time {
	if h.Deadline <= v.Last {
		return 0
	}
	return min(h.Deadline, v.Deadline())
}

// FirstEnd is when the sweeper may first find something to reclaim from a value.
func (v *Value) FirstEnd() command.Time {
	if v.Holds.Any() {
		return min(v.Deadline(), v.Holds.Soonest)
	}
	return v.Deadline()
}
