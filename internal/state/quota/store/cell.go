package store

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/meter"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Load fills a cell from the table, at the earliest time that a command could have.
func (s *Store) Load(c *record.Cell, key *table.Key) {
	b := s.Table.Get(key)
	s.DecodeValue(&c.Value, b)
	if c.KnownEnd = command.Never; b != nil {
		c.KnownEnd = c.FirstEnd()
	}
	c.Key, c.WasRemoved = key, c.Kind == record.KindNothing && c.Last != 0
	c.WasOpaque, c.HadTurnover = c.Kind.IsOpaque(), c.Turnover != 0
	if c.WasSliding = c.Kind == record.KindSliding; c.WasSliding {
		c.Data = slices.Clone(c.Data) // the table may move it when another cell is stored
	}
	c.HadFunds, c.WasDated, c.Advanced = false, c.IsDatedBucket(), int128.Int{}
	c.Now = max(s.Clock, c.Last)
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
	if c.HadFunds && c.Kind == record.KindCounter && !s.HasFunds(c) {
		s.NoteExhaustion(c.Key.Name, c.Now, s.BalanceWithHolds(&c.Value))
	}
	if c.Exists() || s.Table.Get(c.Key) != nil || c.Last > s.Clock {
		s.ChangedKey(c.Key, &c.Value)
	}
	s.Put(c)
}

// Put is store for what a checkpoint need not hear of.
func (s *Store) Put(c *record.Cell) {
	if c.WasRemoved {
		s.RemovedKeys--
	}
	if c.WasOpaque {
		s.dropPages(c)
		s.Census.countOpaque(c.Key, len(s.Table.Get(c.Key))-record.PlainValueBytes, -1)
	}
	if c.Kind.IsOpaque() {
		s.Census.countOpaque(c.Key, len(c.Data), 1)
	}
	if is := c.Kind == record.KindSliding; is != c.WasSliding {
		s.Census.countSliding(c.Key, record.OneIf(is)-record.OneIf(c.WasSliding))
	}
	if has := c.Turnover != 0; has != c.HadTurnover {
		s.Census.countTurnover(c.Key, record.OneIf(has)-record.OneIf(c.HadTurnover))
	}
	if is := c.IsDatedBucket(); is != c.WasDated {
		s.Census.countDatedBucket(c.Key, record.OneIf(is)-record.OneIf(c.WasDated))
	}
	if !c.Exists() {
		if c.Deadline() <= s.Clock {
			s.Deadlines.boxFor(&c.Value, s.Table.Get(c.Key))
			s.Table.Delete(c.Key)
			return
		}
		s.RemovedKeys++
	}
	if ends := c.FirstEnd(); ends < c.KnownEnd {
		s.NoteEnd(c.Key.Position(), ends)
	}
	s.putValue(c.Key, &c.Value)
}

func (s *Store) putValue(key *table.Key, v *record.Value) {
	tag, size := v.TableLayout()
	b := s.spaceToEncode(size)
	v.Encode(b, tag, s.Deadlines.boxFor(v, s.Table.Get(key)))
	s.Table.Put(key, b)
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
	return !c.Exists() || c.Kind != record.KindWindow && c.Deadline() > c.Now && !s.MeetsEndOfHold(c)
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
