package replica

import (
	"cmp"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// This file takes a Node from one set of voters to the next. Its holding goes on, and so do its clients.
// Whether it votes follows from the roster in its base alone, and so is as durable as the history.

// enter begins the epoch of a cover. The executor has been given exactly that, live or in a replay, and cut saves it if that is due.
//
// The Stop and the new epoch's restatement are in one group of the log. So a start finds
// either the old epoch with all that was promised there, or the new one.
func (n *Node) enter(cover paxos.Cover, cut func()) {
	n.trace.Print("passed a Stop")
	left := n.paxos.Unsettled()
	clusterTime, reckonedAt, knowsTime := n.reckon()
	next := n.seatUnder(cover.Roster)
	verdict := rejoin.Judge(n.evidenceFor(next))
	n.log.candidacy, n.log.candidacyMarked = 0, false

	if n.recallTime(n.take(next)); knowsTime {
		n.beacons.Time.GoOnFrom(clusterTime, reckonedAt)
	}
	if n.paxos.Succeed(n.now, n.Protocol, cover); verdict >= rejoin.Plausible {
		n.paxos.Trust()
	}
	switch verdict {
	case rejoin.Seeded:
		n.trace.Print("was seeded")
		n.paxos.Seed()
	case rejoin.Verified:
		n.paxos.Verify()
	}
	if n.standing != replaying {
		n.log.restate()
	}
	cut()
	if n.excusedUntil = 0; verdict == rejoin.Seeded {
		n.path.MoveLane(n.paxos.ProposeAgain(left))
		n.excusedUntil = n.now + n.Protocol.Timeouts.Outage()
	} else {
		n.path.CloseLane(left)
	}
	n.meetNewPeers()
}

// evidenceFor returns what is known of the folder just before it takes the next seat.
func (n *Node) evidenceFor(next seat) rejoin.Evidence {
	was := n.paxos.State()
	// A lone voter has no peer to tell it that it is old. But its epoch cannot have ended without it.
	outlived := len(next.voters.Members) == 1 && n.Handover.newest.Epoch > next.voters.Epoch
	return rejoin.Evidence{
		NamesProcess: n.namesProcess(next, n.process), Unnamed: !n.namesDisk(next), Current: n.paxos.Proven() || n.namesCandidacy(next, n.log.candidacy),
		BehindMarker: !was.Member && n.log.behindMarker, ShownOld: !was.Member && was.Stale || outlived,
	}
}

// namesDisk reports that a seat is this very folder's, and not one that it has only by its address.
func (l *life) namesDisk(s seat) bool {
	return s.votes() && s.voters.Epoch != 0 && s.voters.Members[s.id].Has(l.Protocol.Disk)
}

// namesProcess reports that it was also given to the Node that drew a certain number on this folder.
func (l *life) namesProcess(s seat, process uint64) bool {
	return l.namesDisk(s) && process != 0 && s.voters.Members[s.id].Process == process
}

// reckon returns the cluster's time at a moment of the steady clock, if this Node has it from a majority.
func (n *Node) reckon() (cluster command.Time, at time.Duration, known bool) {
	if n.seat.votes() && n.beacons.Time.KeepsTime(n.now) {
		return n.Stamp(), n.env.Now(), true
	}
	at = n.env.Now()
	cluster, known = n.scout.watch.Reckon(at, n.env.Wall())
	return cluster, at, known
}

// meetNewPeers drops what the parts know of the old voters, whose ids are now others'.
func (n *Node) meetNewPeers() {
	for id := range paxos.MaxReplicas {
		n.donor.lost(id)
		n.fetcher.lost(id)
	}
	n.detours, n.toldOfCopy, n.muster, n.candidate = detours{}, 0, nil, candidate{early: n.candidate.early}
	n.shareAdmission(n.Protocol.Replicas)
	n.assumeRooms(label.Rooms{}, cmp.Or(n.path.MachineRoom(), n.scout.watch.Room(), n.Bounds.Machine.Room()))
	n.path.Confine(n.seat.voters.Epoch)
	n.place.publish()
	if n.standing != replaying {
		n.Log.Info("the voters have changed", "epoch", n.seat.voters.Epoch, "voters", strings.Join(n.seat.voters.Addresses(), ","), "id", n.seat.id)
		n.Handover.currentAt, n.choresAt, n.roomsDueAt = n.now, n.now, n.now+n.Protocol.Timeouts.Outage()
		n.readiness.workedAt, n.readiness.syncedAt, n.readiness.majorityAt = n.now, n.now, n.paxos.Listened()
		n.tendLinks()
	}
}

// shareAdmission leaves this replica its part of the room that so many proposers give out.
func (n *Node) shareAdmission(proposers int) {
	n.path.Admission().Among(n.Protocol.ID, proposers)
	n.executor.Do(func(m *quota.Machine) { m.SetProposers(proposers) }, nil)
}

// Ties is how a process is to be connected with the others.
type Ties struct {
	Links roster.Links
	// Notice is for Node.Notified, at any process that calls for other links. It is nil in the first epoch.
	Notice  []byte
	Cluster uint64
	// ID is roster.Nobody for a follower.
	ID int
	// Voters are the newest that are known, and Planned those who may be next.
	Voters, Planned roster.Roster
	// IsVoter means that the process is among the Voters, though it may have yet to reach their epoch.
	IsVoter bool
}

// tendLinks tells the Env of any change in the Ties.
func (n *Node) tendLinks() {
	for _, link := range n.scout.chooseSources() {
		n.Lost(link)
		n.untied = true
	}
	if !n.untied {
		return
	}
	t := Ties{Cluster: n.Name().Cluster, ID: n.seat.id, Voters: n.Handover.newest, Planned: n.candidate.plan}
	t.Links.Circle(0, n.seat.voters, n.seat.id)
	t.Links.Circle(roster.FirstPlanned, t.Planned, n.plannedID())
	for i, address := range n.scout.sources {
		t.Links[roster.FirstSource+i].Address = address
	}
	if t.Voters.Epoch != 0 {
		t.Notice, t.IsVoter = t.Voters.Encode(), n.seatUnder(t.Voters).votes()
	}
	n.untied = false
	n.env.Connect(t)
}

// hearOfVoters sends the scout to them. Only a blank Node takes a seat on hearsay, since it has no base to go by.
func (n *Node) hearOfVoters(r roster.Roster) {
	ofAnotherHistory := n.standing != blank && r.Epoch > n.seat.voters.Epoch && r.Since <= n.paxos.Base()
	if ofAnotherHistory {
		n.paxos.HearOfEnd(r.Since)
		return
	}
	if isNews := n.Handover.learn(r); !isNews {
		return
	}
	n.untied = true
	if r.Epoch == 0 {
		n.seat.voters, n.Handover.first.voters = r, r
	} else if n.trace.Print("heard of later voters"); n.standing == blank {
		n.take(n.seatUnder(r))
	}
}

// learn keeps the newest roster.
func (h *Handover) learn(r roster.Roster) (isNews bool) {
	if isNews = r.Epoch > h.newest.Epoch || h.newest.Members == nil && r.Members != nil; isNews {
		h.newest = r
	}
	return isNews
}

// labelVoters is a chore. The label only says where to look for the cluster, so it may follow the log at leisure.
func (n *Node) labelVoters() {
	if n.roomsDueAt != 0 && n.now >= n.roomsDueAt {
		n.roomsDueAt = 0
		n.followRooms()
	}
	newest := n.Handover.newest
	if !n.Handover.first.votes() && n.seatUnder(newest).votes() && n.paxos.LoggedBase() < newest.Since {
		return // only the label tells a follower of the first voters, and only they may have the Stop
	}
	if known := newest.Epoch + 1; known > n.labelled && newest.Members != nil && (newest.Epoch != 0 || !n.seat.votes()) {
		n.labelled = known
		n.background(SpareWorker, func() error { return n.label.SaveVoters(newest, n.Self.Address) }, func() {})
	}
}

// recallVoters takes what the label knows. Flags that differ from the folder's first say nothing of the first epoch.
func (n *Node) recallVoters(l label.Label) {
	n.Handover.labelID = l.ID
	if !l.IsFor(n.Handover.first.inLabel()) {
		n.Handover.first.id = roster.Nobody
	}
	if r := l.Roster(); r.Members != nil {
		n.hearOfVoters(r)
	}
}
