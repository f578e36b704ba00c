package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Holds is the part of a store that keeps the records of TH.RESERVE's holds, and what counters have on hold.
type Holds struct {
	store *Store
	name  []byte // scratch space
}

// Put stores a tombstone, or an open hold that is one of so many on its counter.
func (hs *Holds) Put(key *table.Key, h record.Hold, among uint32) {
	hs.store.Lapses.unlistHold(key)
	var b [record.HoldBytes]byte
	h.Encode(b[:])
	if hs.store.Table.Put(key, b[:]); h.IsTombstone() {
		hs.store.expectEnd(key.Position(), h.Deadline)
	} else {
		hs.store.Lapses.listHold(key, h, among)
		hs.store.expectLapse(key.Position(), h.Deadline)
	}
}

// Write is Put for a command, whose changes a checkpoint must hear of.
func (hs *Holds) Write(key *table.Key, h record.Hold, among uint32) {
	hs.Put(key, h, among)
	hs.changed(key, h)
}

// Key names a hold's record. The result is valid until the next call.
func (hs *Holds) Key(key, name []byte) (k table.Key) {
	hs.name = record.AppendHoldName(hs.name[:0], key, name)
	hs.store.Table.Hash(&k, record.SpaceHolds, hs.name)
	return k
}

// Owner is the value of the key that a hold's record names.
func (hs *Holds) Owner(holdName []byte) record.Value {
	name, _ := record.SplitHoldName(holdName)
	return hs.store.ValueOf(name)
}

func (s *Store) ValueOf(name []byte) (v record.Value) {
	var key table.Key
	s.Table.Hash(&key, record.SpaceKeys, name)
	s.DecodeValue(&v, s.Table.Get(&key))
	return v
}

func (hs *Holds) Find(key *table.Key, c *record.Cell) (h record.Hold, open bool) {
	b := hs.store.Table.Get(key)
	if b == nil {
		return h, false
	}
	h = record.DecodeHold(b)
	return h, c.Owns(h, c.Now)
}

// CountOpen counts those that have not ended by the command's time.
func (hs *Holds) CountOpen(c *record.Cell) uint32 {
	return hs.store.Deadlines.CountAfter(c.Holds.Tree, c.Now)
}

func (hs *Holds) Close(key *table.Key, now command.Time) {
	if hs.store.Rules.forgetsSettledHolds {
		hs.store.Remove(record.SpaceHolds, key)
	} else {
		hs.Write(key, record.Tombstone(now.Plus(hs.tombstoneLife())), 0)
	}
}

func (hs *Holds) tombstoneLife() command.Time {
	if hs.store.Rules.closesNamesBriefly {
		return record.BriefTombstoneLife
	}
	return record.TombstoneLife
}

// Lapse gives back the holds that end by the given time.
func (hs *Holds) Lapse(c *record.Cell, at command.Time) {
	if at < c.Holds.Soonest {
		return
	}
	before := c.Holds.Count
	c.Balance = c.Balance.Add(hs.store.Deadlines.Cut(&c.Holds.Tree, at))
	if at > hs.store.Clock {
		hs.store.LoseHolds(before - c.Holds.Count)
	}
	hs.store.Deadlines.Review(&c.Holds)
}

// LookAt is Lapse for a read, which changes nothing outside the
// cell. It reports false if an amount comes back between the agreed clock and
// the read's time. Writes have already lapsed what ended by the key's own time.
func (hs *Holds) LookAt(c *record.Cell) (steady bool) {
	if c.Now < c.Holds.Soonest {
		return true
	}
	lapsed := hs.store.Deadlines.SumUpTo(c.Holds.Tree, hs.store.Clock)
	c.Balance = c.Balance.Add(lapsed)
	return hs.store.Deadlines.SumUpTo(c.Holds.Tree, c.Now) == lapsed
}

// MeetsEnd reports whether any hold, even one of nothing, ends between the agreed clock and the command's time.
func (hs *Holds) MeetsEnd(c *record.Cell) bool {
	return c.Holds.Soonest <= c.Now && hs.store.Deadlines.FirstAfter(c.Holds.Tree, hs.store.Clock) <= c.Now
}

func (hs *Holds) changed(key *table.Key, h record.Hold) {
	if !changes.Saved {
		return
	}
	hs.store.Changes.Open = entry.AppendHoldEntry(hs.store.Changes.Begin(hs.store.HoldChunk(key), len(key.Name)+entry.HoldEntryBytes), key.Name, h)
}

// Drop forgets a counter's holds, and leaves their records to the sweeper.
func (hs *Holds) Drop(c *record.Cell) {
	if hs.store.Lapses.OpenHolds.Shared.Count > 0 && !hs.SetsWithoutStep() { // in format 8 a later set may own them again
		hs.store.Lapses.unlistThrough(c.Key.Name, &c.Holds, c.Holds.Latest)
	}
	hs.store.LoseHolds(c.Holds.Count)
	hs.store.Deadlines.Free(&c.Holds.Tree)
	c.Holds = record.HoldSet{}
}
