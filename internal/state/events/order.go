package events

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// What keeps a key's events in order where their times alone do not.

// place breaks a tie of times. A budget that had something left when it refused had not run out yet.
func (e *Event) place() int {
	switch {
	case e.Kind == Lapsed:
		return 0
	case e.Kind == Refused && e.Left > 0:
		return 1
	}
	return 2
}

// all yields the events of budgets. Each is valid only during the call.
func (w *waiting) all(yield func(*Event) bool) {
	var e Event
	for _, list := range w.lanes[:lanesOfTopic] {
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
	for i := range lanesOfTopic {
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
