package quota

import (
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

// Footprint bounds the machine's memory, apart from its Changes and its Config.LanesBytes, and the size of its chunks together.
func (m *Machine) Footprint() price.Footprint {
	return m.store.RecordsFootprint().Plus(m.sessions.Footprint)
}

// FootprintWithFullSessions is what the Footprint can become while no new record is taken.
func (m *Machine) FootprintWithFullSessions() price.Footprint {
	return m.store.RecordsFootprint().Plus(m.sessions.Footprint.AtLeast(m.store.Limits.Sessions))
}

// A machine's Footprint has two parts that the proposers may not have weighed against these bounds.
// They count when something new is admitted, but are no reason to refuse a state that exists.

// LapseListFootprint is what open holds take so that their lapses can be reported. Version 0.1 filled stores without counting that.
func (m *Machine) LapseListFootprint() price.Footprint {
	return price.Footprint{MemoryBytes: m.store.Lapses.OpenHolds.Bytes()}
}

// FeedFootprint is the room that the feed of events has been granted. It is cut once the coordinator hears of a voter with smaller bounds.
func (m *Machine) FeedFootprint() price.Footprint { return m.store.GrownFeed() }

// SessionsFullness is how much of their part of the bound all client sessions take.
// One user can bring it to a half.
func (m *Machine) SessionsFullness() float64 { return m.sessions.PartOf(m.store.Limits.Sessions) }

// WantsBarrier reports that many replies have been acknowledged, and are kept
// only because no barrier has passed since. It is also for the first accounts of a new cluster.
func (m *Machine) WantsBarrier() bool {
	return m.sessions.FreeableBytes > min(m.store.Limits.Sessions.MemoryBytes, m.store.Limits.Sessions.SnapshotBytes)/8 ||
		m.store.Feed != nil && m.store.Feed.WantsBarrier() || m.store.Accounts.LackClock()
}

// LogValue keeps the keys out of a trace.
func (m *Machine) LogValue() slog.Value { return slog.AnyValue(m.Footprint()) }

// Summary takes a few nanoseconds.
func (m *Machine) Summary() (s room.Summary) {
	m.Summarize(&s)
	return s
}

// Summarize is Summary in the memory of an earlier one, of which no copy may be in use.
func (m *Machine) Summarize(s *room.Summary) {
	m.finder.Summarize(s)
	s.RanAhead = m.Applier.ahead.ran
	s.Contests, s.ChangedBytes, s.SessionsFullness, s.WantsBarrier = m.committer.Contests, m.ChangedBytes(), m.SessionsFullness(), m.WantsBarrier()
}

// Sessions counts the client sessions, including those that have ended and are not yet swept.
func (m *Machine) Sessions() int { return len(m.sessions.ByID) }
