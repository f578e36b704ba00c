package store

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// descents go down many trees of deadlines together, a level at a time, so that their misses of the cache overlap.
type descents struct {
	Open  []descent
	burst prefetch.Burst
}

type descent struct {
	at     record.NodeID
	toward command.Time
}

// ExpectHolds brings in the nodes that the commands of the plan are likely to pass, once their records have been fetched.
func (s *Store) ExpectHolds() {
	if s.Descents.Open = s.Descents.Open[:0]; s.Deadlines.Nodes == 0 {
		return
	}
	jointEnd := command.Never
	for i := range s.Lookahead.Parts {
		switch op := &s.Lookahead.Parts[i].Op; {
		case op.Kind.IsJoint():
			if jointEnd = command.Never; op.Kind == command.KindClose {
				jointEnd = record.DecodeRemembered(s.Table.Get(s.KeyOf(&s.Lookahead.Parts[i-1].Op))).End()
			}
		case op.Kind == command.KindDebit && op.Flags.Any(command.FlagHeld|command.FlagActual):
			s.descend(op, jointEnd)
		case op.Kind == command.KindReserve:
			s.descend(op, command.Never)
			s.expectToNoteEnd(s.HoldKeyOf(op))
		case op.Kind == command.KindSettle:
			if b := s.Table.Get(s.HoldKeyOf(op)); b != nil {
				s.descend(op, record.DecodeHold(b).Deadline)
			}
		}
	}
	s.Table.FetchExpected()
	s.Descents.burst.Fetch()
}

func (s *Store) descend(op *command.Op, toward command.Time) {
	var v record.Value
	key := s.KeyOf(op)
	if v.Decode(s.Table.Get(key)); v.Holds.Root != 0 {
		s.Descents.Open = append(s.Descents.Open, descent{v.Holds.Root, toward})
		s.Descents.burst.Add(uintptr(unsafe.Pointer(s.Deadlines.Unchecked(v.Holds.Root))))
	}
	if v.Holds.Soonest == v.Holds.Latest { // its first hold may come, or its last one go
		s.Table.ExpectResize(key)
		s.expectToNoteEnd(key)
	}
}

func (s *Store) expectToNoteEnd(key *table.Key) {
	s.Descents.burst.Add(uintptr(unsafe.Pointer(s.quietUntil(key.Position()))))
}

// Step goes down one level, and asks for the next. Commands run between the steps, while that arrives.
// So the trees may have changed, and it checks no node.
func (d *descents) Step(pool *NodePool) {
	left := d.Open[:0]
	for _, each := range d.Open {
		if !pool.has(each.at) {
			continue
		}
		if each.at = pool.Unchecked(each.at).toward(each.toward); pool.has(each.at) {
			left = append(left, each)
			d.burst.Add(uintptr(unsafe.Pointer(pool.Unchecked(each.at))))
		}
	}
	d.Open = left
	d.burst.Fetch()
}

// fetchedThrough yields the endings up to a time, once their records and those of their counters have been brought in.
func (s *Store) fetchedThrough(list *Endings, last command.Time) iter.Seq[Ending] {
	return func(yield func(Ending) bool) {
		var keys []table.Key
		for block := range list.blocksThrough(last) {
			keys = slices.Grow(keys, len(block))
			s.fetchEndings(block, keys[:len(block)])
			for _, each := range block {
				if !yield(each) {
					return
				}
			}
		}
	}
}

func (s *Store) fetchEndings(block []Ending, keys []table.Key) {
	for i, each := range block {
		s.Table.ExpectAt(&keys[i], each.position())
	}
	s.Table.FetchExpected()
	for i, each := range block {
		s.Table.VisitAt(each.position(), record.SpaceHolds, func(name, _ []byte) {
			counter, _ := record.SplitHoldName(name)
			s.Table.Hash(&keys[i], record.SpaceKeys, counter)
			s.Table.Expect(&keys[i])
		})
	}
	s.Table.FetchExpected()
}
