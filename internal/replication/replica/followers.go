package replica

import (
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
)

// This file is all that a voter does for followers, besides the donor's streams.

// hearFollower takes in a frame from a seat. Nothing of it reaches the protocol, the clock or the format.
func (n voter) hearFollower(from int, f *Frame) {
	if n.standing == blank || !n.Name().Complete() || n.Name().Foreign(f.name) {
		return
	}
	followable := n.Handover.format.Get() >= follow.LeastFormat
	switch m := f.body.(type) {
	case *follow.Report:
		if followable {
			n.followers.Hear(n.now, from-n.Protocol.Replicas, m)
		}
		n.sender.sendBulletin(from, n.bulletin(m.Base).Answering(m))
	case *catchup.Request:
		if followable && f.name == n.Name() {
			n.donor.hear(from, m)
		}
	}
}

func (n voter) bulletin(followersBase uint64) follow.Bulletin {
	state, testimony := n.paxos.State(), n.referee.testimony()
	return follow.Bulletin{
		Member: state.Member, Serving: n.Ready() && n.beacons.KnowsTime(), Coordinator: state.Coordinator,
		Base: state.Base, Time: n.Stamp(), Offer: n.offer(), Room: n.beacons.LeastRoom(n.Bounds.Machine.Room()),
		Checkpoints: testimony.Checkpoints, Copy: testimony.Copy, Merging: testimony.Merging, History: n.paxos.WitnessFor(followersBase),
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

func (n voter) loseFollower(peer int) {
	if n.standing != blank {
		n.followers.Lost(peer - n.Protocol.Replicas)
		n.donor.lost(peer)
	}
}
