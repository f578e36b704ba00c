package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// watch tells a replica that is slow to give a backup from one that never will. The stream cannot,
// since it is silent until a merge begins, and again while the replicas compare its digest.
type watch struct {
	// chunks counts those that have come, and complete means all.
	chunks   atomic.Int64
	complete atomic.Bool

	// These are since the start: when the replica was last ready, and when its work last grew.
	readyAt, movedAt        time.Duration
	seenChunks, seenWritten int64
}

// counting wraps the backup's progress.
func (w *watch) counting(progress Progress) Progress {
	return func(done, total int) {
		w.chunks.Store(int64(done))
		w.complete.Store(done == total)
		progress(done, total)
	}
}

// run asks after the replica until ctx ends, and cancels that if the replica will not do.
func (w *watch) run(ctx context.Context, cancel context.CancelCauseFunc, ask func(context.Context) (replica.Status, error)) {
	for start := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(timeouts.BackupLook):
		}
		asking, done := context.WithTimeout(ctx, timeouts.BackupSilent/2)
		status, err := ask(asking)
		done()
		if verdict := w.judge(time.Since(start), &status, err); verdict != nil {
			cancel(verdict)
		}
	}
}

func (w *watch) judge(now time.Duration, status *replica.Status, unanswered error) error {
	if unanswered == nil && status.NotReady.Works() {
		w.readyAt = now
	}
	chunks := w.chunks.Load()
	if chunks != w.seenChunks { // a stream that flows needs no other sign of life
		w.seenChunks, w.readyAt, w.movedAt = chunks, now, now
	}
	if unanswered == nil && status.StateWrittenBytes != w.seenWritten || w.complete.Load() {
		w.seenWritten, w.movedAt = status.StateWrittenBytes, now
	}
	switch {
	case now-w.readyAt >= timeouts.BackupSilent && unanswered != nil:
		return fmt.Errorf("it has stopped answering: %w", unanswered)
	case now-w.readyAt >= timeouts.BackupSilent:
		return errors.New("it is not ready: " + status.NotReady.Explain())
	case now-w.movedAt >= timeouts.BackupStalled:
		return fmt.Errorf("it has neither merged nor sent anything for %v", timeouts.BackupStalled)
	}
	return nil
}
