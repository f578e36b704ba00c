package replica

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
)

// This file finds a blank Node its cluster. The flags only say where to begin. They may be from before any number of
// changes of members, so the machines that they name may be gone, or be another cluster's by now.

// search is how far a blank Node has got.
type search struct {
	// rereadAt is when it tries its folder again.
	rereadAt time.Duration
	// holdsALog means that the folder has something to lose.
	holdsALog bool
	// holdsAChild means that the flags may still lead to its parent, which is a foreigner now.
	holdsAChild bool
	// uncalled ends a Node whose folder is damaged and whose flags name no other voter, unless some call it soon.
	uncalled error
	// strangersAt is when it first heard of voters that it is not among, or zero.
	strangersAt     time.Duration
	toldOfStrangers bool
	// aloneAt is when the others last could not have refilled a Node that has halted.
	aloneAt time.Duration
}

// nameOnceBlank is as much as is known of whose a folder is that cannot be used.
func (n *Node) nameOnceBlank() lineage.Name {
	if n.label != nil {
		return n.Name()
	}
	cover, err := paxos.ParseCover(checkpoint.HeadCover(n.Folder, n.Bounds.StoreOptions()))
	if err != nil {
		return n.Handover.heardOf
	}
	return cmp.Or(n.Handover.heardOf, lineage.Name{Cluster: cover.Identity.Cluster})
}

// Notified takes the Notice of another process, which this one has dialled or else been called by.
func (n *Node) Notified(theirs lineage.Name, notice []byte, dialled bool) {
	n.now = n.env.Now()
	r, err := roster.Parse(notice)
	switch {
	case err != nil || n.err != nil || !theirs.Complete():
	case n.isFoundedBeside(theirs) && r.Find(n.Self.Address) != roster.Nobody:
		n.yieldAddress(r)
	case n.Name().Foreign(theirs):
		n.widenFence(theirs, r)
	case n.standing == blank:
		if joined := n.considerCluster(theirs, r, dialled); joined {
			n.hearOfVoters(r)
		}
	case theirs == n.Name():
		n.hearOfVoters(r)
	case !n.cameLate:
		n.cameLate = true
		n.Log.Error("this folder was formatted by init or restore, and the cluster at its peers' addresses has changed its voters since; empty the folder to join that one")
	}
}

// isFoundedBeside reports that this is a lone founder, as that cluster's first voter may have been on its last disk.
// One that was restored from a backup in order to replace that cluster is not.
func (n *Node) isFoundedBeside(theirs lineage.Name) bool {
	ours := n.Name()
	lookAlike := ours.Founding == lineage.Founded(1, nil).Founding || ours.Founding == theirs.Founding
	return n.standing != blank && n.lone() && n.seat.voters.Epoch == 0 && lookAlike && ours.Cluster != theirs.Cluster
}

// yieldAddress ends a lone founder that other voters call as one of theirs. If it may have answered, an operator must choose between the two.
func (n *Node) yieldAddress(to roster.Roster) {
	why := fmt.Sprintf("this folder was formatted by init or restore, but its address is that of a voter in a running cluster (%s)", strings.Join(to.Addresses(), ","))
	if n.Name().Complete() {
		n.stopAtFork(fmt.Errorf("%w: %s", paxos.ErrForked, why))
	} else {
		n.stop(errors.New(why + "; empty the folder to join that one"))
	}
}

// considerCluster takes the name of one that has changed its voters to r, if that is this Node's own. It then hears no other.
func (n *Node) considerCluster(theirs lineage.Name, r roster.Roster, dialled bool) (joined bool) {
	switch named := r.Find(n.Self.Address) != roster.Nobody; {
	case n.Name().Complete():
		joined = true
	case n.holdsALog && !(named && dialled):
		n.keepFolderFrom(theirs)
	case named:
		// A caller may be what is left of a cluster that has been replaced, so those whom the flags name come first.
		joined = dialled || n.lone() || n.now-n.scout.heardAt > n.Protocol.Timeouts.Stuck() && !n.beacons.Names.HearsOtherThan(n.now, theirs)
	case dialled:
		joined = n.considerStrangers(theirs)
	}
	if joined && n.Name() != theirs {
		n.beacons.Adopt(theirs)
		n.scout.watchCluster(theirs)
		n.Handover.heardOf = theirs
	}
	return joined
}

// considerStrangers reports whether to follow a cluster that is not known to be this Node's, and has no place for it.
// Its own gets the time to answer first.
func (n *Node) considerStrangers(theirs lineage.Name) (follows bool) {
	n.strangersAt = cmp.Or(n.strangersAt, n.now)
	return n.now-n.strangersAt >= n.Protocol.Timeouts.DeadWhenNoisy() && !n.beacons.Names.HearsOtherThan(n.now, theirs)
}

// keepFolderFrom tells the operator why a Node that does not know its own cluster will not join another.
func (n *Node) keepFolderFrom(theirs lineage.Name) {
	if !n.toldOfStrangers {
		n.toldOfStrangers = true
		n.Log.Error("the folder no longer says whose it is, so only a cluster that is at its peers' addresses and has a voter here may refill it; "+
			"empty it if this replica is to join another", "heard", theirs)
	}
}

// awaitCluster is all that a blank Node does. It touches the folder only once a
// majority of the others can refill it, because until then an operator may
// need whatever is left there. Meanwhile it reads a damaged one again now and then:
// storage that comes up late gives the same errors as storage that is broken.
func (n *Node) awaitCluster(name lineage.Name, canRefill bool) {
	if n.halted != nil {
		canRefill = n.othersGoOn(canRefill)
	}
	switch {
	case n.busy > 0 || n.err != nil:
	case canRefill:
		l := n.newLabel(name)
		n.background(StateWorker, func() error { return reformat(n.Folder, l) }, func() { n.stop(ErrReopen) })
	case n.now >= n.rereadAt:
		n.stop(ErrReopen)
	case n.lone() && n.uncalled != nil && n.now-n.scout.heardAt > n.Protocol.Timeouts.Stuck():
		n.stop(n.uncalled)
	}
}

func (n *Node) newLabel(name lineage.Name) label.Label {
	// The next Node raises the format to the cluster's, with the first frame that it hears.
	l := label.Label{Format: n.Formats.Oldest, Salt: n.rand().Uint64(), Name: name}
	l.ID, l.Replicas = n.Handover.first.inLabel()
	if n.Handover.newest.Epoch != 0 {
		l.ID, l.Replicas = n.Handover.labelID, paxos.MaxReplicas // the first epoch may have had more voters than the flags name
	}
	if l.ID == label.FollowerID || n.Handover.newest.Epoch != 0 {
		l.NoteVoters(n.Handover.newest, n.Self.Address)
	}
	return l
}
