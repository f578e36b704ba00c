package replica

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// errCopy refuses a vouch that would let a copy serve with two peers, while its original serves with the other two.
// It does so even if those two say that their disks are lost: they may be new machines, and the old ones may return.
var errCopy = errors.New("its folder has been copied or moved since it last served, and the original may still take itself for current; " +
	"start all the other replicas, of which one may have an empty folder. If you cannot, make sure that the original's machine has been switched off or rebooted since, " +
	"or its folder emptied, and then start this replica once with --strict-start=false")

// errNewBesideData refuses a vouch that would let new disks found a cluster in place of the one whose disks they replace.
var errNewBesideData = errors.New("its folder comes from init or restore and has never served, while another replica runs with the cluster's data. " +
	"If most replicas have their data, start them. Otherwise stop one that has it, save it with 'tallyhouse backup --salvage', and restore that file")

// tellOfVacancy lets peers that have rebooted go on without a blank Node. They would otherwise wait
// for its disk, while it waited for them to vote.
func (n voter) tellOfVacancy() {
	if n.shared.Now < n.choresAt || n.shared.Err != nil {
		return
	}
	n.choresAt = n.shared.Now + n.shared.Protocol.Timeouts.Beacon()
	for to := range n.shared.Protocol.Replicas {
		if to != n.shared.Protocol.ID {
			n.sender.SendVacancy(to)
		}
	}
}

// Vouch takes an operator's word that the folder has not been put back to an older copy. It
// reports whether that was needed, and then the Node ends, so that the next starts verified.
func (n *Node) Vouch() (needed bool, err error) {
	if !n.shared.Membership.Votes() {
		return false, propose.ErrFollower
	}
	if n.shared.Standing == shared.Blank || n.shared.Err != nil {
		return false, shared.ErrLoading
	}
	switch state := n.paxos.State(); {
	case state.Verified && !n.readiness.awaitsName():
		return false, nil
	case !state.Verified && !state.Unverified:
		return false, errors.New("its folder is known to be old or new, so it can only rejoin a majority of the others")
	case n.isNewBesideData():
		return false, errNewBesideData
	case !n.shared.Label.IsAt(n.shared.Home):
		return false, errCopy
	}
	n.shared.Log.Warn("an operator has vouched that the folder is not an old copy")
	n.shared.Handover.Vouched = true
	n.shared.Stop(shared.ErrReopen)
	return true, nil
}

// isNewBesideData reports a founder that hears of a cluster which it will not join on an operator's word, as one that came late would.
func (n *Node) isNewBesideData() bool {
	names := &n.beacons.Names
	return !names.Own().Complete() && !n.readiness.awaitsName() && names.HearsFounded(n.shared.Now)
}

// NoDiskToSpare reports that a whole minority of the replicas says that its disks are lost. Then an unverified
// folder can only be vouched for.
func (n *Node) NoDiskToSpare() bool {
	return n.shared.Standing != shared.Blank && n.paxos.LostDisks().Len() >= quorum.Others(n.shared.Protocol.Replicas)
}
