package history

import (
	"hash/maphash"
	"slices"
	"time"
)

// Many orders leave states that differ only in when an id or a hold ends, since any of several requests may have made it.
// Most such differences can change no later reply. The search must not count them, or their combinations multiply.

// An observer is a request that can tell whether an entry has ended.
type observer struct {
	id int // of the request, or of the backup that it read
	at span
}

// outlook is all that the requests which are not yet placed can learn of an entry's end.
type outlook struct {
	observers, tooEarly, tooLate int
}

// future is a hash that two states share only if the same orders of the remaining requests follow from both.
func (s *search) future(now state) (sum uint64) {
	type seen struct {
		name string
		entry
		outlook
	}
	for name, e := range now {
		var o outlook
		if e.kind == "id" || e.kind == "hold" || e.kind == "settled hold" { // a key shows its end to PTTL
			o, e.end = s.outlookOn(name, e), span{}
		}
		if leavesNoTrace := e.kind == "id" || e.kind == "settled hold"; !leavesNoTrace || o.tooLate < o.observers {
			sum ^= maphash.Comparable(hashSeed, seen{name, e, o})
		}
	}
	return sum
}

func (s *search) outlookOn(name string, e entry) (o outlook) {
	for _, r := range s.observersOf(name, e) {
		if s.placed[r.id] {
			continue
		}
		if o.observers++; e.end.from > r.at.to {
			o.tooEarly++
		} else if e.end.to < r.at.from {
			o.tooLate++
		}
	}
	return o
}

func (s *search) observersOf(name string, e entry) []observer {
	key := [2]string{name, e.kind}
	found, known := s.observers[key]
	if known {
		return found
	}
	for _, whole := range slices.Concat(s.must, s.may) {
		for _, r := range append([]*Request{whole}, whole.Restored...) {
			if r.canTell(name, e) {
				found = append(found, observer{whole.ID, r.moment(s.tolerance)})
			}
		}
	}
	s.observers[key] = found
	return found
}

// moment is when a request can have run, by the cluster's time.
func (r *Request) moment(tolerance time.Duration) span {
	if r.Outcome != Answered {
		return span{r.Sent - tolerance, never}
	}
	return span{r.Sent - tolerance, r.Done + tolerance}
}
