package quota

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// closeEvents is for a barrier that is about to move the agreed clock to that time.
func (m *Machine) closeEvents(clock command.Time) {
	if m.store.HasFeed() {
		m.store.Lapses.NoteThrough(clock)
		m.store.Feed.Barrier(clock, m.changedEvents)
	}
	m.store.Lapses.OpenHolds.DropThrough(clock)
	m.store.Lapses.JointHolds.DropThrough(clock)
}

// ForgetEvents empties the feed just after a barrier, in a group that has been split off there.
func (m *Machine) ForgetEvents() {
	if m.store.Feed != nil {
		m.store.Feed.Forget(m.changedEvents)
	}
}

var errNoFeed = errors.New("this store keeps no events")

// ReadEvents does a short step of a reading.
func (m *Machine) ReadEvents(r *events.Reading) error {
	if !m.store.HasFeed() {
		return errNoFeed
	}
	err := m.store.Feed.Read(r)
	if errors.Is(err, events.ErrDamaged) {
		panic(table.Damage(err.Error()))
	}
	return err
}

func (m *Machine) changedEvents(name, value []byte) {
	if changes.Saved {
		m.store.Changes.Open = entry.AppendEventsEntry(m.store.Changes.Begin(m.store.Config.EventsChunk(name), len(name)+len(value)+events.AroundBytes), name, value, m.sessions.Era)
	}
}

// resizeFeed drives no sweeping. The room comes in one leap, for which commands would have to wait, and it never becomes garbage.
func (m *Machine) resizeFeed(bytes int64) {
	before := m.store.GrownFeed()
	m.store.Feed.Resize(min(bytes, capacity.MostFeedBytes))
	m.sweeper.Waive(m.store.GrownFeed().Minus(before))
}
