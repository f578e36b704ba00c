package paxos

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// A command runs at its batch's stamp, unless that is old: the batch may have been held up on its
// way, or its proposer may have been frozen with all its clocks. The votes find that out.
//
//   - An acceptor calls nothing clean in a batch that is late by its own time. So a fast quorum bears the stamp out.
//   - Votes travel with their voter's time, and an extension carries its coordinator's.
//   - The commands that an extension picks keep their stamp, since they may have been answered. The
//     rest of a late batch run at the extension's time.
//   - A batch outdates every stamp that its proposer would have found late, and its voters call none of those clean
//     afterwards. An extension closes the stamps that enough voters have left behind in this way (closing.go).
//
// stamps.go has the coordinator's part, and spec/stamps.pml is the model.

// Time is what a replica's clocks say, in nanoseconds, as stamps are.
type Time struct {
	// Own is the latest that this machine believes it may be. If that is wrong, it costs only its clean votes.
	Own int64
	// Cluster is what it would stamp a batch with, or zero if it does not know. Only a coordinator needs it.
	Cluster int64
}

// SetTime must follow the arrival of each frame, and precede each Flush.
func (t *timing) SetTime(clocks Time) { t.Time = clocks }

// SetDistance takes this replica's round trip to a majority, or zero if that is unknown.
func (t *timing) SetDistance(roundTrip time.Duration) { t.distance = max(roundTrip, 0) }

// Distance returns what SetDistance was last told.
func (t *timing) Distance() time.Duration { return t.distance }

// LatestTime returns the latest stamp or extension's time that this replica has seen.
func (t *timing) LatestTime() int64 { return t.latest }

// timing is the time as the roles see it.
type timing struct {
	Time
	// now is by the steady clock, as of the last Tick or Step.
	now time.Duration
	// latest is the highest stamp of a batch of commands, or time of an extension. A frozen
	// machine's clocks may be behind it, and must not put a command before one that it follows.
	latest int64
	// outdated is the highest Batch.outdates among those batches. Agreement rests on calling no earlier stamp clean.
	outdated int64
	// distance is this replica's round trip to a majority. No coordinator is blamed for that.
	distance time.Duration
}

// tolerance is how old a stamp may be. Distance alone makes no batch late.
func (t *timing) tolerance() int64 { return int64(timeouts.LateStamp + t.distance) }

// ofVoter is the time by which this replica votes.
func (t *timing) ofVoter() int64 { return max(t.Own, t.latest) }

// bearsOut reports whether a voter's time leaves another within the tolerance.
func (t *timing) bearsOut(voters, other int64) bool { return voters-t.tolerance() <= other }

func (t *timing) see(time int64) { t.latest = max(t.latest, time) }

func (t *timing) seeBatch(b *Batch) {
	if !b.barrier() {
		t.see(b.Stamp)
		t.outdated = max(t.outdated, b.outdates())
	}
}

// outdates returns the earliest stamp that was not late for the batch's proposer.
func (b *Batch) outdates() int64 {
	return b.Stamp - int64(timeouts.LateStamp+time.Duration(b.distance)*time.Millisecond)
}

// findsLate reports whether this replica must call nothing clean in a batch. That begins a little early. If clean
// votes reached the coordinator when their batch had become late, all commands would wait for the word of a distant proposer.
func (t *timing) findsLate(b *Batch) bool {
	return b.Stamp < t.outdated || !t.bearsOut(t.ofVoter()+int64(timeouts.NearlyLate), b.Stamp)
}

// forgetSettled follows a Join. After a reboot the cluster may go on from an earlier time than any barrier had yet to agree on.
func (t *timing) forgetSettled(ls *lanes) {
	t.latest, t.outdated = 0, 0
	for s := range ls.slots {
		t.seeBatch(s.batch)
	}
}

// moment is an extension's time. The zero moment makes no batch late.
type moment struct {
	time int64
	// lateBefore is the earliest stamp that is kept. Moving a stamp by less would gain nothing, and fail the scripts that used it.
	lateBefore int64
	// No command with a stamp before closedBefore is answered by the fast path in this era, unless it has been picked by now.
	closedBefore int64
}

// moment returns that of the next extension, or zero if this replica does not know the time.
func (t *timing) moment() moment {
	if t.Cluster == 0 {
		return moment{}
	}
	now := max(t.Cluster, t.latest)
	return moment{time: now, lateBefore: now - t.tolerance()}
}

// timeOf returns the time of a batch's commands, if they are placed at this moment and not picked.
func (m moment) timeOf(b *Batch) int64 {
	if m.time != 0 && b.Stamp < m.lateBefore {
		return m.time
	}
	return b.Stamp
}
