package discovery

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/follow"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/frames"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// Sources keeps in touch with the sources: the processes from which a Node may read history without being among
// their voters. A follower always has some. A voter has them only while it knows of an epoch that it has yet to reach.
type Sources struct {
	shared *shared.State
	Watch  *follow.Watch
	// Cluster is the one that the watch is of. Only while the Node is blank is that not yet its own.
	Cluster   lineage.Name
	Addresses [roster.MaxSources]string
	// HeardAt is when a source other than those of the flags last answered, or else when the Node entered its epoch.
	HeardAt time.Duration
	// ForeignAt is when each source was last found to be of another cluster.
	ForeignAt [roster.MaxSources]time.Duration
	// tooOld are the voters whose format has no followers, and Forked those that hold another history. The unproven may.
	tooOld, Forked, Unproven rejoin.Set
}

// NewSources returns one that has no sources yet.
func NewSources(state *shared.State) *Sources {
	return &Sources{shared: state, Watch: follow.NewWatch(state.Protocol.Timeouts, 0)}
}

func (s *Sources) WatchCluster(name lineage.Name) {
	s.Cluster, s.tooOld, s.Watch = name, 0, follow.NewWatch(s.shared.Protocol.Timeouts, s.shared.Rand().Uint64())
	s.Watch.Enter(s.shared.Membership.Voters.Epoch)
}

// IsBehind reports that the cluster has had a change of members which is not in the base.
func (s *Sources) IsBehind() bool {
	return s.shared.Handover.Newest.Epoch > s.shared.Membership.Voters.Epoch
}

func (s *Sources) IsNeeded() bool { return !s.shared.Membership.Votes() || s.IsBehind() }

// Majority is of the newest voters. None is enough while those are unknown.
func (s *Sources) Majority() int {
	return quorum.Majority(cmp.Or(len(s.shared.Handover.Newest.Members), 2*paxos.MaxReplicas))
}

// wanted has the old voters too, since only they may have the Stop as yet. It falls back on the flags.
func (s *Sources) wanted() []string {
	if !s.IsNeeded() {
		return nil
	}
	all := s.shared.Handover.Newest.Addresses()
	if s.IsBehind() || all == nil || s.MayKnowOtherNames() && s.missesAVoter() || s.shared.Now-s.HeardAt > s.shared.Protocol.Timeouts.Stuck() {
		all = slices.Concat(all, s.shared.Membership.Voters.Addresses(), s.shared.Peers)
	}
	return slices.DeleteFunc(all, func(address string) bool { return address == s.shared.Self.Address })
}

// MayKnowOtherNames reports that the flags may be this machine's names for the first voters. Or they are only out of date.
func (s *Sources) MayKnowOtherNames() bool {
	return s.shared.Handover.Newest.Epoch == 0 && len(s.shared.Handover.Newest.Members) == len(s.shared.Peers)
}

func (s *Sources) missesAVoter() bool {
	return s.Watch.Count(s.shared.Now, func(follow.Bulletin) bool { return true }) < len(s.shared.Handover.Newest.Members)
}

// ChooseSources returns the links that it has changed. The others keep their numbers, and so their streams.
func (s *Sources) ChooseSources() (changed []int) {
	wanted := s.wanted()
	set := func(i int, address string) {
		s.Addresses[i], s.ForeignAt[i], changed = address, 0, append(changed, roster.FirstSource+i)
		s.Watch.Forget(roster.FirstSource + i)
	}
	for i, address := range s.Addresses {
		if address != "" && !slices.Contains(wanted, address) {
			set(i, "")
		}
	}
	for _, address := range wanted {
		if !slices.Contains(s.Addresses[:], address) {
			set(slices.Index(s.Addresses[:], ""), address)
		}
	}
	return changed
}

// AmongForeigners reports that most sources are of other clusters.
func (s *Sources) AmongForeigners() bool {
	sources, foreign := 0, 0
	for i, at := range s.ForeignAt {
		if s.Addresses[i] != "" {
			sources++
		}
		if at != 0 && s.shared.Now-at < s.shared.Protocol.Timeouts.DeadWhenNoisy() {
			foreign++
		}
	}
	return foreign >= quorum.Majority(sources) && s.Watch.Serving(s.shared.Now) == 0
}

// CheckFormat ends a blank Node whose cluster cannot be followed yet. One voter may only be late to hear of
// the new format, and founders can have their cluster's name before they know its format.
func (s *Sources) CheckFormat(frame *frames.Frame) (usable bool) {
	tooOld := frame.Format < follow.LeastFormat
	if b, ok := frame.Body.(*follow.Bulletin); ok {
		s.tooOld.Put(b.ID, tooOld && b.Member)
	}
	if s.shared.Standing == shared.Blank && s.tooOld.Len() >= s.Majority() {
		s.shared.Stop(fmt.Errorf("%w, and the cluster is in format %d: run 'tallyhouse activate' first", ErrNoFollowersYet, frame.Format))
	}
	if tooOld {
		return false
	}
	return s.shared.LearnFormat(frame.Format)
}

// ClockOffset is how far the cluster's time is ahead of this machine's clock, or zero if that is not known.
func (s *Sources) ClockOffset() time.Duration {
	if now, known := s.Watch.Time(s.shared.Env.Now()); known {
		return time.Duration(now - s.shared.Env.Wall())
	}
	return 0
}

// ErrNoFollowersYet ends a follower of a cluster that can still be rolled back to a release without followers.
var ErrNoFollowersYet = fmt.Errorf("followers need format %d", follow.LeastFormat)
