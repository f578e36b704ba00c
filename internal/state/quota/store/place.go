package store

import (
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// place is what the machine knows of its group's slots.
//
// A command may be proposed before a slot leaves, and chosen after. A copy of it may have run
// before that. So the machine looks at the session first, then at the slots, and only then at the keys.
type place struct {
	Ownership *slot.Ownership
	// Judges is false for a cluster that runs any command. Otherwise refusal is that of the job in hand, or nil.
	Judges  bool
	Refusal command.Reply
	Kept    entry.KeptSlots
	// SheddingLaps is how far the sweeper has to go until it has freed all that is not kept.
	SheddingLaps float64
	lanesShed    bool // the same goes for one of them
	steps        int

	DraftedForgets atomic.Uint64
}

// hurries lets the sweeper of a busy machine shed for a few steps in a row. That visits about 400,000 records a second.
func (p *place) hurries() bool {
	const stepsInARow = 4
	p.steps++
	return p.Sheds() && p.steps%stepsInARow != 0
}

func (p *place) Sheds() bool { return p.SheddingLaps > 0 || p.lanesShed }

// Keep says which slots' records stay from now on, and has the sweeper free the others.
func (s *Store) Keep(encoded string) {
	s.Place.Kept = entry.ParseKept(encoded)
	s.Lanes.Tell()
	if encoded == slot.KeepsAll {
		return
	}
	for each := range s.Lanes.AndWhole {
		if each == s || s.Lanes.used {
			each.Place.SheddingLaps = 1
			each.SweepMap.Doubt()
		}
	}
	s.Place.lanesShed = s.Lanes.used
}

// Serves reports whether a key is this group's.
func (p *place) Serves(key []byte) bool {
	return !p.Judges || p.Ownership.Owns(p.Ownership.OfKey(key))
}

// shows reports whether a listing has a record.
func (p *place) shows(space table.Space, name []byte) bool {
	key, has := entry.KeyOfRecord(space, name)
	return !has || p.Serves(key)
}
