package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// chunkBytes precede each entry among the Changes.
const chunkBytes = 2

// MaxChangeBytes bounds what a command can add to the Changes, whatever state it meets.
func MaxChangeBytes(d *command.Decoded) int {
	p := d.Parts
	if d.Mode == command.ModeRead && !d.Numbering.Chained {
		return 0
	}
	bytes := 0
	if d.Numbered {
		bytes = 2*chunkBytes + sessionEntryBytes + outcomeEntryBytes + maxReplyBytes(p)
	}
	if kind := d.Kind(); kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle {
		return bytes + chunkBytes + len(d.Body()) + keyEntryBytes + holdSetEntryBytes + slidingChangeBytes(&p[0].Op) + booksChangeBytes(&p[0].Op)
	}
	bytes += rewrittenHoldsBytes(p)
	if d.Kind() == command.KindCommit { // its reply is counted, and a value is saved once
		growth := recordsGrowth(p).SnapshotBytes
		return bytes + int(growth) + touchedBytes(p)
	}
	const worthDecodingBytes = 16 << 10
	if rough := roughChangeBytes(p); rough < worthDecodingBytes {
		return bytes + rough
	}
	return bytes + itemizedChangeBytes(p)
}

// roughChangeBytes lets each op change a key, and a hold that repeats its name or an id that repeats its reply.
func roughChangeBytes(p command.Parts) int {
	bytes := 2*len(p[0].Bytes) + maxReplyBytes(p)
	for op := range p.Ops {
		bytes += 3*chunkBytes + keyEntryBytes + holdEntryBytes + onceEntryBytes + slidingChangeBytes(op) + booksChangeBytes(op)
		if op.Kind == command.KindReserve && p[0].Kind == command.KindMulti { // a later part may drop its hold again
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}

// itemizedChangeBytes counts only what each part can change, so that a large command can fit a small bound.
func itemizedChangeBytes(p command.Parts) (bytes int) {
	for i := range p {
		switch op, kind := &p[i].Op, p[i].Kind; {
		case kind == command.KindOnce:
			bytes += chunkBytes + int(onceGrowth(p.At(i)).SnapshotBytes)
		case kind.IsOp():
			bytes += chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes + slidingChangeBytes(op) + booksChangeBytes(op)
			if kind == command.KindReserve || kind == command.KindSettle { // its hold may be written, and removed
				bytes += 2 * (chunkBytes + len(op.Key) + len(op.Hold) + holdEntryBytes)
			}
		}
	}
	return bytes
}

// touchedBytes bounds the changes of a command's ops, apart from the records that they add.
func touchedBytes(p command.Parts) (bytes int) {
	for op := range p.Ops {
		bytes += 3*chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes + slidingChangeBytes(op) + booksChangeBytes(op)
		if op.Kind == command.KindSettle || op.Kind == command.KindReserve { // either may have its hold removed
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}
