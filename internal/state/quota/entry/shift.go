package entry

import (
	"bytes"
	"fmt"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Shift moves a saved state to another time, for a restore. A state has two sorts of time:
//
//   - Most are moments of the cluster's own time, as are the generations and versions that are made
//     from those. They move, so whatever had a minute to live still has.
//   - The periods of books and the ends of windows are dates in a calendar. They stay. Only a window that
//     would then last longer than its period ends sooner: see record/rewound.go.
//
// Every kind of entry and of record has its case here. One that lacks it is an error.
type Shift struct {
	// By is whole milliseconds, and positive to move forward.
	By command.Time
	// Clock is the state's agreed clock before the move. LastWrite is the latest of that and every entry's Time.
	Clock, LastWrite command.Time
	// KeepsVersions is for a group. Other groups have copies of its plans, and their times may be moved otherwise or not at all.
	KeepsVersions bool
	// GainsLead is for such a group if it is rewound, from format 11 on. See lead.go.
	GainsLead bool
}

// Apply moves an entry, and reports whether it is still part of the state. It leaves alone the bytes that the entry pointed to.
func (s Shift) Apply(e *Entry) (kept bool, err error) {
	e.Time, e.Since = s.moved(e.Time), s.moved(e.Since)
	switch e.Kind {
	case record.KindSession, record.KindOutcome, record.KindClaims:
		return false, nil // a session's name has its date of birth, and claims are made again
	case record.KindNothing, record.KindSliding, record.KindTombstone:
		e.Deadline = s.moved(e.Deadline)
	case record.KindCounter, record.KindHold:
		e.Deadline, e.ExpiresMs, e.Generation = s.moved(e.Deadline), s.movedExpiry(e.ExpiresMs), s.movedGeneration(e.Generation)
		e.DebtMarks.ParkedMs = s.movedExpiry(e.DebtMarks.ParkedMs)
	case record.KindBucket:
		e.Deadline = s.moved(e.Deadline)
		if e.Marked { // Amount is then its version
			e.Amount = int64(s.moved(command.Time(e.Amount)))
		}
	case record.KindWindow:
		now := max(s.Clock+s.By, e.Time)
		e.Deadline = s.movedWindowEnd(e.Deadline, now)
		return e.Deadline > now, nil
	case record.KindString, record.KindHash, record.KindList, record.KindSortedSet, record.KindSet, record.KindPaged, record.KindPage:
		e.ExpiresMs = s.movedExpiry(e.ExpiresMs)
	case record.KindEvents:
		e.Data, err = events.MoveTimes(e.Key, e.Data, s.moved)
	case record.KindAccount:
		e.Data = account.Shifted(e.Key, e.Data, int64(s.Clock/command.Millisecond), int64(s.By/command.Millisecond))
	case record.KindOnce:
		err = s.applyToID(e)
	default:
		err = fmt.Errorf("cannot move the times of an entry of kind %d", e.Kind)
	}
	return err == nil, err
}

// applyToID is for all that is stored among the ids.
func (s Shift) applyToID(e *Entry) error {
	switch recordType := command.Type(e.Reply[0]); recordType {
	case command.TypeStatus, command.TypeNil, command.TypeInt, command.TypeBulk, command.TypeArray, command.TypeError, command.TypeAgain,
		command.TypeNeedsRunner, command.TypeNilArray, command.TypeDouble, command.TypeMap, command.TypePairs:
		e.Deadline = s.moved(e.Deadline) // a repeat gets the very same reply
	case command.TypePlan:
		// It never ends. A lone cluster's version comes back, so that it follows the time again by a first split.
		if s.By < 0 && !s.KeepsVersions {
			e.Fingerprint = min(e.Fingerprint, uint64(s.moved(s.LastWrite)))
		}
	case command.TypeBooks:
		e.Deadline = max(e.Deadline, s.moved(e.Deadline)) // they must outlast both their periods and their holds
	case command.TypeDraws:
		e.Reply = bytes.Clone(e.Reply)
		s.moveDraws(e.Remembered())
		e.Deadline = s.moved(e.Deadline)
	default:
		return fmt.Errorf("cannot move the times of a record of type %d", recordType)
	}
	return nil
}

// moveDraws changes an open hold's record in place, before its deadline moves.
func (s Shift) moveDraws(record record.Remembered) {
	for b := range record.HeldBudgets {
		d := b.Draw()
		d.Generation = s.movedGeneration(d.Generation)
		b.Set(d)
	}
	if !record.IsOfFormat8() {
		return
	}
	// A limit's time is stored as a distance from the hold's end, and so moves with that. That is wrong
	// only where format 8 has the end of an open window, and no other draw has a time that is still to come.
	for l := range record.LimitDraws {
		if at := l.At(record.End()); at > s.LastWrite {
			l.SetAt(s.movedWindowEnd(at, s.LastWrite+s.By), s.moved(record.End()))
		}
	}
}

// moved keeps zero, which is no time, apart from all others.
func (s Shift) moved(t command.Time) command.Time {
	switch {
	case t == 0:
		return 0
	case s.By > 0:
		return t.Plus(s.By)
	}
	return max(t+s.By, 1)
}

func (s Shift) movedGeneration(generation uint64) uint64 {
	return uint64(s.moved(command.Time(generation)))
}

func (s Shift) movedExpiry(unixMs int64) int64 {
	if unixMs == 0 {
		return 0
	}
	return max(unixMs+min(int64(s.By/command.Millisecond), math.MaxInt64-unixMs), 1)
}

// movedWindowEnd is given the time after the move. An end that was put forward might
// lie in the next window, and the use would then count for all of that.
func (s Shift) movedWindowEnd(end, now command.Time) command.Time {
	if s.By >= 0 {
		return end
	}
	return record.MarkRewound(s.moved(end), now)
}
