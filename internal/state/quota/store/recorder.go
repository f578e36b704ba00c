package store

import (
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
	if s.Writes.Ordered && v.Kind != record.KindNothing {
		s.sumWrite(key, v)
	}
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
