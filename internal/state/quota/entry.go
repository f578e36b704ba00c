package quota

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A saved state is a set of entries, each a name and a value, with their
// lengths before them. A name begins with its space. A later entry replaces an
// earlier one of the same name, and one with no value removes it.
//
// No entry changes merely because time passes or a replica sweeps; it can only
// end. So a state can be brought up to date from files alone (see [Filter]).
//
// Entries are spread over chunks by a secret hash, so that no chunk grows with
// what one client does. Keys, ids and sessions fill the first half of the
// chunks. Holds, pages and outcomes, which count only while their key or session
// says so, fill the second half, and so are always read after their owners.
// A tombstone has the name of its hold, and so its chunk, but has no owner.

// SavedChunks is how many chunks a saved state has.
func (c Config) SavedChunks() int { return 2 * c.Chunks }

// EntryKind says what an Entry describes. The values are part of the disk format.
type EntryKind uint8

// The kinds of Entry, each with the fields that it uses.
const (
	EntryNothing EntryKind = iota // a key removed moments ago: Key, Time; or one that is watched: also Marked, Deadline
	EntryCounter                  // Key, Time, Balance, ExpiresMs; if it has holds, Generation and Deadline (the last one's)
	EntryBucket                   // Key, Time, Deadline (when it is full), Amount (a fraction of a nanosecond), Worth, Turnover, Since
	EntryWindow                   // Key, Time, Deadline, Amount (used), Since
	EntryHold                     // Key, Hold, Deadline, Amount, Generation
	EntryOnce                     // Key (the id), Deadline, Fingerprint, Reply
	EntrySession                  // Session, Deadline, Number (acknowledged), Floor, Era (if they differ)
	EntryOutcome                  // Session, Number, Fingerprint, Reply

	// The opaque kinds, which differ only in name here: Key, Time, ExpiresMs, Data.
	EntryString    EntryKind = command.OpaqueString
	EntryHash      EntryKind = command.OpaqueHash
	EntryList      EntryKind = command.OpaqueList
	EntrySortedSet EntryKind = command.OpaqueSortedSet
	EntrySet       EntryKind = command.OpaqueSet
	// EntryPaged is a large collection, whose Data lists its pages: see pages.go.
	EntryPaged EntryKind = command.OpaquePaged

	// EntryTombstone is what a settled hold leaves, whatever becomes of its key: Key, Hold, Deadline.
	EntryTombstone = EntryPaged + 1
	// EntryClaims is a claim.List: Number (its proposer), Deadline, Data. It is among the first half of the chunks.
	EntryClaims = EntryTombstone + 1

	// EntrySliding is a sliding window: Key, Time, Deadline, Amount (used, as of its last charge), Data, Since. In a tag it is a window with one more bit.
	EntrySliding = EntryWindow | 0x10
	// EntryEvents is a record of an events.Feed: Key (its name), Data, and Era if it ends with that. It is among the first half of the chunks.
	EntryEvents = EntrySliding + 1
	// EntryPage is a page of a large collection: Key, Number (its slot), Time (when it was written), Data.
	EntryPage = EntryEvents + 1
)

var entryNames = [...]string{"nothing", "counter", "bucket", "window", "hold", "once", "session", "outcome", "string", "hash", "list", "zset", "set", "paged", "tombstone", "claims", EntrySliding: "sliding", EntryEvents: "events", EntryPage: "page"}

// IsOpaque reports whether only a runner understands such a value.
func (k EntryKind) IsOpaque() bool { return k >= EntryString && k <= EntryPaged }

func (k EntryKind) String() string {
	if int(k) >= len(entryNames) || entryNames[k] == "" {
		return "unknown"
	}
	return entryNames[k]
}

// Entry is a decoded entry that has a value. Its slices point into the encoded one.
type Entry struct {
	Kind EntryKind
	Key  []byte
	Hold []byte
	// Marked says that the key is watched, and has not changed since its Time.
	Marked bool
	// Borrowed says that one of a counter's holds has taken it below zero.
	Borrowed bool
	// Time is a key's last write. Unless the key is marked or opaque, it is zero if the agreed clock has passed that.
	// A hold whose Deadline is not after its key's Time has already come back.
	Time     command.Time
	Deadline command.Time
	// Balance is what a counter would be if all its open holds lapsed. So a
	// lapse changes no entry, and cannot be refunded twice or not at all.
	Balance     Int128
	ExpiresMs   int64 // Unix time; zero for never
	Generation  uint64
	Amount      int64
	Worth       Worth
	Turnover    Turnover
	Since       command.Time
	Session     command.SessionID
	Number      uint64
	Floor, Era  uint64
	Fingerprint uint64
	Reply       command.Reply
	Data        []byte
}

// The most that an entry takes beyond its names and its reply.
const (
	entryFrameBytes   = 2 + 1 + 1 // two lengths and the space
	keyEntryBytes     = entryFrameBytes + 1 + 8 + 8 + 16
	holdSetEntryBytes = 8 + 8
	holdEntryBytes    = entryFrameBytes + 8 + 8 + 9 + holdSetEntryBytes
	onceEntryBytes    = entryFrameBytes + 1 + 8 + 8
	sessionEntryBytes = entryFrameBytes + sessionIDBytes + sessionValueBytes
	outcomeEntryBytes = entryFrameBytes + 1 + sessionIDBytes + 8 + 8

	sessionIDBytes    = 12
	sessionValueBytes = 4 * 8
)

// CutEntry splits off the first entry. It is safe on any bytes: name is nil if
// they are malformed.
func CutEntry(entries []byte) (name, value, rest []byte) {
	if len(entries) > 0 && entries[0]-1 < 0x7f { // both lengths are usually one byte
		if mid := 1 + int(entries[0]); mid < len(entries) && entries[mid] < 0x80 {
			if end := mid + 1 + int(entries[mid]); end <= len(entries) {
				return entries[1:mid], entries[mid+1 : end], entries[end:]
			}
		}
	}
	r := command.NewReader(entries)
	if name, value = r.Bytes(), r.Bytes(); r.Broken() || len(name) == 0 {
		return nil, nil, nil
	}
	return name, value, r.Rest()
}

func appendName(dst []byte, space table.Space, name []byte) []byte {
	return append(append(binary.AppendUvarint(dst, uint64(1+len(name))), byte(space)), name...)
}

// endValue fills in the length of a short value, for which dst[start-1] was left free.
func endValue(dst []byte, start int) []byte {
	dst[start-1] = byte(len(dst) - start)
	return dst
}

// endLongValue is endValue for one whose length may take more than a byte.
func endLongValue(dst []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(length[:0], uint64(len(dst)-start))...)
}

// Append encodes the entry. Each has exactly one encoding, so replicas in the
// same state hold the same set of bytes.
func (e *Entry) Append(dst []byte) []byte {
	switch e.Kind {
	case EntryHold, EntryTombstone:
		return appendHoldEntry(dst, appendHoldName(nil, e.Key, e.Hold), e.hold())
	case EntryPage:
		return appendPageEntry(dst, appendPageName(nil, e.Key, collection.Slot(e.Number)), e.Time, e.Data)
	case EntryOnce:
		return appendOnceEntry(dst, e.Key, remembered{e.Deadline, e.Fingerprint, e.Reply})
	case EntryEvents:
		return appendEventsEntry(dst, e.Key, e.Data, e.Era)
	case EntryClaims:
		return e.appendClaims(dst)
	case EntryOutcome:
		return appendOutcomeEntry(dst, &e.Session, outcome{e.Number, e.Fingerprint, e.Reply})
	case EntrySession:
		dst = append(appendName(dst, spaceSessions, e.Session[:]), 0)
		start := len(dst)
		if dst = le.AppendUint64(le.AppendUint64(dst, uint64(e.Deadline)), e.Number); e.Floor != e.Number {
			dst = le.AppendUint64(le.AppendUint64(dst, e.Floor), e.Era)
		}
		return endValue(dst, start)
	}
	v := e.keyValue()
	v.holds.latest = e.Deadline
	return v.appendEntry(dst, e.Key, e.Balance)
}

// timeMarked is a bit that no time uses. In an entry it stands for Marked.
const timeMarked = 1 << 63

// appendEntry takes the balance that the Entry has.
func (v *value) appendEntry(dst, key []byte, balance Int128) []byte {
	if v.kind.IsOpaque() {
		return v.appendOpaque(dst, key)
	}
	dst = append(appendName(dst, spaceKeys, key), 0, 0)
	start, tag := len(dst)-1, byte(v.kind)
	if v.marked {
		tag, dst = tag|tagTime, le.AppendUint64(dst, uint64(v.last)|timeMarked)
	} else if v.last != 0 {
		tag, dst = tag|tagTime, le.AppendUint64(dst, uint64(v.last))
	}
	if v.since != 0 {
		tag, dst = tag|tagSince, le.AppendUint64(dst, uint64(v.since))
	}
	switch v.kind {
	case EntryNothing:
		if v.marked {
			dst = le.AppendUint64(dst, uint64(v.markEnds))
		}
	case EntrySliding:
		dst[start] = tag
		return endLongValue(append(binary.AppendUvarint(le.AppendUint64(dst, uint64(v.ends)), uint64(v.amount)), v.data...), start)
	case EntryBucket, EntryWindow:
		dst = le.AppendUint64(dst, uint64(v.ends))
		if v.kind == EntryWindow && v.since != 0 { // the longest varint would pass keyEntryBytes
			dst = le.AppendUint64(dst, uint64(v.amount))
		} else {
			dst = binary.AppendUvarint(dst, uint64(v.amount))
		}
		if v.worth != 0 {
			dst = appendUint56(dst, uint64(v.worth))
		}
		if v.turnover != 0 {
			dst = appendUint56(dst, uint64(v.turnover))
		}
	case EntryCounter:
		if v.expiresMs != 0 {
			tag, dst = tag|tagExpires, le.AppendUint64(dst, uint64(v.expiresMs))
		}
		if v.holds.generation != 0 {
			tag, dst = tag|tagHolds, le.AppendUint64(le.AppendUint64(dst, v.holds.word()), uint64(v.holds.latest))
		}
		if n, fits := balance.Int64(); fits {
			dst = binary.AppendVarint(dst, n)
		} else {
			tag, dst = tag|tagWide, le.AppendUint64(le.AppendUint64(dst, balance.lo), uint64(balance.hi))
		}
	}
	dst[start] = tag
	return endValue(dst, start)
}

func (v *value) appendOpaque(dst, key []byte) []byte {
	var space [1 + 8 + 8]byte
	head := append(space[:0], byte(v.kind))
	if v.last != 0 {
		head[0], head = head[0]|tagTime, le.AppendUint64(head, uint64(v.last))
	}
	if v.expiresMs != 0 {
		head[0], head = head[0]|tagExpires, le.AppendUint64(head, uint64(v.expiresMs))
	}
	dst = binary.AppendUvarint(appendName(dst, spaceKeys, key), uint64(len(head)+len(v.data)))
	return append(append(dst, head...), v.data...)
}

// appendKeyEntry encodes a value as the table has it.
func (ks *keyspace) appendKeyEntry(dst, key []byte, v *value) []byte {
	if v.kind == EntryNothing && v.deadline() <= ks.clock {
		return append(appendName(dst, spaceKeys, key), 0)
	}
	return v.appendEntry(dst, key, ks.balanceWithHolds(v))
}

// balanceWithHolds is what a counter would have if all its holds lapsed.
func (ks *keyspace) balanceWithHolds(v *value) Int128 {
	return v.balance.plus(ks.deadlines.sum(v.holds.root))
}

// keyValue is the reverse of appendKeyEntry, but for the holds' amounts.
func (e *Entry) keyValue() value {
	v := value{kind: e.Kind, last: e.Time, marked: e.Marked, balance: e.Balance, expiresMs: e.ExpiresMs, amount: e.Amount, worth: e.Worth, turnover: e.Turnover, since: e.Since, data: e.Data, holds: holdSet{generation: e.Generation, borrowed: e.Borrowed}}
	if e.Kind == EntryNothing {
		v.markEnds = e.Deadline
	} else if e.Kind != EntryCounter {
		v.ends = e.Deadline
	}
	return v
}

// hold is the record of a hold or a tombstone.
func (e *Entry) hold() hold {
	if e.Kind == EntryTombstone {
		return tombstone(e.Deadline)
	}
	return hold{e.Deadline, e.Amount, e.Generation}
}

func appendHoldEntry(dst, holdName []byte, h hold) []byte {
	dst = append(appendName(dst, spaceHolds, holdName), 0)
	start := len(dst)
	return endValue(binary.AppendUvarint(le.AppendUint64(le.AppendUint64(dst, uint64(h.deadline)), h.generation), uint64(h.amount)), start)
}

func appendOnceEntry(dst, id []byte, first remembered) []byte {
	dst = binary.AppendUvarint(appendName(dst, spaceOnce, id), uint64(rememberedBytes+len(first.reply)))
	return append(le.AppendUint64(le.AppendUint64(dst, uint64(first.deadline)), first.fingerprint), first.reply...)
}

const outcomeNameBytes = 1 + sessionIDBytes + 8 + 8

func appendOutcomeEntry(dst []byte, id *command.SessionID, o outcome) []byte {
	dst = append(append(dst, byte(outcomeNameBytes), byte(spaceOutcomes)), id[:]...)
	return command.AppendBytes(le.AppendUint64(le.AppendUint64(dst, o.number), o.fingerprint), o.reply)
}

// decode reports whether a machine could have written the entry, which must have a value.
func (e *Entry) decode(name, value []byte) (ok bool) {
	*e = Entry{}
	space, n, v := table.Space(name[0]), command.NewReader(name[1:]), command.NewReader(value)
	switch space {
	case spaceKeys:
		e.Key = n.Rest()
		ok = e.decodeKey(&v) && command.ValidName(e.Key)
	case spaceHolds:
		if isPageName(n.Rest()) {
			ok = e.decodePage(&n, &v)
			break
		}
		e.Kind, e.Key, e.Hold = EntryHold, n.Bytes(), n.Rest()
		e.Deadline, e.Generation, e.Amount = command.Time(v.Uint64()), v.Uint64(), int64(v.Uvarint())
		ok = command.ValidName(e.Key) && command.ValidName(e.Hold) && e.Generation != 0
		if e.hold() == tombstone(e.Deadline) {
			e.Kind, e.Generation = EntryTombstone, 0
		}
	case spaceOnce:
		e.Kind, e.Key = EntryOnce, n.Rest()
		e.Deadline, e.Fingerprint, e.Reply = command.Time(v.Uint64()), v.Uint64(), v.Take(uint64(len(v.Rest())))
		owner, _ := command.BooksOf(e.Key) // a key of the greatest length may have empty books
		ok = (command.ValidName(e.Key) || command.ValidName(owner)) && len(e.Reply) <= e.remembered().maxReplyBytes() && e.Reply.Valid()
	case spaceSessions:
		e.Kind, e.Deadline, e.Number = EntrySession, command.Time(v.Uint64()), v.Uint64()
		if e.Floor = e.Number; !v.Done() {
			e.Floor, e.Era = v.Uint64(), v.Uint64()
		}
		ok = copy(e.Session[:], n.Rest()) == len(n.Rest()) && len(n.Rest()) == len(e.Session) &&
			e.Floor <= e.Number && e.Number < 1<<64-1 && e.Deadline > e.Session.Birth()
	case spaceOutcomes:
		copy(e.Session[:], n.Take(uint64(len(e.Session))))
		e.Kind, e.Number, e.Fingerprint, e.Reply = EntryOutcome, n.Uint64(), n.Uint64(), v.Take(uint64(len(value)))
		ok = n.Done() && e.Number > 0 && e.Reply.Valid()
	case spaceEvents:
		if e.Kind, e.Key = EntryEvents, n.Rest(); events.Passing(e.Key) {
			e.Era = v.Uint64()
		}
		e.Data = v.Take(uint64(len(v.Rest())))
		ok = events.Valid(e.Key, e.Data)
	case spaceClaims:
		e.Kind, e.Number, e.Deadline = EntryClaims, uint64(n.Byte()), command.Time(v.Uint64())
		e.Data = v.Take(uint64(len(v.Rest())))
		ok = n.Done() && e.claims().Valid()
	}
	return ok && !n.Broken() && !v.Broken() && v.Done() && e.Time >= 0 && e.Time <= latestTime && e.Deadline >= 0 && e.Amount >= 0
}

func (e *Entry) decodeKey(v *command.Reader) bool {
	tag := v.Byte()
	if e.Kind = EntryKind(tag & tagKindMask); tag&tagTime != 0 {
		word := v.Uint64()
		e.Time, e.Marked = command.Time(word&^timeMarked), word&timeMarked != 0
	}
	if tag&tagSince != 0 && (e.Kind == EntryBucket || e.Kind == EntryWindow) {
		e.Since, tag = command.Time(v.Uint64()), tag&^tagSince
		if e.Since <= 0 {
			return false
		}
	}
	if tag&^tagTime == byte(EntrySliding) {
		e.Kind, e.Deadline, e.Amount = EntrySliding, command.Time(v.Uint64()), int64(v.Uvarint())
		e.Data = v.Take(uint64(len(v.Rest())))
		_, ok := decodeSteps(e.Data, e.Amount)
		return ok && e.Deadline > e.Time
	}
	switch e.Kind {
	case EntryNothing:
		if e.Marked {
			e.Deadline = command.Time(v.Uint64())
		}
		return tag == tagTime
	case EntryBucket, EntryWindow:
		e.Deadline = command.Time(v.Uint64())
		if e.Kind == EntryWindow && e.Since != 0 {
			e.Amount = int64(v.Uint64())
		} else {
			e.Amount = int64(v.Uvarint())
		}
		if e.Kind == EntryBucket && !v.Done() {
			if e.Worth = Worth(uint56(v.Take(worthBytes))); e.Worth == 0 {
				return false
			}
		}
		if e.Kind == EntryBucket && !v.Done() {
			if e.Turnover = Turnover(uint56(v.Take(turnoverBytes))); e.Turnover == 0 {
				return false
			}
		}
		return tag&(tagWide|tagExpires|tagHolds) == 0 && e.Deadline > e.Time && e.Worth.valid()
	}
	if tag&tagExpires != 0 {
		e.ExpiresMs = int64(v.Uint64())
	}
	if e.Kind.IsOpaque() {
		e.Data = v.Take(uint64(len(v.Rest())))
		return tag&(tagWide|tagHolds) == 0 && !e.Marked && e.ExpiresMs >= 0 && len(e.Data) <= command.MaxValueBytes &&
			(e.Kind != EntryPaged || validHead(e.Data))
	}
	if tag&tagHolds != 0 {
		e.Generation, e.Borrowed = splitHoldsWord(v.Uint64())
		e.Deadline = command.Time(v.Uint64())
	}
	if tag&tagWide != 0 {
		e.Balance.lo, e.Balance.hi = v.Uint64(), int64(v.Uint64())
	} else {
		e.Balance = wide(v.Varint())
	}
	return e.Kind == EntryCounter && e.ExpiresMs >= 0 && e.Generation <= uint64(latestTime)
}

// ErrEntry reports bytes that no machine could have saved.
var ErrEntry = errors.New("a malformed entry")

// ReadEntries shows each entry that has a value, and stops at the first error.
// The Entry is valid only during the call.
func ReadEntries(entries []byte, each func(*Entry) error) error {
	var e Entry
	for len(entries) > 0 {
		name, value, rest := CutEntry(entries)
		if name == nil || len(value) > 0 && !e.decode(name, value) {
			return fmt.Errorf("%w, %d bytes before the end of its chunk", ErrEntry, len(entries))
		}
		if entries = rest; len(value) > 0 {
			if err := each(&e); err != nil {
				return err
			}
		}
	}
	return nil
}

// ChunkOf is the chunk that an entry is saved in.
func (ks *keyspace) ChunkOf(e *Entry) int {
	var key table.Key
	switch e.Kind {
	case EntryHold, EntryTombstone:
		key = ks.holdKey(e.Key, e.Hold)
		return ks.holdChunk(&key)
	case EntryPage:
		key = ks.pageKey(e.Key, collection.Slot(e.Number))
		return ks.holdChunk(&key)
	case EntryEvents:
		return ks.config.eventsChunk(e.Key)
	case EntryClaims:
		return ks.config.claimsChunk(int(e.Number))
	case EntryOutcome:
		return ks.outcomeChunk(&e.Session, e.Number, e.Fingerprint)
	case EntrySession:
		ks.table.Hash(&key, spaceSessions, e.Session[:])
	case EntryOnce:
		ks.table.Hash(&key, spaceOnce, e.Key)
	default:
		ks.table.Hash(&key, spaceKeys, e.Key)
	}
	return key.Chunk()
}

func (ks *keyspace) holdChunk(key *table.Key) int { return ks.config.Chunks + key.Chunk() }

func (ks *keyspace) outcomeChunk(id *command.SessionID, number, fingerprint uint64) int {
	return outcomeChunk(ks.hashKeys.outcomes, ks.config.Chunks, id, number, fingerprint)
}

func outcomeChunk(key keyed.Key, chunks int, id *command.SessionID, number, fingerprint uint64) int {
	var space [outcomeNameBytes]byte
	name := le.AppendUint64(le.AppendUint64(append(space[:0], id[:]...), number), fingerprint)
	return chunks + int(key.Sum(name)&uint64(chunks-1))
}
