package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// closeEvents is for a barrier that is about to move the agreed clock to that time.
func (m *Machine) closeEvents(clock command.Time) {
	if m.store.HasFeed() {
		m.store.Lapses.NoteThrough(clock)
		m.store.Feed.Barrier(clock, m.changedEvents)
	}
	m.store.Lapses.DropThrough(clock)
}

// ForgetEvents empties the feed just after a barrier, in a group that has been split off there.
// One that succeeds a lost child begins with a gap, since nobody shows what happened to its keys in between.
func (m *Machine) ForgetEvents(succeeds bool) {
	if m.store.Feed != nil {
		m.store.Feed.Forget(m.changedEvents, succeeds)
	}
}

func (m *Machine) changedEvents(name, value []byte) {
	if changes.Saved {
		m.store.Changes.Open = entry.AppendEventsEntry(m.store.Changes.Begin(m.store.Config.EventsChunk(name), len(name)+len(value)+events.AroundBytes), name, value, m.sessions.Era)
	}
}
