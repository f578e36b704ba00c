package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// What a command can add at most, whatever state and stamp it meets.

// MostAddedBytes exceeds the [MaxAddedBytes] of every valid command.
const MostAddedBytes = 1 << 20

// MaxAddedBytes is the most that a command can add to a machine's Changes, or to its Footprint of either kind.
func MaxAddedBytes(c command.Command) int {
	changes := MaxChangeBytes(c)
	if changes == 0 {
		return 0
	}
	_, inner, numbered := c.Numbering()
	growth := recordsGrowth(inner)
	if numbered {
		growth = growth.plus(emptySession).plus(emptyPage).plus(outcomeGrowth(maxReplyBytes(inner)))
	}
	return max(changes, int(growth.MemoryBytes), int(growth.SnapshotBytes))
}

// mayCreate reports whether the op can make a record where there was none.
func mayCreate(op *command.Op) bool {
	switch op.Kind {
	case command.KindAdd, command.KindIncrBy, command.KindSetNX, command.KindReserve, command.KindPut:
		return true
	case command.KindSet:
		return !op.Flags.Any(command.FlagXX)
	case command.KindTake, command.KindWindow, command.KindThrottle:
		return spent(op) > 0
	case command.KindWatch:
		return op.N > 0
	case command.KindDebit, command.KindSettle:
		return op.N > 0 && op.Flags != 0
	}
	return false
}

// named is the footprint of a record with the given overheads and contents.
func named(memoryBytes, entryBytes int64, contentBytes int) Footprint {
	return Footprint{memoryBytes + int64(contentBytes), entryBytes + int64(contentBytes)}
}

// recordsGrowth bounds what a command without a number adds to the keys, holds and ids.
func recordsGrowth(c command.Command) (growth Footprint) {
	if kind := c.Kind(); kind.IsOp() && kind != command.KindReserve {
		return named(keyMemoryBytes, keyEntryBytes, len(c)) // not worth decoding
	}
	for r := command.NewReader(c); !r.Done(); {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			growth = growth.plus(onceGrowth(id, r))
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			if r.Op(&op); mayCreate(&op) {
				growth = growth.plus(opGrowth(&op))
			}
		}
	}
	return growth
}

// opGrowth bounds what an op that mayCreate adds.
func opGrowth(op *command.Op) Footprint {
	key := named(keyMemoryBytes, keyEntryBytes, len(op.Key))
	switch op.Kind {
	case command.KindPut:
		return key.plus(opaqueFootprint(len(op.Key), len(op.Hold)))
	case command.KindReserve:
		const lengthBytes = 2 // of the key, in the hold's name
		return key.plus(recordFootprint(spaceHolds, lengthBytes+len(op.Key)+len(op.Hold), holdBytes))
	}
	return key
}

// onceGrowth bounds the record of an id, whose command comes next in body.
func onceGrowth(id []byte, body command.Reader) Footprint {
	return named(onceMemoryBytes, onceEntryBytes, len(id)+maxNextReplyBytes(&body))
}

// outcomeGrowth bounds what a reply adds to a page that exists.
func outcomeGrowth(replyBytes int) Footprint {
	return Footprint{int64(withSlack(outcomeLogBytes + replyBytes)), int64(outcomeEntryBytes + replyBytes)}
}

// maxReplyBytes bounds the reply of a command without a number. That may be HeldUp, which is
// longer than any other of one op. The bound of a TH.ALL or a transaction has room for it anyway.
func maxReplyBytes(c command.Command) int {
	if kind := c.Kind(); kind == command.KindReserve {
		return len(command.HeldUp)
	} else if kind.IsOp() {
		return opReplyBytes
	}
	r := command.NewReader(c)
	if c.Kind() == command.KindCommit {
		r.Byte()
		return len(r.CommitHead().Reply)
	}
	if c.Kind() == command.KindAll { // it may be wide, and its head says enough
		_, parts := r.Group()
		return groupReplyBytes + parts*partReplyBytes
	}
	if c.Kind() == command.KindOnce {
		return max(maxNextReplyBytes(&r), len(command.HeldUp))
	}
	return maxNextReplyBytes(&r)
}

// maxNextReplyBytes is maxReplyBytes for the command that comes next, and passes over it.
func maxNextReplyBytes(r *command.Reader) int {
	if r.Kind() == command.KindOnce {
		r.Once()
	}
	if !r.Kind().IsGroup() {
		var op command.Op
		r.Op(&op)
		return opReplyBytes
	}
	kind, parts := r.Group()
	sum := 0
	for range parts {
		sum += maxNextReplyBytes(r)
	}
	switch kind {
	case command.KindMulti:
		return groupReplyBytes + sum
	case command.KindAll, command.KindMGet, command.KindHold, command.KindClose:
		return groupReplyBytes + parts*partReplyBytes
	}
	return groupReplyBytes
}
