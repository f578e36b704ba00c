package localcopy

import (
	"fmt"
	"log/slog"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// learnCommands is about the most that one turn settles. A replica with a
// backlog must still hear its peers, and see that it is behind.
const learnCommands = 4096

// applier gives the executor what the protocol has chosen, in the order in which it was
// learned, and as fast as there is room. Replies to this replica's own commands go to the answerer.
type applier struct {
	shared   *shared.State
	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	saved    *Saved
	room     *Room
	barriers *Barriers
	slots    *Slots
	// Answerer returns nil for a batch that is not this replica's own.
	Answerer func(b *paxos.Batch, commands paxos.Bits, fast bool) func([]command.Reply)
	// These are the Transitions.
	enter func(cover paxos.Cover, cut func())

	branchOff func(before *slot.Ownership) (cover paxos.Cover, named bool)

	commands []command.Command
	Samples  keySamples
	// named means that the label has been given the name that the history decided.
	named bool
	// secrets are those that the machine has been given.
	secrets keyed.Secrets
	// format is the one that the machine has been given.
	format format.Number
	// sweeping means that the executor has a step of reclaiming to do.
	sweeping bool
	// weighing means that it is about to compare the keys with the bounds.
	weighing bool
	heldUp   holdUp
}

// Learn gives the executor what the protocol has chosen, by either path, and reports whether there may be more.
func (a *applier) Learn() (more bool) {
	a.stopIfOutgrown()
	more = a.LearnOrdered()
	if a.room.mayApply(true) {
		for c := range a.paxos.LearnFast() {
			a.apply(c, true)
			if !a.room.mayApply(true) {
				break
			}
		}
	}
	return more
}

func (a *applier) LearnOrdered() (more bool) {
	for settled := 0; settled < learnCommands; {
		a.room.TellProtocol()
		if !a.room.mayApply(false) {
			a.heldUp.note(a.shared.Now, a.paxos.Base(), a.paxos.ChosenThrough())
			return false
		}
		learned, ok := a.paxos.LearnOrdered()
		if !ok {
			a.heldUp = holdUp{}
			return false
		}
		a.applyIfItFits(learned)
		settled += learned.Settled
	}
	return true
}

func (a *applier) applyExtension(learned paxos.Learned) {
	for _, c := range learned.Commands {
		a.apply(c, false)
	}
	if learned.Barrier != nil {
		a.applyBarrier(*learned.Barrier)
	}
}

func (a *applier) applyBarrier(b paxos.Barrier) {
	a.adopt(a.paxos.State().Identity)
	if b.Format != a.format {
		if supported := a.enterFormat(b.Format); !supported {
			return
		}
	}
	if a.isStepping() {
		a.step(fmt.Sprint("barrier/", a.paxos.Base()), func() { a.executor.Barrier(command.Time(b.Stamp)) })
	} else {
		a.executor.Barrier(command.Time(b.Stamp))
	}
	a.shared.Trace.Print(tracelog.Passed, slog.Uint64("base", a.paxos.Base()), slog.Any("barrier", b))
	before := a.slots.Ownership
	if amended := a.slots.Adopt(a.paxos.State().Identity.Ownership, a.paxos.Base()); amended {
		if cover, named := a.branchOff(before); named {
			a.enter(cover, func() { a.barriers.pass(b.Kind) })
			return
		}
	}
	if b.Stop {
		a.enter(a.paxos.Cover().Under(a.paxos.Successor()), func() { a.barriers.pass(b.Kind) })
		return
	}
	a.barriers.pass(b.Kind)
}

func (a *applier) apply(c paxos.Chosen, fast bool) {
	if a.isStepping() {
		a.applyInSteps(c)
	} else {
		a.queue(c, fast)
	}
}

func (a *applier) queue(c paxos.Chosen, fast bool) {
	b, commands := c.Batch, c.Commands
	if a.shared.Standing != shared.Whole && a.shared.Standing != shared.Replaying {
		shared.Broken("applied batch %v/%d while %v", b.Lane, b.Position, a.shared.Standing)
	}
	if a.shared.Trace.On() {
		a.shared.Trace.Print(tracelog.Applying, slog.Any("commands", c), slog.Bool("fast", fast))
	}
	if a.saved.Hollow() {
		return // only a replay gets here, for the sake of the promises and votes
	}
	var changeBytes int
	a.commands, changeBytes = paxos.AppendCommands(a.commands[:0], c)
	a.shared.Totals.Applied += uint64(len(a.commands))
	a.Samples.offer(a.commands)
	answer := a.Answerer(b, commands, fast)
	a.executor.Apply(a.commands, changeBytes, txn.Timing{Stamp: command.Time(b.Stamp), Delay: command.Time(c.Time - b.Stamp), Perishable: b.Perishable}, answer)
}

// adopt takes on what the cluster's first Join decided.
func (a *applier) adopt(identity paxos.Identity) {
	if name := (lineage.Name{Founding: a.beacons.Names.Own().Founding, Cluster: identity.Cluster}); name.Complete() && !a.named {
		a.beacons.Adopt(name)
		// The label may name a child that this replay has yet to found, and that decides whether it does.
		a.named = a.shared.Standing != shared.Replaying || !a.shared.Label.Label().Name.Complete()
		if a.named {
			a.shared.Label.Rename(name)
		}
	}
	if identity.Secrets != a.secrets {
		a.secrets = identity.Secrets
		a.executor.Do(func(m *quota.Machine) { m.SetSecrets(identity.Secrets) }, nil)
	}
}

// Sweep reclaims a little of what has ended, and goes on while there is much of it.
// It also brings the machine the tenants of a reloaded file.
func (a *applier) Sweep() {
	if a.sweeping || a.shared.Err != nil {
		return
	}
	a.sweeping = true
	var more bool
	tenants := a.shared.CurrentTenants()
	a.executor.Do(func(m *quota.Machine) {
		m.SetTenants(tenants)
		more = m.Sweep()
	}, func() {
		a.sweeping = false
		if more {
			a.Sweep()
		}
	})
}

// enterFormat is for a barrier that changes the format. It reports whether the Node can go on.
func (a *applier) enterFormat(f format.Number) (supported bool) {
	if supported := a.shared.LearnFormat(f); !supported {
		return false
	}
	if a.format != 0 && a.shared.Standing != shared.Replaying {
		a.shared.Log.Info("a new format is in force", "format", f, "base", a.paxos.Base())
	}
	a.format = f
	a.executor.Do(func(m *quota.Machine) { m.SetFormat(f) }, nil)
	return true
}
