package envoy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
)

// saver syncs the sums that have had to wait, so that they outlast a reboot. No call waits for it, and nor does
// a send. So any sum that it has saved may have been charged since (sum.takeAsSent).
type saver struct {
	backlog *backlog
	// expectsReports says whether a power cut could lose any.
	expectsReports func() bool
	// mu is held while the disk is waited for, and comes before the backlog's lock.
	mu sync.Mutex
}

// tendFiles runs until ctx ends.
func (r *reports) tendFiles(ctx context.Context) {
	for pause := timeouts.SaveOfUsage; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		began := time.Now()
		r.inheritMore()
		r.saver.save()
		pause = min(max(timeouts.SaveOfUsage, 10*time.Since(began)), timeouts.LongestSaveOfUsage) // a large backlog gets a tenth of the time
	}
}

func (s *saver) save() {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.backlog
	files := b.copy.files // only close changes it
	if files == nil {
		return
	}
	if errors.Is(files.Touch(time.Now()), fs.ErrNotExist) {
		b.renewCopy(files)
	}
	if s.expectsReports() {
		b.markUnsaved(files)
	}
	if waiting, isNew := b.toSave(); isNew {
		b.noteSave(files.Save(waiting))
	}
}

// close is backlog.close.
func (s *saver) close(now time.Time) (left []sum, file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog.close(now)
}

func (b *backlog) renewCopy(files *leftover.Files[sum]) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.copy.hasJustFailed() {
		return
	}
	b.copy.log.Warn("the files of the reports of usage that wait have been removed, and are made again", "file", files.ItemsPath())
	b.copy.note(cmp.Or(files.Renew(), files.Rewrite(maps.All(b.bySerial))))
	b.copy.isUnsaved = true
}

// markUnsaved tries again at every save, but logs a failure only now and then.
func (b *backlog) markUnsaved(files *leftover.Files[sum]) {
	err := files.MarkUnsaved()
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.copy.hasJustFailed() {
		b.copy.note(err)
	}
}

// toSave returns the sums that have had to wait, unless those have been saved. An end's first try counts if it was there last time too.
func (b *backlog) toSave() (waiting []sum, isNew bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for s := range b.firstTries {
		if s.serial <= b.serialAtSave && !s.hasWaited {
			b.noteWaiting(s)
		}
	}
	b.serialAtSave = b.lastSerial
	if !b.copy.isUnsaved || b.copy.hasJustFailed() {
		return nil, false
	}
	b.copy.isUnsaved = false
	return slices.DeleteFunc(b.snapshot(), func(s sum) bool { return !s.hasWaited }), true
}

// noteWaiting is for a sum that has had to wait, and is new or has changed.
func (b *backlog) noteWaiting(s *sum) {
	s.hasWaited = true
	b.copy.isUnsaved = true
}

func (b *backlog) noteSave(err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.copy.note(err)
	b.copy.isUnsaved = b.copy.isUnsaved || err != nil
}

// takeAsSent is for a sum that was saved, and may have been sent at any time since. An end then runs only while
// its call is open or its receipt would show, and a sum with a name has a receipt too. Any other is given up.
func (s *sum) takeAsSent() {
	s.Sent = s.ID.Name == ""
	if s.End != nil {
		s.End.TriedMs = min(s.End.TriedMs, s.CameMs)
	}
}
