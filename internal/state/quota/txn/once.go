package txn

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

const TextOtherCommand = "this TH.ONCE id was used for another command"

// ArrivalOf trusts no date beyond the stamp, since a client may have made it up.
func (t *Txn) ArrivalOf(once command.Command) (earliest, latest command.Time) {
	latest, doubt := once.ArrivalAndDoubt()
	if latest == 0 || latest > t.Stamp {
		latest = t.Stamp
	}
	return latest - command.Time(doubt), latest
}

// IsHeldUp reports whether a TH.ONCE or a TH.RESERVE is past its grace, or cannot be judged. A late
// TH.RESERVE would open again a hold that its retry has opened and settled.
func (t *Txn) IsHeldUp(part command.Command) bool {
	kind := part.Kind()
	if (kind == command.KindAll || kind == command.KindReserve) && !record.IdKept(t.ProposedAt(), max(t.Stamp, t.store.Clock.Plus(record.ClockAge))) && part.MayReserve() {
		return true
	} else if kind != command.KindOnce && kind != command.KindReserve {
		return false
	}
	earliest, latest := t.ArrivalOf(part)
	if t.Late.DatedHere {
		latest += t.Late.By // its proposer may have been frozen, and have dated it by the old time
	}
	hasID := kind == command.KindOnce || t.store.Rules.TakesLateReserveForOnce
	return !record.IdKept(earliest, max(t.Stamp, t.store.Clock)) || hasID && earliest < latest && t.idEndedBetween(part, earliest, latest)
}

// idEndedBetween reports that the id of a TH.ONCE was alive at one time, and not at the other.
func (t *Txn) idEndedBetween(once command.Command, earliest, latest command.Time) bool {
	r := command.NewReader(once)
	id, _ := r.Once()
	var key table.Key
	t.store.Hash(&key, record.SpaceOnce, id)
	first := record.DecodeRemembered(t.store.Get(&key))
	return first.Reply != nil && earliest < first.Deadline && first.Deadline <= latest
}

// HasHeldUpPart lets a transaction be refused as a whole.
func (t *Txn) HasHeldUpPart(p command.Parts) bool {
	const mayBe uint64 = 1<<command.KindMulti | 1<<command.KindOnce | 1<<command.KindAll | 1<<command.KindReserve
	return mayBe>>p[0].Kind&1 != 0 && t.hasHeldUpPart(p)
}

func (t *Txn) hasHeldUpPart(p command.Parts) bool {
	if p[0].Kind != command.KindMulti {
		return t.IsHeldUp(p[0].Bytes)
	}
	for part := range p.Inside {
		if t.IsHeldUp(part[0].Bytes) {
			return true
		}
	}
	return false
}

const (
	textPinned = "the id is an open hold; close it, or TH.PURGE HOLDS"
	textFrozen = "the id was an open hold when its keys were split off; forget it once that split has ended"
)

// Forget runs TH.FORGET.
func (t *Txn) Forget(key *table.Key) {
	first := t.store.IDs.OwnRecord(key)
	if first.Pins(t.store.Clock) && t.store.Format >= format.Nine && t.store.IDs.HoldsElsewhere(first) {
		t.Out = command.AppendError(t.Out, command.CodeErr, textFrozen)
		return
	}
	if first.Pins(t.store.Clock) {
		t.Out = command.AppendError(t.Out, command.CodeErr, textPinned)
		return
	}
	t.Out = command.AppendInt(t.Out, record.OneIf(first.Deadline > max(t.Stamp, t.store.Clock)))
	t.store.Remove(record.SpaceOnce, key)
}
