package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// Commands that were in flight together under larger bounds may need more room than this replica's
// have. They cannot be dropped, and the bounds must not be passed, so it stops and says what to do.
// What it has done until then is no worse than a crash.

// ErrLowered ends a replica that cannot settle such commands. Larger bounds can.
var ErrLowered = errors.New("too low for commands that were in flight under larger bounds. Nothing is lost: " +
	"start with those bounds or larger ones, take a backup once the replica serves, and then lower them")

var (
	errDiskLowered   = fmt.Errorf("--max-disk is %w", ErrLowered)
	errMemoryLowered = fmt.Errorf("--max-memory is %w", ErrLowered)
)

// alwaysReplayableBytes is so little log, and so few changes, that even the least bounds have room for them.
const alwaysReplayableBytes = bounds.MinDiskBytes / bounds.ChangesInDisk / 2

// lastSave saves the state before a stop in good order, so that the next start need not replay what its bounds may be too low for.
type lastSave struct{ node *Node }

// advance reports that there is nothing to wait for. It gives up where only a coordinator could help, and there is none.
func (l *lastSave) advance(n *Node) (done bool) {
	if n.err != nil || n.standing != whole || !n.paxos.State().Member || l.node != nil && l.node != n {
		return true
	}
	if l.node == nil {
		if max(n.log.unsavedBytes(), n.saved.manager.Status().ChangesBytes) <= alwaysReplayableBytes {
			return true
		}
		l.node, n.saved.parting = n, true
	}
	if n.saved.parting {
		return !n.barriers.orderly() && !n.paxos.AtBase()
	}
	return !n.saved.manager.Saving()
}

// checkLogAtStart fails if a crash has left more unsettled batches than the log could restate, which it must to free anything.
func (n *Node) checkLogAtStart() error {
	if n.restatementCrowdsLog() && n.log.wal.Bytes() > n.Bounds.LogBytes {
		n.trace.Print("refused a log at its start")
		return errDiskLowered
	}
	return nil
}

func (n *Node) restatementCrowdsLog() bool {
	return int64(n.paxos.RestatementBytes()) > n.Bounds.LogBytes/4
}

// stopIfLogIsWedged is for a Node whose log had shrunk, and was then filled by a peer's batches from before the bound was
// lowered. It has no room to vote, and no cut frees any, so a majority that needs it would never settle them.
func (n *Node) stopIfLogIsWedged() {
	if !n.restatementCrowdsLog() || n.standing != whole || n.paxos.State().Member || n.saved.manager.Saving() || n.room.forBatch() {
		n.wedgedAt = 0
	} else if n.wedgedAt = cmp.Or(n.wedgedAt, n.now); n.now-n.wedgedAt > n.Protocol.Timeouts.Stuck() {
		n.trace.Print("refused a wedged log")
		n.stop(errDiskLowered)
	}
}

// checkBatchesAtReplay fails if the unsettled batches have outgrown that.
func (n *Node) checkBatchesAtReplay(keys quota.Footprint) error {
	if n.Bounds.ArePlanned() && n.paxos.RestatementBytes() > n.Bounds.ReplayBytes(keys, n.Protocol.Replicas) {
		return errMemoryLowered
	}
	return nil
}

// checkChanges fails if an extension may not fit in the memory for changes, and the half that they
// can run over by. It can only be applied whole, since no cut falls inside one.
func (a *applier) checkChanges(learned paxos.Learned) error {
	b := &a.Bounds
	if !b.ArePlanned() || a.saved.hollow() || a.Handover.joined && !a.beacons.Rooms.AnyLarger(b.Machine.Room()) {
		return nil // the Join has settled all that was older, and the lanes' caps hold for the rest
	}
	bytes := int64(0)
	for _, c := range learned.Commands {
		for i := range c.Commands.All() {
			bytes += int64(c.Batch.Weight(i))
		}
	}
	switch overrun := b.ChangesBytes / 2; {
	case bytes == 0, bytes <= a.saved.manager.RoomBytes()-a.executor.QueuedBytes()+overrun:
		return nil
	case bytes <= overrun:
		return ErrReopen // commands that were applied fast are in the way, and a replay has none
	case b.ChangesBytes == b.DiskBytes/bounds.ChangesInDisk:
		return errDiskLowered
	}
	return errMemoryLowered
}

// replayExtension first saves what is in the way of the next, since one group of the log can hold many.
func (a *applier) replayExtension(learned paxos.Learned) {
	a.applyIfItFits(learned)
	for a.Bounds.ArePlanned() && a.err == nil && a.executor.QueuedBytes() >= a.saved.manager.RoomBytes() {
		if err := a.saved.saveDuringReplay(); err != nil {
			a.stop(err)
		}
	}
}

func (a *applier) applyIfItFits(learned paxos.Learned) {
	switch err := a.checkChanges(learned); {
	case err == nil:
		a.applyExtension(learned)
	case a.standing == replaying && errors.Is(err, ErrLowered):
		if err := a.applyWhileItFits(learned, err); err != nil {
			a.stop(err)
		}
	default:
		a.stop(err)
	}
}

// applyWhileItFits goes by what each command has really changed, which is mostly far less than it might have.
// Only a replay can, since it waits for the machine. If it gives up half way, nothing of that is saved.
func (a *applier) applyWhileItFits(learned paxos.Learned, refusal error) (err error) {
	a.executor.Flush()
	for _, c := range learned.Commands {
		for i := range c.Commands.All() {
			if int64(c.Batch.Weight(i)) > a.saved.manager.RoomBytes()+a.Bounds.ChangesBytes/2 {
				return refusal
			}
			a.apply(c.Only(i), false)
			a.executor.Flush()
		}
		a.executor.Guard(func() { err = a.Bounds.HoldAtReplay(a.executor.Borrow()) })
		if err = cmp.Or(a.err, err); err != nil {
			return err
		}
	}
	a.applyExtension(paxos.Learned{Barrier: learned.Barrier})
	return nil
}
