package entry

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// In memory an account's record is whole words, most of them small or zero. Its entry has it packed, in less than half the room:
//
//	its length, in two bytes; for each two words, four bits each for how many bytes they need, and those; the bytes that are left

// AccountEntryBytes bounds the entry of a record, beyond its name.
func AccountEntryBytes(valueBytes int) int {
	return EntryFrameBytes + 1 + 2 + valueBytes + (valueBytes+15)/16
}

// PackingBytes is the spare capacity that AppendAccountEntry wants beyond that.
const PackingBytes = 8

// AppendAccountEntry may use any spare capacity of dst.
func AppendAccountEntry(dst, name, value []byte) []byte {
	dst = AppendName(dst, record.SpaceAccounts, name)
	start := len(dst) + 1
	dst = slices.Grow(dst, AccountEntryBytes(len(value))-EntryFrameBytes+1+PackingBytes)
	end := start + pack(dst[start:cap(dst)], value)
	if size := end - start; size >= 0x80 { // its length takes two bytes
		copy(dst[start+1:end+1], dst[start:end])
		binary.PutUvarint(dst[start-1:end], uint64(size))
		return dst[:end+1]
	}
	return EndValue(dst[:end], start)
}

func bytesOf(word uint64) int { return (bits.Len64(word) + 7) >> 3 }

func pack(dst, value []byte) (at int) {
	record.Le.PutUint16(dst, uint16(len(value)))
	pairs := len(value) &^ 15
	at = 2 + packPairs(dst[2:][:pairs/16*17], value[:pairs])
	if value = value[pairs:]; len(value) >= 8 {
		a := record.Le.Uint64(value)
		dst[at] = byte(bytesOf(a))
		record.Le.PutUint64(dst[at+1:], a)
		at, value = at+1+bytesOf(a), value[8:]
	}
	if len(value) == 0 {
		return at
	}
	return at + copy(dst[at:], value)
}

// packPairsPlainly takes whole pairs of words, and room for 17 bytes each. It returns how many it has used.
func packPairsPlainly(dst, pairs []byte) (at int) {
	for ; len(pairs) > 0; pairs = pairs[16:] {
		a, b := record.Le.Uint64(pairs), record.Le.Uint64(pairs[8:])
		first, second := bytesOf(a), bytesOf(b)
		dst[at] = byte(first | second<<4)
		record.Le.PutUint64(dst[at+1:], a)
		record.Le.PutUint64(dst[at+1+first:], b)
		at += 1 + first + second
	}
	return at
}

// cutWord fails unless the word has the fewest bytes that it can.
func cutWord(packed []byte, size byte) (word uint64, rest []byte, ok bool) {
	if size > 8 || int(size) > len(packed) {
		return 0, nil, false
	}
	if len(packed) >= 8 {
		word = record.Le.Uint64(packed) & (1<<(8*uint(size)) - 1)
	} else {
		word = record.Uint56(packed[:size])
	}
	return word, packed[size:], bytesOf(word) == int(size)
}

// UnpackAccount appends the record that an entry's value stands for. It is safe on any bytes, and fails unless they came from packing.
func UnpackAccount(dst, packed []byte) (value []byte, ok bool) {
	if len(packed) < 3 {
		return dst, false
	}
	size, sizes := int(record.Le.Uint16(packed)), byte(0)
	packed = packed[2:]
	for i := range size / 8 {
		if i%2 == 0 && len(packed) == 0 {
			return dst, false
		} else if i%2 == 0 {
			sizes, packed = packed[0], packed[1:]
		}
		var word uint64
		if word, packed, ok = cutWord(packed, sizes&0xf); !ok {
			return dst, false
		}
		dst, sizes = record.Le.AppendUint64(dst, word), sizes>>4
	}
	return append(dst, packed...), ok && sizes == 0 && len(packed) == size%8
}

// AccountEnd is when a record becomes garbage, as the agreed clock counts without a Moment's Idle.
func AccountEnd(value []byte) command.Time { return command.Time(0).PlusMs(account.End(value)) }

// accountLasts is a short cut for the value of an entry.
func (s *Filter) accountLasts(packed []byte) bool {
	end, ok := endOfPacked(packed)
	return ok && end > s.at.Clock-s.at.Idle
}

// endOfPacked is AccountEnd for the value of an entry.
func endOfPacked(packed []byte) (end command.Time, ok bool) {
	if len(packed) < 3 {
		return 0, false
	}
	word, _, ok := cutWord(packed[3:], packed[2]&0xf)
	return command.Time(0).PlusMs(int64(word)), ok && int64(word) > 0
}

func (e *Entry) decodeAccount(name, packed []byte) (ok bool) {
	e.Kind, e.Key = record.KindAccount, name
	e.unpacked, ok = UnpackAccount(e.unpacked[:0], packed)
	if e.Data = e.unpacked; !ok || account.Check(name, e.Data) != nil {
		return false
	}
	e.Deadline, ok = endOfPacked(packed)
	return ok
}

// InClusterTime moves the ends of an account's record by a Moment's Idle, and leaves any other entry alone.
func (e *Entry) InClusterTime(idle command.Time) {
	if e.Kind == record.KindAccount {
		e.Data = account.InClusterTime(e.Key, e.Data, int64(idle/command.Millisecond))
		e.Deadline = AccountEnd(e.Data)
	}
}

// Tier returns the name and the encoding of an entry that is a tier, and otherwise nil.
func (e *Entry) Tier() (name, encoded []byte) {
	return record.TierIn(e.Key, e.Remembered())
}
