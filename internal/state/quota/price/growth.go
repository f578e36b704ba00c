package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// What a command can add at most, whatever state and stamp it meets.

// MostAddedBytes exceeds the [MaxAddedBytes] of every valid command.
const MostAddedBytes = 1 << 20

// MaxAddedBytes is the most that a command can add to a machine's Changes, or to its Footprint of either kind.
func MaxAddedBytes(d *command.Decoded) int {
	changes := MaxChangeBytes(d)
	if changes == 0 {
		return 0
	}
	growth := RecordsGrowth(d.Parts)
	if d.Numbered {
		growth = growth.Plus(EmptySession).Plus(EmptyPage).Plus(OutcomeGrowth(MaxReplyBytes(d.Parts)))
	}
	return max(changes, int(growth.MemoryBytes), int(growth.SnapshotBytes))
}

// MayCreate reports whether the op can make a record where there was none.
func MayCreate(op *command.Op) bool {
	switch op.Kind {
	case command.KindAdd, command.KindIncrBy, command.KindSetNX, command.KindReserve, command.KindSettle, command.KindPut:
		return true
	case command.KindSet:
		return !op.Flags.Any(command.FlagXX)
	case command.KindTake, command.KindWindow, command.KindSlide, command.KindThrottle:
		return record.Spent(op) > 0
	case command.KindWatch:
		return op.N > 0
	case command.KindDebit:
		return op.N > 0 && op.Flags != 0 || op.Flags.Any(command.FlagPlan|command.FlagThen)
	case command.KindAccount:
		return accountGrowth(op) != Footprint{}
	case command.KindPlan:
		return op.Flags.Any(command.FlagPlan)
	}
	return false
}

// Named is the footprint of a record with the given overheads and contents.
func Named(memoryBytes, entryBytes int64, contentBytes int) Footprint {
	return Footprint{memoryBytes + int64(contentBytes), entryBytes + int64(contentBytes)}
}

// RecordsGrowth bounds what a command adds to the keys, holds and ids.
func RecordsGrowth(p command.Parts) (growth Footprint) {
	if kind := p[0].Kind; kind == command.KindAccount {
		return accountGrowth(&p[0].Op)
	} else if kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle && kind != command.KindSlide && kind != command.KindPlan {
		return Named(KeyMemoryBytes, entry.KeyEntryBytes, len(p[0].Bytes))
	}
	for i := range p {
		growth = growth.Plus(PartGrowth(p, i))
	}
	return growth
}

// PartGrowth bounds the record that a command's i-th part may make. It is zero if that makes none.
func PartGrowth(p command.Parts, i int) Footprint {
	switch op := &p[i].Op; {
	case op.Kind == command.KindOnce:
		return OnceGrowth(p.At(i))
	case op.Kind == command.KindAccount:
		return accountGrowth(op)
	case MayCreate(op):
		return OpGrowth(op)
	}
	return Footprint{}
}

// OpGrowth bounds what an op that MayCreate adds.
func OpGrowth(op *command.Op) Footprint {
	key := Named(KeyMemoryBytes, entry.KeyEntryBytes, len(op.Key))
	if op.UsesBooks() {
		key = key.Plus(BooksFootprint(op))
	}
	switch op.Kind {
	case command.KindSlide:
		return key.Plus(SlidingFootprint)
	case command.KindAccount:
		return accountGrowth(op)
	case command.KindPlan:
		return planFootprint(op)
	case command.KindPut:
		if name := record.PageNameBytes + len(op.Key); op.PutsPage() {
			return RecordFootprint(record.SpaceHolds, name, record.HoldBytes).Plus(PageFootprint(name, len(op.Hold)))
		}
		return key.Plus(OpaqueFootprint(len(op.Key), len(op.Hold)))
	case command.KindReserve:
		return key.Plus(holdFootprint(op))
	case command.KindSettle:
		return holdFootprint(op)
	}
	return key
}

func holdFootprint(op *command.Op) Footprint {
	const lengthBytes = 2 // of the key, in the hold's name
	return RecordFootprint(record.SpaceHolds, lengthBytes+len(op.Key)+len(op.Hold), record.HoldBytes)
}

// OnceGrowth bounds the record of a TH.ONCE's id.
func OnceGrowth(once command.Parts) Footprint {
	return Named(OnceMemoryBytes, entry.OnceEntryBytes, len(once[0].Key)+maxOutcomeBytes(once)).Plus(DrawsGrowth(once[1:]))
}

// OutcomeGrowth bounds what a reply adds to a page that exists.
func OutcomeGrowth(replyBytes int) Footprint {
	return Footprint{int64(WithSlack(outcomeLogBytes + replyBytes)), int64(entry.OutcomeEntryBytes + replyBytes)}
}

// MaxReplyBytes bounds the reply of a command. That may be HeldUp, which is
// longer than any other of one op. The bound of a TH.ALL or a transaction has room for it anyway.
func MaxReplyBytes(p command.Parts) int {
	switch p[0].Kind {
	case command.KindReserve, command.KindOnce:
		return max(maxOutcomeBytes(p), len(command.HeldUp))
	case command.KindAccount, command.KindPlan:
		if op := &p[0].Op; op.NeedsFormat10() {
			return accountReplyBytes(op)
		}
	case command.KindCommit:
		return record.CommitHead(p[0].Bytes).ReplyBytes()
	}
	return maxOutcomeBytes(p)
}

// maxOutcomeBytes bounds the reply of a command that runs.
func maxOutcomeBytes(p command.Parts) int {
	switch p[0].Kind {
	case command.KindOnce:
		return maxOutcomeBytes(p[1:])
	case command.KindAll, command.KindMGet, command.KindHold, command.KindClose, command.KindSpend:
		return record.GroupReplyBytes + int(p[0].Count)*record.PartReplyBytes
	case command.KindMulti:
		sum := 0
		for inside := range p.Inside {
			sum += maxOutcomeBytes(inside)
		}
		return record.GroupReplyBytes + sum
	}
	return record.OpReplyBytes // any other group answers as one op does
}
