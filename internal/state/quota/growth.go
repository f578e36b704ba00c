package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// What a command can add at most, whatever state and stamp it meets.

// MostAddedBytes exceeds the [MaxAddedBytes] of every valid command.
const MostAddedBytes = 1 << 20

// MaxAddedBytes is the most that a command can add to a machine's Changes, or to its Footprint of either kind.
func MaxAddedBytes(d *command.Decoded) int {
	changes := MaxChangeBytes(d)
	if changes == 0 {
		return 0
	}
	growth := recordsGrowth(d.Parts)
	if d.Numbered {
		growth = growth.plus(emptySession).plus(emptyPage).plus(outcomeGrowth(maxReplyBytes(d.Parts)))
	}
	return max(changes, int(growth.MemoryBytes), int(growth.SnapshotBytes))
}

// mayCreate reports whether the op can make a record where there was none.
func mayCreate(op *command.Op) bool {
	switch op.Kind {
	case command.KindAdd, command.KindIncrBy, command.KindSetNX, command.KindReserve, command.KindSettle, command.KindPut:
		return true
	case command.KindSet:
		return !op.Flags.Any(command.FlagXX)
	case command.KindTake, command.KindWindow, command.KindSlide, command.KindThrottle:
		return spent(op) > 0
	case command.KindWatch:
		return op.N > 0
	case command.KindDebit:
		return op.N > 0 && op.Flags != 0 || op.Flags.Any(command.FlagPlan|command.FlagThen)
	case command.KindPlan:
		return op.Flags.Any(command.FlagPlan)
	}
	return false
}

// named is the footprint of a record with the given overheads and contents.
func named(memoryBytes, entryBytes int64, contentBytes int) Footprint {
	return Footprint{memoryBytes + int64(contentBytes), entryBytes + int64(contentBytes)}
}

// recordsGrowth bounds what a command adds to the keys, holds and ids.
func recordsGrowth(p command.Parts) (growth Footprint) {
	if kind := p[0].Kind; kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle && kind != command.KindSlide && kind != command.KindPlan {
		return named(keyMemoryBytes, keyEntryBytes, len(p[0].Bytes))
	}
	for i := range p {
		growth = growth.plus(partGrowth(p, i))
	}
	return growth
}

// partGrowth bounds the record that a command's i-th part may make. It is zero if that makes none.
func partGrowth(p command.Parts, i int) Footprint {
	switch op := &p[i].Op; {
	case op.Kind == command.KindOnce:
		return onceGrowth(p.At(i))
	case mayCreate(op):
		return opGrowth(op)
	}
	return Footprint{}
}

// opGrowth bounds what an op that mayCreate adds.
func opGrowth(op *command.Op) Footprint {
	key := named(keyMemoryBytes, keyEntryBytes, len(op.Key))
	if op.UsesBooks() {
		key = key.plus(booksFootprint(op))
	}
	switch op.Kind {
	case command.KindSlide:
		return key.plus(slidingFootprint)
	case command.KindPlan:
		return planFootprint(op)
	case command.KindPut:
		if name := pageNameBytes + len(op.Key); op.PutsPage() {
			return recordFootprint(spaceHolds, name, holdBytes).plus(pageFootprint(name, len(op.Hold)))
		}
		return key.plus(opaqueFootprint(len(op.Key), len(op.Hold)))
	case command.KindReserve:
		return key.plus(holdFootprint(op))
	case command.KindSettle:
		return holdFootprint(op)
	}
	return key
}

func holdFootprint(op *command.Op) Footprint {
	const lengthBytes = 2 // of the key, in the hold's name
	return recordFootprint(spaceHolds, lengthBytes+len(op.Key)+len(op.Hold), holdBytes)
}

// onceGrowth bounds the record of a TH.ONCE's id.
func onceGrowth(once command.Parts) Footprint {
	return named(onceMemoryBytes, onceEntryBytes, len(once[0].Key)+maxOutcomeBytes(once)).plus(drawsGrowth(once[1:]))
}

// outcomeGrowth bounds what a reply adds to a page that exists.
func outcomeGrowth(replyBytes int) Footprint {
	return Footprint{int64(withSlack(outcomeLogBytes + replyBytes)), int64(outcomeEntryBytes + replyBytes)}
}

// maxReplyBytes bounds the reply of a command. That may be HeldUp, which is
// longer than any other of one op. The bound of a TH.ALL or a transaction has room for it anyway.
func maxReplyBytes(p command.Parts) int {
	switch p[0].Kind {
	case command.KindReserve, command.KindOnce:
		return max(maxOutcomeBytes(p), len(command.HeldUp))
	case command.KindCommit:
		return len(commitHead(p[0].Bytes).Reply)
	}
	return maxOutcomeBytes(p)
}

// maxOutcomeBytes bounds the reply of a command that runs.
func maxOutcomeBytes(p command.Parts) int {
	switch p[0].Kind {
	case command.KindOnce:
		return maxOutcomeBytes(p[1:])
	case command.KindAll, command.KindMGet, command.KindHold, command.KindClose, command.KindSpend:
		return groupReplyBytes + int(p[0].Count)*partReplyBytes
	case command.KindMulti:
		sum := 0
		for inside := range p.Inside {
			sum += maxOutcomeBytes(inside)
		}
		return groupReplyBytes + sum
	}
	return opReplyBytes // any other group answers as one op does
}
