package store

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

func (s *Store) ChangedKey(key *table.Key, v *record.Value) {
	if !changes.Saved {
		return
	}
	s.Changes.Open = s.appendKeyEntry(s.Changes.Begin(key.Chunk(), len(key.Name)+entry.KeyEntryBytes+entry.HoldSetEntryBytes+len(v.Data)), key.Name, v)
	s.sumWrite(key, v)
}

// ChangedPlainCounter is a short cut to ChangedKey.
func (s *Store) ChangedPlainCounter(key *table.Key, last command.Time, balance int64) {
	if !changes.Saved {
		return
	}
	dst := append(entry.AppendName(s.Changes.Begin(key.Chunk(), len(key.Name)+entry.KeyEntryBytes), record.SpaceKeys, key.Name), 0)
	start := len(dst)
	if last <= s.Clock {
		dst = append(dst, byte(record.KindCounter))
	} else {
		dst = record.Le.AppendUint64(append(dst, byte(record.KindCounter)|record.TagTime), uint64(last))
	}
	s.Changes.Open = entry.EndValue(binary.AppendVarint(dst, balance), start)
	s.addToWriteSum(key, uint64(balance))
}

// ChangedPlainLimit is a short cut to ChangedKey. It takes the bytes that the table has.
func (s *Store) ChangedPlainLimit(key *table.Key, b []byte) {
	if !changes.Saved {
		return
	}
	limit := record.DecodePlainLimit(b)
	dst := append(entry.AppendName(s.Changes.Begin(key.Chunk(), len(key.Name)+entry.KeyEntryBytes), record.SpaceKeys, key.Name), 0, b[0]|record.TagTime)
	start := len(dst) - 1
	dst = binary.AppendUvarint(record.Le.AppendUint64(record.Le.AppendUint64(dst, uint64(limit.Last)), uint64(limit.Ends)), uint64(limit.Amount))
	if record.IsPlain(b, record.KindBucket) {
		dst = record.AppendUint56(dst, uint64(record.WorthOfPlainBucket(b)))
	}
	s.Changes.Open = entry.EndValue(dst, start)
	s.addToWriteSum(key, uint64(limit.Amount))
}

func (s *Store) changedHold(key *table.Key, h record.Hold) {
	if !changes.Saved {
		return
	}
	s.Changes.Open = entry.AppendHoldEntry(s.Changes.Begin(s.HoldChunk(key), len(key.Name)+entry.HoldEntryBytes), key.Name, h)
}

func (s *Store) ChangedOnce(key *table.Key, first record.Remembered) {
	if !changes.Saved {
		return
	}
	s.Changes.Open = entry.AppendOnceEntry(s.Changes.Begin(key.Chunk(), len(key.Name)+entry.OnceEntryBytes+len(first.Reply)), key.Name, first)
}

// Remove deletes a hold or an id for a command.
func (s *Store) Remove(space table.Space, key *table.Key) {
	chunk := key.Chunk()
	if space == record.SpaceHolds {
		chunk = s.HoldChunk(key)
	}
	if changes.Saved {
		s.Changes.Open = append(entry.AppendName(s.Changes.Begin(chunk, len(key.Name)+entry.EntryFrameBytes), space, key.Name), 0)
	}
	s.Discard(space, key)
}
