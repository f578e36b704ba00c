package quota

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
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

// Machine is the replicated state: keys, holds, TH.ONCE ids and client sessions. It joins the
// parts that doc.go lists. It is for one goroutine, except that calls of Load may overlap.
type Machine struct {
	*keyspace
	*txn
	*evaluator
	*committer
	sessions *sessions
	sweeper  *sweeper
	loader   *loader
	finder   *finder

	// spareVitals is what those should be, and damage is why the machine may not be used any more. See Guard.
	spareVitals vitals
	damage      error

	// Scratch space for the commands in hand.
	jobs  []job
	burst prefetch.Burst
}

// NewMachine returns an empty machine, in the newest format.
func NewMachine(config Config) *Machine {
	if config.SessionHorizon <= 0 {
		config.SessionHorizon = command.DefaultSessionHorizon
	}
	e := newEngine(config)
	m := &Machine{keyspace: e.keyspace, txn: e.txn, evaluator: e.evaluator, committer: e.committer}
	m.sessions = newSessions(config, m.keyspace, &m.changes)
	m.sweeper = newSweeper(m.keyspace, m.sessions)
	m.loader = newLoader(m.keyspace, m.sessions, m.sweeper)
	m.finder = newFinder(m.keyspace, m.sessions)
	m.spareVitals = m.vitals()
	m.Confine(config.Room())
	return m
}

// Close frees the machine's memory.
func (m *Machine) Close() { m.free() }

// SetFormat says which format is in force for the commands that follow. It changes only at a barrier.
func (m *Machine) SetFormat(f format.Number) {
	if f >= format.Nine {
		m.rebuildSpoiledSets()
	}
	m.setFormat(f)
	m.spareVitals.format = f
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
