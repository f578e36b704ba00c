package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

// What the users of a machine need of its parts.

// Store is for a draft to copy records from.
func (m *Machine) Store() *store.Store { return m.store }

// Finder is for an Admission to consult.
func (m *Machine) Finder() *room.Finder { return m.finder }

// NewAdmission returns the admission of proposer self, among that many.
func (m *Machine) NewAdmission(self, proposers int) *room.Admission {
	return m.finder.NewAdmission(self, proposers)
}

// FindEach appends the Findings of several commands: see [room.Finder.FindEach].
func (m *Machine) FindEach(dst room.Finding, cmds []command.Command, stamp command.Time, each func(i int, f room.Finding)) room.Finding {
	return m.finder.FindEach(dst, cmds, stamp, each)
}

// Keys counts the keys, including those that have expired and are not yet swept.
func (m *Machine) Keys() int64 { return m.store.Keys() }

// Fullness is next to zero when the machine is empty, and one when new keys are refused.
func (m *Machine) Fullness() float64 { return m.store.Fullness() }

// SetTenants says whose room to count: see [store.Census.SetTenants].
func (m *Machine) SetTenants(tenants *tenant.Set) { m.store.Census.SetTenants(tenants) }

// Confine limits the chunks by the least room of the replicas, since each must hold them.
func (m *Machine) Confine(room price.Footprint) { m.store.Census.Confine(room) }

// Sweep does one short step of reclaiming, in time to spare: see [store.Sweeper.Sweep].
func (m *Machine) Sweep() (more bool) { return m.sweeper.Sweep() }

// SweepAll reclaims everything that has ended, and takes about a second for 20 million records.
func (m *Machine) SweepAll() { m.sweeper.SweepAll() }

// Committer is for a runner, which follows its glances there.
func (m *Machine) Committer() *eval.Committer { return m.committer }

// ReportOrphans names a function to tell of each key that gets orphans. It is called as commands run.
func (m *Machine) ReportOrphans(report func(key []byte)) { m.txn.ReportOrphans = report }

// SetProposers takes the number that its Admission has been given.
func (m *Machine) SetProposers(proposers int) { m.store.Census.Crowds.Proposers = int64(proposers) }
