package store

import (
	"bytes"
	"fmt"
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// IDs is the part of a store that keeps the records in the space of ids: the replies of TH.ONCE, joint holds, books and plans.
// It tells the advances, the lapses and the census of each joint hold that comes or goes.
type IDs struct {
	store   *Store
	PlanSum *atomic.Uint64 // chunks are loaded side by side
	PlanKey planKey        // scratch space
}

// AppendBudgetDraw is for a hold with so many checks.
func (ids *IDs) AppendBudgetDraw(dst []byte, d *record.Draw, op *command.Op, checks int, ofFormat8 bool) []byte {
	dst = record.Le.AppendUint64(dst, uint64(d.Amount)|uint64(record.OneIf(!ofFormat8))*record.HasAdvance)
	dst = record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(d.Held)), d.Generation)
	if record.SpellsKey(op.Key, checks) {
		dst = append(append(dst, byte(len(op.Key))), op.Key...)
	} else {
		hash, digest := ids.store.HashKeys.Positions[record.SpaceKeys].Sum(op.Key), record.DigestOfKey(op.Key)
		if d.Advanced > 0 { // its books outlast the advance, and its counter may not
			hash = ids.store.HashKeys.Positions[record.SpaceOnce].Sum(command.AppendBooksID(nil, op.Key))
		}
		dst = append(append(append(dst, 0), record.Le.AppendUint64(nil, hash)[8-record.KeyHashBytes:]...), digest[:]...)
	}
	if ofFormat8 {
		return dst
	}
	return record.Le.AppendUint64(dst, uint64(d.Advanced))
}

// CopyOfDraw returns a copy of a name's record, and in that its draw on a counter, or nil if it holds nothing there.
func (ids *IDs) CopyOfDraw(name *table.Key, key []byte) (record.Remembered, record.BudgetDraw) {
	record := record.DecodeRemembered(bytes.Clone(ids.store.Table.Get(name)))
	for b := range record.OpenBudgets {
		if b.IsOf(key) {
			return record, b
		}
	}
	return record, nil
}

// jointSummary is what the store follows of an id's record. It is zero unless that is an open hold.
type jointSummary struct {
	end command.Time
	// budgets are the draws that it pays for.
	budgets int64
	// pins is as of the agreed clock.
	pins, hasAdvances bool
}

func (ids *IDs) summarize(held *record.Remembered) (sum jointSummary) {
	if !held.IsOpenHold() {
		return sum
	}
	budgets, rest := held.Draws()
	sum.end, sum.budgets = held.End(), held.CountPaidDraws()
	for ; budgets > 0 && len(rest) > 0; budgets-- {
		var b record.BudgetDraw
		if b, rest = record.CutBudgetDraw(rest); b != nil {
			sum.hasAdvances = sum.hasAdvances || b.Advanced() > 0
			sum.pins = sum.pins || sum.end > ids.store.Clock && (sum.hasAdvances || b.Held() > 0)
		}
	}
	return sum
}

// replace must be told of what an id's record is about to become. That is zero if it is deleted.
func (ids *IDs) replace(name *table.Key, next record.Remembered) {
	old := record.DecodeRemembered(ids.store.Table.Get(name))
	if !old.IsOpenHold() && !next.IsOpenHold() {
		return
	}
	was, is := ids.summarize(&old), ids.summarize(&next)
	if more := is.budgets - was.budgets; more != 0 {
		ids.countDraws(name, more)
	}
	ids.store.Lapses.relistJointHold(name, was, is)
	if is.hasAdvances { // first, since a key without advances is forgotten
		ids.store.Advances.enter(next, is.end)
	}
	if was.hasAdvances {
		ids.store.Advances.remove(old, was.end)
	}
}

func (ids *IDs) countDraws(name *table.Key, more int64) {
	ids.store.Census.BudgetDraws += more
	ids.store.Census.countForTenant(record.SpaceOnce, name.Position(), name.Name, price.BudgetDrawFootprint.Times(more))
}

func (ids *IDs) Put(key *table.Key, first record.Remembered) {
	ids.replace(key, first)
	b := ids.store.spaceToEncode(record.RememberedBytes + len(first.Reply))
	first.Encode(b)
	ids.store.Table.Put(key, b)
	if first.IsOpenHold() {
		ids.store.NoteEnd(key.Position(), first.Deadline.Plus(record.IdGrace))
		ids.store.expectLapse(key.Position(), first.Deadline.Plus(record.IdGrace))
	} else {
		ids.store.expectEnd(key.Position(), first.Deadline.Plus(record.IdGrace))
	}
}

// A draw has only a digest of a long key. Once that counter is gone nobody can name it, yet the draw pins its record.
// A command cannot look for itself, since it is not ordered with those on the key.
//
// So a listing, which has seen the counter gone by the agreed clock, gives the draw a stand-in for its key, and TH.PURGE
// releases it by that. No counter can own the draw again. A stand-in ends with a secret hash, so nobody can make one up.

// StandInFor is for a draw whose key is gone. It is nil if the draw must stay.
func (ids *IDs) StandInFor(b record.BudgetDraw) []byte {
	if ids.store.Format < format.Nine || b.Advanced() > 0 { // an advance outlasts its counter
		return nil
	}
	const tagsForEverySlot = 1 << 17
	for n := range tagsForEverySlot {
		if tag := fmt.Appendf(nil, "{%d}", n); ids.store.Place.Serves(tag) { // so that the release comes to this group
			return ids.AppendProofOfLoss(tag, b)
		}
	}
	return nil
}

func (ids *IDs) AppendProofOfLoss(dst []byte, b record.BudgetDraw) []byte {
	// No command starts so, nor any list of limits, and so none has this fingerprint.
	return fmt.Appendf(dst, "%016x", ids.store.HashKeys.Fingerprint(append([]byte{0, 0}, b...)))
}

// HoldsElsewhere reports the record of a joint hold that was open at a split, on the side which has not got its keys. No close comes there.
func (ids *IDs) HoldsElsewhere(record record.Remembered) bool {
	for b := range record.OpenBudgets {
		if key := b.SpelledKey(); key != nil {
			return !ids.store.Place.Serves(key)
		}
	}
	return false
}

// OwnRecord returns a name's record, or none if that holds only keys which a split has released. Until then they may yet go to another child.
func (ids *IDs) OwnRecord(name *table.Key) record.Remembered {
	held := record.DecodeRemembered(ids.store.Table.Get(name))
	if ids.store.Place.Kept.Slots == nil || ids.store.Format < format.Nine {
		return held
	}
	left := held
	for b := range held.OpenBudgets {
		if key := b.SpelledKey(); key == nil || !ids.store.Place.Kept.Lacks(record.SpaceKeys, key) {
			return held
		}
		left = record.Remembered{}
	}
	return left
}

func (ids *IDs) Changed(key *table.Key, first record.Remembered) {
	if !changes.Saved {
		return
	}
	ids.store.Changes.Open = entry.AppendOnceEntry(ids.store.Changes.Begin(key.Chunk(), len(key.Name)+entry.OnceEntryBytes+len(first.Reply)), key.Name, first)
}
