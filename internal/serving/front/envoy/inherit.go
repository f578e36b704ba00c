package envoy

import (
	"errors"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
)

var (
	errEdgeEnded    = errors.New("the edge's last process ended before it knew the outcome")
	errOtherCluster = errors.New("the edge's last process took it for another cluster")
)

// backlogCopy keeps the backlog where the edge's next process finds it. The backlog's lock guards it.
//
// A sum is marked there before it is sent. So the next process charges those that surely have not run, and counts the rest as lost.
type backlogCopy struct {
	sums map[uint64]*sum
	// unfinished counts the reports in the backlog and in calls. It needs no lock.
	unfinished *atomic.Int64
	files      *leftover.Files[sum] // nil if there is no place for them
	failedAt   time.Time
	log        *slog.Logger
}

func newBacklogCopy(sums map[uint64]*sum) backlogCopy {
	return backlogCopy{sums: sums, unfinished: new(atomic.Int64)}
}

// update follows the change of one sum, the removal of one, or both.
func (c *backlogCopy) update(changed *sum, removed uint64) {
	change := leftover.Change[sum]{Item: changed, Removed: removed}
	if changed != nil {
		change.Serial = changed.serial
	}
	switch {
	case c.files == nil:
	case c.files.IsCurrent() && !c.files.IsOvergrown(len(c.sums)):
		c.note(c.files.Append(change))
	case c.files.IsCurrent() || time.Since(c.failedAt) > timeouts.CopyOfUsageRetry:
		c.note(c.files.Rewrite(maps.All(c.sums)))
	}
}

func (c *backlogCopy) note(err error) {
	if err != nil {
		c.failedAt = time.Now()
		c.log.Error("cannot keep a copy of the reports of usage that wait; they are lost if the edge is killed", "error", err)
	}
}

func (c *backlogCopy) close() (isCurrent bool) {
	if c.files == nil {
		return false
	}
	isCurrent = c.files.IsCurrent()
	c.files.Close()
	c.files = nil
	return isCurrent
}

// Inherit takes over the reports of usage that the edge's last process left at a path, and leaves
// this one's there for the next. The path must end with the machine's boot. It comes before Serve.
func (s *Server) Inherit(path string) error { return s.reports.inherit(path) }

func (r *reports) inherit(path string) error {
	files, left, err := leftover.Open[sum](path)
	if err != nil {
		return err
	}
	unwritten := files.Count.Load()
	for _, s := range left {
		unwritten -= int64(s.Reports)
		s.ID.inherited = true
		if s.Sent {
			r.loseLoudly(&s, lostUnknown, errEdgeEnded)
		} else if !r.backlog.add(&s) {
			r.loseLoudly(&s, lostNoRoom, errEdgeEnded)
		} else {
			r.senders.wake(s.Domain)
		}
	}
	if unwritten > 0 {
		r.lost.WithLabelValues(lostUnknown).Add(float64(unwritten))
		r.log.Error("reported usage is lost", "reason", lostUnknown, "reports", unwritten, "error", errEdgeEnded)
	}
	if waiting := r.backlog.waiting(); waiting > 0 {
		r.log.Warn("took over the reports of usage that the edge's last process left", "reports", waiting)
	}
	c := &r.backlog.copy
	c.files, c.unfinished, c.log = files, files.Count, r.log
	c.note(files.Rewrite(maps.All(c.sums)))
	c.unfinished.Store(int64(r.backlog.waiting()))
	return nil
}
