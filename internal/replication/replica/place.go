package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// place is the cluster's slots as of the last barrier. The machine has the same, once it has done what it has been given.
type place struct {
	*life
	executor  *executor.Executor
	ownership *slot.Ownership
	encoded   string
	// knownAt is a base at which it was in force. unapplied counts the changes that the machine has yet to make.
	knownAt   uint64
	unapplied int
}

// adopt takes what a barrier has left in force.
func (p *place) adopt(encoded string, base uint64) (changed bool) {
	if encoded == p.encoded {
		return false
	}
	ownership, err := slot.ParseOwnership(encoded)
	if err != nil {
		p.stop(err)
		return false
	}
	p.ownership, p.encoded, p.knownAt, p.unapplied = ownership, encoded, base, p.unapplied+1
	p.publish()
	p.executor.Do(func(m *quota.Machine) { m.SetOwnership(ownership) }, func() { p.unapplied-- })
	if p.standing != replaying {
		p.Log.Info("a step of a split is in force", "stage", ownership.Stage(), "slots", ownership.Slots())
		p.trace.Print("became " + string(ownership.Stage()))
	}
	return true
}

func (p *place) publish() {
	if p.slotsChanged != nil {
		p.slotsChanged()
	}
}
