package replica

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
)

// Status describes the Node.
func (n *Node) Status() Status {
	s := n.Settings.loadingStatus()
	n.Totals.fill(&s)
	s.NotReady = n.NotReady()
	if n.standing == blank {
		s.CatchUp.Stage = "joining"
		return s
	}
	state := n.paxos.State()
	if n.Name().Complete() {
		s.Cluster = n.Name().String()
	}
	s.Incarnation, s.Coordinator, s.Base = state.Incarnation.Count(), state.Coordinator, state.Base
	machine := n.executor.Summary()
	s.Ready, s.Keys, s.Fullness = n.Ready(), machine.Keys, n.intake.admission.Fullness(*machine)
	s.SessionsFullness, s.RefusesNewSessions = machine.SessionsFullness, n.intake.admission.RefusesNewSessions(*machine)
	describeTenants(&s, n.intake.admission, machine)
	s.Format = machine.Format
	s.ClockOffsetSeconds = time.Duration(n.Stamp() - n.env.Wall()).Seconds()
	if s.CatchUp = n.reporter.progress(); s.CatchUp == nil {
		s.Role = RoleVoter
	}
	n.describeStorage(&s)
	for id := range n.Protocol.Replicas {
		if p := n.paxos.Peer(id); id != s.ID {
			s.Peers = append(s.Peers, PeerStatus{id, p.Connected, p.Voting && !p.Fetching, p.Coordinator, p.Base, n.beacons.News(id).NewestFormat, n.beacons.RoundTrips(id)})
		}
	}
	s.Group = DescribeGroup(n.Ownership())
	s.HotKeys = n.applier.samples.hottest
	return s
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

func (s *Settings) loadingStatus() Status {
	return Status{
		ID: s.Protocol.ID, NewestFormat: s.Formats.Newest, Role: RoleCatchingUp, NotReady: health.Loading, CatchUp: &CatchUp{Stage: "loading"},
		MaxDiskBytes: s.Bounds.DiskBytes, MaxMemoryBytes: s.Bounds.MemoryBytes, MaxUnsavedLogBytes: s.Bounds.maxUnsavedLogBytes(),
	}
}
