package envoy

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
)

var (
	errEdgeEnded    = errors.New("the edge's last process ended before it knew the outcome")
	errLeftLongAgo  = errors.New("the edge's last process ended too long ago")
	errOtherCluster = errors.New("the edge's last process took it for another cluster")
)

// backlogCopy keeps the backlog where the edge's next process finds it. The backlog's lock guards it.
//
// A sum is marked there before it is sent. So the next process charges those that surely have not run, and counts the rest as lost, but for ends.
type backlogCopy struct {
	sums map[uint64]*sum
	// unfinished counts the reports in the backlog and in calls. It needs no lock.
	unfinished *leftover.Count
	files      *leftover.Files[sum] // nil if there is no place for them
	failedAt   time.Time
	log        *slog.Logger
	// isUnsaved means that the sums which have had to wait are no longer those that were saved.
	isUnsaved bool
}

func newBacklogCopy(sums map[uint64]*sum) backlogCopy {
	return backlogCopy{sums: sums, unfinished: new(leftover.Count)}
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
	case c.files.IsCurrent() || !c.hasJustFailed():
		c.note(c.files.Rewrite(maps.All(c.sums)))
	}
}

func (c *backlogCopy) hasJustFailed() bool { return time.Since(c.failedAt) < timeouts.CopyOfUsageRetry }

func (c *backlogCopy) note(err error) {
	if err != nil {
		c.failedAt = time.Now()
		c.log.Error("cannot keep a copy of the reports of usage that wait; they may be lost if the edge is killed", "error", err)
	}
}

func (c *backlogCopy) close(left []sum, now time.Time) (file string) {
	if c.files == nil {
		return ""
	}
	if c.files.Rewrite(maps.All(c.sums)) == nil {
		file = c.files.ItemsPath()
	}
	_ = c.files.Touch(now)
	c.note(c.files.Save(left))
	c.files.Close()
	c.files = nil
	return file
}

// Inherit takes over the reports of usage that the edge's earlier processes leave in some places, and leaves
// this one's in the first of them. It comes before Serve.
//
// Only one process has a report at a time. When that ends, another may take it over for timeouts.LeftUsage.
// After that it is the operator's alone, who learns of it from one line of a log.
func (s *Server) Inherit(places ...leftover.Place) error {
	files, err := leftover.Create[sum](places[0])
	if err != nil {
		return err
	}
	r, c := s.reports, &s.reports.backlog.copy
	r.places, c.files, c.unfinished, c.log = places, files, files.Count, r.log
	c.note(files.Rewrite(maps.All(c.sums)))
	r.saver.save()
	for work := range r.abandoned {
		r.takeOver(work)
	}
	return nil
}

func (r *reports) abandoned(yield func(*leftover.Work[sum]) bool) {
	for _, place := range r.places {
		for work := range leftover.Abandoned[sum](place) {
			if !yield(work) {
				return
			}
		}
	}
}

// inheritMore is for a process that has ended since this one began. Containers may share both the folder
// and the address, so it leaves what seems to be another store's to that edge's own next process.
func (r *reports) inheritMore() {
	store, _ := r.store()
	mayBeOurs := func(s sum) bool { return s.ID.Store.Route == store.Route || store.owns(s.ID.Store) }
	for work := range r.abandoned {
		if r.stopping.Load() {
			return
		}
		if len(work.Items) == 0 || isTooOld(work) || slices.ContainsFunc(work.Items, mayBeOurs) {
			r.takeOver(work)
		}
	}
}

func isTooOld(work *leftover.Work[sum]) bool { return time.Since(work.Touched) > timeouts.LeftUsage }

func (r *reports) takeOver(work *leftover.Work[sum]) {
	tooOld, unwritten, taken, lapsed := isTooOld(work), work.Count, 0, 0
	work.Take(func(s *sum) {
		unwritten -= int64(s.Reports)
		if !work.IsExact {
			s.takeAsSent()
		}
		if s.End != nil {
			s.End.inherit(s.Sent)
		}
		switch {
		case s.isRelease() && tooOld:
		case s.mayHaveRun() && (s.End == nil || tooOld):
			r.loseLeft(s, lostUnknown, errEdgeEnded)
		case tooOld:
			lapsed += s.Reports
			r.loseLeft(s, lostStopped, errLeftLongAgo)
		default:
			taken += s.Reports
			r.adopt(s)
		}
	})
	r.saver.save()
	work.Discard()
	if unwritten > 0 {
		r.lost.WithLabelValues(lostUnknown).Add(float64(unwritten))
		r.log.Error("reported usage is lost", "reason", lostUnknown, "reports", unwritten, "error", errEdgeEnded)
	}
	if work.WasCutOff {
		r.lost.WithLabelValues(lostUnsaved).Inc()
		r.log.Error("the edge's machine went down while it ran, so the reports of usage of its last second may be lost; compare Envoy's log with the bills", "ran_at", work.Touched)
	}
	if lapsed > 0 {
		r.log.Error("the reports of usage in a file have lapsed; charge them by hand", "reports", lapsed, "file", work.ItemsPath())
	}
	if taken > 0 {
		r.log.Warn("took over the reports of usage that the edge's last process left", "reports", taken, "file", work.ItemsPath())
	}
}

func (r *reports) adopt(s *sum) {
	s.ID.inherited, s.Logged = true, false
	s.Sent = false
	if !r.backlog.add(s) {
		r.loseLoudly(s, lostNoRoom, errEdgeEnded)
	}
}

// loseLeft logs no sum twice, since the operator would then charge it twice.
func (r *reports) loseLeft(s *sum, reason string, cause error) {
	if s.Logged {
		r.lost.WithLabelValues(reason).Add(float64(s.Reports))
	} else {
		r.loseLoudly(s, reason, cause)
	}
}

// bequeath logs what a stopping edge leaves, in case no process follows it.
func (r *reports) bequeath() {
	r.stopping.Store(true)
	now := time.Now()
	left, file := r.saver.close(now)
	for _, s := range left {
		switch {
		case s.isRelease():
		case s.mayHaveRun() && (s.End == nil || file == ""):
			r.countAndLog(&s, lostUnknown, context.Canceled)
		case file == "":
			r.countAndLog(&s, lostStopped, context.Canceled)
		case s.isMoney():
			r.log.With(s.shown(r.config.Backend, s.mayHaveRun())...).Error("reported usage is left to the edge's next process; if none takes it over in time, run this command",
				"file", file, "until", now.Add(timeouts.LeftUsage))
		}
	}
}
