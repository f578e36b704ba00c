package quota

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"
)

// A chunk is chunkFormat, then entries in any order. Each entry has exactly
// one encoding, so replicas in the same state hold the same set of them.
const chunkFormat = 1

// EntryKind says what an Entry describes. The values are part of the disk format.
type EntryKind uint8

// The kinds of Entry, each with the fields that it uses.
const (
	EntryNothing EntryKind = iota // a key removed moments ago: Key, Time
	EntryCounter                  // Key, Time, Balance, ExpiresMs
	EntryBucket                   // Key, Time, Deadline (when it is full), Amount (a fraction of a nanosecond)
	EntryWindow                   // Key, Time, Deadline, Amount (used)
	EntryHold                     // Key, Hold, Deadline, Amount
	EntryOnce                     // Key (the id), Deadline, Fingerprint, Reply
	EntrySession                  // Session, Time (last active), Number (acknowledged), Floor
	EntryOutcome                  // Session, Number, Fingerprint, Reply
	EntryClock                    // Time; only in chunk 0
)

var entryNames = [...]string{"nothing", "counter", "bucket", "window", "hold", "once", "session", "outcome", "clock"}

func (k EntryKind) String() string {
	if int(k) >= len(entryNames) {
		return "unknown"
	}
	return entryNames[k]
}

// Entry is one item of a chunk. Its slices point into the chunk.
type Entry struct {
	Kind EntryKind
	Key  []byte
	Hold []byte
	// Time is a key's last write, or zero if the agreed clock has passed that.
	// A hold whose Deadline is not after its key's Time has already come back.
	Time        Time
	Deadline    Time
	Balance     Int128 // with open holds taken off
	ExpiresMs   int64  // Unix time; zero for never
	Amount      int64
	Session     SessionID
	Number      uint64
	Floor       uint64
	Fingerprint uint64
	Reply       Reply
}

// The most that an entry takes beyond its names and its reply.
const (
	keyEntryBytes     = 1 + 2 + 8 + 16 + 8
	holdEntryBytes    = 1 + 2 + 2 + 8 + 9
	onceEntryBytes    = 1 + 2 + 8 + 8 + 2
	sessionEntryBytes = 1 + 12 + 8 + 10 + 10
	outcomeEntryBytes = 1 + 12 + 10 + 8 + 3
	clockEntryBytes   = 1 + 8
)

func appendKeyEntry(dst, key []byte, v *value) []byte {
	tag, _ := v.layout()
	if tag &^= tagHolds; v.last != 0 {
		tag |= tagTime
	}
	dst = appendBytes(append(dst, tag), key)
	if tag&tagTime != 0 {
		dst = le.AppendUint64(dst, uint64(v.last))
	}
	switch {
	case v.kind == EntryNothing:
	case v.kind != EntryCounter:
		dst = binary.AppendUvarint(le.AppendUint64(dst, uint64(v.ends)), uint64(v.amount))
	case tag&tagWide != 0:
		dst = le.AppendUint64(le.AppendUint64(dst, v.balance.lo), uint64(v.balance.hi))
	default:
		dst = binary.AppendVarint(dst, int64(v.balance.lo))
	}
	if tag&tagExpires != 0 {
		dst = le.AppendUint64(dst, uint64(v.expiresMs))
	}
	return dst
}

// appendPlainCounterEntry is a short cut to appendKeyEntry for the commonest
// value, straight from its form in the table.
func appendPlainCounterEntry(dst, key, b []byte, clock Time) []byte {
	last, balance := decodePlainCounter(b)
	if last <= clock {
		dst = appendBytes(append(dst, byte(EntryCounter)), key)
	} else {
		dst = le.AppendUint64(appendBytes(append(dst, byte(EntryCounter)|tagTime), key), uint64(last))
	}
	return binary.AppendVarint(dst, balance)
}

func appendHoldEntry(dst, holdName []byte, h hold) []byte {
	key, name := splitHoldName(holdName)
	dst = appendBytes(appendBytes(append(dst, byte(EntryHold)), key), name)
	return binary.AppendUvarint(le.AppendUint64(dst, uint64(h.deadline)), uint64(h.amount))
}

func appendOnceEntry(dst, id []byte, first remembered) []byte {
	dst = le.AppendUint64(appendBytes(append(dst, byte(EntryOnce)), id), uint64(first.deadline))
	return appendBytes(le.AppendUint64(dst, first.fingerprint), first.reply)
}

func appendSessionEntry(dst []byte, s *session, floor uint64) []byte {
	dst = append(append(dst, byte(EntrySession)), s.id[:]...)
	dst = binary.AppendUvarint(le.AppendUint64(dst, uint64(s.lastActive)), s.acked)
	return binary.AppendUvarint(dst, s.acked-floor)
}

func appendOutcomeEntry(dst []byte, s *session, o outcome) []byte {
	dst = binary.AppendUvarint(append(append(dst, byte(EntryOutcome)), s.id[:]...), o.number)
	return appendBytes(le.AppendUint64(dst, o.fingerprint), o.reply)
}

func appendClockEntry(dst []byte, clock Time) []byte {
	return le.AppendUint64(append(dst, byte(EntryClock)), uint64(clock))
}

// entry decodes the next entry, and reports whether a machine could have written it.
func (r *reader) entry(e *Entry) bool {
	tag := r.byte()
	*e = Entry{}
	e.Kind = EntryKind(tag & tagKindMask)
	var ok bool
	switch {
	case e.Kind <= EntryWindow:
		ok = r.keyEntry(e, tag)
	case tag == byte(EntryHold):
		e.Key, e.Hold, e.Deadline, e.Amount = r.bytes(), r.bytes(), Time(r.uint64()), int64(r.uvarint())
		ok = validName(e.Key) && validName(e.Hold) && e.Deadline > 0
	case tag == byte(EntryOnce):
		e.Key, e.Deadline, e.Fingerprint, e.Reply = r.bytes(), Time(r.uint64()), r.uint64(), r.bytes()
		ok = validName(e.Key) && len(e.Reply) <= maxOnceReplyBytes && e.Reply.Valid()
	case tag == byte(EntrySession):
		copy(e.Session[:], r.take(uint64(len(e.Session))))
		e.Time, e.Number = Time(r.uint64()), r.uvarint()
		e.Floor = e.Number - r.uvarint()
		return !r.broken && e.Floor <= e.Number && e.Time >= e.Session.Birth() && e.Number < 1<<64-1
	case tag == byte(EntryOutcome):
		copy(e.Session[:], r.take(uint64(len(e.Session))))
		e.Number, e.Fingerprint, e.Reply = r.uvarint(), r.uint64(), r.bytes()
		ok = e.Number > 0 && e.Reply.Valid()
	case tag == byte(EntryClock):
		e.Time, ok = Time(r.uint64()), true
	}
	return ok && !r.broken && e.Time >= 0 && e.Time <= latestStamp && e.Amount >= 0
}

func (r *reader) keyEntry(e *Entry, tag byte) bool {
	e.Key = r.bytes()
	if tag&tagTime != 0 {
		e.Time = Time(r.uint64())
	}
	switch {
	case e.Kind == EntryNothing:
		return tag == tagTime && e.Time > 0 && validName(e.Key)
	case e.Kind != EntryCounter:
		e.Deadline, e.Amount = Time(r.uint64()), int64(r.uvarint())
		return tag&(tagWide|tagExpires|tagHolds) == 0 && e.Deadline > e.Time && validName(e.Key)
	case tag&tagWide != 0:
		e.Balance.lo, e.Balance.hi = r.uint64(), int64(r.uint64())
	default:
		e.Balance = wide(r.varint())
	}
	if tag&tagExpires != 0 {
		e.ExpiresMs = int64(r.uint64())
	}
	return tag&tagHolds == 0 && e.ExpiresMs >= 0 && validName(e.Key)
}

// scanChunk shows each entry, decoded and as bytes.
func scanChunk(chunk []byte, each func(e *Entry, encoded []byte) error) error {
	r := reader{data: chunk}
	if format := r.byte(); format != chunkFormat {
		return fmt.Errorf("chunk has format %d, and this version reads format %d", format, chunkFormat)
	}
	var e Entry
	for !r.done() {
		start := r.at
		if !r.entry(&e) {
			return fmt.Errorf("chunk has a malformed entry at byte %d", start)
		}
		if err := each(&e, chunk[start:r.at]); err != nil {
			return err
		}
	}
	return nil
}

// ReadChunk shows each entry of a chunk, and stops at the first error.
func ReadChunk(chunk []byte, each func(Entry) error) error {
	return scanChunk(chunk, func(e *Entry, _ []byte) error { return each(*e) })
}

// ChunkDigest checks a chunk's structure and sums the hashes of its entries,
// so that their order does not matter.
func ChunkDigest(chunk []byte) (uint64, error) {
	var digest uint64
	err := scanChunk(chunk, func(_ *Entry, encoded []byte) error {
		digest += xxh3.Hash(encoded)
		return nil
	})
	return digest, err
}
