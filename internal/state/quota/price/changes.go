package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// ChunkBytes precede each entry among the Changes.
const ChunkBytes = 2

// MaxChangeBytes bounds what a command can add to the Changes, whatever state it meets.
func MaxChangeBytes(d *command.Decoded) int {
	p := d.Parts
	if d.Mode == command.ModeRead && !d.Numbering.Chained {
		return 0
	}
	bytes := 0
	if d.Numbered {
		bytes = 2*ChunkBytes + entry.SessionEntryBytes + entry.OutcomeEntryBytes + MaxReplyBytes(p)
	}
	if kind := d.Kind(); kind == command.KindAccount {
		return bytes + accountChangesBytes(&p[0].Op)
	} else if p[0].IsOnTier() {
		return bytes + ChunkBytes + int(planFootprint(&p[0].Op).SnapshotBytes)
	} else if kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle {
		return bytes + ChunkBytes + len(d.Body()) + entry.KeyEntryBytes + entry.HoldSetEntryBytes + SlidingChangeBytes(&p[0].Op) + booksChangeBytes(&p[0].Op)
	}
	bytes += rewrittenHoldsBytes(p)
	if d.Kind() == command.KindCommit { // its reply is counted, and a value is saved once
		growth := RecordsGrowth(p).SnapshotBytes
		return bytes + int(growth) + touchedBytes(p)
	}
	const worthDecodingBytes = 16 << 10
	if rough := RoughChangeBytes(p); rough < worthDecodingBytes {
		return bytes + rough
	}
	return bytes + ItemizedChangeBytes(p)
}

// RoughChangeBytes lets each op change a key, and a hold that repeats its name or an id that repeats its reply.
func RoughChangeBytes(p command.Parts) int {
	bytes := 2*len(p[0].Bytes) + MaxReplyBytes(p)
	for op := range p.Ops {
		bytes += 3*ChunkBytes + entry.KeyEntryBytes + entry.HoldEntryBytes + entry.OnceEntryBytes + SlidingChangeBytes(op) + booksChangeBytes(op)
		if op.Kind == command.KindReserve && p[0].Kind == command.KindMulti { // a later part may drop its hold again
			bytes += len(op.Key) + len(op.Hold) + entry.HoldEntryBytes
		}
	}
	return bytes
}

// ItemizedChangeBytes counts only what each part can change, so that a large command can fit a small bound.
func ItemizedChangeBytes(p command.Parts) (bytes int) {
	for i := range p {
		switch op, kind := &p[i].Op, p[i].Kind; {
		case kind == command.KindOnce:
			bytes += ChunkBytes + int(OnceGrowth(p.At(i)).SnapshotBytes)
		case kind.IsOp():
			bytes += ChunkBytes + len(op.Key) + entry.KeyEntryBytes + entry.HoldSetEntryBytes + SlidingChangeBytes(op) + booksChangeBytes(op)
			if kind == command.KindReserve || kind == command.KindSettle { // its hold may be written, and removed
				bytes += 2 * (ChunkBytes + len(op.Key) + len(op.Hold) + entry.HoldEntryBytes)
			}
		}
	}
	return bytes
}

// touchedBytes bounds the changes of a command's ops, apart from the records that they add.
func touchedBytes(p command.Parts) (bytes int) {
	for op := range p.Ops {
		bytes += 3*ChunkBytes + len(op.Key) + entry.KeyEntryBytes + entry.HoldSetEntryBytes + SlidingChangeBytes(op) + booksChangeBytes(op)
		if op.Kind == command.KindSettle || op.Kind == command.KindReserve { // either may have its hold removed
			bytes += len(op.Key) + len(op.Hold) + entry.HoldEntryBytes
		}
	}
	return bytes
}
