package replica

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// reader is a Node as its sources see it: it reports to them, and hears their bulletins.
type reader struct{ *Node }

// preferOwnName calls one of the first voters by an address from the flags, once it has answered there.
func (n reader) preferOwnName(id int, address string) {
	names := n.shared.Handover.Newest.Addresses()
	if id >= len(names) || slices.Contains(names, address) || slices.Contains(n.shared.Peers, names[id]) {
		return
	}
	names[id] = address
	r := roster.Of(0, names)
	n.shared.Handover.Newest, n.shared.Handover.First.Voters, n.shared.Membership.Voters, n.labelled, n.untied = r, r, r, 0, true
}

// report tells the sources how this Node is, if that is due.
func (n reader) report() {
	s := n.sources
	if n.shared.Now < s.Watch.Due() || n.shared.Err != nil || !s.IsNeeded() || n.local.PlaysDead() {
		return
	}
	if n.shared.Standing != shared.Blank && s.Cluster != n.Name() {
		s.WatchCluster(n.Name())
	}
	m := follow.Report{Identity: follow.Identity{Address: n.shared.Self.Address}, Lag: n.local.Lag(), NotReady: health.Behind, NewestFormat: n.shared.Formats.Newest}
	if newest := n.shared.Handover.Newest; newest.Members != nil {
		m.WantsEpoch = newest.Epoch + 1
	}
	if f, follows := n.role.(*follower); follows {
		f.complete(&m)
	}
	if n.shared.Standing != shared.Blank {
		m.Disk, m.Base, m.WantsCheckpoint = n.shared.Protocol.Disk, n.paxos.Base(), m.WantsCheckpoint || n.local.Fetcher.AwaitedCut() != 0
	}
	if m.WantsCheckpoint {
		n.local.Saved.Manager.Await(m.Base)
	}
	asked := s.Watch.Ask(n.shared.Now, m)
	for i, address := range s.Addresses {
		if address != "" {
			n.sender.SendReport(roster.FirstSource+i, asked)
		}
	}
}

// hearSource takes in a frame that has come on a source's link.
func (n reader) hearSource(from int, frame *frames.Frame) {
	s := n.sources
	if !frame.Name.Complete() || n.Name().Foreign(frame.Name) || s.Addresses[from-roster.FirstSource] == "" {
		return
	}
	if b, ok := frame.Body.(*follow.Bulletin); ok && n.shared.Standing == shared.Blank && b.Voters.Epoch != 0 {
		if joined := n.search.ConsiderCluster(frame.Name, b.Voters, true); !joined {
			return
		}
	}
	if frame.Name != s.Cluster {
		if s.Watch.Serving(n.shared.Now) > 0 {
			return
		}
		s.WatchCluster(frame.Name)
	}
	if b, ok := frame.Body.(*follow.Bulletin); ok {
		n.hearOfVoters(b.Voters)
	}
	if usable := s.CheckFormat(frame); !usable {
		return
	}
	switch m := frame.Body.(type) {
	case *follow.Bulletin:
		n.hearBulletin(from, m)
	case *catchup.Piece:
		if n.shared.Standing != shared.Blank {
			n.local.Fetcher.HearPiece(from, m)
		}
	case *frames.Invitation:
		n.members.HearInvitation(from, m)
	}
}

func (n reader) hearBulletin(from int, b *follow.Bulletin) {
	s := n.sources
	believed := n.shared.Standing == shared.Blank || n.paxos.SharesHistory(b.History)
	unproven := believed && n.local.MayHoldOnlyCopy() && !n.paxos.CanCompare(b.History)
	if b.Member && b.Epoch == n.shared.Handover.Newest.Epoch {
		s.Forked.Put(b.ID, !believed)
		s.Unproven.Put(b.ID, unproven)
	}
	if s.Forked.Len() >= s.Majority() {
		n.paxos.StopAsForked(n.shared.Membership.Role())
	} else if (s.Forked | s.Unproven).Len() >= s.Majority() {
		n.paxos.StopAsTooOld()
	}
	if !believed || unproven {
		n.Lost(from)
		return
	}
	if n.shared.Standing != shared.Blank {
		n.paxos.HearTip(b.Tip)
		n.fences.KeepFences(b.Fences...)
	}
	if address := s.Addresses[from-roster.FirstSource]; b.Member && b.Epoch == 0 && s.MayKnowOtherNames() && slices.Contains(n.shared.Peers, address) {
		n.preferOwnName(b.ID, address)
	}
	if s.Watch.Hear(n.shared.Now, from, b); b.Member && n.shared.Handover.Newest.Find(s.Addresses[from-roster.FirstSource]) != roster.Nobody {
		s.HeardAt = n.shared.Now
	}
}
