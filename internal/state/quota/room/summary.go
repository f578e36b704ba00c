package room

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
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
	Writes store.WriteSum

	// Plans is a hash of all the plans, which is the same in groups that have the same ones.
	Plans uint64

	// Feed is the size of the feed of events.
	Feed events.Size

	// RanAhead counts the commands that lanes have run side by side.
	RanAhead uint64

	// Contests are the keys whose writes should wait.
	Contests eval.Contests

	// For an Admission.
	records, sessions price.Footprint
	sessionOwners     int64
	overfullPages     int
	anyCrowded        bool
	ledger            store.Ledger
	claims            claim.Board
	fingerprints      keyed.Key
	// sparedNodeBytes is what holds save by sharing nodes, or by being closed.
	sparedNodeBytes int64
}

// Footprint is the machine's.
func (s *Summary) Footprint() price.Footprint { return s.records.Plus(s.sessions) }

// Summarize fills in all that the records and the sessions show by themselves.
func (fd *Finder) Summarize(s *Summary) {
	fd.store.Census.Ledger.CopyTo(&s.ledger)
	*s = Summary{
		Format: fd.store.Format, Writes: fd.store.Writes.AtBarrier, Clock: fd.store.Clock, Keys: fd.store.Keys(), Plans: fd.store.IDs.PlanSum.Load(), Feed: fd.store.FeedSize(), Shedding: fd.store.Place.Sheds(),
		records: fd.store.RecordsFootprint(), sessions: fd.sessions.Footprint, overfullPages: fd.sessions.OverfullPages,
		sessionOwners: int64(len(fd.sessions.ByOwner)), anyCrowded: fd.store.AnyCrowded(), fingerprints: fd.store.HashKeys.Fingerprints,
		ledger: s.ledger, claims: fd.store.Claims.Lists, sparedNodeBytes: max(fd.store.Usage(record.SpaceHolds).Records*(store.DeadlineBytes+store.EndingBytes)-fd.store.UnpaidNodeBytes()-fd.store.Lapses.OpenHolds.Bytes(), 0),
	}
}
