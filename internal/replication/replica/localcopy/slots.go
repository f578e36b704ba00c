package localcopy

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Slots is the cluster's slots as of the last barrier. The machine has the same, once it has done what it has been given.
type Slots struct {
	shared    *shared.State
	executor  *executor.Executor
	Ownership *slot.Ownership
	Encoded   string
	// KnownAt is a base at which it was in force. Unapplied counts the changes that the machine has yet to make.
	KnownAt   uint64
	Unapplied int
}

// Adopt takes what a barrier has left in force.
func (p *Slots) Adopt(encoded string, base uint64) (changed bool) {
	if encoded == p.Encoded {
		return false
	}
	ownership, err := slot.ParseOwnership(encoded)
	if err != nil {
		p.shared.Stop(err)
		return false
	}
	p.Ownership, p.Encoded, p.KnownAt, p.Unapplied = ownership, encoded, base, p.Unapplied+1
	p.Publish()
	p.executor.Do(func(m *quota.Machine) { m.SetOwnership(ownership) }, func() { p.Unapplied-- })
	if p.shared.Standing != shared.Replaying {
		p.shared.Log.Info("a step of a split is in force", "stage", ownership.Stage(), "slots", ownership.Slots())
		p.shared.Trace.Print("became " + string(ownership.Stage()))
	}
	return true
}

func (p *Slots) Publish() {
	if p.shared.SlotsChanged != nil {
		p.shared.SlotsChanged()
	}
}

// LeaveParent drops the history that it has read ahead, and any chunks of a transfer that it had given up.
func (f *Fetcher) LeaveParent() {
	f.learner.branched = true
	f.history.Stop(f.request)
	if f.saved.Store.View().Fetching() && !f.saved.givenUp() {
		f.shared.Background(shared.StateWorker, func() error { return f.saved.Store.ForgetAfter(0) }, func() {})
	}
}

// IsParents reports that the saved state is still from before the child, so that whoever loaded it would be the parent's.
func (s *Saved) IsParents() bool { return s.offer.Head < s.FoundedAt }

// IsChildOf reports a name that a fellow voter may still bear, because it has yet to reach the barrier.
func (c *Copy) IsChildOf(other lineage.Name) bool {
	o := c.Ownership()
	return o != nil && other.OfChild(o.Born) == c.shared.Name()
}

// Ownership is the cluster's slots as of the last barrier, or nil for a blank Node.
func (c *Copy) Ownership() *slot.Ownership {
	if c.shared.Standing == shared.Blank {
		return nil
	}
	return c.Slots.Ownership
}
