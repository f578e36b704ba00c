package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// PutHold stores a tombstone, or an open hold that is one of so many on its counter.
func (s *Store) PutHold(key *table.Key, h record.Hold, among uint32) {
	s.unlistHold(key)
	var b [record.HoldBytes]byte
	h.Encode(b[:])
	if s.Table.Put(key, b[:]); h.IsTombstone() {
		s.expectEnd(key.Position(), h.Deadline)
	} else { // which seldom lives to its end
		s.listHold(key, h, among)
	}
}

// WriteHold is PutHold for a command, whose changes a checkpoint must hear of.
func (s *Store) WriteHold(key *table.Key, h record.Hold, among uint32) {
	s.PutHold(key, h, among)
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
	s.DecodeValue(&v, s.Table.Get(&key))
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
	return s.Deadlines.CountAfter(c.Holds.Tree, c.Now)
}

func (s *Store) CloseHold(key *table.Key, now command.Time) {
	if s.Rules.forgetsSettledHolds {
		s.Remove(record.SpaceHolds, key)
	} else {
		s.WriteHold(key, record.Tombstone(now.Plus(record.TombstoneLife)), 0)
	}
}

// LapseHolds gives back the holds that end by the given time.
func (s *Store) LapseHolds(c *record.Cell, at command.Time) {
	if at < c.Holds.Soonest {
		return
	}
	before := c.Holds.Count
	c.Balance = c.Balance.Add(s.Deadlines.Cut(&c.Holds.Tree, at))
	if at > s.Clock {
		s.LoseHolds(before - c.Holds.Count)
	}
	s.Deadlines.Review(&c.Holds)
}

// LookAtHolds is LapseHolds for a read, which changes nothing outside the
// cell. It reports false if an amount comes back between the agreed clock and
// the read's time. Writes have already lapsed what ended by the key's own time.
func (s *Store) LookAtHolds(c *record.Cell) (steady bool) {
	if c.Now < c.Holds.Soonest {
		return true
	}
	lapsed := s.Deadlines.SumUpTo(c.Holds.Tree, s.Clock)
	c.Balance = c.Balance.Add(lapsed)
	return s.Deadlines.SumUpTo(c.Holds.Tree, c.Now) == lapsed
}

// MeetsEndOfHold reports whether any hold, even one of nothing, ends between the agreed clock and the command's time.
func (s *Store) MeetsEndOfHold(c *record.Cell) bool {
	return c.Holds.Soonest <= c.Now && s.Deadlines.FirstAfter(c.Holds.Tree, s.Clock) <= c.Now
}
