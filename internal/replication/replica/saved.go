package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// savedState connects package checkpoint to the replica. It cuts the state when
// it is told to, and releases the log behind each cut that has been saved.
type savedState struct {
	*life
	// Until keepsLogUntil it keeps all the log that it may. A follower that has fetched a state may wait long for its turn at the history.
	keepsLogUntil time.Duration

	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	log      *logWriter

	store   *checkpoint.Store
	manager *checkpoint.Manager
	// offer is what peers can fetch from the store, and merged its last two checkpoints, newest first.
	offer  checkpoint.Offer
	merged []checkpoint.Name
	// cutBytes is the keys' footprint at the last cut, and mostBytes the largest since the last checkpoint.
	cutBytes, mostBytes int64
	// parting asks for one more cut, because the process is about to stop: see lastSave.
	parting bool
	// confirming means that the store is being told that its state is no longer a mere copy.
	confirming bool
	// foundedAt is the base at which this Node, or its replay, has left its parent. See child.go.
	foundedAt uint64
}

// start begins to keep the executor's state, which has been loaded from the store.
func (s *savedState) start() {
	b := &s.Bounds
	s.manager = checkpoint.NewManager(checkpoint.Config{
		ChangesBytes: b.ChangesBytes, DeltaLogBytes: min(b.MaxUnsavedLogBytes()/4, 64*mib),
		CheckpointBytes: s.CheckpointBytes, LeastCheckpointBytes: min(b.DiskBytes/8, 512*mib),
		BytesPerSecond: b.CleanupBytesPerSecond, ScrubPeriod: s.ScrubPeriod,
		OnlyCopy: func() bool { return s.lone() && s.standing == whole },
		Go:       s.saveInBackground,
		Saved:    s.noteSaved, Trace: s.trace, Log: s.Log, Totals: &s.Totals.manager,
	}, s.store, s.executor, s.now)
	s.noteSaved(s.store.View())
	s.noteSize(true)
}

func (s *savedState) keysBytes() int64 { return s.executor.Summary().Footprint().SnapshotBytes }

func (s *savedState) noteSize(isCheckpoint bool) {
	if s.cutBytes = s.keysBytes(); isCheckpoint || s.cutBytes > s.mostBytes {
		s.mostBytes = s.cutBytes
	}
}

// due is the manager's Due, and also has the saved state follow the keys down. It takes hardly any log to
// delete them, and none to let them end. Yet a start must load what was saved, whatever its bounds are by then.
func (s *savedState) due() checkpoint.Need {
	// The least sizes keep a small store, whose keys come and go, from saving all the time.
	const leastForDelta, leastForCheckpoint = 4 * mib, 16 * mib
	need := s.manager.Due()
	switch bytes := s.keysBytes(); {
	case s.manager.Saving():
	case s.mostBytes-bytes > max(s.mostBytes/2, leastForCheckpoint):
		return checkpoint.NeedCheckpoint
	case s.cutBytes-bytes > max(s.cutBytes/16, leastForDelta):
		return max(need, checkpoint.NeedDelta)
	}
	return need
}

// hollow reports that the folder has given up its state for one that it is still fetching.
// The standing says the same, except while replaying or fetching.
func (s *savedState) hollow() bool { return s.store.View().Hollow }

// standingAtRest is that of a Node which has stopped replaying or fetching.
func (s *savedState) standingAtRest() standing {
	if s.hollow() {
		return hollow
	}
	return whole
}

// cut saves the state of the base. The executor must have been given exactly that.
func (s *savedState) cut(isCheckpoint bool) {
	assert(s.standing != fetching && !s.hollow(), "cut base %d while %v, with a state that may be given up", s.paxos.Base(), s.standing)
	cover, logStart := s.paxos.Cover(), s.log.restatedAt
	if s.standing == replaying {
		logStart = s.log.start // what is being replayed may not be durable yet
	}
	s.trace.Print(tracelog.Cutting, slog.Uint64("base", cover.Base))
	s.manager.Cut(cover.Base, cover.Encode(), isCheckpoint, logStart, s.log.end)
	s.noteSize(isCheckpoint)
	s.parting = false
}

// advance moves the saving on, and ends the Node if that has met trouble.
func (s *savedState) advance() {
	if s.standing != whole {
		return
	}
	s.manager.Advance(s.now, s.log.state(), s.log.pressed() || s.draining)
	if trouble := s.manager.Trouble(); trouble != nil {
		s.rebuild(trouble)
	}
}

// saveDuringReplay keeps the changes inside their memory, however long the log is.
func (s *savedState) saveDuringReplay() error {
	s.executor.Flush()
	if s.manager.Pressed() {
		s.trace.Print("cut during a replay")
		s.cut(false)
	}
	mustSave := func() bool { return s.manager.Saving() && s.manager.Full() }
	if bytes := s.keysBytes(); s.Bounds.ArePlanned() && bytes > s.Bounds.DiskBytes && mustSave() {
		// The log may yet delete them. But until then each delta would pass the bound, after a merge of them all.
		return fmt.Errorf("the keys took %d bytes when they were last saved, so --max-disk is too low until the replica has saved fewer: raise it", bytes)
	}
	return s.saveWhile(mustSave)
}

// saveWhile is for a replay, in which no loop moves the saving on.
func (s *savedState) saveWhile(unfinished func() bool) error {
	for s.executor.Flush(); unfinished() && s.err == nil; s.executor.Flush() {
		s.manager.Advance(s.now, s.log.state(), true)
		s.err = cmp.Or(s.err, s.manager.Trouble())
	}
	return s.err
}

func (s *savedState) saveInBackground(urgent bool, work func() error, done func()) {
	if urgent {
		s.background(StateWorker, work, done)
	} else {
		s.background(StateWorker, func() error { return s.env.AtLowPriority(work) }, done)
	}
}

// noteSaved is truncation, once the replay is over.
func (s *savedState) noteSaved(v *checkpoint.View) {
	s.offer = v.Offer()
	s.log.startAt(v.LogStart)
	s.beacons.Hurry()
	if s.standing != replaying {
		s.releaseLog()
	}
	if v.Merged.ID != 0 && (len(s.merged) == 0 || s.merged[0] != v.Merged) {
		s.merged = append([]checkpoint.Name{v.Merged}, s.merged[:min(len(s.merged), 1)]...)
		s.trace.Print(tracelog.Merged, slog.Uint64("base", v.Merged.ID), slog.Uint64("digest", v.Merged.Digest))
	}
}

func (s *savedState) releaseLog() {
	if s.now < s.keepsLogUntil {
		s.log.release(s.Bounds.LogBytes)
	} else {
		s.log.release(s.keptLogBytes())
	}
}

func (s *savedState) keptLogBytes() int64 {
	return min(4*s.manager.CheckpointEvery(), s.Bounds.LogBytes)
}

// renewOffer follows a change to the store that the manager did not make.
func (s *savedState) renewOffer() { s.offer = s.store.View().Offer() }
