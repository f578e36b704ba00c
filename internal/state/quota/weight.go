package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// MaxChangeBytes bounds what a command can add to the Changes, whatever state it meets.
func MaxChangeBytes(c command.Command) int {
	const chunkBytes = 2
	r := c.Body()
	if r.Mode() == command.ModeRead && !c.IsStrict() && !c.IsChained() {
		return 0
	}
	bytes := 0
	if c.Kind() == command.KindNumbered {
		bytes = 2*chunkBytes + sessionEntryBytes + outcomeEntryBytes + maxReplyBytes(r.Rest())
	}
	if kind := r.Kind(); kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle {
		return bytes + chunkBytes + len(r.Rest()) + keyEntryBytes + holdSetEntryBytes
	}
	if r.Kind() == command.KindCommit { // its reply is counted, and a value is saved once
		growth := recordsGrowth(r.Rest()).SnapshotBytes
		return bytes + int(growth) + touchedBytes(&r)
	}
	const worthDecodingBytes = 16 << 10
	if rough := roughChangeBytes(r); rough < worthDecodingBytes {
		return bytes + rough
	}
	return bytes + itemizedChangeBytes(r)
}

// roughChangeBytes lets each of the remaining parts change a key, and a hold that
// repeats its name or an id that repeats its reply.
func roughChangeBytes(r command.Reader) int {
	const chunkBytes = 2
	bytes := 2*len(r.Rest()) + maxReplyBytes(r.Rest())
	if r.Kind() == command.KindMulti {
		bytes += droppedBytes(r)
	}
	return bytes + r.CountOps()*(3*chunkBytes+keyEntryBytes+holdEntryBytes+onceEntryBytes)
}

// itemizedChangeBytes counts only what each part can change, so that a large command can fit a small bound.
func itemizedChangeBytes(r command.Reader) (bytes int) {
	const chunkBytes = 2
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			bytes += chunkBytes + int(onceGrowth(id, r).SnapshotBytes)
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			r.Op(&op)
			bytes += chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes
			if kind == command.KindReserve || kind == command.KindSettle { // its hold may be written, and removed
				bytes += 2 * (chunkBytes + len(op.Key) + len(op.Hold) + holdEntryBytes)
			}
		}
	}
	return bytes
}

// touchedBytes bounds the changes of the remaining ops, apart from the records that they add.
func touchedBytes(r *command.Reader) (bytes int) {
	const chunkBytes = 2
	for op := (command.Op{}); r.NextOp(&op); {
		bytes += 3*chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes
		if op.Kind == command.KindSettle || op.Kind == command.KindReserve { // either may have its hold removed
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}

// droppedBytes bounds the removals of the holds that the remaining ops open, and may drop again.
func droppedBytes(r command.Reader) (bytes int) {
	for op := (command.Op{}); r.NextOp(&op); {
		if op.Kind == command.KindReserve {
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}
