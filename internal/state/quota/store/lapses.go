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

// In an ending, a few bits of a hash of the hold's key lie above the position of its record.
const positionBits = 44

func (e Ending) position() table.Position { return table.Position(e.place % (1 << positionBits)) }

// ownerBits only spares a write some looks at other keys' holds that end in the same nanosecond. So a few words of the key will do.
func ownerBits(key []byte) uint64 {
	const odd = 0x9e3779b97f4a7c15
	var mixed uint64
	if last := len(key) - 8; last >= 0 {
		mixed = (record.Le.Uint64(key)*odd+record.Le.Uint64(key[last/2:]))*odd + record.Le.Uint64(key[last:])
	} else {
		mixed = record.Uint56(key)
	}
	return mixed * odd >> positionBits << positionBits
}

func endingOf(held *table.Key, h record.Hold) Ending {
	key, _ := record.SplitHoldName(held.Name)
	return Ending{h.Deadline, ownerBits(key) | uint64(held.Position())}
}

// listHold is for a hold's record that is about to be stored.
func (s *Store) listHold(record *table.Key, h record.Hold) {
	if s.unlistHold(record); s.Feed != nil && !h.IsTombstone() {
		s.OpenHolds.add(endingOf(record, h))
	}
}

// unlistHold is for one that is about to be replaced or deleted, if it exists.
func (s *Store) unlistHold(held *table.Key) {
	if s.Feed == nil {
		return
	}
	if b := s.Table.Get(held); b != nil {
		if h := record.DecodeHold(b); !h.IsTombstone() && h.Deadline > s.Clock {
			s.OpenHolds.remove(endingOf(held, h))
		}
	}
}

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
	s.Table.VisitAt(at.position(), record.SpaceHolds, func(both, b []byte) {
		key, name := record.SplitHoldName(both)
		if h := record.DecodeHold(b); h.Deadline == at.time && ownerBits(key)>>positionBits == at.place>>positionBits && s.Serves(key) {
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
	for at := range s.fetchedThrough(&s.OpenHolds, clock) {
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
	for at := range s.fetchedThrough(&s.JointHolds, horizon) {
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
func (s *Store) relistJointHold(name *table.Key, old, next record.Remembered) {
	if s.Feed == nil {
		return
	}
	if old.Pins(s.Clock) {
		s.JointHolds.remove(Ending{old.End(), uint64(name.Position())})
	}
	if next.Pins(s.Clock) {
		s.JointHolds.add(Ending{next.End(), uint64(name.Position())})
	}
}

func (s *Store) noteJointLapsesAt(at Ending, clock command.Time, count *lapseCount) {
	if at == count.last {
		return
	}
	count.last = at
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
	if !s.OpenHolds.anyBetween(v.Holds.Soonest, now) {
		return // only joint holds have lapsed, if any
	}
	count, own := lapseCount{left: MostLapsesAtAWrite}, ownerBits(key)
	ownerOf := func(name []byte) *record.Value {
		if other, _ := record.SplitHoldName(name); !bytes.Equal(other, key) {
			return nil
		}
		return &v
	}
	for n := range s.Deadlines.After(v.Holds.Tree, s.Clock) {
		if n.Latest > now || n.Latest >= v.Deadline() {
			return
		}
		for at := range s.OpenHolds.From(Ending{n.Latest, own}) {
			if at.time != n.Latest || at.place>>positionBits != own>>positionBits {
				break
			}
			if s.noteLapsesAt(at, &count, ownerOf); count.left <= 0 {
				s.Feed.Lose(key)
				return
			}
		}
	}
}
