package store

import (
	"bytes"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// AppendBudgetDraw is for a hold with so many checks.
func (s *Store) AppendBudgetDraw(dst []byte, d *record.Draw, op *command.Op, checks int, ofFormat8 bool) []byte {
	dst = record.Le.AppendUint64(dst, uint64(d.Amount)|uint64(record.OneIf(!ofFormat8))*record.HasAdvance)
	dst = record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(d.Held)), d.Generation)
	if record.SpellsKey(op.Key, checks) {
		dst = append(append(dst, byte(len(op.Key))), op.Key...)
	} else {
		hash, digest := s.HashKeys.Positions[record.SpaceKeys].Sum(op.Key), record.DigestOfKey(op.Key)
		if d.Advanced > 0 { // its books outlast the advance, and its counter may not
			hash = s.HashKeys.Positions[record.SpaceOnce].Sum(command.AppendBooksID(nil, op.Key))
		}
		dst = append(append(append(dst, 0), record.Le.AppendUint64(nil, hash)[8-record.KeyHashBytes:]...), digest[:]...)
	}
	if ofFormat8 {
		return dst
	}
	return record.Le.AppendUint64(dst, uint64(d.Advanced))
}

// CopyOfDraw returns a copy of a name's record, and in that its draw on a counter, or nil if it holds nothing there.
func (s *Store) CopyOfDraw(name *table.Key, key []byte) (record.Remembered, record.BudgetDraw) {
	record := record.DecodeRemembered(bytes.Clone(s.Table.Get(name)))
	for b := range record.OpenBudgets {
		if b.IsOf(key) {
			return record, b
		}
	}
	return record, nil
}

// jointSummary is what the store follows of an id's record. It is zero unless that is an open hold.
type jointSummary struct {
	end     command.Time
	budgets int64
	// pins is as of the agreed clock.
	pins, hasAdvances bool
}

func (s *Store) summarize(held *record.Remembered) (sum jointSummary) {
	if !held.IsOpenHold() {
		return sum
	}
	budgets, rest := held.Draws()
	sum.end, sum.budgets = held.End(), int64(budgets)
	for ; budgets > 0 && len(rest) > 0; budgets-- {
		var b record.BudgetDraw
		if b, rest = record.CutBudgetDraw(rest); b != nil {
			sum.hasAdvances = sum.hasAdvances || b.Advanced() > 0
			sum.pins = sum.pins || sum.end > s.Clock && (sum.hasAdvances || b.Held() > 0)
		}
	}
	return sum
}

// replaceID must be told of what an id's record is about to become. That is zero if it is deleted.
func (s *Store) replaceID(name *table.Key, next record.Remembered) {
	old := record.DecodeRemembered(s.Table.Get(name))
	if !old.IsOpenHold() && !next.IsOpenHold() {
		return
	}
	was, is := s.summarize(&old), s.summarize(&next)
	if more := is.budgets - was.budgets; more != 0 {
		s.countDraws(name, more)
	}
	s.relistJointHold(name, was, is)
	if is.hasAdvances { // first, since a key without advances is forgotten
		s.enterAdvances(next, is.end)
	}
	if was.hasAdvances {
		s.removeAdvances(old, was.end)
	}
}

func (s *Store) countDraws(name *table.Key, more int64) {
	s.Census.BudgetDraws += more
	s.Census.countForTenant(record.SpaceOnce, name.Position(), name.Name, price.BudgetDrawFootprint.Times(more))
}

func (s *Store) PutRemembered(key *table.Key, first record.Remembered) {
	s.replaceID(key, first)
	b := s.spaceToEncode(record.RememberedBytes + len(first.Reply))
	first.Encode(b)
	s.Table.Put(key, b)
	if first.IsOpenHold() { // which seldom lives to its end
		s.NoteEnd(key.Position(), first.Deadline.Plus(record.IdGrace))
	} else {
		s.expectEnd(key.Position(), first.Deadline.Plus(record.IdGrace))
	}
}

// A draw has only a digest of a long key. Once that counter is gone nobody can name it, yet the draw pins its record.
// A command cannot look for itself, since it is not ordered with those on the key.
//
// So a listing, which has seen the counter gone by the agreed clock, gives the draw a stand-in for its key, and TH.PURGE
// releases it by that. No counter can own the draw again. A stand-in ends with a secret hash, so nobody can make one up.

// StandInFor is for a draw whose key is gone. It is nil if the draw must stay.
func (s *Store) StandInFor(b record.BudgetDraw) []byte {
	if s.Format < format.Nine || b.Advanced() > 0 { // an advance outlasts its counter
		return nil
	}
	const tagsForEverySlot = 1 << 17
	for n := range tagsForEverySlot {
		if tag := fmt.Appendf(nil, "{%d}", n); s.Serves(tag) { // so that the release comes to this group
			return s.AppendProofOfLoss(tag, b)
		}
	}
	return nil
}

func (s *Store) AppendProofOfLoss(dst []byte, b record.BudgetDraw) []byte {
	// No command starts so, nor any list of limits, and so none has this fingerprint.
	return fmt.Appendf(dst, "%016x", s.Fingerprint(append([]byte{0, 0}, b...)))
}

// HoldsElsewhere reports the record of a joint hold that was open at a split, on the side which has not got its keys. No close comes there.
func (s *Store) HoldsElsewhere(record record.Remembered) bool {
	for b := range record.OpenBudgets {
		if key := b.SpelledKey(); key != nil {
			return !s.Serves(key)
		}
	}
	return false
}

// OwnRecord returns a name's record, or none if that holds only keys which a split has released. Until then they may yet go to another child.
func (s *Store) OwnRecord(name *table.Key) record.Remembered {
	held := record.DecodeRemembered(s.Table.Get(name))
	if s.Place.Kept.Slots == nil || s.Format < format.Nine {
		return held
	}
	left := held
	for b := range held.OpenBudgets {
		if key := b.SpelledKey(); key == nil || !s.Place.Kept.Lacks(record.SpaceKeys, key) {
			return held
		}
		left = record.Remembered{}
	}
	return left
}
