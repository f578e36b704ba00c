package store

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/collection"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// appendKeyEntry encodes a value as the table has it.
func (s *Store) appendKeyEntry(dst, key []byte, v *record.Value) []byte {
	if v.Kind == record.KindNothing && v.Deadline() <= s.Clock {
		return append(entry.AppendName(dst, record.SpaceKeys, key), 0)
	}
	return entry.AppendValue(v, dst, key, s.BalanceWithHolds(v))
}

// BalanceWithHolds is what a counter would have if all its holds lapsed.
func (s *Store) BalanceWithHolds(v *record.Value) int128.Int {
	return v.Balance.Add(v.Holds.Held())
}

// ChunkOf is the chunk that an entry is saved in.
func (s *Store) ChunkOf(e *entry.Entry) int {
	var key table.Key
	switch e.Kind {
	case record.KindHold, record.KindTombstone:
		key = s.Holds.Key(e.Key, e.Hold)
		return s.HoldChunk(&key)
	case record.KindPage:
		key = s.Pages.Key(e.Key, collection.Slot(e.Number))
		return s.HoldChunk(&key)
	case record.KindEvents:
		return s.Config.EventsChunk(e.Key)
	case record.KindClaims:
		return s.Config.ClaimsChunk(int(e.Number))
	case record.KindOutcome:
		return s.OutcomeChunk(&e.Session, e.Number, e.Fingerprint)
	case record.KindSession:
		s.Table.Hash(&key, record.SpaceSessions, e.Session[:])
	case record.KindAccount:
		s.Table.Hash(&key, record.SpaceAccounts, e.Key)
	case record.KindOnce:
		s.Table.Hash(&key, record.SpaceOnce, e.Key)
	default:
		s.Table.Hash(&key, record.SpaceKeys, e.Key)
	}
	return key.Chunk()
}

func (s *Store) HoldChunk(key *table.Key) int { return s.Config.Chunks + key.Chunk() }

func (s *Store) OutcomeChunk(id *command.SessionID, number, fingerprint uint64) int {
	return entry.OutcomeChunk(s.HashKeys.Outcomes, s.Config.Chunks, id, number, fingerprint)
}

func (s *Store) SessionChunk(id command.SessionID) int {
	var key table.Key
	s.Table.Hash(&key, record.SpaceSessions, id[:])
	return key.Chunk()
}
