package entry

import (
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Moment is all that an entry's meaning depends on, besides other entries.
type Moment struct {
	// Clock is the agreed clock, and Era counts the barriers.
	Clock command.Time
	Era   uint64
	// Idle is how much of the clock does not count for the ends of accounts' records. It is zero before format 11.
	Idle command.Time
	// Kept is slot.Ownership's: unless it is empty, the keys of other slots are gone.
	Kept string
}

// Filter brings entries to a later moment: it drops those that have ended by
// then, and puts the rest in the one form that they have there. It needs no
// machine, and is for one goroutine.
type Filter struct {
	at           Moment
	kept         KeptSlots
	keepRemovals bool
	// owners is nil unless the filter sees every chunk, in order.
	owners    *Owners
	entry     Entry
	scratch   []byte
	malformed int
}

// Malformed counts the entries that Append could not decode.
func (s *Filter) Malformed() int { return s.malformed }

// Fork returns the same Filter for another goroutine. Owners and dependents must not be filtered at the same time.
func (s *Filter) Fork() *Filter {
	fork := *s
	fork.entry, fork.scratch, fork.malformed = Entry{}, nil, 0
	return &fork
}

// FilterForChanges is for entries that will be laid over older ones. What has
// ended becomes a removal, so that the older entry does not show through.
func FilterForChanges(at Moment) *Filter {
	return &Filter{at: at, kept: ParseKept(at.Kept), keepRemovals: true}
}

// FilterForChunks is for chunks of a state, in any order. It cannot tell that a
// hold's key or an outcome's session is done with it; Load can.
func FilterForChunks(at Moment) *Filter { return &Filter{at: at, kept: ParseKept(at.Kept)} }

// FilterForState is for all chunks of a state, in order. What passes is canonical:
// the same set of entries on every replica, whatever files it came from.
func FilterForState(at Moment) *Filter {
	return NewOwners().Filter(at, 0)
}

// Owners is what the first half of the chunks says about the second. The chunks may
// stand at different moments, as those of a state that is being fetched do.
type Owners struct {
	// first is the earliest moment of any Filter, and mixed means that there was another cut. Two cuts may share a moment.
	first        Moment
	lastCut      uint64
	begun, mixed bool
	// adding is held to add an owner.
	adding sync.Mutex
	// holdSets has a hash of each counter that has holds, with its generation, and of each head with each of its slots.
	holdSets []uint64
	sorted   sync.Once
	floors   map[command.SessionID]uint64
}

// The most memory that a Filter takes for each owner.
const FilterBytesPerHoldSet, FilterBytesPerSession = 16, 48

// NewOwners returns Owners that have seen nothing.
func NewOwners() *Owners { return &Owners{floors: map[command.SessionID]uint64{}} }

// Filter is for the next chunks. Filters must see all of the first half before any
// of the second, and no chunk of the second may be older than any of the first.
func (o *Owners) Filter(at Moment, cut uint64) *Filter {
	o.mixed = o.mixed || o.begun && cut != o.lastCut
	o.lastCut = cut
	if !o.begun || at.Era < o.first.Era {
		o.first, o.begun = at, true
	}
	return &Filter{at: at, kept: ParseKept(at.Kept), owners: o}
}

// owns also spares a set of holds that may have been opened after its key was seen.
// A set's generation is later than the agreed clock at which it opens.
func (s *Filter) owns(hold *Entry) bool {
	o := s.owners
	if o.mixed && hold.Generation > uint64(o.first.Clock) {
		return true
	}
	return o.has(s.holdSetOf(hold))
}

// lists is owns for a page, which is written later than the agreed clock too.
func (s *Filter) lists(page *Entry) bool {
	o := s.owners
	return o.mixed && page.Time > o.first.Clock || o.has(s.listingOf(page.Key, collection.Slot(page.Number)))
}

func (s *Filter) listingOf(key []byte, slot collection.Slot) uint64 {
	return s.holdSetOf(&Entry{Key: key, Generation: record.NoGeneration | uint64(slot)})
}

func (o *Owners) has(hash uint64) bool {
	o.sorted.Do(func() { slices.Sort(o.holdSets) })
	_, found := slices.BinarySearch(o.holdSets, hash)
	return found
}

func (s *Filter) notePages(head *Entry) {
	o := s.owners
	o.adding.Lock()
	defer o.adding.Unlock()
	for slot := range head.Slots {
		o.holdSets = append(o.holdSets, s.listingOf(head.Key, slot))
	}
}

// holdSetOf is keyed, or a client could make a set that it has dropped pass for one that is open.
// Only the replicas whose files still had its holds would keep them, and so their digests would differ.
func (s *Filter) holdSetOf(e *Entry) uint64 {
	s.scratch = append(record.Le.AppendUint64(s.scratch[:0], e.Generation), e.Key...)
	return keyed.Local(s.scratch)
}

// Append appends what is left of an entry. One that it cannot decode stays as it is, so that
// nothing is lost, and whoever reads the result gets ErrMalformed. Malformed says so sooner.
func (s *Filter) Append(dst, name, value []byte) []byte {
	switch {
	case len(value) == 0, s.kept.Lacks(table.Space(name[0]), name[1:]):
	case table.Space(name[0]) == record.SpaceKeys && s.unchanged(value):
		return append(append(command.AppendBytes(dst, name), byte(len(value))), value...)
	case table.Space(name[0]) == record.SpaceKeys && s.losesOnlyItsTime(value):
		return append(append(command.AppendBytes(dst, name), byte(len(value)-timeBytes), value[0]&^record.TagTime), value[1+timeBytes:]...)
	case table.Space(name[0]) == record.SpaceAccounts && s.accountLasts(value):
		return command.AppendBytes(command.AppendBytes(dst, name), value)
	case !s.entry.Decode(name, value):
		s.malformed++
		return command.AppendBytes(command.AppendBytes(dst, name), value)
	case s.keeps(&s.entry):
		if space := table.Space(name[0]); space == record.SpaceHolds || space == record.SpaceOnce { // no moment changes these
			return command.AppendBytes(command.AppendBytes(dst, name), value)
		}
		return s.entry.Append(dst)
	}
	if s.keepRemovals {
		dst = append(command.AppendBytes(dst, name), 0)
	}
	return dst
}

// unchanged is a short cut for the commonest values of keys.
func (s *Filter) unchanged(value []byte) bool { return s.lasts(record.Kind(value[0]), value[1:]) }

const timeBytes = 8

// losesOnlyItsTime is the same short cut for a value that has just been written.
func (s *Filter) losesOnlyItsTime(value []byte) bool {
	if value[0]&record.TagTime == 0 || len(value) <= 1+timeBytes {
		return false
	}
	word := record.Le.Uint64(value[1:])
	return word&timeMarked == 0 && command.Time(word) <= s.at.Clock && s.lasts(record.Kind(value[0]&^record.TagTime), value[1+timeBytes:])
}

// lasts takes a tag that may be no more than a kind, and what follows the time.
func (s *Filter) lasts(kind record.Kind, rest []byte) bool {
	return kind == record.KindCounter ||
		(kind == record.KindBucket || kind == record.KindWindow) && len(rest) >= timeBytes && command.Time(record.Le.Uint64(rest)) > s.at.Clock
}

// keeps brings the entry to the filter's moment, and reports whether it still exists there.
func (s *Filter) keeps(e *Entry) bool {
	if !e.bringTo(s.at) {
		return false
	}
	switch o := s.owners; {
	case o == nil:
	case e.Kind == record.KindCounter && e.Generation != 0:
		o.adding.Lock()
		o.holdSets = append(o.holdSets, s.holdSetOf(e))
		o.adding.Unlock()
	case e.Kind == record.KindSession:
		o.adding.Lock()
		o.floors[e.Session] = e.Floor
		o.adding.Unlock()
	case e.Kind == record.KindPaged:
		s.notePages(e)
	case e.Kind == record.KindPage:
		return s.lists(e)
	case e.Kind == record.KindHold:
		return s.owns(e)
	case e.Kind == record.KindOutcome:
		floor, open := o.floors[e.Session]
		return e.Number > floor && (open || o.mixed)
	}
	return true
}

func (e *Entry) bringTo(at Moment) (exists bool) {
	switch e.Kind {
	case record.KindEvents:
		return !events.Passing(e.Key) || e.Era == at.Era
	case record.KindOutcome, record.KindPage:
		return true
	case record.KindSession:
		if e.Era != at.Era { // a barrier has passed since its last command
			e.Floor = e.Number
		}
		fallthrough
	case record.KindHold, record.KindTombstone:
		return e.Deadline > at.Clock
	case record.KindClaims:
		return e.Deadline > at.Clock
	case record.KindAccount:
		return e.Deadline > at.Clock-at.Idle
	case record.KindOnce:
		return record.IdKept(e.Deadline, at.Clock)
	}
	if e.Kind == record.KindCounter && e.Deadline <= at.Clock { // all its holds have lapsed
		e.Generation, e.Borrowed, e.Deadline = 0, false, 0
	}
	v := e.KeyValue()
	if v.Deadline() <= at.Clock {
		return false
	}
	if e.Time <= at.Clock && !v.RemembersTime() {
		e.Time = 0
	}
	return true
}

// Acknowledged tells which of some Changes are outcomes that no client can ask
// for any more. They need not be saved.
type Acknowledged struct {
	at     Moment
	floors map[command.SessionID]uint64
	// Commands come in runs from one client.
	recent      command.SessionID
	recentFloor uint64
}

// NewAcknowledged is for the Changes that were taken at a moment.
func NewAcknowledged(at Moment) *Acknowledged {
	return &Acknowledged{at: at, floors: map[command.SessionID]uint64{}}
}

// Note must see the changes in order. Sessions come before all outcomes.
func (a *Acknowledged) Note(name, value []byte) {
	if table.Space(name[0]) == record.SpaceSessions {
		var e Entry
		e.Decode(name, value)
		e.bringTo(a.at)
		a.floors[e.Session] = e.Floor
	}
}

// Has reports whether the named entry is such an outcome.
func (a *Acknowledged) Has(name []byte) bool {
	if table.Space(name[0]) != record.SpaceOutcomes {
		return false
	}
	if id := command.SessionID(name[1:]); id != a.recent {
		a.recent, a.recentFloor = id, a.floors[id]
	}
	return record.Le.Uint64(name[1+len(command.SessionID{}):]) <= a.recentFloor
}
