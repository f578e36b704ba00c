package replica

import (
	"errors"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/quorum"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// This file gathers the evidence by which [rejoin.Judge] tells a restart from a rollback. Most comes from a marker (see package marker).
//
// The marker follows each sync, before anything that rests on that sync is sent. So a kill
// can leave the log one group ahead, and never behind.
//
// A follower cannot know that its folder is current, so it has no marker. But nothing can be promised in the name of its
// process before it offers that as a voter. So from then on it keeps a marker which speaks only for a seat of that process, or of one that took the marker over.

var errLoneFolderIsOld = errors.New("the folder is older than when a replica last ran on it, and there is no other replica to catch up from; " +
	"put the newer one back, or accept the loss by starting once with --strict-start=false")

// errCopy refuses a vouch that would let a copy serve with two peers, while its original serves with the other two.
// It does so even if those two say that their disks are lost: they may be new machines, and the old ones may return.
var errCopy = errors.New("its folder has been copied or moved since it last served, and the original may still take itself for current; " +
	"start all the other replicas, of which one may have an empty folder. If you cannot, make sure that the original's machine has been switched off or rebooted since, " +
	"or its folder emptied, and then start this replica once with --strict-start=false")

// markAt describes the folder whose log holds all that the protocol has sealed or replayed.
func (w *logWriter) markAt(end wal.Position) marker.Mark {
	return marker.Mark{Folder: w.Protocol.Disk, Incarnation: uint64(w.paxos.LastVoted()) ^ w.candidacy, LogEnd: end}
}

// candidacyIn undoes markAt, if the marker is at one of some places. Any other folder's gives a number that no process has.
func candidacyIn(mark marker.Mark, places ...marker.Mark) (process uint64) {
	for _, place := range places {
		if mark.Folder == place.Folder && mark.LogEnd == place.LogEnd {
			return mark.Incarnation ^ place.Incarnation
		}
	}
	return 0
}

// A process's number has two halves. The upper is shared by all that have run on a folder while its marker was kept without a gap.
const processBits = 32

func (w *logWriter) drawProcess() uint64 {
	drawn := w.rand().Uint64() | 1
	if w.candidacy == 0 {
		return drawn
	}
	return w.candidacy>>processBits<<processBits | drawn&(1<<processBits-1)
}

// namesCandidacy reports that a seat was given to one of the processes that have kept a marker.
func (l *life) namesCandidacy(s seat, candidacy uint64) bool {
	return l.namesDisk(s) && candidacy>>processBits != 0 && s.voters.Members[s.id].Process>>processBits == candidacy>>processBits
}

// markCandidacy is for a follower that has been invited to vote.
func (w *logWriter) markCandidacy(process uint64) {
	if w.candidacy != process {
		w.candidacy = process
		w.background(LogWorker, w.marked(func() error { return nil }), func() { w.candidacyMarked = w.candidacy == process })
	}
}

// verify tells the protocol, which has just started, what the marker says of the folder.
func (w *logWriter) verify() error {
	mark, found, vouched := w.Marker.Get(), w.markAt(w.end), w.Handover.vouched
	w.Handover.vouched, w.vouched = false, vouched
	w.behindMarker = mark.Folder == found.Folder && mark.LogEnd > found.LogEnd
	atMarker := mark != marker.Mark{} && (mark == found || mark == w.beforeLastGroup)
	candidacy := candidacyIn(mark, found, w.beforeLastGroup)
	if !w.seat.votes() {
		w.candidacy = candidacy
	}
	evidence := rejoin.Evidence{
		BehindMarker: w.behindMarker, Current: atMarker || w.namesCandidacy(w.seat, candidacy), Vouched: vouched, Lone: w.lone(), Strict: w.Protocol.StrictStart,
	}
	switch rejoin.Judge(evidence) {
	case rejoin.Refused:
		return errLoneFolderIsOld
	case rejoin.Distrusted:
		w.paxos.Distrust()
	case rejoin.Verified:
		w.paxos.Verify()
	}
	// The replay has made the last group durable, and the protocol will now rely on it.
	return w.marked(func() error { return nil })()
}

// marked wraps the write of what has just been sealed, so that the marker follows it.
func (w *logWriter) marked(write func() error) func() error {
	mark, verified, keepsEvidence := w.markAt(w.end), w.paxos.Proven() || w.candidacy != 0, w.behindMarker
	return func() error {
		// A folder that is in doubt loses its marker first. Otherwise it could log away the
		// reason for that doubt, be killed, and pass for current at the next start.
		if !verified && !keepsEvidence {
			if err := w.Marker.Set(marker.Mark{}); err != nil {
				return err
			}
		}
		if err := write(); err != nil || !verified {
			return err
		}
		return w.Marker.Set(mark)
	}
}

// stopIfResumed makes a machine that has been resumed from a snapshot count as rebooted. It reports whether that is so.
func (n *Node) stopIfResumed() bool {
	if n.resumed || n.Generation == nil || n.standing == blank {
		return n.resumed
	}
	if generation := n.Generation(); generation != n.Handover.generation {
		n.resumed, n.Handover.generation, n.Handover.vouched = true, generation, false
		n.Handover.path.GiveUpLoaders() // what waits may have run since the snapshot
		n.trace.Print(tracelog.NewGeneration)
		n.Log.Warn("this machine has been resumed from a snapshot, which counts as a reboot")
		n.stop(ErrReopen)
		// It follows any write that is under way, which would set the marker again.
		n.background(LogWorker, func() error { return n.Marker.Set(marker.Mark{}) }, nil)
	}
	return n.resumed
}

// tellOfVacancy lets peers that have rebooted go on without a blank Node. They would otherwise wait
// for its disk, while it waited for them to vote.
func (n *Node) tellOfVacancy() {
	if n.now < n.choresAt || n.err != nil {
		return
	}
	n.choresAt = n.now + n.Protocol.Timeouts.Beacon()
	for to := range n.Protocol.Replicas {
		if to != n.Protocol.ID {
			n.sender.sendVacancy(to)
		}
	}
}

func (n *Node) hearVacancy(from int, name lineage.Name) {
	if n.standing == blank || n.Name().Foreign(name) {
		return
	}
	n.paxos.NoteLost(from, true)
	n.beacons.HearVacancy(n.now, from)
}

// Vouch takes an operator's word that the folder has not been put back to an older copy. It
// reports whether that was needed, and then the Node ends, so that the next starts verified.
func (n *Node) Vouch() (needed bool, err error) {
	if !n.seat.votes() {
		return false, propose.ErrFollower
	}
	if n.standing == blank || n.err != nil {
		return false, ErrLoading
	}
	switch state := n.paxos.State(); {
	case state.Verified && !n.readiness.awaitsName():
		return false, nil
	case !state.Verified && !state.Unverified:
		return false, errors.New("its folder is known to be old or new, so it can only rejoin a majority of the others")
	case !n.label.IsAt(n.Home):
		return false, errCopy
	}
	n.Log.Warn("an operator has vouched that the folder is not an old copy")
	n.Handover.vouched = true
	n.stop(ErrReopen)
	return true, nil
}

// NoDiskToSpare reports that a whole minority of the replicas says that its disks are lost. Then an unverified
// folder can only be vouched for.
func (n *Node) NoDiskToSpare() bool {
	return n.standing != blank && n.paxos.LostDisks().Len() >= quorum.Others(n.Protocol.Replicas)
}

// MarkFounded gives a folder that has just been founded its first marker, so that a bare
// majority of such folders can start.
func MarkFounded(folder disk.Folder, m marker.Marker) error {
	l, err := label.Read(folder, format.Supported)
	if err != nil {
		return fmt.Errorf("reading the label: %w", err)
	}
	return m.Set(marker.Mark{Folder: l.Salt, LogEnd: wal.After(0, len(paxos.Founding()))})
}
