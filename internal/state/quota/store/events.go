package store

import (
	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// NoteExhaustion is for a write that has found a budget with something, and left it with nothing.
func (s *Store) NoteExhaustion(key []byte, now command.Time, left int128.Int) {
	if s.HasFeed() {
		s.Feed.Note(&events.Event{Kind: events.Exhausted, Time: now, Key: key, Left: left.Clamped()})
	}
}

// NoteBlindAdd takes the key's time, and its balance with its holds.
func (s *Store) NoteBlindAdd(op *command.Op, last command.Time, left int64) {
	if s.HasFeed() {
		s.Feed.Added(op.Key, op.N, left, max(last, s.Clock))
	}
}

// NoteAddWithoutFunds gives an add that runs as a write the event that a blind one would have.
func (s *Store) NoteAddWithoutFunds(op *command.Op, now command.Time, left int64) {
	if op.N < 0 && left <= 0 && s.HasFeed() && !s.Rules.HasEventsOfFormat8 {
		s.Feed.Overdrawn(op.Key, left, now)
	}
}

func (s *Store) AppendEventsOfChunk(dst []byte, chunk int, era uint64) []byte {
	if s.Feed == nil {
		return dst
	}
	if sound := s.Feed.Copy(uint32(chunk), uint32(s.Config.Chunks), func(name, value []byte) { dst = entry.AppendEventsEntry(dst, name, value, era) }); !sound {
		panic(table.Damage(events.ErrDamaged.Error()))
	}
	return dst
}

func (ld *Loader) loadEvents(chunk int, e *entry.Entry) error {
	if ld.store.ChunkOf(e) != chunk {
		return errMisplaced(e)
	}
	ld.Lock()
	defer ld.Unlock()
	if ld.store.Feed != nil {
		ld.store.Feed.Load(e.Key, e.Data)
	}
	return nil
}

// GrownFeed is what the feed may take beyond Config.FeedBytes.
func (s *Store) GrownFeed() price.Footprint {
	bytes := max(s.FeedSize().Bytes-s.Config.FeedBytes, 0)
	return price.Footprint{MemoryBytes: bytes, SnapshotBytes: bytes}
}

func (s *Store) FeedSize() (size events.Size) {
	if s.Feed != nil {
		size = s.Feed.Size()
	}
	return size
}

func (s *Store) SavedFeedBytes() int64 {
	if !s.HasFeed() {
		return 0
	}
	return s.Feed.SavedBytes()
}
