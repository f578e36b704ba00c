package entry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Entry is a decoded entry that has a value. Its slices point into the encoded one.
type Entry struct {
	Kind record.Kind
	Key  []byte
	Hold []byte
	// Marked says that the key is watched, and has not changed since its Time.
	Marked bool
	// Borrowed says that one of a counter's holds has taken it below zero.
	Borrowed  bool
	DebtMarks record.DebtMarks
	// Time is a key's last write. Unless the key is marked or opaque, it is zero if the agreed clock has passed that.
	// A hold whose Deadline is not after its key's Time has already come back.
	Time     command.Time
	Deadline command.Time
	// Balance is what a counter would be if all its open holds lapsed. So a
	// lapse changes no entry, and cannot be refunded twice or not at all.
	Balance     int128.Int
	ExpiresMs   int64 // Unix time; zero for never
	Generation  uint64
	Amount      int64
	Worth       record.Worth
	Turnover    record.Turnover
	Since       command.Time
	Session     command.SessionID
	Number      uint64
	Floor, Era  uint64
	Fingerprint uint64
	Reply       command.Reply
	Data        []byte

	// unpacked is the memory of an account's Data, which the next Decode uses again.
	unpacked []byte
}

// The most that an entry takes beyond its names and its reply.
const (
	EntryFrameBytes   = 2 + 1 + 1 // two lengths and the space
	KeyEntryBytes     = EntryFrameBytes + 1 + 8 + 8 + 16
	HoldSetEntryBytes = 8 + 8
	HoldEntryBytes    = EntryFrameBytes + 8 + 8 + 9 + HoldSetEntryBytes
	OnceEntryBytes    = EntryFrameBytes + 1 + 8 + 8
	SessionEntryBytes = EntryFrameBytes + SessionIDBytes + SessionValueBytes
	OutcomeEntryBytes = EntryFrameBytes + 1 + SessionIDBytes + 8 + 8

	SessionIDBytes    = 12
	SessionValueBytes = 4 * 8
)

// Cut splits off the first entry. It is safe on any bytes: name is nil if
// they are malformed.
func Cut(entries []byte) (name, value, rest []byte) {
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

func AppendName(dst []byte, space table.Space, name []byte) []byte {
	return append(append(binary.AppendUvarint(dst, uint64(1+len(name))), byte(space)), name...)
}

// EndValue fills in the length of a short value, for which dst[start-1] was left free.
func EndValue(dst []byte, start int) []byte {
	dst[start-1] = byte(len(dst) - start)
	return dst
}

// endLongValue is EndValue for one whose length may take more than a byte.
func endLongValue(dst []byte, start int) []byte {
	var length [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(length[:0], uint64(len(dst)-start))...)
}

// Append encodes the entry. Each has exactly one encoding, so replicas in the
// same state hold the same set of bytes.
func (e *Entry) Append(dst []byte) []byte {
	switch e.Kind {
	case record.KindHold, record.KindTombstone:
		return AppendHoldEntry(dst, record.AppendHoldName(nil, e.Key, e.Hold), e.HoldRecord())
	case record.KindPage:
		return AppendPageEntry(dst, record.AppendPageName(nil, e.Key, collection.Slot(e.Number)), e.Time, e.Data)
	case record.KindOnce:
		return AppendOnceEntry(dst, e.Key, record.Remembered{Deadline: e.Deadline, Fingerprint: e.Fingerprint, Reply: e.Reply})
	case record.KindEvents:
		return AppendEventsEntry(dst, e.Key, e.Data, e.Era)
	case record.KindAccount:
		return AppendAccountEntry(dst, e.Key, e.Data)
	case record.KindClaims:
		return e.appendClaims(dst)
	case record.KindOutcome:
		return AppendOutcomeEntry(dst, &e.Session, Outcome{e.Number, e.Fingerprint, e.Reply})
	case record.KindSession:
		dst = append(AppendName(dst, record.SpaceSessions, e.Session[:]), 0)
		start := len(dst)
		if dst = record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(e.Deadline)), e.Number); e.Floor != e.Number {
			dst = record.Le.AppendUint64(record.Le.AppendUint64(dst, e.Floor), e.Era)
		}
		return EndValue(dst, start)
	}
	v := e.KeyValue()
	v.Holds.Latest = e.Deadline
	return AppendValue(&v, dst, e.Key, e.Balance)
}

// timeMarked is a bit that no time uses. In an entry it stands for Marked.
const timeMarked = 1 << 63

// AppendValue takes the balance that the Entry has. It may use any spare capacity of dst.
func AppendValue(v *record.Value, dst, key []byte, balance int128.Int) []byte {
	if v.Kind.IsOpaque() {
		return appendOpaque(v, dst, key)
	}
	dst = append(AppendName(dst, record.SpaceKeys, key), 0, 0)
	start, tag := len(dst)-1, byte(v.Kind)
	if v.Marked {
		tag, dst = tag|record.TagTime, record.Le.AppendUint64(dst, uint64(v.Last)|timeMarked)
	} else if v.Last != 0 {
		tag, dst = tag|record.TagTime, record.Le.AppendUint64(dst, uint64(v.Last))
	}
	if v.Since != 0 {
		tag, dst = tag|record.TagSince, record.Le.AppendUint64(dst, uint64(v.Since))
	}
	switch v.Kind {
	case record.KindNothing:
		if v.Marked {
			dst = record.Le.AppendUint64(dst, uint64(v.MarkEnds))
		}
	case record.KindSliding:
		dst[start] = tag
		return endLongValue(append(binary.AppendUvarint(record.Le.AppendUint64(dst, uint64(v.Ends)), uint64(v.Amount)), v.Data...), start)
	case record.KindBucket, record.KindWindow:
		dst = record.Le.AppendUint64(dst, uint64(v.Ends))
		if v.Kind == record.KindWindow && v.Since != 0 { // the longest varint would pass KeyEntryBytes
			dst = record.Le.AppendUint64(dst, uint64(v.Amount))
		} else {
			dst = command.AppendUvarintAtOnce(dst, uint64(v.Amount))
		}
		if v.Worth != 0 {
			dst = record.AppendUint56(dst, uint64(v.Worth))
		}
		if v.Turnover != 0 {
			dst = record.AppendUint56(dst, uint64(v.Turnover))
		}
	case record.KindCounter:
		if word := v.ExpiryWord(); word != 0 {
			tag, dst = tag|record.TagExpires, record.Le.AppendUint64(dst, word)
		}
		if v.Holds.Generation != 0 {
			tag, dst = tag|record.TagHolds, record.Le.AppendUint64(record.Le.AppendUint64(dst, v.Holds.Word()), uint64(v.Holds.Latest))
		}
		if n, fits := balance.Int64(); fits {
			dst = command.AppendVarintAtOnce(dst, n)
		} else {
			tag, dst = tag|record.TagWide, record.Le.AppendUint64(record.Le.AppendUint64(dst, balance.Lo), uint64(balance.Hi))
		}
	}
	dst[start] = tag
	return EndValue(dst, start)
}

func appendOpaque(v *record.Value, dst, key []byte) []byte {
	var space [1 + 8 + 8]byte
	head := append(space[:0], byte(v.Kind))
	if v.Last != 0 {
		head[0], head = head[0]|record.TagTime, record.Le.AppendUint64(head, uint64(v.Last))
	}
	if v.ExpiresMs != 0 {
		head[0], head = head[0]|record.TagExpires, record.Le.AppendUint64(head, uint64(v.ExpiresMs))
	}
	dst = binary.AppendUvarint(AppendName(dst, record.SpaceKeys, key), uint64(len(head)+len(v.Data)))
	return append(append(dst, head...), v.Data...)
}

// KeyValue is the reverse of appendKeyEntry, but for the holds' amounts.
func (e *Entry) KeyValue() record.Value {
	v := record.Value{Kind: e.Kind, Last: e.Time, Marked: e.Marked, Balance: e.Balance, ExpiresMs: e.ExpiresMs, DebtMarks: e.DebtMarks, Amount: e.Amount, Worth: e.Worth, Turnover: e.Turnover, Since: e.Since, Data: e.Data, Holds: record.HoldSet{Generation: e.Generation, Borrowed: e.Borrowed}}
	if e.Kind == record.KindNothing {
		v.MarkEnds = e.Deadline
	} else if e.Kind != record.KindCounter {
		v.Ends = e.Deadline
	}
	return v
}

// HoldRecord is the record of a hold or a tombstone.
func (e *Entry) HoldRecord() record.Hold {
	if e.Kind == record.KindTombstone {
		return record.Tombstone(e.Deadline)
	}
	return record.Hold{Deadline: e.Deadline, Amount: e.Amount, Generation: e.Generation}
}

func AppendHoldEntry(dst, holdName []byte, h record.Hold) []byte {
	dst = append(AppendName(dst, record.SpaceHolds, holdName), 0)
	start := len(dst)
	return EndValue(binary.AppendUvarint(record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(h.Deadline)), h.Generation), uint64(h.Amount)), start)
}

func AppendOnceEntry(dst, id []byte, first record.Remembered) []byte {
	dst = binary.AppendUvarint(AppendName(dst, record.SpaceOnce, id), uint64(record.RememberedBytes+len(first.Reply)))
	return append(record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(first.Deadline)), first.Fingerprint), first.Reply...)
}

const outcomeNameBytes = 1 + SessionIDBytes + 8 + 8

func AppendOutcomeEntry(dst []byte, id *command.SessionID, o Outcome) []byte {
	dst = append(append(dst, byte(outcomeNameBytes), byte(record.SpaceOutcomes)), id[:]...)
	return command.AppendBytes(record.Le.AppendUint64(record.Le.AppendUint64(dst, o.Number), o.Fingerprint), o.Reply)
}

// Decode reports whether a machine could have written the entry, which must have a value.
func (e *Entry) Decode(name, value []byte) (ok bool) {
	*e = Entry{unpacked: e.unpacked}
	space, n, v := table.Space(name[0]), command.NewReader(name[1:]), command.NewReader(value)
	switch space {
	case record.SpaceAccounts:
		return e.decodeAccount(name[1:], value)
	case record.SpaceKeys:
		e.Key = n.Rest()
		ok = e.decodeKey(&v) && command.ValidName(e.Key)
	case record.SpaceHolds:
		if record.IsPageName(n.Rest()) {
			ok = e.decodePage(&n, &v)
			break
		}
		e.Kind, e.Key, e.Hold = record.KindHold, n.Bytes(), n.Rest()
		e.Deadline, e.Generation, e.Amount = command.Time(v.Uint64()), v.Uint64(), int64(v.Uvarint())
		ok = command.ValidName(e.Key) && command.ValidName(e.Hold) && e.Generation != 0
		if e.HoldRecord() == record.Tombstone(e.Deadline) {
			e.Kind, e.Generation = record.KindTombstone, 0
		}
	case record.SpaceOnce:
		e.Kind, e.Key = record.KindOnce, n.Rest()
		e.Deadline, e.Fingerprint, e.Reply = command.Time(v.Uint64()), v.Uint64(), v.Take(uint64(len(v.Rest())))
		owner, _ := command.BooksOf(e.Key) // a key of the greatest length may have empty books
		ok = (command.ValidName(e.Key) || command.ValidName(owner)) && len(e.Reply) <= e.Remembered().MaxReplyBytes() && e.Reply.Valid()
	case record.SpaceSessions:
		e.Kind, e.Deadline, e.Number = record.KindSession, command.Time(v.Uint64()), v.Uint64()
		if e.Floor = e.Number; !v.Done() {
			e.Floor, e.Era = v.Uint64(), v.Uint64()
		}
		ok = copy(e.Session[:], n.Rest()) == len(n.Rest()) && len(n.Rest()) == len(e.Session) &&
			e.Floor <= e.Number && e.Number < 1<<64-1 && e.Deadline > e.Session.Birth()
	case record.SpaceOutcomes:
		copy(e.Session[:], n.Take(uint64(len(e.Session))))
		e.Kind, e.Number, e.Fingerprint, e.Reply = record.KindOutcome, n.Uint64(), n.Uint64(), v.Take(uint64(len(value)))
		ok = n.Done() && e.Number > 0 && e.Reply.Valid()
	case record.SpaceEvents:
		if e.Kind, e.Key = record.KindEvents, n.Rest(); events.Passing(e.Key) {
			e.Era = v.Uint64()
		}
		e.Data = v.Take(uint64(len(v.Rest())))
		ok = events.Valid(e.Key, e.Data)
	case record.SpaceClaims:
		e.Kind, e.Number, e.Deadline = record.KindClaims, uint64(n.Byte()), command.Time(v.Uint64())
		e.Data = v.Take(uint64(len(v.Rest())))
		ok = n.Done() && e.Claims().Valid()
	}
	return ok && !n.Broken() && !v.Broken() && v.Done() && e.Time >= 0 && e.Time <= record.LatestTime && e.Deadline >= 0 && e.Amount >= 0
}

func (e *Entry) decodeKey(v *command.Reader) bool {
	tag := v.Byte()
	if e.Kind = record.Kind(tag & record.TagKindMask); tag&record.TagTime != 0 {
		word := v.Uint64()
		e.Time, e.Marked = command.Time(word&^timeMarked), word&timeMarked != 0
	}
	if tag&record.TagSince != 0 && (e.Kind == record.KindBucket || e.Kind == record.KindWindow) {
		e.Since, tag = command.Time(v.Uint64()), tag&^record.TagSince
		if e.Since <= 0 {
			return false
		}
	}
	if tag&^record.TagTime == byte(record.KindSliding) {
		e.Kind, e.Deadline, e.Amount = record.KindSliding, command.Time(v.Uint64()), int64(v.Uvarint())
		e.Data = v.Take(uint64(len(v.Rest())))
		_, ok := record.DecodeSteps(e.Data, e.Amount)
		return ok && e.Deadline > e.Time
	}
	switch e.Kind {
	case record.KindNothing:
		if e.Marked {
			e.Deadline = command.Time(v.Uint64())
		}
		return tag == record.TagTime
	case record.KindBucket, record.KindWindow:
		e.Deadline = command.Time(v.Uint64())
		if e.Kind == record.KindWindow && e.Since != 0 {
			e.Amount = int64(v.Uint64())
		} else {
			e.Amount = int64(v.Uvarint())
		}
		if e.Kind == record.KindBucket && !v.Done() {
			if e.Worth = record.Worth(record.Uint56(v.Take(record.WorthBytes))); e.Worth == 0 {
				return false
			}
		}
		if e.Kind == record.KindBucket && !v.Done() {
			if e.Turnover = record.Turnover(record.Uint56(v.Take(record.TurnoverBytes))); e.Turnover == 0 {
				return false
			}
		}
		return tag&(record.TagWide|record.TagExpires|record.TagHolds) == 0 && e.Deadline > e.Time && e.Worth.Valid()
	}
	if tag&record.TagExpires != 0 {
		e.ExpiresMs, e.DebtMarks = record.SplitExpiryWord(v.Uint64())
	}
	if e.Kind.IsOpaque() {
		e.Data = v.Take(uint64(len(v.Rest())))
		return tag&(record.TagWide|record.TagHolds) == 0 && !e.Marked && e.DebtMarks == (record.DebtMarks{}) && e.ExpiresMs >= 0 && len(e.Data) <= command.MaxValueBytes &&
			(e.Kind != record.KindPaged || record.ValidHead(e.Data))
	}
	if tag&record.TagHolds != 0 {
		e.Generation, e.Borrowed = record.SplitHoldsWord(v.Uint64())
		e.Deadline = command.Time(v.Uint64())
	}
	if tag&record.TagWide != 0 {
		e.Balance.Lo, e.Balance.Hi = v.Uint64(), int64(v.Uint64())
	} else {
		e.Balance = int128.Of(v.Varint())
	}
	return e.Kind == record.KindCounter && e.ExpiresMs >= 0 && e.Generation <= uint64(record.LatestTime)
}

// ErrMalformed reports bytes that no machine could have saved.
var ErrMalformed = errors.New("a malformed entry")

// Read shows each entry that has a value, and stops at the first error.
// The Entry is valid only during the call.
func Read(entries []byte, each func(*Entry) error) error {
	var e Entry
	for len(entries) > 0 {
		name, value, rest := Cut(entries)
		if name == nil || len(value) > 0 && !e.Decode(name, value) {
			return fmt.Errorf("%w, %d bytes before the end of its chunk", ErrMalformed, len(entries))
		}
		if entries = rest; len(value) > 0 {
			if err := each(&e); err != nil {
				return err
			}
		}
	}
	return nil
}

func OutcomeChunk(key keyed.Key, chunks int, id *command.SessionID, number, fingerprint uint64) int {
	var space [outcomeNameBytes]byte
	name := record.Le.AppendUint64(record.Le.AppendUint64(append(space[:0], id[:]...), number), fingerprint)
	return chunks + int(key.Sum(name)&uint64(chunks-1))
}

// ClaimsEntryBytes is the most that an entry takes beyond its claims: its frame, its proposer and its end.
const ClaimsEntryBytes = EntryFrameBytes + 2 + 1 + 8

func ClaimsEntry(l *claim.List) *Entry {
	return &Entry{Kind: record.KindClaims, Number: uint64(l.Proposer), Deadline: l.Ends, Data: l.Claims}
}

func (e *Entry) Claims() *claim.List {
	return &claim.List{Proposer: int(e.Number), Ends: e.Deadline, Claims: e.Data}
}

func (e *Entry) appendClaims(dst []byte) []byte {
	value := append(record.Le.AppendUint64(nil, uint64(e.Deadline)), e.Data...)
	return command.AppendBytes(AppendName(dst, record.SpaceClaims, []byte{byte(e.Number)}), value)
}

// AppendEventsEntry puts the era before a value that ends with it.
func AppendEventsEntry(dst, name, value []byte, era uint64) []byte {
	if events.Passing(name) && value != nil {
		value = append(record.Le.AppendUint64(nil, era), value...)
	}
	return command.AppendBytes(AppendName(dst, record.SpaceEvents, name), value)
}

func AppendPageEntry(dst, name []byte, written command.Time, data []byte) []byte {
	dst = binary.AppendUvarint(AppendName(dst, record.SpaceHolds, name), uint64(record.PageTimeBytes+len(data)))
	return append(record.Le.AppendUint64(dst, uint64(written)), data...)
}

func (e *Entry) decodePage(name, value *command.Reader) bool {
	e.Kind, e.Number, e.Key = record.KindPage, uint64(record.Le.Uint16(name.Take(record.PageNameBytes)[1:])), name.Rest()
	e.Time = command.Time(value.Uint64())
	e.Data = value.Take(uint64(len(value.Rest())))
	return command.ValidName(e.Key) && e.Number < collection.Slots && len(e.Data) > 0 && len(e.Data) <= command.MaxValueBytes
}

// Slots yields those that an entry lists, if it is a head.
func (e *Entry) Slots(yield func(collection.Slot) bool) {
	if e.Kind == record.KindPaged {
		collection.Head(e.Data).Without(nil)(yield)
	}
}

// Outcome is one entry of a page's log.
//
// The fingerprint makes a command's identity more than its number. Should a
// faulty client give one number to two commands on different keys, replicas
// would meet them in different orders. Both run, so that all still agree.
type Outcome struct {
	Number      uint64
	Fingerprint uint64
	Reply       command.Reply
}
