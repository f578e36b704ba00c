package localcopy

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// Barriers decides when a barrier is due, and when the state is cut.
//
// At a barrier every replica has applied the same commands, so that is where the state
// can be saved. The coordinator proposes them on a schedule. A replica that is short of
// room proposes its own, and if none can be chosen, it cuts between two.
type Barriers struct {
	shared   *shared.State
	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	log      *Log
	saved    *Saved
	room     *Room

	// When, and where in the log, the last barrier was passed.
	PassedAt    time.Duration
	passedInLog wal.Position
	// Wanted asks for a checkpoint as soon as may be.
	Wanted bool
}

// pressed reports that this replica cannot wait for the others to want a cut.
func (b *Barriers) pressed() bool {
	if b.saved.Parting && !b.saved.Manager.Saving() {
		return true
	}
	return b.saved.Manager.Pressed() || !b.saved.Manager.Saving() && (b.log.pressed() || b.peerAwaitsCut())
}

// peerAwaitsCut reports a peer for which a cut here and now would do, and the last one does not.
func (b *Barriers) peerAwaitsCut() bool {
	for id := range b.shared.Protocol.Replicas {
		if cut := b.beacons.News(id).AwaitedCut; b.saved.offer.Head < cut && cut <= b.paxos.Base() && b.paxos.Peer(id).Connected {
			return true
		}
	}
	return false
}

// Orderly reports that a barrier which is proposed now will soon be passed.
func (b *Barriers) Orderly() bool { return b.paxos.State().Led && b.able() }

// MayAsk is orderly for a barrier that somebody waits for. That may go round a broken
// link to the coordinator, as conflicting commands do, though all others wait meanwhile.
func (b *Barriers) MayAsk() bool { return (b.paxos.State().Led || b.paxos.MajorityIsLed()) && b.able() }

func (b *Barriers) able() bool {
	state := b.paxos.State()
	return state.Member && state.CaughtUp && b.beacons.Time.KnowsTime() && b.shared.Standing != shared.Fetching
}

// ProposeDue leaves the routine ones to the coordinator, so that none
// hangs in the pending sets while there is no coordinator to place it.
func (b *Barriers) ProposeDue() {
	if !b.Orderly() {
		if b.Wanted && !b.saved.Manager.Saving() && b.MayAsk() {
			b.Propose(paxos.Checkpoint)
		}
		return
	}
	due, routine := checkpoint.NeedNothing, false
	if b.paxos.State().Coordinator {
		due = b.saved.due()
		routine = b.shared.Now-b.PassedAt >= b.shared.BarrierEvery || int64(b.log.End-b.passedInLog) >= b.shared.Bounds.LogBytes/16 ||
			b.executor.WantsBarrier() || b.paxos.WantsBarrier()
	}
	switch {
	case due == checkpoint.NeedCheckpoint || b.Wanted && !b.saved.Manager.Saving() || b.saved.Manager.DigestUnchecked():
		b.Propose(paxos.Checkpoint)
	case due == checkpoint.NeedDelta:
		b.Propose(paxos.Delta)
	case routine || b.pressed() || b.timeAwaitsOne():
		b.Propose(paxos.Routine)
	}
}

// timeAwaitsOne lets the barriers that are on their way pass first. One that follows another at once is late, and agrees on no time.
func (b *Barriers) timeAwaitsOne() bool {
	onTheirWay := b.shared.Protocol.Timeouts.Beacon() + ClassicTrips*b.paxos.Distance()
	return b.shared.Now-b.PassedAt >= onTheirWay && b.beacons.Time.AwaitsBarrier(b.executor.Summary().Clock, b.shared.Now)
}

// Propose returns the barrier's position in this replica's lane, or zero if it must be tried again.
func (b *Barriers) Propose(kind paxos.BatchKind) uint64 {
	if !b.room.ForBatch() {
		return 0
	}
	return b.paxos.ProposeBarrier(kind, int64(b.beacons.Time.Stamp(b.executor.Summary().Clock)))
}

// pass runs when the executor has been given exactly the barrier's cover.
// That is so at every barrier, so a replica that is pressed may cut at one where
// the others do not.
func (b *Barriers) pass(kind paxos.BatchKind) {
	b.PassedAt, b.passedInLog = b.shared.Now, b.log.End
	if b.saved.Hollow() || !b.saved.Manager.MayCut() || kind == paxos.Routine && (b.shared.Standing == shared.Replaying || !b.pressed() && !b.saved.Manager.AwaitsCut()) {
		return
	}
	if kind == paxos.Routine {
		b.shared.Trace.Print("cut at a barrier on its own")
	}
	b.Wanted = b.Wanted && kind != paxos.Checkpoint
	// One restatement always has room. A second might take what the log keeps for the next barrier.
	if b.shared.Standing != shared.Replaying && (!b.saved.Manager.Saving() || b.room.ForBatch()) {
		b.log.Restate()
	}
	b.saved.cut(kind == paxos.Checkpoint)
}

// CutBetween is for a replica that is pressed while no barrier is on its
// way. Without it, restarts and elections that never get one chosen would in the
// end fill the log with records that nothing can free. And a hollow peer that is
// needed to choose one would wait for ever for a cut to fetch.
func (b *Barriers) CutBetween() {
	// A Node that has ended may have a base that its machine never got.
	if b.shared.Err != nil || b.shared.Standing != shared.Whole || !b.pressed() || b.Orderly() && b.room.ForBatch() && !b.saved.Manager.Full() {
		return
	}
	restate := (b.saved.Parting || b.log.bytesSinceRestatement() >= b.shared.Bounds.LogBytes/8) && b.log.fitsRestatement()
	switch {
	case !restate && !b.saved.Manager.Pressed() && !b.peerAwaitsCut(): // it would free nothing
	case b.paxos.AtBase():
		b.shared.Trace.Print("cut between barriers")
		if restate {
			b.log.Restate()
		}
		b.saved.cut(false)
	case (restate && !b.room.ForBatch() || b.peerAwaitsCut()) && b.shared.Now-b.PassedAt > b.shared.Protocol.Timeouts.Stuck():
		b.shared.Stop(shared.ErrReopen) // a replay applies no fast commands
	}
}

// replaceLog asks for a checkpoint, after which no start reads what is damaged.
func (b *Barriers) replaceLog(damage error) {
	if !b.Wanted {
		b.shared.Trace.Print("repaired the log with a checkpoint")
		b.shared.Totals.Manager.Repairs++
		b.shared.Log.Error("the log is damaged; a new checkpoint will replace that part", "cause", damage)
		b.Wanted = true
	}
}

// WantCheckpoint asks for a checkpoint, and returns a number that its id will exceed.
func (b *Barriers) WantCheckpoint() (after uint64) {
	b.Wanted = true
	return b.paxos.Base()
}

// ClassicTrips is the most round trips that a command takes when nothing has failed.
const ClassicTrips = 2
