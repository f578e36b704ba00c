package events

import (
	"bytes"
	"errors"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The places in a feed that have names. Any other is the number of the next event to read.
const (
	Oldest uint64 = 0
	Newest uint64 = math.MaxUint64
)

// mostExamined limits one Read to some tens of microseconds, since commands wait meanwhile.
const mostExamined = 1024

// The errors of Read.
var (
	ErrBehind  = errors.New("this replica is behind the one that gave the cursor")
	ErrDamaged = errors.New("a page of events")
)

// Filter says which events are wanted.
type Filter struct {
	// Prefix applies in every database.
	Prefix []byte
	Topic  Topic
}

func (w Filter) lanes() laneSet {
	if lane, known := budgetLane(w.Prefix); known {
		return lanesOf[w.Topic] & (1<<lane | 1<<(lanesOfSection+lane))
	}
	return lanesOf[w.Topic]
}

// Reading goes through one feed, in as many calls of Read as it takes.
type Reading struct {
	Filter
	// Count is how many events are wanted.
	Count int
	// Place is where to go on.
	Place Place

	Events []Numbered
	// Dropped means that a wanted event from the first place on may be missing. More means that the end has not been reached.
	Dropped, More bool
}

// Numbered is an event with its place, which no other has.
type Numbered struct {
	Event
	ID Place
}

// Done reports whether there is no use in another Read.
func (r *Reading) Done() bool { return !r.More || len(r.Events) >= r.Count }

// Read goes on with a reading. Its events point into the feed, and stay as they are.
func (f *Feed) Read(r *Reading) error {
	from, wanted := max(r.Place.Number, 1), r.lanes()
	if from == Newest {
		from = f.next
	} else if from > f.next {
		return ErrBehind
	}
	var ahead [][]page
	for i := range f.lanes {
		if l := &f.lanes[i]; wanted.has(i) {
			r.Dropped = r.Dropped || l.lostThrough >= from
			if pages := l.pages[l.find(from):]; len(pages) > 0 {
				ahead = append(ahead, pages)
			}
		}
	}
	r.Place.Number, r.More = from, true
	for examined := uint64(0); examined < mostExamined; {
		p := takeEarliest(ahead)
		if p == nil {
			r.Place.Number, r.More = f.next, false
			break
		}
		if p.sum() != p.check {
			return ErrDamaged
		}
		if examined += p.end - p.first; !r.take(p) {
			break
		}
	}
	return nil
}

func takeEarliest(lanes [][]page) (earliest *page) {
	var of *[]page
	for i, pages := range lanes {
		if len(pages) > 0 && (earliest == nil || pages[0].first < earliest.first) {
			earliest, of = &pages[0], &lanes[i]
		}
	}
	if earliest != nil {
		*of = (*of)[1:]
	}
	return earliest
}

// take stops before a wanted event for which the reading has no room.
func (r *Reading) take(p *page) (whole bool) {
	for number, e := range p.all {
		if _, name := command.SplitKey(e.Key); number < r.Place.Number || !bytes.HasPrefix(name, r.Prefix) {
			continue
		}
		if r.Place.Number = number; len(r.Events) >= r.Count {
			return false
		}
		r.Events = append(r.Events, Numbered{*e, r.Place})
	}
	r.Place.Number = p.end
	return true
}
