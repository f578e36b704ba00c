package localcopy

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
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

// AlwaysReplayableBytes is so little log, and so few changes, that even the least bounds have room for them.
const AlwaysReplayableBytes = bounds.MinDiskBytes / bounds.ChangesInDisk / 2

// checkLogAtStart fails if a crash has left more unsettled batches than the log could restate, which it must to free anything.
func (c *Copy) checkLogAtStart() error {
	if c.restatementCrowdsLog() && c.Log.Wal.Space.Bytes() > c.shared.Bounds.LogBytes {
		c.shared.Trace.Print("refused a log at its start")
		return errDiskLowered
	}
	return nil
}

func (c *Copy) restatementCrowdsLog() bool {
	return int64(c.Paxos.RestatementBytes()) > c.shared.Bounds.LogBytes/4
}

// StopIfLogIsWedged is for a Node whose log had shrunk, and was then filled by a peer's batches from before the bound was
// lowered. It has no room to vote, and no cut frees any, so a majority that needs it would never settle them.
func (c *Copy) StopIfLogIsWedged() {
	if !c.restatementCrowdsLog() || c.shared.Standing != shared.Whole || c.Paxos.State().Member || c.Saved.Manager.Saving() || c.Room.ForBatch() {
		c.wedgedAt = 0
	} else if c.wedgedAt = cmp.Or(c.wedgedAt, c.shared.Now); c.shared.Now-c.wedgedAt > c.shared.Protocol.Timeouts.Stuck() {
		c.shared.Trace.Print("refused a wedged log")
		c.shared.Stop(errDiskLowered)
	}
}

// checkBatchesAtReplay fails if the unsettled batches have outgrown that.
func (c *Copy) checkBatchesAtReplay(keys price.Footprint) error {
	if c.shared.Bounds.ArePlanned() && c.Paxos.RestatementBytes() > c.shared.Bounds.ReplayBytes(keys, c.shared.Protocol.Replicas) {
		return errMemoryLowered
	}
	return nil
}

// checkChanges fails if an extension may not fit in the memory for changes, and the half that they
// can run over by. It can only be applied whole, since no cut falls inside one.
func (a *applier) checkChanges(learned paxos.Learned) error {
	b := &a.shared.Bounds
	if !b.ArePlanned() || a.saved.Hollow() || a.shared.Handover.Joined && !a.beacons.Rooms.AnyLarger(b.Machine.Room()) {
		return nil // the Join has settled all that was older, and the lanes' caps hold for the rest
	}
	bytes := int64(0)
	for _, c := range learned.Commands {
		for i := range c.Commands.All() {
			bytes += int64(c.Batch.Weight(i))
		}
	}
	switch overrun := b.ChangesBytes / 2; {
	case bytes == 0, bytes <= a.saved.Manager.RoomBytes()-a.executor.QueuedBytes()+overrun:
		return nil
	case bytes <= overrun:
		return shared.ErrReopen // commands that were applied fast are in the way, and a replay has none
	case b.ChangesBytes == b.DiskBytes/bounds.ChangesInDisk:
		return errDiskLowered
	}
	return errMemoryLowered
}

// replayExtension first saves what is in the way of the next, since one group of the log can hold many.
func (a *applier) replayExtension(learned paxos.Learned) {
	a.applyIfItFits(learned)
	for a.shared.Bounds.ArePlanned() && a.shared.Err == nil && a.executor.QueuedBytes() >= a.saved.Manager.RoomBytes() {
		if err := a.saved.saveDuringReplay(); err != nil {
			a.shared.Stop(err)
		}
	}
}

func (a *applier) applyIfItFits(learned paxos.Learned) {
	switch err := a.checkChanges(learned); {
	case err == nil:
		a.applyExtension(learned)
	case a.shared.Standing == shared.Replaying && errors.Is(err, ErrLowered):
		if err := a.applyWhileItFits(learned, err); err != nil {
			a.shared.Stop(err)
		}
	default:
		a.shared.Stop(err)
	}
}

// applyWhileItFits goes by what each command has really changed, which is mostly far less than it might have.
// Only a replay can, since it waits for the machine. If it gives up half way, nothing of that is saved.
func (a *applier) applyWhileItFits(learned paxos.Learned, refusal error) (err error) {
	a.executor.Flush()
	for _, c := range learned.Commands {
		for i := range c.Commands.All() {
			if int64(c.Batch.Weight(i)) > a.saved.Manager.RoomBytes()+a.shared.Bounds.ChangesBytes/2 {
				return refusal
			}
			a.apply(c.Only(i), false)
			a.executor.Flush()
		}
		a.executor.Guard(func() { err = a.shared.Bounds.HoldAtReplay(a.executor.Borrow()) })
		if err = cmp.Or(a.shared.Err, err); err != nil {
			return err
		}
	}
	a.applyExtension(paxos.Learned{Barrier: learned.Barrier})
	return nil
}
