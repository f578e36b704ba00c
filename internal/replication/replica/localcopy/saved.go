package localcopy

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/beacon"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/executor"
)

// Saved connects package checkpoint to the replica. It cuts the state when
// it is told to, and releases the log behind each cut that has been saved.
type Saved struct {
	shared *shared.State
	// Until keepsLogUntil it keeps all the log that it may. A follower that has fetched a state may wait long for its turn at the history.
	keepsLogUntil time.Duration

	paxos    *paxos.Node
	executor *executor.Executor
	beacons  *beacon.Exchange
	log      *Log

	Store   *checkpoint.Store
	Manager *checkpoint.Manager
	// offer is what peers can fetch from the store, and Merged its last two checkpoints, newest first.
	offer  checkpoint.Offer
	Merged []checkpoint.Name
	// cutBytes is the keys' footprint at the last cut, and mostBytes the largest since the last checkpoint.
	cutBytes, mostBytes int64
	// Parting asks for one more cut, because the process is about to stop: see LastSave.
	Parting bool
	// unloaded means that the machine was never given the state: see unloaded.go.
	unloaded bool
	// confirming means that the store is being told that its state is no longer a mere copy.
	confirming bool
	// FoundedAt is the base at which this Node, or its replay, has left its parent. See replica/child.go.
	FoundedAt uint64
}

// start begins to keep the executor's state, which has been loaded from the store.
func (s *Saved) start() {
	b := &s.shared.Bounds
	s.Manager = checkpoint.NewManager(checkpoint.Config{
		ChangesBytes: b.ChangesBytes, DeltaLogBytes: min(b.MaxUnsavedLogBytes()/4, 64<<20),
		CheckpointBytes: s.shared.CheckpointBytes, LeastCheckpointBytes: min(b.DiskBytes/8, 512<<20),
		BytesPerSecond: b.CleanupBytesPerSecond, ScrubPeriod: s.shared.ScrubPeriod,
		OnlyCopy: func() bool { return s.shared.Lone() && s.shared.Standing == shared.Whole },
		Seat:     s.seat, Go: s.saveInBackground,
		Saved: s.noteSaved, Trace: s.shared.Trace, Log: s.shared.Log, Totals: &s.shared.Totals.Manager,
	}, s.Store, s.executor, s.shared.Now)
	s.noteSaved(s.Store.View())
	s.noteSize(true)
}

// seat is none for a follower or a replay, which no command waits for.
func (s *Saved) seat() checkpoint.Seat {
	if s.shared.Standing != shared.Whole || !s.shared.Membership.Votes() {
		return checkpoint.Seat{}
	}
	now := s.beacons.Time.Estimate(s.executor.Summary().Clock)
	return checkpoint.Seat{Place: s.shared.Protocol.ID, Among: s.shared.Protocol.Replicas, Time: time.Duration(now)}
}

func (s *Saved) keysBytes() int64 { return s.executor.Summary().Footprint().SnapshotBytes }

func (s *Saved) noteSize(isCheckpoint bool) {
	if s.cutBytes = s.keysBytes(); isCheckpoint || s.cutBytes > s.mostBytes {
		s.mostBytes = s.cutBytes
	}
}

// due is the manager's Due, and also has the saved state follow the keys down. It takes hardly any log to
// delete them, and none to let them end. Yet a start must load what was saved, whatever its bounds are by then.
func (s *Saved) due() checkpoint.Need {
	// The least sizes keep a small store, whose keys come and go, from saving all the time.
	const leastForDelta, leastForCheckpoint = 4 << 20, 16 << 20
	need := s.Manager.Due()
	switch bytes := s.keysBytes(); {
	case s.Manager.Saving():
	case s.mostBytes-bytes > max(s.mostBytes/2, leastForCheckpoint):
		return checkpoint.NeedCheckpoint
	case s.cutBytes-bytes > max(s.cutBytes/16, leastForDelta):
		return max(need, checkpoint.NeedDelta)
	}
	return need
}

// Hollow reports that the machine means nothing. The standing says the same, except while replaying or fetching.
func (s *Saved) Hollow() bool { return s.unloaded || s.givenUp() }

// givenUp reports that the folder has given up its state for one that it is still fetching.
func (s *Saved) givenUp() bool { return s.Store.View().Hollow }

// standingAtRest is that of a Node which has stopped replaying or fetching.
func (s *Saved) standingAtRest() shared.Standing {
	if s.Hollow() {
		return shared.Hollow
	}
	return shared.Whole
}

// cut saves the state of the base. The executor must have been given exactly that.
func (s *Saved) cut(isCheckpoint bool) {
	shared.Assert(s.shared.Standing != shared.Fetching && !s.Hollow(), "cut base %d while %v, with a state that may be given up", s.paxos.Base(), s.shared.Standing)
	cover, logStart := s.paxos.Cover(), s.log.restatedAt
	if s.shared.Standing == shared.Replaying {
		logStart = s.log.Start // what is being replayed may not be durable yet
	}
	s.shared.Trace.Print(tracelog.Cutting, slog.Uint64("base", cover.Base))
	s.Manager.Cut(cover.Base, cover.Encode(), isCheckpoint, logStart, s.log.End)
	s.noteSize(isCheckpoint)
	s.Parting = false
}

// Advance moves the saving on, and ends the Node if that has met trouble.
func (s *Saved) Advance() {
	if s.shared.Standing != shared.Whole {
		return
	}
	s.Manager.Advance(s.shared.Now, s.log.state(), s.log.pressed() || s.shared.Draining)
	if trouble := s.Manager.Trouble(); trouble != nil {
		s.shared.Rebuild(trouble)
	}
}

// saveDuringReplay keeps the changes inside their memory, however long the log is.
func (s *Saved) saveDuringReplay() error {
	s.executor.Flush()
	if s.Manager.Pressed() {
		s.shared.Trace.Print("cut during a replay")
		s.cut(false)
	}
	mustSave := func() bool { return s.Manager.Saving() && s.Manager.Full() }
	if bytes := s.keysBytes(); s.shared.Bounds.ArePlanned() && bytes > s.shared.Bounds.DiskBytes && mustSave() {
		// The log may yet delete them. But until then each delta would pass the bound, after a merge of them all.
		return fmt.Errorf("the keys took %d bytes when they were last saved, so --max-disk is too low until the replica has saved fewer: raise it", bytes)
	}
	return s.saveWhile(mustSave)
}

// saveWhile is for a replay, in which no loop moves the saving on.
func (s *Saved) saveWhile(unfinished func() bool) error {
	for s.executor.Flush(); unfinished() && s.shared.Err == nil; s.executor.Flush() {
		s.Manager.Advance(s.shared.Now, s.log.state(), true)
		s.shared.Err = cmp.Or(s.shared.Err, s.Manager.Trouble())
	}
	return s.shared.Err
}

func (s *Saved) saveInBackground(urgent bool, work func() error, done func()) {
	if urgent {
		s.shared.Background(shared.StateWorker, work, done)
	} else {
		s.shared.Background(shared.StateWorker, func() error { return s.shared.Env.AtLowPriority(work) }, done)
	}
}

// noteSaved is truncation, once the replay is over.
func (s *Saved) noteSaved(v *checkpoint.View) {
	s.offer = v.Offer()
	s.log.startAt(v.LogStart)
	s.beacons.Hurry()
	if s.shared.Standing != shared.Replaying {
		s.releaseLog()
	}
	if v.Merged.ID != 0 && (len(s.Merged) == 0 || s.Merged[0] != v.Merged) {
		s.Merged = append([]checkpoint.Name{v.Merged}, s.Merged[:min(len(s.Merged), 1)]...)
		s.shared.Trace.Print(tracelog.Merged, slog.Uint64("base", v.Merged.ID), slog.Uint64("digest", v.Merged.Digest))
	}
}

func (s *Saved) releaseLog() {
	if s.shared.Now < s.keepsLogUntil {
		s.log.release(s.shared.Bounds.LogBytes)
	} else {
		s.log.release(s.keptLogBytes())
	}
}

func (s *Saved) keptLogBytes() int64 {
	return min(4*s.Manager.CheckpointEvery(), s.shared.Bounds.LogBytes)
}

// renewOffer follows a change to the store that the manager did not make.
func (s *Saved) renewOffer() { s.offer = s.Store.View().Offer() }
