package replica

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Status describes the Node.
func (n *Node) Status() Status {
	s := LoadingStatus(&n.shared.Settings, n.shared.MembershipUnder(n.shared.Handover.Newest).ID, n.shared.Handover.Newest)
	describeTotals(n.shared.Totals, &s)
	s.NotReady, s.Halt = n.NotReady(), n.shared.Halted
	if n.shared.Standing == shared.Blank {
		s.CatchUp.Stage = "joining"
	} else {
		describeCopy(n, &s)
	}
	if !n.sources.IsBehind() { // or else its peers are not the voters
		n.role.describe(&s)
	} else if n.shared.Standing != shared.Blank {
		s.CatchUp = n.local.Fetcher.Progress(false, max(s.Base, n.sources.Watch.Furthest(n.shared.Now)))
	}
	return s
}

func describeCopy(n *Node, s *Status) {
	if n.Name().Complete() {
		s.Cluster = n.Name().String()
	}
	machine := n.executor.Summary()
	s.Ready, s.Base, s.Keys, s.Format, s.SessionsFullness = n.Ready(), n.paxos.Base(), machine.Keys, machine.Format, machine.SessionsFullness
	s.Group, s.Split = DescribeGroup(n.Ownership()), describeSplit(n.Ownership())
	s.HotKeys, s.Plans = n.local.Applier.Samples.Hottest, machine.Plans
	describeStorage(n, s)
}

func (n voter) describe(s *Status) {
	if n.shared.Standing == shared.Blank {
		return
	}
	state, machine := n.paxos.State(), n.executor.Summary()
	s.CommandsDivided = machine.RanAhead
	s.Incarnation, s.Coordinator = state.Incarnation.Count(), state.Coordinator
	s.Fullness, s.RefusesNewSessions = n.path.Admission().Fullness(*machine), n.path.Admission().RefusesNewSessions(*machine)
	describeTenants(s, n.path.Admission(), machine)
	s.ClockOffsetSeconds = time.Duration(n.Stamp() - n.shared.Env.Wall()).Seconds()
	if s.CatchUp = n.reporter.progress(); s.CatchUp == nil {
		s.Role = RoleVoter
	}
	for id := range n.shared.Protocol.Replicas {
		if p := n.paxos.Peer(id); id != s.ID {
			s.Peers = append(s.Peers, PeerStatus{id, p.Connected, p.Voting && !p.Fetching, p.Coordinator, p.Base, n.beacons.News(id).NewestFormat, n.beacons.RoundTrips(id)})
		}
	}
	for f := range n.members.Followers.All(n.shared.Now) {
		s.Followers = append(s.Followers, FollowerStatus{f.Address, f.Base, f.Lag.Seconds(), f.NotReady, f.NewestFormat, f.SpareAfter.Seconds()})
	}
}

func describeStorage(n *Node, s *Status) {
	if merged := n.local.Saved.Store.View().Merged; merged.ID != 0 {
		s.CheckpointID, s.CheckpointDigest = merged.ID, fmt.Sprintf("%016x", merged.Digest)
	}
	k := n.local.Saved.Manager.Status()
	s.CheckpointActive, s.MergeBacklogBytes, s.MergeBacklog, s.ChangesBytes = k.Active, k.BacklogBytes, k.BacklogShare, k.ChangesBytes
	s.ScrubAgeSeconds, s.ScrubPeriodSeconds = k.ScrubAge.Seconds(), n.shared.ScrubPeriod.Seconds()
	s.DiskBytes, s.UnsavedLogBytes, s.StateWrittenBytes = n.local.Log.Wal.Space.Bytes()+n.local.Saved.Store.DiskBytes(), n.local.Log.UnsavedBytes(), n.local.Saved.Store.WrittenBytes()
}

func LoadingStatus(s *shared.Settings, id int, voters roster.Roster) Status {
	status := Status{
		ID: id, Address: s.Self.Address, Epoch: voters.Epoch, NewestFormat: s.Formats.Newest, Role: RoleCatchingUp,
		NotReady: health.Loading, CatchUp: &localcopy.CatchUp{Stage: "loading"},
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

func describeTotals(t *shared.Totals, s *Status) {
	s.CommandsFast, s.CommandsClassic, s.CommandsApplied = t.Path.Fast, t.Path.Classic, t.Applied
	s.Calls, s.CallConflicts, s.CallsAborted = t.Path.Calls.Calls, t.Path.Calls.Conflicts, t.Path.Calls.Aborted
	s.CommandsShed, s.CommandsOOM, s.CommandsUnknown = t.Path.Shed, t.Path.OOM, t.Path.Unknown
	s.Elections, s.Syncs, s.Checkpoints = t.Elections, t.Syncs, t.Manager.Merges
	s.Deltas, s.Repairs, s.FetchedBytes = t.Manager.Deltas, t.Manager.Repairs, t.FetchedBytes
	s.PeakChangesBytes = t.Manager.PeakChangesBytes
	s.SyncMicros, s.SyncWaits, s.CoreWaits = t.SyncWaits.SumMicros, t.SyncWaits, t.CoreWaits
	s.Latency, s.LatencySumMicros = t.Path.Latency.Counts, t.Path.Latency.SumMicros
}
