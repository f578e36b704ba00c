package replica

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// logWriter owns the log. It writes and syncs one group of the protocol's records while
// the next one gathers, so a slower disk only makes the groups larger.
//
//	  released │      durable      │ being synced │ gathering in the protocol
//	───────────┼───────────────────┼──────────────┼─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─▶
//	         start              durable          end
type logWriter struct {
	*life
	paxos *paxos.Node
	wal   *wal.Log

	// start is where the history that the saved state lacks begins.
	start, durable, end wal.Position
	// restatedAt is the position of the last restatement, from which a start can do without all earlier records.
	restatedAt wal.Position
	// index finds the history after a base, for peers that are catching up.
	index      catchup.Index
	spareGroup []byte
	preparing  bool
	lastSync   time.Duration
	// sealedAt is when the last group began its way to the disk.
	sealedAt time.Duration
	// unconfirmed means that nothing on the disk may say that the group from wroteAt is durable.
	unconfirmed bool
	wroteAt     time.Duration
	// vouched means that this start is on an operator's word.
	vouched bool

	// beforeLastGroup is where the replay stood before its last group, and behindMarker means that it ended too soon.
	beforeLastGroup marker.Mark
	behindMarker    bool
	// candidacy, unless it is zero, is the process that a follower has offered as a voter. The folder has lost nothing
	// since it did. candidacyMarked means that this Node has made that offer, and that the marker has it.
	candidacy       uint64
	candidacyMarked bool
}

// replay gives the protocol the log from its start, and leaves that ready to be written. It calls
// apply with what the protocol learns, and afterGroup when a whole group has been applied.
func (w *logWriter) replay(apply func(paxos.Learned), afterGroup func() error) error {
	w.index.Note(w.paxos.Base(), w.start, w.Bounds.PieceBytes)
	w.restatedAt = w.start
	end, err := w.wal.Replay(w.start, func(at wal.Position, group []byte) error {
		w.beforeLastGroup = w.markAt(at)
		w.end, w.durable = at, wal.After(at, len(group))
		for replayed, err := range w.paxos.Replay(at, bytes.Clone(group)) {
			if err != nil {
				return fmt.Errorf("%w: %v", errDamaged, err)
			}
			apply(replayed.Learned)
			if w.err != nil {
				return w.err
			}
			if replayed.Restatement {
				w.restatedAt = at
			}
		}
		w.indexHistory()
		return afterGroup()
	})
	w.end, w.durable = end, end
	return err
}

// write begins to sync what the protocol has gathered, unless a sync is under way.
func (w *logWriter) write(evenIfNobodyWaits bool) {
	if w.syncing() || !w.paxos.Urgent() && !evenIfNobodyWaits {
		return
	}
	w.writeNow()
}

// writeNow does not wait for a sync that is under way. If there is one, the Node must end, and tell nobody of either.
func (w *logWriter) writeNow() {
	if !w.fits(0) {
		w.trace.Print("found the log full")
		return
	}
	group := w.paxos.Seal(w.spareGroup, wal.After)
	if group == nil {
		w.confirmIfIdle()
		return
	}
	at := w.end
	w.end, w.spareGroup = wal.After(at, len(group)), nil
	w.indexHistory()
	var began, ended time.Duration
	sealedAt := w.env.Now()
	w.sealedAt = sealedAt
	oneSync := w.maySyncOnce()
	write := w.marked(func() error {
		w.wal.AllowOneSync(oneSync)
		return w.wal.Write(at, group)
	})
	w.background(LogWorker, func() error {
		began = w.env.Now()
		defer func() { ended = w.env.Now() }()
		return write()
	}, func() {
		w.Totals.syncWaits.Observe(ended - began)
		w.durable, w.spareGroup = w.end, group
		w.wroteAt, w.unconfirmed = w.now, w.wal.WantsConfirm()
		w.lastSync = ended - sealedAt
		w.Totals.syncs++
		w.paxos.Synced()
	})
}

// maySyncOnce is false for a lone replica. With one sync, wide damage to the last group
// before a power cut passes for a torn write, and no peer would have that group.
func (w *logWriter) maySyncOnce() bool {
	return !w.lone() && w.Handover.format.Get() >= format.Eight
}

// confirmIfIdle does for the last group what the next one would, if none has come.
func (w *logWriter) confirmIfIdle() {
	if w.unconfirmed && w.now-w.wroteAt >= timeouts.IdleLog {
		w.unconfirmed = false
		w.background(LogWorker, w.wal.Confirm, func() {})
	}
}

func (w *logWriter) indexHistory() {
	w.index.Note(w.paxos.Base(), w.paxos.HistoryStart(), w.Bounds.PieceBytes)
	w.index.Trim(w.end - min(w.end, uint64(w.Bounds.LogBytes)))
}

// extendIndex adds what a survey has found from before the start.
func (w *logWriter) extendIndex(survey *catchup.Survey) { w.index = survey.Extend(w.index) }

// fits reports whether the log can take the records gathered so far, and more.
func (w *logWriter) fits(moreBytes int) bool {
	const sealBytes = 512 // at most, what sealing adds
	return wal.After(w.end, w.paxos.UnsealedBytes()+moreBytes+sealBytes) <= w.wal.Limit()
}

// unsavedBytes is how much of the log the saved state lacks.
func (w *logWriter) unsavedBytes() int64 {
	return int64(w.end-w.start) + int64(w.paxos.UnsealedBytes())
}

func (w *logWriter) full() bool { return w.unsavedBytes() >= w.Bounds.MaxUnsavedLogBytes() }

// pressed reports that the log is short of room, or beyond a bound that has been lowered.
func (w *logWriter) pressed() bool {
	return w.unsavedBytes() >= w.Bounds.MaxUnsavedLogBytes()/10*7 || w.wal.Bytes() > w.Bounds.LogBytes
}

// prepareSpare keeps written files ahead of the log, because syncing a file
// that grows takes several times longer.
func (w *logWriter) prepareSpare() {
	if !w.preparing && w.wal.WantsPrepare() {
		w.preparing = true
		w.background(SpareWorker, w.wal.Prepare, func() { w.preparing = false })
	}
}

func (w *logWriter) syncing() bool { return w.durable < w.end }

// hangs reports a sync that has taken so long that nobody may count on this disk.
func (w *logWriter) hangs() bool { return w.syncing() && w.now-w.sealedAt > timeouts.Unready }

func (w *logWriter) state() checkpoint.LogState {
	return checkpoint.LogState{End: w.end, Durable: w.durable, LastSync: w.lastSync}
}

// restate has the protocol log again all that it must remember beyond its base.
func (w *logWriter) restate() { w.restatedAt = w.paxos.Restate() }

func (w *logWriter) fitsRestatement() bool { return w.fits(w.paxos.RestatementBytes()) }

func (w *logWriter) bytesSinceRestatement() int64 { return int64(w.end - w.restatedAt) }

// startAt says that the saved state now holds all the history before a position.
func (w *logWriter) startAt(position wal.Position) { w.start = position }

// release is truncation. It waits for nobody. The newest keptBytes stay readable until their
// room is needed, which gives a replica that is catching up the longest life that the bound allows.
func (w *logWriter) release(keptBytes int64) {
	assert(w.start <= w.durable, "the saved state relies on the log at %d, which is durable only up to %d", w.start, w.durable)
	w.wal.Release(w.start)
	w.wal.Keep(keptBytes)
}
