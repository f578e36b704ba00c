package entry

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Periods yields the end of each period in the entry of a key's books, and what was used in it. Any other entry has none.
func (e *Entry) Periods(yield func(end command.Time, used int64) bool) {
	var b books.Books
	b.Decode(record.Remembered{Reply: e.Reply}.Contents(command.TypeBooks))
	b.Periods(func(p books.Period) bool { return yield(command.Time(0).PlusMs(p.End), p.Used()) })
}

// MayLackPeriodAfter returns the key of an entry that is books, if they may have forgotten a period which ends after
// a time. Were the time put back to that, the period would come round and give its allowance again. Otherwise it is nil.
func (e *Entry) MayLackPeriodAfter(at command.Time) (key []byte) {
	var b books.Books
	b.Decode(e.Remembered().Contents(command.TypeBooks))
	periods := slices.Collect(b.Periods)
	for i := 1 + books.KeptPeriods; i < len(periods); i++ {
		if periods[i].End < periods[i-1].Start { // it may have outlasted the periods that followed it
			periods = periods[:i]
		}
	}
	if len(periods) <= books.KeptPeriods || slices.ContainsFunc(periods, func(p books.Period) bool { return command.Time(0).PlusMs(p.Start) <= at }) {
		return nil
	}
	key, _ = command.BooksOf(e.Key)
	return key
}

// HeldPart is what a joint hold has held of one counter. It counts only while the counter has that Generation.
type HeldPart struct {
	// Key is nil if Digest stands for it.
	Key        []byte
	Digest     record.KeyDigest
	Deadline   command.Time
	Amount     int64
	Generation uint64
	// Advanced is what it has of the key's allowance and overdraft besides, whatever becomes of the counter.
	Advanced int64
}

// HeldParts yields those of an id that is the name of a joint hold.
func (e *Entry) HeldParts(yield func(HeldPart) bool) {
	record := e.Remembered()
	for b := range record.OpenBudgets {
		part := HeldPart{Advanced: b.Advanced(), Key: b.SpelledKey(), Deadline: record.End(), Amount: b.Held(), Generation: b.Draw().Generation}
		if part.Key == nil {
			part.Digest = b.Digest()
		}
		if !yield(part) {
			return
		}
	}
}

// Remembered is the record of an id, and zero for any other entry.
func (e *Entry) Remembered() record.Remembered {
	if e.Kind != record.KindOnce {
		return record.Remembered{}
	}
	return record.Remembered{Deadline: e.Deadline, Fingerprint: e.Fingerprint, Reply: e.Reply}
}

// SlidingUse is what still counts in the entry of a sliding window, at an agreed clock.
func (e *Entry) SlidingUse(clock command.Time) int64 {
	return meter.SlidingUse(&record.Cell{Value: e.KeyValue(), Now: max(clock, e.Time)})
}
