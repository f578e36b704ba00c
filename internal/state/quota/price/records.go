package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/books"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A hold's record has only a digest of a long key, and the hash of one record that spells it. That is the counter, unless
// the hold has an advance, which outlasts the counter. Then it is the key's books. A key without a plan can have an advance
// of an overdraft, and gets empty books for that.
//
// The books only give the key a name in listings and events. No balance depends on them: advances.counters says where
// the counter is, and a load works that out from the counters themselves if it must.

// emptyBooksFootprint is beside the key, for which a draw that does not spell it has paid.
var emptyBooksFootprint = Named(OnceMemoryBytes, ChunkBytes+entry.OnceEntryBytes, command.MarkBytes+record.MarkedHeadBytes)

// NeedsNameKept is for a check of a hold with so many.
func NeedsNameKept(op *command.Op, checks int) bool {
	return op.Flags.Any(command.FlagThen) && !op.UsesBooks() && !record.SpellsKey(op.Key, checks)
}

// keptNamesBytes bounds what keepName lists among the changes for a TH.HOLD.
func keptNamesBytes(hold command.Parts) (bytes int) {
	for op := range hold.Ops {
		if op.Kind == command.KindDebit && !op.UsesBooks() && !record.SpellsKey(op.Key, int(hold[0].Count)) {
			bytes += ChunkBytes + entry.OnceEntryBytes + len(op.Key) + command.MarkBytes + books.MaxBooksBytes
		}
	}
	return bytes
}

// ClaimsBytes is the most that a command of KindClaims adds to a machine's Changes, or to its Footprint.
func ClaimsBytes(c command.Command) int { return 2 + entry.ClaimsEntryBytes + len(c) }

// BooksFootprint bounds the record of the books that an op uses.
func BooksFootprint(op *command.Op) Footprint {
	return Named(OnceMemoryBytes, entry.OnceEntryBytes, len(op.Key)+command.MarkBytes+books.MaxBooksBytes)
}

func booksChangeBytes(op *command.Op) int {
	if !op.UsesBooks() {
		return 0
	}
	return ChunkBytes + entry.OnceEntryBytes + len(op.Key) + command.MarkBytes + books.MaxBooksBytes
}

// BudgetDrawFootprint is what one may take outside its record. It is paid for when the hold opens.
var BudgetDrawFootprint = Footprint{BudgetDrawMemoryBytes, entry.HoldSetEntryBytes}

// DrawsGrowth bounds what a command behind an id needs for its draws, beyond the room for its reply.
func DrawsGrowth(body command.Parts) (growth Footprint) {
	if body[0].Kind != command.KindHold {
		return growth
	}
	for op := range body.Ops {
		if op.Kind == command.KindDebit {
			growth = growth.Plus(Named(BudgetDrawFootprint.MemoryBytes, BudgetDrawFootprint.SnapshotBytes, len(op.Key)))
		}
	}
	return growth.Plus(DrawsExcess(body))
}

// DrawsExcess is the part of that which formats 9 and 11 add.
func DrawsExcess(body command.Parts) (excess Footprint) {
	if body[0].Kind != command.KindHold {
		return excess
	}
	var room record.RaisesRoom
	for op := range body.Ops {
		switch room.Add(op, int(body[0].Count)); {
		case op.Kind == command.KindSlide:
		case op.Kind.IsLimit():
			excess = excess.Plus(Named(0, 0, record.DrawExcessBytes))
		case NeedsNameKept(op, int(body[0].Count)):
			excess = excess.Plus(emptyBooksFootprint)
		}
	}
	return excess.Plus(Named(0, 0, room.Slides*(record.LimitDrawBytes+room.Bytes()-record.PartReplyBytes))).Plus(paddingFootprint(body))
}

// RecordFootprint is what a record counts for, apart from an opaque value or a Turnover. Holds that end
// at the same time share a node, but a tenant pays for one with each.
func RecordFootprint(space table.Space, nameBytes, valueBytes int) Footprint {
	switch space {
	case record.SpaceAccounts:
		return Footprint{} // see AccountRecord
	case record.SpaceHolds:
		return Named(HoldMemoryBytes+DeadlineMemoryBytes, entry.HoldEntryBytes, nameBytes)
	case record.SpaceOnce:
		return Named(OnceMemoryBytes, entry.OnceEntryBytes, nameBytes+valueBytes-record.RememberedBytes)
	}
	return Named(KeyMemoryBytes, entry.KeyEntryBytes, nameBytes)
}

// OpaqueBytes rounds a length up, so that a full store still takes a number that is a digit longer.
func OpaqueBytes(dataBytes int) int {
	const step = 32
	return (dataBytes/step + 1) * step
}

// OpaqueFootprint is what an opaque value takes beyond what any key counts for.
func OpaqueFootprint(keyBytes, dataBytes int) Footprint {
	size := OpaqueBytes(dataBytes)
	return Footprint{int64(largeRecordPrice(keyBytes+record.MaxValueBytes+size) - keyBytes - record.MaxValueBytes), int64(size)}
}

// PageFootprint is what a page takes beyond what any hold counts for. It counts as full, so that it can fill up in a store that is.
func PageFootprint(nameBytes, dataBytes int) Footprint {
	return OpaqueFootprint(nameBytes, max(dataBytes, collection.PageBytes))
}

func planFootprint(set *command.Op) Footprint {
	return Named(OnceMemoryBytes, entry.OnceEntryBytes, len(set.Key)+command.MarkBytes+record.MarkedHeadBytes+storedPlanBytes(set))
}

// rewrittenHoldsBytes bounds what release and EndHolds list. A release names one key, but writes a record that may have many.
func rewrittenHoldsBytes(p command.Parts) (bytes int) {
	mayDisown := p[0].Kind == command.KindMulti || p[0].Kind == command.KindCommit
	for i := range p {
		if p[i].Kind == command.KindHold {
			bytes += keptNamesBytes(p.At(i))
		}
		if p[i].Kind == command.KindHold && mayDisown {
			bytes += ChunkBytes + int(OnceGrowth(p.At(i-1)).SnapshotBytes)
		} else if p[i].Releases() {
			bytes += record.MaxOpenHoldBytes
		}
	}
	return bytes
}

var SinceFootprint = Footprint{record.SinceBytes, record.SinceBytes}

var SlidingFootprint = Footprint{slidingMemoryBytes, record.SlidingDataBytes + 2}

// SlidingChangeBytes is what an op's change may take beyond that of any other key.
func SlidingChangeBytes(op *command.Op) int {
	return int(record.OneIf(op.Kind == command.KindSlide) * SlidingFootprint.SnapshotBytes)
}

var TurnoverFootprint = Footprint{record.TurnoverBytes, record.TurnoverBytes}
