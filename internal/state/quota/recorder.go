package quota

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func (rec *keyspace) changedKey(key *table.Key, v *value) {
	if !SavesChanges {
		return
	}
	rec.changes.open = rec.appendKeyEntry(rec.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes+holdSetEntryBytes+len(v.data)), key.Name, v)
	rec.sumWrite(key, v)
}

// changedPlainCounter is a short cut to changedKey.
func (rec *keyspace) changedPlainCounter(key *table.Key, last command.Time, balance int64) {
	if !SavesChanges {
		return
	}
	dst := append(appendName(rec.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes), spaceKeys, key.Name), 0)
	start := len(dst)
	if last <= rec.clock {
		dst = append(dst, byte(EntryCounter))
	} else {
		dst = le.AppendUint64(append(dst, byte(EntryCounter)|tagTime), uint64(last))
	}
	rec.changes.open = endValue(binary.AppendVarint(dst, balance), start)
	rec.addToWriteSum(key, uint64(balance))
}

// changedPlainLimit is a short cut to changedKey. It takes the bytes that the table has.
func (rec *keyspace) changedPlainLimit(key *table.Key, b []byte) {
	if !SavesChanges {
		return
	}
	limit := decodePlainLimit(b)
	dst := append(appendName(rec.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes), spaceKeys, key.Name), 0, b[0]|tagTime)
	start := len(dst) - 1
	dst = binary.AppendUvarint(le.AppendUint64(le.AppendUint64(dst, uint64(limit.last)), uint64(limit.ends)), uint64(limit.amount))
	if isPlain(b, EntryBucket) {
		dst = appendUint56(dst, uint64(worthOfPlainBucket(b)))
	}
	rec.changes.open = endValue(dst, start)
	rec.addToWriteSum(key, uint64(limit.amount))
}

func (rec *keyspace) changedHold(key *table.Key, h hold) {
	if !SavesChanges {
		return
	}
	rec.changes.open = appendHoldEntry(rec.changes.begin(rec.holdChunk(key), len(key.Name)+holdEntryBytes), key.Name, h)
}

func (rec *keyspace) changedOnce(key *table.Key, first remembered) {
	if !SavesChanges {
		return
	}
	rec.changes.open = appendOnceEntry(rec.changes.begin(key.Chunk(), len(key.Name)+onceEntryBytes+len(first.reply)), key.Name, first)
}

// remove deletes a hold or an id for a command.
func (rec *keyspace) remove(space table.Space, key *table.Key) {
	chunk := key.Chunk()
	if space == spaceHolds {
		chunk = rec.holdChunk(key)
	}
	if SavesChanges {
		rec.changes.open = append(appendName(rec.changes.begin(chunk, len(key.Name)+entryFrameBytes), space, key.Name), 0)
	}
	rec.discard(space, key)
}
