package localcopy

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/catchup"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/marker"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/wal"
)

// Log owns the log. It writes and syncs one group of the protocol's records while
// the next one gathers, so a slower disk only makes the groups larger.
//
//	  released │      durable      │ being synced │ gathering in the protocol
//	───────────┼───────────────────┼──────────────┼─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─ ─▶
//	         start              durable          end
type Log struct {
	shared *shared.State
	paxos  *paxos.Node
	Wal    *wal.Log

	// Start is where the history that the saved state lacks begins.
	Start, durable, End wal.Position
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
	// Vouched means that this start is on an operator's word.
	Vouched bool

	// beforeLastGroup is where the replay stood before its last group, and BehindMarker means that it ended too soon.
	beforeLastGroup marker.Mark
	BehindMarker    bool
	// Candidacy, unless it is zero, is the process that a follower has offered as a voter. The folder has lost nothing
	// since it did. CandidacyMarked means that this Node has made that offer, and that the marker has it.
	Candidacy       uint64
	CandidacyMarked bool
}

// replay gives the protocol the log from its start, and leaves that ready to be written. It calls
// apply with what the protocol learns, and afterGroup when a whole group has been applied.
func (w *Log) replay(apply func(paxos.Learned), afterGroup func() error) error {
	w.index.Note(w.paxos.Base(), w.Start, w.shared.Bounds.PieceBytes)
	w.restatedAt = w.Start
	end, err := w.Wal.Replay(w.Start, func(at wal.Position, group []byte) error {
		w.beforeLastGroup = w.markAt(at)
		w.End, w.durable = at, wal.After(at, len(group))
		for replayed, err := range w.paxos.Replay(at, bytes.Clone(group)) {
			if err != nil {
				return fmt.Errorf("%w: %v", ErrDamaged, err)
			}
			apply(replayed.Learned)
			if w.shared.Err != nil {
				return w.shared.Err
			}
			if replayed.Restatement {
				w.restatedAt = at
			}
		}
		w.indexHistory()
		return afterGroup()
	})
	w.End, w.durable = end, end
	return err
}

// Write begins to sync what the protocol has gathered, unless a sync is under way.
func (w *Log) Write(evenIfNobodyWaits bool) {
	if w.Syncing() || !w.paxos.Urgent() && !evenIfNobodyWaits {
		return
	}
	w.writeNow()
}

// writeNow does not wait for a sync that is under way. If there is one, the Node must end, and tell nobody of either.
func (w *Log) writeNow() {
	if !w.fits(0) {
		w.shared.Trace.Print("found the log full")
		return
	}
	group := w.paxos.Seal(w.spareGroup, wal.After)
	if group == nil {
		w.confirmIfIdle()
		return
	}
	at := w.End
	w.End, w.spareGroup = wal.After(at, len(group)), nil
	w.indexHistory()
	var began, ended time.Duration
	sealedAt := w.shared.Env.Now()
	w.sealedAt = sealedAt
	oneSync := w.maySyncOnce()
	write := w.marked(func() error {
		w.Wal.AllowOneSync(oneSync)
		return w.Wal.Write(at, group)
	})
	w.shared.Background(shared.LogWorker, func() error {
		began = w.shared.Env.Now()
		defer func() { ended = w.shared.Env.Now() }()
		return write()
	}, func() {
		w.shared.Totals.SyncWaits.Observe(ended - began)
		w.durable, w.spareGroup = w.End, group
		w.wroteAt, w.unconfirmed = w.shared.Now, w.Wal.WantsConfirm()
		w.lastSync = ended - sealedAt
		w.shared.Totals.Syncs++
		w.paxos.Synced()
	})
}

// maySyncOnce is false for a lone replica. With one sync, wide damage to the last group
// before a power cut passes for a torn write, and no peer would have that group.
func (w *Log) maySyncOnce() bool {
	return !w.shared.Lone() && w.shared.Handover.Format.Get() >= format.Eight
}

// confirmIfIdle does for the last group what the next one would, if none has come.
func (w *Log) confirmIfIdle() {
	if w.unconfirmed && w.shared.Now-w.wroteAt >= timeouts.IdleLog {
		w.unconfirmed = false
		w.shared.Background(shared.LogWorker, w.Wal.Confirm, func() {})
	}
}

func (w *Log) indexHistory() {
	w.index.Note(w.paxos.Base(), w.paxos.HistoryStart(), w.shared.Bounds.PieceBytes)
	w.index.Trim(w.End - min(w.End, uint64(w.shared.Bounds.LogBytes)))
}

// extendIndex adds what a survey has found from before the start.
func (w *Log) extendIndex(survey *catchup.Survey) { w.index = survey.Extend(w.index) }

// fits reports whether the log can take the records gathered so far, and more.
func (w *Log) fits(moreBytes int) bool {
	const sealBytes = 512 // at most, what sealing adds
	return wal.After(w.End, w.paxos.UnsealedBytes()+moreBytes+sealBytes) <= w.Wal.Space.Limit()
}

// UnsavedBytes is how much of the log the saved state lacks.
func (w *Log) UnsavedBytes() int64 {
	return int64(w.End-w.Start) + int64(w.paxos.UnsealedBytes())
}

func (w *Log) Full() bool { return w.UnsavedBytes() >= w.shared.Bounds.MaxUnsavedLogBytes() }

// pressed reports that the log is short of room, or beyond a bound that has been lowered.
func (w *Log) pressed() bool {
	return w.UnsavedBytes() >= w.shared.Bounds.MaxUnsavedLogBytes()/10*7 || w.Wal.Space.Bytes() > w.shared.Bounds.LogBytes
}

// PrepareSpare keeps written files ahead of the log, because syncing a file
// that grows takes several times longer.
func (w *Log) PrepareSpare() {
	if !w.preparing && w.Wal.Space.WantsPrepare() {
		w.preparing = true
		w.shared.Background(shared.SpareWorker, w.Wal.Space.Prepare, func() { w.preparing = false })
	}
}

func (w *Log) Syncing() bool { return w.durable < w.End }

// Hangs reports a sync that has taken so long that nobody may count on this disk.
func (w *Log) Hangs() bool { return w.Syncing() && w.shared.Now-w.sealedAt > timeouts.Unready }

func (w *Log) state() checkpoint.LogState {
	return checkpoint.LogState{End: w.End, Durable: w.durable, LastSync: w.lastSync}
}

// Restate has the protocol log again all that it must remember beyond its base.
func (w *Log) Restate() { w.restatedAt = w.paxos.Restate() }

func (w *Log) fitsRestatement() bool { return w.fits(w.paxos.RestatementBytes()) }

func (w *Log) bytesSinceRestatement() int64 { return int64(w.End - w.restatedAt) }

// startAt says that the saved state now holds all the history before a position.
func (w *Log) startAt(position wal.Position) { w.Start = position }

// release is truncation. It waits for nobody. The newest keptBytes stay readable until their
// room is needed, which gives a replica that is catching up the longest life that the bound allows.
func (w *Log) release(keptBytes int64) {
	shared.Assert(w.Start <= w.durable, "the saved state relies on the log at %d, which is durable only up to %d", w.Start, w.durable)
	w.Wal.Space.Release(w.Start)
	w.Wal.Space.Keep(keptBytes)
}
