package quota

import (
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// Summary is a machine's totals at one moment, for a goroutine that may not touch it.
type Summary struct {
	// These are what the machine's methods of the same names returned.
	Clock                  command.Time
	Keys, ChangedBytes     int64
	SessionsFullness       float64
	WantsBarrier, Shedding bool

	// Format is the one in force.
	Format format.Number
	// Writes is as of the last barrier.
	Writes WriteSum

	// Plans is a hash of all the plans, which is the same in groups that have the same ones.
	Plans uint64

	// Feed is the size of the feed of events.
	Feed events.Size

	// Contests are the keys whose writes should wait.
	Contests Contests

	// For an Admission.
	records, sessions Footprint
	sessionOwners     int64
	overfullPages     int
	anyCrowded        bool
	ledger            ledger
	claims            claim.Board
	fingerprints      keyed.Key
	// sparedNodeBytes is what holds save by sharing nodes, or by being closed.
	sparedNodeBytes int64
}

// Footprint is the machine's.
func (s *Summary) Footprint() Footprint { return s.records.plus(s.sessions) }

// LogValue keeps the keys out of a trace.
func (m *Machine) LogValue() slog.Value { return slog.AnyValue(m.Footprint()) }

// Summary takes a few nanoseconds.
func (m *Machine) Summary() (s Summary) {
	m.Summarize(&s)
	return s
}

// Summarize is Summary in the memory of an earlier one, of which no copy may be in use.
func (m *Machine) Summarize(s *Summary) {
	m.finder.summarize(s)
	s.Contests, s.ChangedBytes, s.SessionsFullness, s.WantsBarrier = m.contests, m.ChangedBytes(), m.SessionsFullness(), m.WantsBarrier()
}

// summarize fills in all that the records and the sessions show by themselves.
func (m *finder) summarize(s *Summary) {
	m.ledger.copyTo(&s.ledger)
	*s = Summary{
		Format: m.format, Writes: m.writes.atBarrier, Clock: m.clock, Keys: m.Keys(), Plans: m.planSum.Load(), Feed: m.feedSize(), Shedding: m.place.sheds(),
		records: m.recordsFootprint(), sessions: m.sessions.Footprint, overfullPages: m.sessions.overfullPages,
		sessionOwners: int64(len(m.sessions.byOwner)), anyCrowded: m.table.AnyCrowded(), fingerprints: m.hashKeys.fingerprints,
		ledger: s.ledger, claims: m.claims.lists, sparedNodeBytes: max(m.table.Usage(spaceHolds).Records*(nodeBytes+endingBytes)-m.unpaidNodeBytes()-m.openHolds.bytes(), 0),
	}
}
