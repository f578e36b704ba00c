package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// This file is all that a Node does for followers, besides the donor's streams. One that is a follower
// itself does the same, for those who still take it for a voter.

// hearFollower takes in a frame from a seat. Nothing of it reaches the protocol, the clock or the format.
func (n *Node) hearFollower(from int, f *Frame) {
	if n.standing == blank || !n.Name().Complete() || n.Name().Foreign(f.name) {
		return
	}
	followable := n.Handover.format.Get() >= follow.LeastFormat
	switch m := f.body.(type) {
	case *follow.Report:
		if followable {
			n.followers.Hear(n.now, from-roster.FirstSeat, m)
			n.hurryMergeFor(m)
		}
		n.sender.sendBulletin(from, n.bulletin(m).Answering(m))
	case *candidacy:
		n.hearCandidacy(from, m)
	case *catchup.Request:
		if followable && f.name == n.Name() {
			n.donor.hear(from, m)
		}
	}
}

func (n *Node) bulletin(m *follow.Report) follow.Bulletin {
	state, testimony := n.paxos.State(), n.referee.testimony()
	var voters roster.Roster
	if newest := n.Handover.newest; newest.Epoch >= m.WantsEpoch {
		voters = newest
	}
	var fences []follow.Fence
	if state.Member && m.NewestFormat >= format.Nine {
		fences = n.Handover.fences
	}
	return follow.Bulletin{
		Epoch: n.seat.voters.Epoch, ID: n.Protocol.ID, Voters: voters, Fences: fences,
		Member: state.Member, Serving: state.Member && n.NotReady().Works() && n.beacons.Time.KnowsTime(), Coordinator: state.Coordinator,
		Base: state.Base, Time: n.Stamp(), Offer: n.offer(), Room: n.beacons.Rooms.Least(n.Bounds.RoomIn(n.seat.voters.Epoch)),
		Checkpoints: testimony.Checkpoints, Copy: testimony.Copy, Merging: testimony.Merging, History: n.paxos.WitnessFor(m.Base), Tip: n.paxos.Tip(),
	}
}

// tendFollowers is a chore.
func (n voter) tendFollowers() {
	if !n.paxos.State().Coordinator {
		return
	}
	if granted := n.followers.GrantCheckpoint(n.now, n.saved.manager.Status().Active); granted {
		n.trace.Print("took a checkpoint for a follower")
		n.referee.await(n.barriers.wantCheckpoint())
	}
}

// hurryMergeFor hurries the merge that is under way, if a follower waits for that. Both it and the voters do so.
func (n *Node) hurryMergeFor(m *follow.Report) {
	if m.AwaitsVerdict() && n.saved.manager.Status().Active {
		n.saved.manager.Await(n.saved.store.View().Merged.ID)
	}
}

func (n *Node) loseFollower(peer int) {
	if n.standing != blank {
		n.followers.Lost(peer - roster.FirstSeat)
		n.donor.lost(peer)
	}
}
