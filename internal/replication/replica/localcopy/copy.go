package localcopy

import (
	"errors"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Copy is the parts that keep a copy of the state, whoever votes: they log the settled history,
// apply it, save the result, and fetch what is missing. Each knows only those above it.
type Copy struct {
	shared  *shared.State
	beacons *beacon.Exchange
	sender  *frames.Sender
	sources *discovery.Sources

	// The rest is nil in a blank Node.
	// paxos only learns, until a voter ticks it and gives it frames.
	Paxos    *paxos.Node
	Executor *executor.Executor
	Log      *Log
	Saved    *Saved
	Room     *Room
	Barriers *Barriers
	Slots    *Slots
	Applier  *applier
	Fetcher  *Fetcher
	Scrubber *scrubber
	Digests  *Digests
	Donor    *donor

	// wedgedAt is zero unless it has been wedged since then: see lowered.go.
	wedgedAt time.Duration
}

// New returns that of a blank Node.
func New(state *shared.State, beacons *beacon.Exchange, out *frames.Sender, sources *discovery.Sources) *Copy {
	return &Copy{shared: state, beacons: beacons, sender: out, sources: sources}
}

// Transitions are what the replica does at the barriers that change its voters.
type Transitions struct {
	// Enter begins the epoch of a cover, and calls cut when the state may be saved.
	Enter func(cover paxos.Cover, cut func())
	// BranchOff follows a change of slots. It returns the cover of a new group, if this replica is one of its founders.
	BranchOff func(before *slot.Ownership) (cover paxos.Cover, named bool)
}

// Attach makes the parts, on a folder that has been loaded.
func (c *Copy) Attach(f *LoadedFolder, on Transitions) {
	state, beacons := c.shared, c.beacons
	if c.shared.Handover.History == nil {
		c.shared.Handover.History = catchup.NewHistoryReader(catchUpConfig(&c.shared.Settings))
	}
	c.Paxos = paxos.New(c.shared.Protocol, f.Cover)
	c.Executor = executor.New(f.Machine, state.RunMachine, state.Trace)
	c.Executor.Worked = func() time.Duration { return state.Env.Worked(shared.MachineWorker) }
	c.Executor.Failed = c.machineFailed
	c.Log = &Log{shared: state, paxos: c.Paxos, Wal: f.Wal}
	c.Saved = &Saved{shared: state, paxos: c.Paxos, executor: c.Executor, beacons: beacons, log: c.Log, Store: f.store, unloaded: f.unloaded}
	c.Room = &Room{shared: state, paxos: c.Paxos, executor: c.Executor, log: c.Log, saved: c.Saved}
	c.Barriers = &Barriers{shared: state, paxos: c.Paxos, executor: c.Executor, beacons: beacons, log: c.Log, saved: c.Saved, room: c.Room}
	c.Slots = &Slots{shared: state, executor: c.Executor, Ownership: f.ownership, Encoded: f.Cover.Identity.Ownership, KnownAt: f.Cover.Base}
	c.Applier = &applier{
		shared: state, paxos: c.Paxos, executor: c.Executor, beacons: beacons, saved: c.Saved, room: c.Room, barriers: c.Barriers, enter: on.Enter,
		slots: c.Slots, branchOff: on.BranchOff, secrets: f.Cover.Identity.Secrets, format: f.Cover.Format,
	}
	c.Fetcher = &Fetcher{
		shared: state, paxos: c.Paxos, sender: c.sender, log: c.Log, saved: c.Saved, room: c.Room, learner: historyLearner{Node: c.Paxos, room: c.Room, applier: c.Applier},
		donors:  donors{shared: state, paxos: c.Paxos, beacons: beacons, sources: c.sources, sender: c.sender},
		history: c.shared.Handover.History, offers: make([]catchup.Offer, roster.FirstSeat), receiver: f.store.NewReceiver(),
	}
	c.Scrubber = &scrubber{shared: state, wal: f.Wal, store: f.store, barriers: c.Barriers, dueAt: c.shared.Now + c.shared.ScrubPeriod}
	c.Digests = &Digests{shared: state, paxos: c.Paxos, executor: c.Executor, beacons: beacons, saved: c.Saved, barriers: c.Barriers}
	c.Donor = &donor{
		shared: state, beacons: beacons, log: c.Log, saved: c.Saved, barriers: c.Barriers,
		slots: c.Slots, streams: catchup.NewDonor(catchUpConfig(&c.shared.Settings), f.Wal, f.store),
	}
	c.Saved.start()
}

// HurryMergeFor hurries the merge that is under way, if a follower waits for that. Both it and the voters do so.
func (c *Copy) HurryMergeFor(m *follow.Report) {
	if m.AwaitsVerdict() && c.Saved.Manager.Status().Active {
		c.Saved.Manager.Await(c.Saved.Store.View().Merged.ID)
	}
}

// FollowProtocol ends the Node if the protocol has ended.
func (c *Copy) FollowProtocol() {
	switch err := c.Paxos.Err(); {
	case errors.Is(err, paxos.ErrSuperseded):
		c.shared.Retire()
	case errors.Is(err, paxos.ErrForked):
		c.shared.StopAtFork(err)
	case errors.Is(err, paxos.ErrRewound):
		c.shared.Log.Error("this replica seems to have been resumed from a snapshot; it stops answering and rebuilds", "cause", err)
		c.shared.Stop(shared.ErrReopen)
		// Distrust would not do: its log may hold other batches than its peers have at the same positions.
		c.shared.Background(shared.StateWorker, c.shared.Label.Remove, nil)
	}
}

// InOldFormat reports that the history is in a format in which this release takes no command. A founder's is in none yet.
func (c *Copy) InOldFormat() bool {
	return c.shared.Standing != shared.Blank && c.Paxos.Format() != 0 && c.Paxos.Format() < c.shared.Formats.Served
}

// PlaysDead reports that this voter's disk has hung while it was catching up. It then falls silent, or no spare would replace it.
func (c *Copy) PlaysDead() bool {
	if c.shared.Standing == shared.Blank || !c.Log.Hangs() || !c.shared.MembershipUnder(c.shared.Handover.Newest).Votes() {
		return false
	}
	return !c.Paxos.State().Voting || c.Fetcher.Active() || c.sources.IsBehind()
}

// MayHoldOnlyCopy reports a follower whose state is not one that these voters have just given it.
func (c *Copy) MayHoldOnlyCopy() bool {
	return c.shared.Standing != shared.Blank && !c.Saved.givenUp() && !c.shared.Handover.Filling && !c.shared.MembershipUnder(c.shared.Handover.Newest).Votes()
}

// Lag is the age of the copy. Until it has once been level, that goes by its last barrier, if it has passed any.
func (c *Copy) Lag() time.Duration {
	if at, known := c.sources.Watch.CurrentAt(); known {
		return c.shared.Now - at
	}
	if c.shared.Standing == shared.Blank || c.Executor.Summary().Clock == 0 {
		return c.shared.Now - c.shared.Handover.CurrentAt
	}
	return max(time.Duration(c.shared.Env.Wall()-c.Executor.Summary().Clock)+c.sources.ClockOffset(), c.shared.Now-c.shared.Handover.CurrentAt)
}
