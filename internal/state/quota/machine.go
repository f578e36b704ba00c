package quota

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Config shapes a Machine.
type Config struct {
	// Chunks is a power of two up to 2^15, the same on every replica. A saved
	// state has twice as many: see SavedChunks.
	Chunks int
	// The bounds that an Admission defends. Zero means none.
	MaxMemoryBytes, MaxSnapshotBytes int64
	// UnsettledBytes of each bound is kept for commands that one proposer has admitted
	// and another has yet to apply, however long that takes. The proposers must keep
	// the GrowthBytes of their unsettled commands within it, taken together.
	UnsettledBytes int64
	// SessionHorizon is how long an idle client session lasts. It must be the
	// same on every replica. Zero means DefaultSessionHorizon.
	SessionHorizon time.Duration
	// MaxIDLife and MaxHoldLife are the longest ttl that an Admission takes. Zero means any.
	MaxIDLife, MaxHoldLife time.Duration
	// FeedBytes is the least size of the feed of events, which is not within those bounds. It must be
	// the same on every replica. With zero, no events are recorded.
	FeedBytes int64
	// OffHeap keeps the keys in mapped memory. Use it for all but tiny machines.
	OffHeap bool
	// Usage, if set, counts the verdicts of the commands whose replies are asked for.
	Usage *usage.Meter
}

func (c Config) table() table.Config {
	return table.Config{Chunks: c.Chunks, OffHeap: c.OffHeap, ExpectedBytes: c.MaxMemoryBytes}
}

// Machine is the replicated state: keys, holds, TH.ONCE ids and client
// sessions. It is for one goroutine, except that calls of Load may overlap.
//
// It is built in layers. Each embeds the one before it, and cannot reach those after it:
//
//	census     the room that records take, by tenant and by chunk
//	keyspace   the records, as they stand at the agreed clock
//	recorder   changes them, and lists that for checkpoints
//	evaluator  what each command means
//	committer  what the commits of scripts mean
//	Machine    batches, sessions, barriers, sweeping and loading
type Machine struct {
	committer
	sessions sessions
	sweeper  sweeper
	loader   loader

	// spareVitals is what those should be, and damage is why the machine may not be used any more. See Guard.
	spareVitals vitals
	damage      error

	// Scratch space for the commands in hand.
	jobs    []job
	burst   prefetch.Burst
	finding Finding
	sought  []command.Parts
}

// NewMachine returns an empty machine, in the newest format.
func NewMachine(config Config) *Machine {
	if config.SessionHorizon <= 0 {
		config.SessionHorizon = command.DefaultSessionHorizon
	}
	m := &Machine{sessions: newSessions(config)}
	m.keyspace, m.changes = newKeyspace(config), newChangeLog(config)
	m.sweeper.records = collector{keyspace: &m.keyspace, pace: sweepPace{paid: m.fixed}}
	if config.FeedBytes > 0 {
		m.feed = events.NewFeed(config.FeedBytes)
	}
	m.spareVitals = m.vitals()
	m.Confine(config.Room())
	return m
}

// Close frees the machine's memory.
func (m *Machine) Close() { m.table.Close() }

// SetFormat says which format is in force for the commands that follow. It changes only at a barrier.
func (m *Machine) SetFormat(f format.Number) {
	if f >= format.Nine {
		m.rebuildSpoiledSets()
	}
	m.format, m.spareVitals.format, m.rules = f, f, rulesOf(f)
	if m.feed != nil {
		m.feed.InFormat8, m.feed.AlertsShareRoom = m.rules.hasEventsOfFormat8, m.rules.alertsShareRoom
	}
}

// Format is that of the machine which the draft follows.
func (d *Draft) Format() format.Number { return d.m.format }

// Clock is the agreed clock.
func (m *Machine) Clock() command.Time { return m.clock }

// Barrier applies a command that conflicts with all others. It moves the
// agreed clock, raises every session's floor and ends the idle ones. All of
// that takes effect when something is next looked at, so it costs nothing here.
func (m *Machine) Barrier(stamp command.Time) {
	m.checkVitals()
	clock := max(m.clock, min(stamp, command.LatestStamp))
	m.closeEvents(clock)
	m.clock = clock
	m.sessions.era++
	m.spareVitals.moment = m.Moment()
	m.sessions.freeableBytes = 0
	m.crowds.beginEra()
	m.forgetEndedSets()
	m.claims.endBy(m.clock)
	m.writes.atBarrier = WriteSum{m.sessions.era, m.writes.sum}
}
