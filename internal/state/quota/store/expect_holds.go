package store

import (
	"iter"
	"unsafe"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// ExpectHolds brings in the boxes of the plan's counters, and the nodes that its commands are likely to pass, once their records have been fetched.
func (s *Store) ExpectHolds() {
	if s.Deadlines.Usage().Boxes == 0 {
		return
	}
	jointEnd := command.Never
	for i := range s.Lookahead.Parts {
		switch op := &s.Lookahead.Parts[i].Op; {
		case op.Kind.IsJoint():
			if jointEnd = command.Never; op.Kind == command.KindClose {
				jointEnd = record.DecodeRemembered(s.Table.Get(s.KeyOf(&s.Lookahead.Parts[i-1].Op))).End()
			} else {
				s.expectToNoteEnd(s.KeyOf(&s.Lookahead.Parts[i-1].Op))
			}
		case op.Kind == command.KindDebit && op.Flags.Any(command.FlagHeld|command.FlagActual):
			s.expectTree(op, jointEnd)
		case op.Kind == command.KindDebit:
			s.Deadlines.Expect(record.BoxOf(s.Table.Get(s.KeyOf(op))), 0)
		case op.Kind == command.KindReserve:
			s.expectTree(op, command.Never)
			s.expectToNoteEnd(s.HoldKeyOf(op))
		case op.Kind == command.KindSettle:
			if b := s.Table.Get(s.HoldKeyOf(op)); b != nil {
				s.expectTree(op, record.DecodeHold(b).Deadline)
			}
		}
	}
	s.burst.Fetch()
	s.Deadlines.FetchExpected()
}

func (s *Store) expectTree(op *command.Op, toward command.Time) {
	key := s.KeyOf(op)
	if box := record.BoxOf(s.Table.Get(key)); box != 0 {
		s.Deadlines.Expect(box, toward)
	} else {
		s.expectToNoteEnd(key)
	}
}

func (s *Store) expectToNoteEnd(key *table.Key) {
	s.burst.Add(uintptr(unsafe.Pointer(s.quietUntil(key.Position()))))
}

// fetched yields endings, once their records and those of their counters have been brought in.
func (s *Store) fetched(due dueEndings) iter.Seq[Ending] {
	return func(yield func(Ending) bool) {
		if len(due) == 0 {
			return
		}
		const together = 32
		for room, keys := make([]Ending, together), make([]table.Key, together); len(due) > 0; {
			some := due.take(room)
			s.fetchEndings(some, keys)
			for _, each := range some {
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
