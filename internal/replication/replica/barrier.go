package replica

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// barriers decides when a barrier is due, and when the state is cut.
//
// At a barrier every replica has applied the same commands, so that is where the state
// can be saved. The coordinator proposes them on a schedule. A replica that is short of
// room proposes its own, and if none can be chosen, it cuts between two.
type barriers struct {
	*life
	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	log      *logWriter
	saved    *savedState
	room     *room

	// When, and where in the log, the last barrier was passed.
	passedAt    time.Duration
	passedInLog wal.Position
	// wanted asks for a checkpoint as soon as may be.
	wanted bool
}

// pressed reports that this replica cannot wait for the others to want a cut.
func (b *barriers) pressed() bool {
	if b.saved.parting && !b.saved.manager.Saving() {
		return true
	}
	return b.saved.manager.Pressed() || !b.saved.manager.Saving() && (b.log.pressed() || b.peerAwaitsCut())
}

// peerAwaitsCut reports a peer for which a cut here and now would do, and the last one does not.
func (b *barriers) peerAwaitsCut() bool {
	for id := range b.Protocol.Replicas {
		if cut := b.beacons.News(id).AwaitedCut; b.saved.offer.Head < cut && cut <= b.paxos.Base() && b.paxos.Peer(id).Connected {
			return true
		}
	}
	return false
}

// orderly reports that a barrier which is proposed now will soon be passed.
func (b *barriers) orderly() bool { return b.paxos.State().Led && b.able() }

// mayAsk is orderly for a barrier that somebody waits for. That may go round a broken
// link to the coordinator, as conflicting commands do, though all others wait meanwhile.
func (b *barriers) mayAsk() bool { return (b.paxos.State().Led || b.paxos.MajorityIsLed()) && b.able() }

func (b *barriers) able() bool {
	state := b.paxos.State()
	return state.Member && state.CaughtUp && b.beacons.Time.KnowsTime() && b.standing != fetching
}

// proposeDue leaves the routine ones to the coordinator, so that none
// hangs in the pending sets while there is no coordinator to place it.
func (b *barriers) proposeDue() {
	if !b.orderly() {
		if b.wanted && !b.saved.manager.Saving() && b.mayAsk() {
			b.propose(paxos.Checkpoint)
		}
		return
	}
	due, routine := checkpoint.NeedNothing, false
	if b.paxos.State().Coordinator {
		due = b.saved.due()
		routine = b.now-b.passedAt >= b.BarrierEvery || int64(b.log.end-b.passedInLog) >= b.Bounds.LogBytes/16 ||
			b.executor.WantsBarrier() || b.paxos.WantsBarrier()
	}
	switch {
	case due == checkpoint.NeedCheckpoint || b.wanted && !b.saved.manager.Saving() || b.saved.manager.DigestUnchecked():
		b.propose(paxos.Checkpoint)
	case due == checkpoint.NeedDelta:
		b.propose(paxos.Delta)
	case routine || b.pressed() || b.timeAwaitsOne():
		b.propose(paxos.Routine)
	}
}

// timeAwaitsOne lets the barriers that are on their way pass first. One that follows another at once is late, and agrees on no time.
func (b *barriers) timeAwaitsOne() bool {
	onTheirWay := b.Protocol.Timeouts.Beacon() + classicTrips*b.paxos.Distance()
	return b.now-b.passedAt >= onTheirWay && b.beacons.Time.AwaitsBarrier(b.executor.Summary().Clock, b.now)
}

// propose returns the barrier's position in this replica's lane, or zero if it must be tried again.
func (b *barriers) propose(kind paxos.BatchKind) uint64 {
	if !b.room.forBatch() {
		return 0
	}
	return b.paxos.ProposeBarrier(kind, int64(b.beacons.Time.Stamp(b.executor.Summary().Clock)))
}

// pass runs when the executor has been given exactly the barrier's cover.
// That is so at every barrier, so a replica that is pressed may cut at one where
// the others do not.
func (b *barriers) pass(kind paxos.BatchKind) {
	b.passedAt, b.passedInLog = b.now, b.log.end
	if b.saved.hollow() || !b.saved.manager.MayCut() || kind == paxos.Routine && (b.standing == replaying || !b.pressed() && !b.saved.manager.AwaitsCut()) {
		return
	}
	if kind == paxos.Routine {
		b.trace.Print("cut at a barrier on its own")
	}
	b.wanted = b.wanted && kind != paxos.Checkpoint
	// One restatement always has room. A second might take what the log keeps for the next barrier.
	if b.standing != replaying && (!b.saved.manager.Saving() || b.room.forBatch()) {
		b.log.restate()
	}
	b.saved.cut(kind == paxos.Checkpoint)
}

// cutBetween is for a replica that is pressed while no barrier is on its
// way. Without it, restarts and elections that never get one chosen would in the
// end fill the log with records that nothing can free. And a hollow peer that is
// needed to choose one would wait for ever for a cut to fetch.
func (b *barriers) cutBetween() {
	// A Node that has ended may have a base that its machine never got.
	if b.err != nil || b.standing != whole || !b.pressed() || b.orderly() && b.room.forBatch() && !b.saved.manager.Full() {
		return
	}
	restate := (b.saved.parting || b.log.bytesSinceRestatement() >= b.Bounds.LogBytes/8) && b.log.fitsRestatement()
	switch {
	case !restate && !b.saved.manager.Pressed() && !b.peerAwaitsCut(): // it would free nothing
	case b.paxos.AtBase():
		b.trace.Print("cut between barriers")
		if restate {
			b.log.restate()
		}
		b.saved.cut(false)
	case (restate && !b.room.forBatch() || b.peerAwaitsCut()) && b.now-b.passedAt > b.Protocol.Timeouts.Stuck():
		b.stop(ErrReopen) // a replay applies no fast commands
	}
}

// replaceLog asks for a checkpoint, after which no start reads what is damaged.
func (b *barriers) replaceLog(damage error) {
	if !b.wanted {
		b.trace.Print("repaired the log with a checkpoint")
		b.Totals.manager.Repairs++
		b.Log.Error("the log is damaged; a new checkpoint will replace that part", "cause", damage)
		b.wanted = true
	}
}

// wantCheckpoint asks for a checkpoint, and returns a number that its id will exceed.
func (b *barriers) wantCheckpoint() (after uint64) {
	b.wanted = true
	return b.paxos.Base()
}
