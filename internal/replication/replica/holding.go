package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// holding is the parts that keep a copy of the state, whoever votes: they log the settled history,
// apply it, save the result, and fetch what is missing. Each knows only those above it.
type holding struct {
	// paxos only learns, until a voter ticks it and gives it frames.
	paxos    *paxos.Node
	executor *executor.Executor
	log      *logWriter
	saved    *savedState
	room     *room
	barriers *barriers
	place    *place
	applier  *applier
	fetcher  *fetcher
	scrubber *scrubber
}

// hold gives a blank Node its holding.
func (n *Node) hold(f *loadedFolder) {
	l, beacons := n.life, n.beacons
	if n.Handover.history == nil {
		n.Handover.history = catchup.NewHistoryReader(n.catchUpConfig())
	}
	n.paxos = paxos.New(n.Protocol, f.cover)
	n.executor = executor.New(f.machine, l.runMachine, l.trace)
	n.executor.Failed = n.machineFailed
	n.log = &logWriter{life: l, paxos: n.paxos, wal: f.wal}
	n.saved = &savedState{life: l, paxos: n.paxos, executor: n.executor, beacons: beacons, log: n.log, store: f.store}
	n.room = &room{life: l, paxos: n.paxos, executor: n.executor, log: n.log, saved: n.saved}
	n.barriers = &barriers{life: l, paxos: n.paxos, executor: n.executor, beacons: beacons, log: n.log, saved: n.saved, room: n.room}
	n.place = &place{life: l, executor: n.executor, ownership: f.ownership, encoded: f.cover.Identity.Ownership, knownAt: f.cover.Base}
	n.applier = &applier{
		life: l, paxos: n.paxos, executor: n.executor, beacons: beacons, saved: n.saved, room: n.room, barriers: n.barriers, enter: n.enter,
		place: n.place, branchOff: n.branchOff, secrets: f.cover.Identity.Secrets, format: f.cover.Format,
	}
	n.fetcher = &fetcher{
		life: l, paxos: n.paxos, sender: n.sender, log: n.log, saved: n.saved, room: n.room, learner: historyLearner{Node: n.paxos, room: n.room, applier: n.applier},
		history: n.Handover.history, offers: make([]catchup.Offer, roster.FirstSeat), receiver: f.store.NewReader(),
	}
	n.scrubber = &scrubber{life: l, wal: f.wal, store: f.store, barriers: n.barriers, dueAt: n.now + n.ScrubPeriod}
	n.saved.start()
}

// keepHouse is the chores of every role.
func (n *Node) keepHouse() {
	n.cores.look(n.now, n.choresAt, &n.Totals.coreWaits)
	n.choresAt = n.now + n.Protocol.Timeouts.Turn()
	n.applier.samples.count(n.now)
	n.applier.sweep()
	n.log.prepareSpare()
	n.scrubber.scrub()
	n.forgetOldPlan()
	n.tendLinks()
	n.report()
	n.labelVoters()
	n.Handover.filling = n.Handover.filling && !n.NotReady().Works()
}
