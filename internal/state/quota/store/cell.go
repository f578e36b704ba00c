package store

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/deadlines"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Load fills a cell from the table, at the earliest time that a command could have.
func (s *Store) Load(c *record.Cell, key *table.Key) {
	b := s.Table.Get(key)
	s.DecodeValue(&c.Value, b)
	c.Key, c.Now, c.HadFunds, c.Advanced = key, max(s.Clock, c.Last), false, int128.Int{}
	c.HadDebt = false
	if b == nil {
		c.Stored, c.KnownEnd = 0, command.Never
		return
	}
	c.Stored, c.KnownEnd = record.ExtrasOf(b[0]), c.FirstEnd()
	if c.Kind == record.KindSliding {
		c.Data = slices.Clone(c.Data) // the table may move it when another cell is stored
	}
}

func (s *Store) ForgetIfEnded(c *record.Cell) {
	if c.Deadline() <= s.Clock {
		s.Deadlines.Free(&c.Holds.Tree)
		c.Value = record.Value{}
	}
}

// Save ends a command's work on a cell.
func (s *Store) Save(c *record.Cell) {
	if c.Kind.IsOpaque() {
		return // only PutOpaque writes one
	}
	if c.HadFunds && c.Kind == record.KindCounter && !c.HasFunds() {
		s.NoteExhaustion(c.Key.Name, c.Now, s.BalanceWithHolds(&c.Value))
	}
	if c.Exists() || s.Table.Get(c.Key) != nil || c.Last > s.Clock {
		s.ChangedKey(c.Key, &c.Value)
	}
	s.Put(c)
}

// Put is Save for what a checkpoint need not hear of.
func (s *Store) Put(c *record.Cell) {
	tag, size := c.TableLayout()
	if extras := record.ExtrasOf(tag); extras != c.Stored || extras&(record.ExtraRemoved|record.ExtraOpaque) != 0 {
		if s.countExtras(c, extras); !c.Exists() && c.Deadline() <= s.Clock {
			s.Deadlines.boxFor(&c.Value, s.Table.Get(c.Key))
			s.Table.Delete(c.Key)
			return
		}
	}
	if ends := c.FirstEnd(); ends < c.KnownEnd {
		s.NoteEnd(c.Key.Position(), ends)
	}
	// The record changes where it is, unless it needs another size.
	b, box := s.Table.Get(c.Key), deadlines.Place(0)
	if c.Holds.Generation != 0 || record.BoxOf(b) != 0 {
		box = s.Deadlines.boxFor(&c.Value, b)
	}
	if len(b) == size {
		c.Encode(b, tag, box)
		s.Table.Reseal(c.Key)
		return
	}
	b = s.spaceToEncode(size)
	c.Encode(b, tag, box)
	s.Table.Put(c.Key, b)
}

// countExtras is for a cell that is about to be stored with those.
func (s *Store) countExtras(c *record.Cell, extras record.Extras) {
	if c.Stored&record.ExtraRemoved != 0 {
		s.RemovedKeys--
	}
	if !c.Exists() && c.Deadline() > s.Clock {
		s.RemovedKeys++
	}
	if c.Stored&record.ExtraOpaque != 0 {
		s.Pages.drop(c)
		s.Census.countOpaque(c.Key, len(s.Table.Get(c.Key))-record.PlainValueBytes, -1)
	}
	if c.Kind.IsOpaque() {
		s.Census.countOpaque(c.Key, len(c.Data), 1)
	}
	if more := extras.Since(c.Stored, record.ExtraSliding); more != 0 {
		s.Census.countSliding(c.Key, more)
	}
	if more := extras.Since(c.Stored, record.ExtraTurnover); more != 0 {
		s.Census.countTurnover(c.Key, more)
	}
	if more := extras.Since(c.Stored, record.ExtraSince); more != 0 {
		s.Census.countDatedBucket(c.Key, more)
	}
}

// spaceToEncode is valid until the next call.
func (s *Store) spaceToEncode(size int) []byte {
	s.Encoded = slices.Grow(s.Encoded[:0], size)
	return s.Encoded[:size]
}

func (s *Store) TimeOfKey(name []byte) command.Time {
	var key table.Key
	s.Table.Hash(&key, record.SpaceKeys, name)
	return record.TimeOfValue(s.Table.Get(&key))
}

// KeepsMark reports whether a write can leave a marked key's version alone, unless it changes the value. It cannot if
// what it sees moves with time, and that time has no other place: a later command could contradict it.
func (s *Store) KeepsMark(c *record.Cell) bool {
	if s.MeetsEndOfCount(c) {
		return false
	}
	return !c.Exists() || c.Kind != record.KindWindow && c.Deadline() > c.Now && !s.Holds.MeetsEnd(c)
}

// MeetsEndOfCount reports whether a count of a sliding window ends by the command's time, and had not by the key's or the agreed clock.
func (s *Store) MeetsEndOfCount(c *record.Cell) bool {
	if c.Kind != record.KindSliding {
		return false
	}
	earliest := *c
	earliest.Now = max(s.Clock, c.Last)
	return meter.SlidingUse(&earliest) != meter.SlidingUse(c)
}
