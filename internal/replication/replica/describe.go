package replica

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Status describes the Node.
func (n *Node) Status() Status {
	s := n.loadingStatus(n.seatUnder(n.Handover.newest).id, n.Handover.newest)
	n.Totals.fill(&s)
	s.NotReady, s.Halt = n.NotReady(), n.halted
	if n.standing == blank {
		s.CatchUp.Stage = "joining"
	} else {
		n.describeHolding(&s)
	}
	if !n.scout.isBehind() { // or else its peers are not the voters
		n.role.describe(&s)
	} else if n.standing != blank {
		s.CatchUp = n.fetcher.progress(false, max(s.Base, n.scout.watch.Furthest(n.now)))
	}
	return s
}

func (n *Node) describeHolding(s *Status) {
	if n.Name().Complete() {
		s.Cluster = n.Name().String()
	}
	machine := n.executor.Summary()
	s.Ready, s.Base, s.Keys, s.Format, s.SessionsFullness = n.Ready(), n.paxos.Base(), machine.Keys, machine.Format, machine.SessionsFullness
	s.Group, s.Split = DescribeGroup(n.Ownership()), describeSplit(n.Ownership())
	s.HotKeys, s.Plans = n.applier.samples.hottest, machine.Plans
	n.describeStorage(s)
}

func (n voter) describe(s *Status) {
	if n.standing == blank {
		return
	}
	state, machine := n.paxos.State(), n.executor.Summary()
	s.Incarnation, s.Coordinator = state.Incarnation.Count(), state.Coordinator
	s.Fullness, s.RefusesNewSessions = n.path.Admission().Fullness(*machine), n.path.Admission().RefusesNewSessions(*machine)
	describeTenants(s, n.path.Admission(), machine)
	s.ClockOffsetSeconds = time.Duration(n.Stamp() - n.env.Wall()).Seconds()
	if s.CatchUp = n.reporter.progress(); s.CatchUp == nil {
		s.Role = RoleVoter
	}
	for id := range n.Protocol.Replicas {
		if p := n.paxos.Peer(id); id != s.ID {
			s.Peers = append(s.Peers, PeerStatus{id, p.Connected, p.Voting && !p.Fetching, p.Coordinator, p.Base, n.beacons.News(id).NewestFormat, n.beacons.RoundTrips(id)})
		}
	}
	for f := range n.followers.All(n.now) {
		s.Followers = append(s.Followers, FollowerStatus{f.Address, f.Base, f.Lag.Seconds(), f.NotReady, f.NewestFormat, f.SpareAfter.Seconds()})
	}
}

func (n *Node) describeStorage(s *Status) {
	if merged := n.saved.store.View().Merged; merged.ID != 0 {
		s.CheckpointID, s.CheckpointDigest = merged.ID, fmt.Sprintf("%016x", merged.Digest)
	}
	k := n.saved.manager.Status()
	s.CheckpointActive, s.MergeBacklogBytes, s.MergeBacklog, s.ChangesBytes = k.Active, k.BacklogBytes, k.BacklogShare, k.ChangesBytes
	s.ScrubAgeSeconds, s.ScrubPeriodSeconds = k.ScrubAge.Seconds(), n.ScrubPeriod.Seconds()
	s.DiskBytes, s.UnsavedLogBytes, s.StateWrittenBytes = n.log.wal.Bytes()+n.saved.store.DiskBytes(), n.log.unsavedBytes(), n.saved.store.WrittenBytes()
}

func (s *Settings) loadingStatus(id int, voters roster.Roster) Status {
	status := Status{
		ID: id, Address: s.Self.Address, Epoch: voters.Epoch, NewestFormat: s.Formats.Newest, Role: RoleCatchingUp, NotReady: health.Loading, CatchUp: &CatchUp{Stage: "loading"},
		MaxDiskBytes: s.Bounds.DiskBytes, MaxMemoryBytes: s.Bounds.MemoryBytes, MaxUnsavedLogBytes: s.Bounds.MaxUnsavedLogBytes(),
	}
	for _, m := range voters.Members {
		status.Voters = append(status.Voters, m.Contact)
	}
	if id == roster.Nobody {
		status.Role = RoleFollower
		status.Following = &FollowerStatus{Address: s.Self.Address, NotReady: health.Loading, NewestFormat: s.Formats.Newest, SpareAfterSeconds: s.SpareAfter.Seconds()}
	}
	return status
}
