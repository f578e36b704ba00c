package events

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// What keeps a key's events in order where their times alone do not.

// tie places a waiting event among those of its key and its time, lapses apart. It needs format 9.
type tie struct {
	// rank is how many of those that still wait came before it. So it does not depend on when others gave way.
	rank uint64
	// afterDrain means that blind adds had emptied the key, whose own event is made only at the barrier.
	afterDrain bool
}

// appendWaiting is Append with the tie, unless that is zero.
func (e *Event) appendWaiting(dst []byte) []byte {
	if dst = e.Append(dst); e.tie != (tie{}) {
		dst = binary.AppendUvarint(dst, e.rank<<1|uint64(bit(e.afterDrain)))
	}
	return dst
}

// readWaiting is the reverse, and is safe on any bytes.
func (e *Event) readWaiting(encoded []byte) (ok bool) {
	r := command.NewReader(encoded)
	if ok, e.tie = e.read(&r), (tie{}); !r.Done() {
		word := r.Uvarint()
		e.tie, ok = tie{word >> 1, word&1 != 0}, ok && word != 0
	}
	return ok && r.Done() && !r.Broken()
}

// tiesWith yields the waiting events that tie with one, each with the place of its encoding.
func (w *waiting) tiesWith(e *Event) iter.Seq2[*[]byte, Event] {
	return func(yield func(*[]byte, Event) bool) {
		var other Event
		first, marked := append(command.AppendBytes(nil, e.Key), byte(Lapsed+1)), e.markedLane()
		for lane := marked; lane < allLanes && e.Kind != Lapsed; lane += markedLanes {
			list := w.lanes[lane]
			at, _ := slices.BinarySearchFunc(list, first, bytes.Compare)
			for ; at < len(list) && other.readWaiting(list[at]) && bytes.Equal(other.Key, e.Key); at++ {
				if other.Time == e.Time && !yield(&list[at], other) {
					return
				}
			}
		}
	}
}

// rankFor puts an event last. That of a drain goes before those which have found the key drained.
func (w *waiting) rankFor(e *Event, isDrain bool) (rank uint64) {
	var count uint64
	rank = math.MaxUint64
	for _, other := range w.tiesWith(e) {
		if count++; isDrain && other.afterDrain {
			rank = min(rank, other.rank)
		}
	}
	return min(rank, count)
}

// moveRanks makes or closes the gap for an event that is not among those that wait.
func (w *waiting) moveRanks(e *Event, by int) {
	for encoded, other := range w.tiesWith(e) {
		if other.rank > e.rank || other.rank == e.rank && by > 0 {
			other.rank += uint64(by)
			*encoded = other.appendWaiting(nil)
		}
	}
}

// place breaks a tie of times.
func (e *Event) place() int {
	if e.Kind == Lapsed {
		return 0
	}
	return 1 + int(e.rank)
}

// all yields the events of budgets. Each is valid only during the call.
func (w *waiting) all(yield func(*Event) bool) {
	var e Event
	for _, list := range slices.Concat(w.lanes[:lanesOfSection], w.lanes[markedLanes:]) {
		for _, encoded := range list {
			r := command.NewReader(encoded)
			e.read(&r)
			if !yield(&e) {
				return
			}
		}
	}
}

// refusedWhenEmpty has the time of each waiting refusal by a budget that had nothing left.
func (w *waiting) refusedWhenEmpty() map[string]command.Time {
	times := map[string]command.Time{}
	for e := range w.all {
		if e.Kind == Refused && e.Left <= 0 {
			times[string(e.Key)] = e.Time
		}
	}
	return times
}

// Horizon is the time of the latest event of a budget that waits for the next barrier. It may be beyond that barrier's own.
func (f *Feed) Horizon() (latest command.Time) {
	for e := range f.waiting.all {
		latest = max(latest, e.Time)
	}
	for _, d := range f.drained {
		latest = max(latest, d.time)
	}
	return latest
}

// listEarlyLapses finds the lapses in the feed that the agreed clock has not reached.
func (f *Feed) listEarlyLapses(clock command.Time) {
	f.earlyLapses = map[string]bool{}
	for i := range lanesOfSection {
		l := &f.lanes[i]
		for _, p := range l.pages[l.stale:] {
			if p.newest <= clock {
				continue
			}
			for _, e := range p.all {
				if e.Kind == Lapsed && e.Time > clock {
					f.earlyLapses[string(e.Append(nil))] = true
				}
			}
		}
	}
}

// NoteJointLapse is Note for a lapse that a barrier may have taken before the agreed clock got there.
func (f *Feed) NoteJointLapse(e *Event) {
	if f.InFormat8 || len(f.earlyLapses) == 0 || !f.earlyLapses[string(e.Append(nil))] {
		f.Note(e)
	}
}
