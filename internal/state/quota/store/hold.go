package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func (s *Store) PutHold(key *table.Key, h record.Hold) {
	s.listHold(key, h)
	b := s.spaceToEncode(record.HoldBytes)
	h.Encode(b)
	s.Table.Put(key, b)
	if h.IsTombstone() { // an open hold seldom lives to its end
		s.expectEnd(key, h.Deadline)
	}
}

// WriteHold is PutHold for a command, whose changes a checkpoint must hear of.
func (s *Store) WriteHold(key *table.Key, h record.Hold) {
	s.PutHold(key, h)
	s.changedHold(key, h)
}

// HoldKey names a hold's record. The result is valid until the next call.
func (s *Store) HoldKey(key, name []byte) (k table.Key) {
	s.holdName = record.AppendHoldName(s.holdName[:0], key, name)
	s.Table.Hash(&k, record.SpaceHolds, s.holdName)
	return k
}

// Owner is the value of the key that a hold's record names.
func (s *Store) Owner(holdName []byte) record.Value {
	name, _ := record.SplitHoldName(holdName)
	return s.ValueOf(name)
}

func (s *Store) ValueOf(name []byte) (v record.Value) {
	var key table.Key
	s.Table.Hash(&key, record.SpaceKeys, name)
	v.Decode(s.Table.Get(&key))
	return v
}

func (s *Store) FindHold(key *table.Key, c *record.Cell) (h record.Hold, open bool) {
	b := s.Table.Get(key)
	if b == nil {
		return h, false
	}
	h = record.DecodeHold(b)
	return h, c.Owns(h, c.Now)
}

// CountOpenHolds counts those that have not ended by the command's time.
func (s *Store) CountOpenHolds(c *record.Cell) uint32 {
	return s.Deadlines.CountAfter(c.Holds.Root, c.Now)
}

func (s *Store) CloseHold(key *table.Key, now command.Time) {
	if s.Rules.forgetsSettledHolds {
		s.Remove(record.SpaceHolds, key)
	} else {
		s.WriteHold(key, record.Tombstone(now.Plus(record.TombstoneLife)))
	}
}

// LapseHolds gives back the holds that end by the given time.
func (s *Store) LapseHolds(c *record.Cell, at command.Time) {
	if at < c.Holds.Soonest {
		return
	}
	before := s.Deadlines.Count(c.Holds.Root)
	root, lapsed := s.Deadlines.cut(c.Holds.Root, at)
	if at > s.Clock {
		s.LoseHolds(before - s.Deadlines.Count(root))
	}
	c.Balance = c.Balance.Add(lapsed)
	s.Deadlines.Install(&c.Holds, root)
}

// LookAtHolds is LapseHolds for a read, which changes nothing outside the
// cell. It reports false if an amount comes back between the agreed clock and
// the read's time. Writes have already lapsed what ended by the key's own time.
func (s *Store) LookAtHolds(c *record.Cell) (steady bool) {
	if c.Now < c.Holds.Soonest {
		return true
	}
	lapsed := s.Deadlines.SumUpTo(c.Holds.Root, s.Clock)
	c.Balance = c.Balance.Add(lapsed)
	return s.Deadlines.SumUpTo(c.Holds.Root, c.Now) == lapsed
}

// MeetsEndOfHold reports whether any hold, even one of nothing, ends between the agreed clock and the command's time.
func (s *Store) MeetsEndOfHold(c *record.Cell) bool {
	for first := range s.Deadlines.After(c.Holds.Root, s.Clock) {
		return first.Deadline <= c.Now
	}
	return false
}

// Install gives a set another tree, which may be empty.
func (t *DeadlineTrees) Install(s *record.HoldSet, root record.NodeID) {
	if s.Root, s.Soonest, s.Latest = root, t.earliest(root), t.latest(root); root == 0 {
		*s = record.HoldSet{}
	}
}

// Enter adds a hold to a set.
func (t *DeadlineTrees) Enter(s *record.HoldSet, h record.Hold) {
	if s.Root == 0 || h.Deadline < s.Soonest {
		s.Soonest = h.Deadline
	}
	s.Root, s.Latest = t.Add(s.Root, h.Deadline, h.Amount), max(s.Latest, h.Deadline)
}

// Leave takes an open hold out of its set.
func (t *DeadlineTrees) Leave(s *record.HoldSet, h record.Hold) {
	if s.Root = t.Remove(s.Root, h.Deadline, h.Amount); h.Deadline == s.Latest {
		t.Install(s, s.Root)
	}
}
