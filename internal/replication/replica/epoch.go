package replica

import (
	"cmp"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/clock"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// This file takes a Node from one set of voters to the next. Its copy goes on, and so do its clients.
// Whether it votes follows from the roster in its base alone, and so is as durable as the history.

// enter begins the epoch of a cover. The executor has been given exactly that, live or in a replay, and cut saves it if that is due.
//
// The Stop and the new epoch's restatement are in one group of the log. So a start finds
// either the old epoch with all that was promised there, or the new one.
func (n *Node) enter(cover paxos.Cover, cut func()) {
	n.shared.Trace.Print("passed a Stop")
	left := n.paxos.Unsettled()
	clusterTime, reckonedAt, knowsTime := n.reckon()
	next := n.shared.MembershipUnder(cover.Roster)
	verdict := rejoin.Judge(n.evidenceFor(next))
	n.local.Log.Candidacy, n.local.Log.CandidacyMarked = 0, false

	if n.timekeeper.RecallTime(n.take(next)); knowsTime {
		n.beacons.Time.GoOnFrom(clusterTime, reckonedAt)
	}
	if n.paxos.Succeed(n.shared.Now, n.shared.Protocol, cover); verdict >= rejoin.Plausible {
		n.paxos.Trust()
	}
	switch verdict {
	case rejoin.Seeded:
		n.shared.Trace.Print("was seeded")
		n.paxos.Seed()
	case rejoin.Verified:
		n.paxos.Verify()
	}
	if n.shared.Standing != shared.Replaying {
		n.local.Log.Restate()
	}
	cut()
	if n.shared.ExcusedUntil = 0; verdict == rejoin.Seeded {
		n.path.MoveLane(n.paxos.ProposeAgain(left))
		n.shared.ExcusedUntil = n.shared.Now + n.shared.Protocol.Timeouts.Outage()
	} else {
		n.path.CloseLane(left)
	}
	n.meetNewPeers()
}

// evidenceFor returns what is known of the folder just before it enters the next epoch.
func (n *Node) evidenceFor(next shared.Membership) rejoin.Evidence {
	was := n.paxos.State()
	// A lone voter has no peer to tell it that it is old. But its epoch cannot have ended without it.
	outlived := len(next.Voters.Members) == 1 && n.shared.Handover.Newest.Epoch > next.Voters.Epoch
	return rejoin.Evidence{
		NamesProcess: n.shared.NamesProcess(next, n.members.Process), Unnamed: !n.shared.NamesDisk(next),
		Current:      n.paxos.Proven() || n.shared.NamesCandidacy(next, n.local.Log.Candidacy),
		BehindMarker: !was.Member && n.local.Log.BehindMarker, ShownOld: !was.Member && was.Stale || outlived,
	}
}

// reckon returns the cluster's time at a moment of the steady clock, if this Node has it from a majority.
func (n *Node) reckon() (cluster command.Time, at time.Duration, known bool) {
	if n.shared.Membership.Votes() && n.beacons.Time.KeepsTime(n.shared.Now) {
		return n.Stamp(), n.shared.Env.Now(), true
	}
	at = n.shared.Env.Now()
	cluster, known = n.sources.Watch.Reckon(at, n.shared.Env.Wall())
	return cluster, at, known
}

// meetNewPeers drops what the parts know of the old voters, whose ids are now others'.
func (n *Node) meetNewPeers() {
	for id := range paxos.MaxReplicas {
		n.local.Donor.Lost(id)
		n.local.Fetcher.Lost(id)
	}
	n.router.ForgetPeers()
	n.identity.ForgetPeers()
	n.members.ForgetPlans()
	n.shareAdmission(n.shared.Protocol.Replicas)
	n.assumeRooms(label.Rooms{}, cmp.Or(n.path.MachineRoom(), n.sources.Watch.Room(), n.shared.Bounds.Machine.Room()))
	n.path.Confine(n.shared.Membership.Voters.Epoch)
	n.local.Slots.Publish()
	if n.shared.Standing != shared.Replaying {
		n.shared.Log.Info("the voters have changed", "epoch", n.shared.Membership.Voters.Epoch,
			"voters", strings.Join(n.shared.Membership.Voters.Addresses(), ","), "id", n.shared.Membership.ID)
		n.shared.Handover.CurrentAt, n.choresAt, n.roomsDueAt = n.shared.Now, n.shared.Now, n.shared.Now+n.shared.Protocol.Timeouts.Outage()
		n.readiness.workedAt, n.readiness.syncedAt, n.readiness.majorityAt = n.shared.Now, n.shared.Now, n.paxos.Listened()
		n.tendLinks()
	}
}

// shareAdmission leaves this replica its part of the room that so many proposers give out.
func (n *Node) shareAdmission(proposers int) {
	n.path.Admission().Among(n.shared.Protocol.ID, proposers)
	n.executor.Do(func(m *quota.Machine) { m.SetProposers(proposers) }, nil)
}

// tendLinks tells the Env of any change in the Ties.
func (n *Node) tendLinks() {
	for _, link := range n.sources.ChooseSources() {
		n.Lost(link)
		n.untied = true
	}
	if !n.untied {
		return
	}
	t := shared.Ties{Cluster: n.Name().Cluster, ID: n.shared.Membership.ID, Voters: n.shared.Handover.Newest, Planned: n.members.Plan()}
	t.Links.Circle(0, n.shared.Membership.Voters, n.shared.Membership.ID)
	t.Links.Circle(roster.FirstPlanned, t.Planned, n.members.PlannedID())
	for i, address := range n.sources.Addresses {
		t.Links[roster.FirstSource+i].Address = address
	}
	if t.Voters.Epoch != 0 {
		t.Notice, t.IsVoter = t.Voters.Encode(), n.shared.MembershipUnder(t.Voters).Votes()
	}
	n.untied = false
	n.shared.Env.Connect(t)
}

// hearOfVoters makes them its sources. Only a blank Node takes a Membership on hearsay, since it has no base to go by.
func (n *Node) hearOfVoters(r roster.Roster) {
	ofAnotherHistory := n.shared.Standing != shared.Blank && r.Epoch > n.shared.Membership.Voters.Epoch && r.Since <= n.paxos.Base()
	if ofAnotherHistory {
		n.paxos.HearOfEnd(r.Since)
		return
	}
	if isNews := n.shared.Handover.Learn(r); !isNews {
		return
	}
	n.untied = true
	if r.Epoch == 0 {
		n.shared.Membership.Voters, n.shared.Handover.First.Voters = r, r
	} else if n.shared.Trace.Print("heard of later voters"); n.shared.Standing == shared.Blank {
		n.take(n.shared.MembershipUnder(r))
	}
}

// labelVoters is a chore. The label only says where to look for the cluster, so it may follow the log at leisure.
func (n *Node) labelVoters() {
	if n.roomsDueAt != 0 && n.shared.Now >= n.roomsDueAt {
		n.roomsDueAt = 0
		n.followRooms()
	}
	newest := n.shared.Handover.Newest
	if !n.shared.Handover.First.Votes() && n.shared.MembershipUnder(newest).Votes() && n.paxos.LoggedBase() < newest.Since {
		return // only the label tells a follower of the first voters, and only they may have the Stop
	}
	if known := newest.Epoch + 1; known > n.labelled && newest.Members != nil && (newest.Epoch != 0 || !n.shared.Membership.Votes()) {
		n.labelled = known
		n.shared.Background(shared.SpareWorker, func() error { return n.shared.Label.SaveVoters(newest, n.shared.Self.Address) }, func() {})
	}
}

// recallVoters takes what the label knows. Flags that differ from the folder's first say nothing of the first epoch.
func (n *Node) recallVoters(l label.Label) {
	n.shared.Handover.LabelID = l.ID
	if !l.IsFor(n.shared.Handover.First.InLabel()) {
		n.shared.Handover.First.ID = roster.Nobody
	}
	if r := l.Roster(); r.Members != nil {
		n.hearOfVoters(r)
	}
}

// take sets all that follows from a Membership, but for the parts that a blank Node lacks. It returns the Lag on the disk.
func (n *Node) take(s shared.Membership) (saved clock.Lag) {
	n.members.CarryOver(s.Voters)
	n.shared.Membership, n.role = s, voter{n}
	if !s.Votes() {
		n.role = newFollower(n)
	}
	n.shared.Assume(s.Duties(n.shared.Bounds))
	n.shared.Handover.Learn(s.Voters)
	n.sources.Watch.Enter(s.Voters.Epoch)
	n.sources.HeardAt, n.untied = n.shared.Now, true
	n.sender.ForgetRelays()
	return n.beacons.Among(n.shared.Protocol.ID, n.shared.Protocol.Replicas)
}
