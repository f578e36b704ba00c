package discovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// This file finds a blank Node its cluster. The flags only say where to begin. They may be from before any number of
// changes of members, so the machines that they name may be gone, or be another cluster's by now.

// Search is how far a blank Node has got.
type Search struct {
	shared  *shared.State
	beacons *beacon.Exchange
	sources *Sources

	// RereadAt is when it tries its folder again.
	RereadAt time.Duration
	// HoldsALog means that the folder has something to lose.
	HoldsALog bool
	// HoldsAChild means that the flags may still lead to its parent, which is a foreigner now.
	HoldsAChild bool
	// Uncalled ends a Node whose folder is damaged and whose flags name no other voter, unless some call it soon.
	Uncalled error
	// otherRole is set, at doubtedAt, if the folder is sound and the flags are for another role.
	otherRole *label.RoleError
	doubtedAt time.Duration
	// strangersAt is when it first heard of voters that it is not among, or zero.
	strangersAt     time.Duration
	toldOfStrangers bool
	// aloneAt is when the others last could not have refilled a Node that has halted.
	aloneAt time.Duration
}

// NewSearch returns one that has heard nothing, and will not read the folder again.
func NewSearch(state *shared.State, beacons *beacon.Exchange, sources *Sources) *Search {
	return &Search{shared: state, beacons: beacons, sources: sources, RereadAt: shared.Never}
}

// NameOnceBlank is as much as is known of whose a folder is that cannot be used.
func (s *Search) NameOnceBlank() lineage.Name {
	if s.shared.Label != nil {
		return s.shared.Name()
	}
	cover, err := paxos.ParseCover(checkpoint.HeadCover(s.shared.Folder, s.shared.Bounds.StoreOptions()))
	if err != nil {
		return s.shared.Handover.HeardOf
	}
	return cmp.Or(s.shared.Handover.HeardOf, lineage.Name{Cluster: cover.Identity.Cluster})
}

// IsFoundedBeside reports that this is a lone founder, as that cluster's first voter may have been on its last disk.
// One that was restored from a backup in order to replace that cluster is not.
func (s *Search) IsFoundedBeside(theirs lineage.Name) bool {
	ours := s.shared.Name()
	lookAlike := ours.Founding == lineage.Founded(1, nil).Founding || ours.Founding == theirs.Founding
	return s.shared.Standing != shared.Blank && s.shared.Lone() && s.shared.Membership.Voters.Epoch == 0 && lookAlike && ours.Cluster != theirs.Cluster
}

// YieldAddress ends a lone founder that other voters call as one of theirs. If it may have answered, an operator must choose between the two.
func (s *Search) YieldAddress(to roster.Roster) {
	why := fmt.Sprintf("this folder was formatted by init or restore, but its address is that of a voter in a running cluster (%s)", strings.Join(to.Addresses(), ","))
	if s.shared.Name().Complete() {
		s.shared.StopAtFork(fmt.Errorf("%w: %s", paxos.ErrForked, why))
	} else {
		s.shared.Stop(errors.New(why + "; empty the folder to join that one"))
	}
}

// ConsiderCluster takes the name of one that has changed its voters to r, if that is this Node's own. It then hears no other.
func (s *Search) ConsiderCluster(theirs lineage.Name, r roster.Roster, dialled bool) (joined bool) {
	switch named := r.Find(s.shared.Self.Address) != roster.Nobody; {
	case s.shared.Name().Complete():
		joined = true
	case s.HoldsALog && !(named && dialled):
		s.keepFolderFrom(theirs)
	case named:
		// A caller may be what is left of a cluster that has been replaced, so those whom the flags name come first.
		joined = dialled || s.shared.Lone() || s.shared.Now-s.sources.HeardAt > s.shared.Protocol.Timeouts.Stuck() && !s.beacons.Names.HearsOtherThan(s.shared.Now, theirs)
	case dialled:
		joined = s.considerStrangers(theirs)
	}
	if joined && s.shared.Name() != theirs {
		s.beacons.Adopt(theirs)
		s.sources.WatchCluster(theirs)
		s.shared.Handover.HeardOf = theirs
	}
	return joined
}

// considerStrangers reports whether to follow a cluster that is not known to be this Node's, and has no place for it.
// Its own gets the time to answer first.
func (s *Search) considerStrangers(theirs lineage.Name) (follows bool) {
	s.strangersAt = cmp.Or(s.strangersAt, s.shared.Now)
	return s.shared.Now-s.strangersAt >= s.shared.Protocol.Timeouts.DeadWhenNoisy() && !s.beacons.Names.HearsOtherThan(s.shared.Now, theirs)
}

// keepFolderFrom tells the operator why a Node that does not know its own cluster will not join another.
func (s *Search) keepFolderFrom(theirs lineage.Name) {
	if !s.toldOfStrangers {
		s.toldOfStrangers = true
		s.shared.Log.Error("the folder no longer says whose it is, so only a cluster that is at its peers' addresses and has a voter here may refill it; "+
			"empty it if this replica is to join another", "heard", theirs)
	}
}

// AwaitCluster is all that a blank Node does. It touches the folder only once a
// majority of the others can refill it, because until then an operator may
// need whatever is left there. Meanwhile it reads a damaged one again now and then:
// storage that comes up late gives the same errors as storage that is broken.
func (s *Search) AwaitCluster(name lineage.Name, canRefill bool) {
	if s.shared.Halted != nil {
		canRefill = s.othersGoOn(canRefill)
	}
	switch {
	case s.shared.Busy > 0 || s.shared.Err != nil:
	case s.otherRole != nil:
		s.settleRole(name, canRefill)
	case canRefill:
		s.reformat(name)
	case s.shared.Now >= s.RereadAt:
		s.shared.Stop(shared.ErrReopen)
	case s.shared.Lone() && s.Uncalled != nil && s.shared.Now-s.sources.HeardAt > s.shared.Protocol.Timeouts.Stuck():
		s.shared.Stop(s.Uncalled)
	}
}

func (s *Search) reformat(name lineage.Name) {
	l := s.newLabel(name)
	s.reopenAfter(func() error { return datadir.Reformat(s.shared.Folder, l) })
}

func (s *Search) reopenAfter(work func() error) {
	s.shared.Background(shared.StateWorker, work, func() { s.shared.Stop(shared.ErrReopen) })
}

func (s *Search) newLabel(name lineage.Name) label.Label {
	// The next Node raises the format to the cluster's, with the first frame that it hears.
	l := label.Label{Format: s.shared.Formats.Oldest, Salt: s.shared.Rand().Uint64(), Name: name}
	l.ID, l.Replicas = s.shared.Handover.First.InLabel()
	if s.shared.Handover.Newest.Epoch != 0 {
		l.ID, l.Replicas = s.shared.Handover.LabelID, paxos.MaxReplicas // the first epoch may have had more voters than the flags name
	}
	if l.ID == label.FollowerID || s.shared.Handover.Newest.Epoch != 0 {
		l.NoteVoters(s.shared.Handover.Newest, s.shared.Self.Address)
	}
	return l
}

// UnsavedChild returns the name of a child that the folder has founded since its saved state, or zero. Its log
// may be the only copy of what that child has answered, so the parent must not refill the folder if it is damaged.
func (s *Search) UnsavedChild() (name lineage.Name) {
	next, err := datadir.ReadStandby(s.shared.Folder)
	if err != nil || next.Promoted || !slices.Contains(next.Voters, s.shared.Self.Address) || !datadir.HoldsALog(s.shared.Folder) {
		return name
	}
	if saved, _ := paxos.ParseCover(checkpoint.HeadCover(s.shared.Folder, s.shared.Bounds.StoreOptions())); saved.Base < next.Base {
		name = next.Name
	}
	return name
}

// othersGoOn reports that they could have refilled a halted Node for so long that they are not about to halt too.
func (s *Search) othersGoOn(canRefill bool) bool {
	if !canRefill || s.aloneAt == 0 {
		s.aloneAt = s.shared.Now
	}
	return s.shared.Now-s.aloneAt > s.shared.Protocol.Timeouts.Stuck()
}
