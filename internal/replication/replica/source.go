package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// source is all that a Node does for followers, besides the donor's streams. One that is a follower
// itself does the same, for those who still take it for a voter.
type source struct{ *Node }

// hearFollower takes in a frame from a seat. Nothing of it reaches the protocol, the clock or the format.
func (n source) hearFollower(from int, f *frames.Frame) {
	if n.shared.Standing == shared.Blank || !n.Name().Complete() || n.Name().Foreign(f.Name) {
		return
	}
	followable := n.shared.Handover.Format.Get() >= follow.LeastFormat
	switch m := f.Body.(type) {
	case *follow.Report:
		if followable {
			n.members.Followers.Hear(n.shared.Now, from-roster.FirstSeat, m)
			n.local.HurryMergeFor(m)
		}
		n.sender.SendBulletin(from, n.bulletin(m).Answering(m))
	case *frames.Candidacy:
		n.members.HearCandidacy(from, m)
	case *catchup.Request:
		if followable && f.Name == n.Name() {
			n.local.Donor.Hear(from, m)
		}
	}
}

func (n source) bulletin(m *follow.Report) follow.Bulletin {
	state, testimony := n.paxos.State(), n.local.Digests.Testimony()
	var voters roster.Roster
	if newest := n.shared.Handover.Newest; newest.Epoch >= m.WantsEpoch {
		voters = newest
	}
	var fences []follow.Fence
	if state.Member && m.NewestFormat >= format.Nine {
		fences = n.shared.Handover.Fences
	}
	return follow.Bulletin{
		Epoch: n.shared.Membership.Voters.Epoch, ID: n.shared.Protocol.ID, Voters: voters, Fences: fences,
		Member: state.Member, Serving: state.Member && n.NotReady().Works() && n.beacons.Time.KnowsTime(), Coordinator: state.Coordinator,
		Base: state.Base, Time: n.Stamp(), Offer: n.local.Offer(), Room: n.beacons.Rooms.Least(n.shared.Bounds.RoomIn(n.shared.Membership.Voters.Epoch)),
		Checkpoints: testimony.Checkpoints, Copy: testimony.Copy, Merging: testimony.Merging, History: n.paxos.WitnessFor(m.Base), Tip: n.paxos.Tip(),
	}
}

// tendFollowers is a chore.
func (n voter) tendFollowers() {
	if !n.paxos.State().Coordinator {
		return
	}
	if granted := n.members.Followers.GrantCheckpoint(n.shared.Now, n.local.Saved.Manager.Status().Active); granted {
		n.shared.Trace.Print("took a checkpoint for a follower")
		n.local.Digests.Await(n.local.Barriers.WantCheckpoint())
	}
}

func (n source) loseFollower(peer int) {
	if n.shared.Standing != shared.Blank {
		n.members.Followers.Lost(peer - roster.FirstSeat)
		n.local.Donor.Lost(peer)
	}
}
