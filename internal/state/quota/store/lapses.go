package store

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each replica sweeps when it likes, so the sweeper cannot report a lapse. Whichever passes a
// hold's end first does: the agreed clock at a barrier, or the time of its key at a write.
// For a joint hold, that write is one that replaces its record. Any other leaves it to the next barrier.

// MostLapsesAtAWrite keeps a command from waiting for the lapses of a gateway that has died.
const MostLapsesAtAWrite = 256

// lapseCount bounds the reports of one barrier or write. It counts none for holds that were dropped, which another replica may have swept.
type lapseCount struct {
	left int
	// last is the ending that was looked at last, since two holds may share one.
	last Ending
}

// noteLapsesAt reports the holds with that ending whose counters have them until then, and have not passed it. ownerOf may return nil.
func (s *Store) noteLapsesAt(at Ending, count *lapseCount, ownerOf func(holdName []byte) *record.Value) {
	if at == count.last {
		return
	}
	count.last = at
	s.visitHoldsAt(at, func(both []byte, h record.Hold) {
		if key, name := record.SplitHoldName(both); s.Serves(key) {
			if v := ownerOf(both); v != nil && v.Owns(h, v.Last) && v.Deadline() > h.Deadline {
				s.Feed.Note(&events.Event{Kind: events.Lapsed, Time: h.Deadline, Key: key, Hold: name, Amount: h.Amount})
				count.left--
			}
		}
	})
}

// NoteLapsesThrough is for a barrier.
func (s *Store) NoteLapsesThrough(clock command.Time) {
	count := lapseCount{left: events.MostAtABarrier + 1}
	var owner record.Value
	for at := range s.fetched(s.dueThrough(clock)) {
		if count.left <= 0 {
			break
		}
		s.noteLapsesAt(at, &count, func(name []byte) *record.Value { owner = s.Owner(name); return &owner })
	}
	count.last = Ending{}
	horizon := clock
	if !s.Rules.HasEventsOfFormat8 {
		horizon = max(clock, s.Feed.Horizon())
	}
	for at := range s.fetched(dueEndings{}.with(s.JointHolds.cursor(0, horizon))) {
		if count.left <= 0 {
			break
		}
		s.noteJointLapsesAt(at, clock, &count)
	}
	if count.left <= 0 {
		s.Feed.LoseAny()
	}
}

// relistJointHold is for a name whose record is being replaced.
func (s *Store) relistJointHold(name *table.Key, old, next jointSummary) {
	if s.Feed == nil {
		return
	}
	if old.pins {
		s.JointHolds.remove(Ending{old.end, uint64(name.Position())})
	}
	if next.pins {
		s.JointHolds.add(Ending{next.end, uint64(name.Position())})
	}
}

func (s *Store) noteJointLapsesAt(at Ending, clock command.Time, count *lapseCount) {
	if at == count.last {
		return
	}
	count.last = at
	s.EndingsLookedAt++
	s.Table.VisitAt(at.position(), record.SpaceOnce, func(name, b []byte) {
		if record := record.DecodeRemembered(b); record.End() == at.time {
			count.left -= s.noteLapsedBudgets(name, record, clock)
		}
	})
}

// NoteJointLapse reports each budget of a hold that has lapsed between the agreed clock and now.
func (s *Store) NoteJointLapse(name []byte, record record.Remembered, now command.Time) {
	if record.End() <= now {
		s.noteLapsedBudgets(name, record, now)
	}
}

// noteLapsedBudgets reports those for which the hold has ended, by now or by their own times, and returns how many.
func (s *Store) noteLapsedBudgets(name []byte, record record.Remembered, now command.Time) (noted int) {
	if record.End() <= s.Clock || !s.HasFeed() {
		return 0
	}
	for b := range record.OpenBudgets {
		if key := s.keyOfLapse(b); key != nil && s.Serves(key) && (record.End() <= now || record.End() <= s.TimeOfKey(key)) {
			s.Feed.NoteJointLapse(&events.Event{Kind: events.Lapsed, Time: record.End(), Key: key, Hold: name, Amount: b.Held() + b.Advanced()})
			noted++
		}
	}
	return noted
}

// NoteLapsesOf is for a write, before it brings the counter up to its time.
func (s *Store) NoteLapsesOf(key []byte, v record.Value, now command.Time) {
	count := lapseCount{left: MostLapsesAtAWrite}
	ownerOf := func(name []byte) *record.Value {
		if other, _ := record.SplitHoldName(name); !bytes.Equal(other, key) {
			return nil
		}
		return &v
	}
	s.visitEndingsOf(key, &v.Holds, s.OpenHolds.ownOf(key, v.Holds.Generation), min(now, v.Deadline()-1), func(at Ending, found bool) bool {
		if left := count.left; found {
			if s.noteLapsesAt(at, &count, ownerOf); count.left < left {
				s.unlistDisowned(at)
			}
		} else if at.ownerBits() != ownerBits(key) {
			s.EndingsLookedAt++
		}
		return count.left > 0
	})
	if count.left <= 0 {
		s.Feed.Lose(key)
	}
}
