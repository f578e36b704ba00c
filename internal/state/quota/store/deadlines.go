package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// DeadlineTrees has the holds of all counters, and the advances on all keys.
type DeadlineTrees struct{ deadlines.Pool }

// Enter adds a hold to a set.
func (t *DeadlineTrees) Enter(s *record.HoldSet, h record.Hold) {
	if !s.Any() || h.Deadline < s.Soonest {
		s.Soonest = h.Deadline
	}
	t.Add(&s.Tree, h.Deadline, h.Amount)
}

// Leave takes an open hold out of its set, which ends with its last.
func (t *DeadlineTrees) Leave(s *record.HoldSet, h record.Hold) {
	if t.Remove(&s.Tree, h.Deadline, h.Amount); !s.Any() {
		*s = record.HoldSet{}
	}
}

// Review must follow any other change to a set's tree.
func (t *DeadlineTrees) Review(s *record.HoldSet) {
	if s.Soonest = t.Earliest(s.Tree); !s.Any() {
		*s = record.HoldSet{}
	}
}

// DecodeValue reads a key's record.
func (s *Store) DecodeValue(v *record.Value, b []byte) { v.Decode(b, &s.Deadlines.Pool) }

// boxFor returns the box of a value that is about to replace a record, which may be nil. It is zero unless the value has holds.
func (t *DeadlineTrees) boxFor(v *record.Value, old []byte) deadlines.Place {
	box := record.BoxOf(old)
	switch {
	case v.Holds.Generation == 0 && box != 0:
		t.FreeBox(box)
		return 0
	case v.Holds.Generation == 0:
		return 0
	case box == 0:
		box = t.NewBox()
	}
	t.FillBox(box, &v.Holds.Tree, v.Balance.Lo, v.Holds.Word(), v.Holds.Soonest)
	return box
}

// DeadlineBytes is what each deadline of a tree counts for. With what every hold pays for its counter's set, that covers nodes and boxes.
const DeadlineBytes = 64

const (
	setBytesOfHold = record.HoldSetBytes + entry.FilterBytesPerHoldSet

	// The prices of holds cover all that, and their endings, or this does not compile.
	_ = uint(DeadlineBytes + setBytesOfHold - deadlines.MostBytesEach)
	_ = uint(price.DeadlineMemoryBytes - (DeadlineBytes + EndingBytes))
	_ = uint(price.BudgetDrawMemoryBytes - (setBytesOfHold + DeadlineBytes + EndingBytes))
)

// UnpaidNodeBytes is what the trees count for beyond what the records of holds have paid. It grows evenly, though nodes come in leaps.
func (s *Store) UnpaidNodeBytes() int64 {
	u, draws := s.Deadlines.Usage(), s.Census.BudgetDraws
	taken := u.UsedBytes + u.WastedBytes + u.Boxes*entry.FilterBytesPerHoldSet
	paid := (s.Table.Usage(record.SpaceHolds).Records + draws) * setBytesOfHold
	return max(max(u.Leaves*DeadlineBytes, taken-paid)-draws*DeadlineBytes, 0)
}

// wastesNodes reports that moving nodes and boxes together would free enough to be worth a lap.
func (s *collector) wastesNodes() bool {
	u := s.store.Deadlines.Usage()
	return u.WastedBytes > max(u.UsedBytes/capacity.ShortestLap, s.store.Limits.Records.MemoryBytes/LittleOfALap)
}

// gather moves a counter's box down in the pool, and the nodes on the way to one of its holds.
func (s *Store) gather(key *table.Key, v *record.Value, deadline command.Time) {
	s.Deadlines.Gather(&v.Holds.Tree, deadline)
	b := s.Table.Get(key)
	tag, _ := v.TableLayout()
	v.Encode(b, tag, s.Deadlines.MoveDown(s.Deadlines.boxFor(v, b)))
	s.Table.Reseal(key)
}
