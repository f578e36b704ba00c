package store

import (
	"bytes"
	"iter"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Lapses is the part of a store that lists the open holds by their ends, and tells the feed of those that lapse. Without a feed it lists none.
//
// Each replica sweeps when it likes, so the sweeper cannot report a lapse. Whichever passes a
// hold's end first does: the agreed clock at a barrier, or the time of its key at a write.
// For a joint hold, that write is one that replaces its record. Any other leaves it to the next barrier.
type Lapses struct {
	store           *Store
	OpenHolds       OpenHolds
	JointHolds      Endings
	EndingsLookedAt int64 // counts the work of finding lapses
}

// MostLapsesAtAWrite keeps a command from waiting for the lapses of a gateway that has died.
const MostLapsesAtAWrite = 256

// lapseCount bounds the reports of one barrier or write. It counts none for holds that were dropped, which another replica may have swept.
type lapseCount struct {
	left int
	// last is the ending that was looked at last, since two holds may share one.
	last Ending
}

// noteAt reports the holds with that ending whose counters have them until then, and have not passed it. ownerOf may return nil.
func (ls *Lapses) noteAt(at Ending, count *lapseCount, ownerOf func(holdName []byte) *record.Value) {
	if at == count.last {
		return
	}
	count.last = at
	ls.visitHoldsAt(at, func(both []byte, h record.Hold) {
		if key, name := record.SplitHoldName(both); ls.store.Place.Serves(key) {
			if v := ownerOf(both); v != nil && v.Owns(h, v.Last) && v.Deadline() > h.Deadline {
				ls.store.Feed.Note(&events.Event{Kind: events.Lapsed, Time: h.Deadline, Key: key, Hold: name, Amount: h.Amount})
				count.left--
			}
		}
	})
}

// NoteThrough is for a barrier.
func (ls *Lapses) NoteThrough(clock command.Time) {
	count := lapseCount{left: events.MostAtABarrier + 1}
	var owner record.Value
	for at := range ls.fetched(ls.dueThrough(clock)) {
		if count.left <= 0 {
			break
		}
		ls.noteAt(at, &count, func(name []byte) *record.Value { owner = ls.store.Holds.Owner(name); return &owner })
	}
	count.last = Ending{}
	horizon := clock
	if !ls.store.Rules.HasEventsOfFormat8 {
		horizon = max(clock, ls.store.Feed.Horizon())
	}
	for at := range ls.fetched(dueEndings{}.with(ls.JointHolds.cursor(0, horizon))) {
		if count.left <= 0 {
			break
		}
		ls.noteJointAt(at, clock, &count)
	}
	if count.left <= 0 {
		ls.store.Feed.LoseAny()
	}
}

// relistJointHold is for a name whose record is being replaced.
func (ls *Lapses) relistJointHold(name *table.Key, old, next jointSummary) {
	if ls.store.Feed == nil {
		return
	}
	if old.pins {
		ls.JointHolds.remove(Ending{old.end, uint64(name.Position())})
	}
	if next.pins {
		ls.JointHolds.add(Ending{next.end, uint64(name.Position())})
	}
}

func (ls *Lapses) noteJointAt(at Ending, clock command.Time, count *lapseCount) {
	if at == count.last {
		return
	}
	count.last = at
	ls.EndingsLookedAt++
	ls.store.Table.Walker.VisitAt(at.position(), record.SpaceOnce, func(name, b []byte) {
		if record := record.DecodeRemembered(b); record.End() == at.time {
			count.left -= ls.noteBudgets(name, record, clock)
		}
	})
}

// NoteJoint reports each budget of a hold that has lapsed between the agreed clock and now.
func (ls *Lapses) NoteJoint(name []byte, record record.Remembered, now command.Time) {
	if record.End() <= now {
		ls.noteBudgets(name, record, now)
	}
}

// noteBudgets reports those for which the hold has ended, by now or by their own times, and returns how many.
func (ls *Lapses) noteBudgets(name []byte, record record.Remembered, now command.Time) (noted int) {
	if record.End() <= ls.store.Clock || !ls.store.HasFeed() {
		return 0
	}
	for b := range record.OpenBudgets {
		if key := ls.keyOfLapse(b); key != nil && ls.store.Place.Serves(key) && (record.End() <= now || record.End() <= ls.store.TimeOfKey(key)) {
			ls.store.Feed.NoteJointLapse(&events.Event{Kind: events.Lapsed, Time: record.End(), Key: key, Hold: name, Amount: b.Held() + b.Advanced()})
			noted++
		}
	}
	return noted
}

// NoteOf is for a write, before it brings the counter up to its time.
func (ls *Lapses) NoteOf(key []byte, v record.Value, now command.Time) {
	if ls.store.Feed.IgnoresLapsesOf(key) {
		ls.unlistThrough(key, &v.Holds, min(now, v.Deadline()-1))
		return
	}
	count, own := lapseCount{left: MostLapsesAtAWrite}, ls.OpenHolds.ownOf(key, v.Holds.Generation)
	if own.hasAll() && own.Count == 0 {
		return
	}
	ownerOf := func(name []byte) *record.Value {
		if other, _ := record.SplitHoldName(name); !bytes.Equal(other, key) {
			return nil
		}
		return &v
	}
	ls.visitEndingsOf(key, &v.Holds, own, min(now, v.Deadline()-1), func(at Ending, found bool) bool {
		if left := count.left; found {
			if ls.noteAt(at, &count, ownerOf); count.left < left && !own.hasAll() {
				ls.unlistDisowned(at)
			}
		} else if at.ownerBits() != ownerBits(key) {
			ls.EndingsLookedAt++
		}
		return count.left > 0
	})
	if count.left <= 0 {
		ls.store.Feed.Lose(key)
	}
}

// keyOfLapse is the key under which a draw's lapse is reported, or nil if it is not.
func (ls *Lapses) keyOfLapse(b record.BudgetDraw) []byte {
	key := ls.store.IDs.KeyOfDraw(b)
	if ls.store.Rules.LosesNamesOfLongKeys && len(key) <= command.MaxAccountBytes {
		return ls.store.IDs.namedKeyOfDraw(b)
	}
	return key
}

// fetched yields endings, once their records and those of their counters have been brought in.
func (ls *Lapses) fetched(due dueEndings) iter.Seq[Ending] {
	return func(yield func(Ending) bool) {
		if len(due) == 0 {
			return
		}
		const together = 32
		for room, keys := make([]Ending, together), make([]table.Key, together); len(due) > 0; {
			some := due.take(room)
			ls.fetchEndings(some, keys)
			for _, each := range some {
				if !yield(each) {
					return
				}
			}
		}
	}
}

func (ls *Lapses) fetchEndings(block []Ending, keys []table.Key) {
	for i, each := range block {
		ls.store.Table.ExpectAt(&keys[i], each.position())
	}
	ls.store.Table.FetchExpected()
	for i, each := range block {
		ls.store.Table.Walker.VisitAt(each.position(), record.SpaceHolds, func(name, _ []byte) {
			counter, _ := record.SplitHoldName(name)
			ls.store.Table.Hash(&keys[i], record.SpaceKeys, counter)
			ls.store.Table.Expect(&keys[i])
		})
	}
	ls.store.Table.FetchExpected()
}
