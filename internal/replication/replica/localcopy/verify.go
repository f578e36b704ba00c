package localcopy

import (
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// This file gathers the evidence by which [rejoin.Judge] tells a restart from a rollback. Most comes from a marker (see package marker).
//
// The marker follows each sync, before anything that rests on that sync is sent. So a kill
// can leave the log one group ahead, and never behind.
//
// A follower cannot know that its folder is current, so it has no marker. But nothing can be promised in the name of its
// process before it offers that as a voter. So from then on it keeps a marker which speaks only for a voter's place of that process, or of one that took the marker over.

var ErrLoneFolderIsOld = errors.New("the folder is older than when a replica last ran on it, and there is no other replica to catch up from; " +
	"put the newer one back, or accept the loss by starting once with --strict-start=false")

// markAt describes the folder whose log holds all that the protocol has sealed or replayed.
func (w *Log) markAt(end wal.Position) marker.Mark {
	return marker.Mark{Folder: w.shared.Protocol.Disk, Incarnation: uint64(w.paxos.LastVoted()) ^ w.Candidacy, LogEnd: end}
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

func (w *Log) DrawProcess() uint64 {
	drawn := w.shared.Rand().Uint64() | 1
	if w.Candidacy == 0 {
		return drawn
	}
	return w.Candidacy>>shared.ProcessBits<<shared.ProcessBits | drawn&(1<<shared.ProcessBits-1)
}

// MarkCandidacy is for a follower that has been invited to vote.
func (w *Log) MarkCandidacy(process uint64) {
	if w.Candidacy != process {
		w.Candidacy = process
		w.shared.Background(shared.LogWorker, w.marked(func() error { return nil }), func() { w.CandidacyMarked = w.Candidacy == process })
	}
}

// verify tells the protocol, which has just started, what the marker says of the folder.
func (w *Log) verify() error {
	mark, found, vouched := w.shared.Marker.Get(), w.markAt(w.End), w.shared.Handover.Vouched
	w.shared.Handover.Vouched, w.Vouched = false, vouched
	w.BehindMarker = mark.Folder == found.Folder && mark.LogEnd > found.LogEnd
	atMarker := mark != marker.Mark{} && (mark == found || mark == w.beforeLastGroup)
	candidacy := candidacyIn(mark, found, w.beforeLastGroup)
	if !w.shared.Membership.Votes() {
		w.Candidacy = candidacy
	}
	evidence := rejoin.Evidence{
		BehindMarker: w.BehindMarker, Current: atMarker || w.shared.NamesCandidacy(w.shared.Membership, candidacy),
		Vouched: vouched, Lone: w.shared.Lone(), Strict: w.shared.Protocol.StrictStart,
	}
	switch rejoin.Judge(evidence) {
	case rejoin.Refused:
		return ErrLoneFolderIsOld
	case rejoin.Distrusted:
		w.paxos.Distrust()
	case rejoin.Verified:
		w.paxos.Verify()
	}
	// The replay has made the last group durable, and the protocol will now rely on it.
	return w.marked(func() error { return nil })()
}

// marked wraps the write of what has just been sealed, so that the marker follows it.
func (w *Log) marked(write func() error) func() error {
	mark, verified, keepsEvidence := w.markAt(w.End), w.paxos.Proven() || w.Candidacy != 0, w.BehindMarker
	return func() error {
		// A folder that is in doubt loses its marker first. Otherwise it could log away the
		// reason for that doubt, be killed, and pass for current at the next start.
		if !verified && !keepsEvidence {
			if err := w.shared.Marker.Set(marker.Mark{}); err != nil {
				return err
			}
		}
		if err := write(); err != nil || !verified {
			return err
		}
		return w.shared.Marker.Set(mark)
	}
}
