package checkpoint

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// ErrMemoryDiffers means that a chunk in memory is not what the disk says that it
// should be. The disk's checksums held, so load it again.
var ErrMemoryDiffers = errors.New("the keys in memory differ from those on disk")

// errNoRoom puts a repair off until the next cut, whose delta waits for a merge to make room for both.
var errNoRoom = errors.New("there is no room to write it again")

// scrub goes round all chunks. Deltas never look at a key that is not written, so
// without it a cold key could rot unseen, in memory or on disk, until it was needed.
//
// It copies a few chunks out of memory while commands go on, and waits for the next cut. The
// copy may be part old and part new, but whatever changed meanwhile is in the deltas. So the
// copy, with the deltas since its start laid over it, is exactly the state at that cut. That is
// compared with the disk. If the disk cannot be read, it is written there as a new image.
type scrub struct {
	next             int
	dueAt, restUntil time.Duration
	// hurryFor counts the chunks that are still to be written again without pauses, because
	// damage was found. That is all of them: an image is freed only once all its chunks are
	// replaced, so replacing some here and there would in the end take a second copy.
	hurryFor int
	// lackedBytes is the image that last found no room. One large chunk can make that far more than usual.
	lackedBytes int64
	// copying has yet to meet a cut, and checking has met one and awaits its delta.
	copying, checking *memoryCopy
	// The round began with checked at zero. The one before ended at endedAt.
	checked int
	endedAt time.Duration
}

type memoryCopy struct {
	first        int
	since, until uint64
	complete     bool
	// pauseEnd is when the next copy is due, once this one is complete.
	pauseEnd time.Duration
	// stepping means that the machine has a step, and with it the fields that follow.
	stepping bool
	chunks   [][]byte
	bytes    int64
	// copier is nil between two chunks.
	copier *store.Copier
	// lackedBytes is set by its check, if its image finds no room.
	lackedBytes int64
}

func (s *scrub) wantsCut() bool { return s.copying != nil && s.copying.complete }

// isOverdue lets a copy wait through its pause for a barrier that comes anyway. Each one more is
// a moment at which commands that commute need the coordinator.
func (s *scrub) isOverdue(now time.Duration) bool {
	return s.wantsCut() && (s.hurryFor > 0 || now >= s.copying.pauseEnd)
}

// step copies a few hundred records at most, and reports whether the copy is complete.
func (c *memoryCopy) step(m *quota.Machine, enoughBytes int64, allChunks int) (complete bool) {
	if c.copier == nil {
		c.copier, c.chunks = m.Copy(c.first+len(c.chunks)), append(c.chunks, nil)
	}
	last := len(c.chunks) - 1
	var done bool
	if c.chunks[last], done = c.copier.Step(c.chunks[last]); !done {
		return false
	}
	c.copier, c.bytes = nil, c.bytes+int64(len(c.chunks[last]))
	return c.first+len(c.chunks) == allChunks || c.bytes >= enoughBytes || len(c.chunks) > allChunks/16
}

func (k *Manager) advanceScrub() {
	s := &k.scrub
	if s.copying == nil && s.checking == nil && k.now >= s.dueAt && (k.now >= s.restUntil || s.hurryFor > 0) && changes.Saved {
		s.copying = &memoryCopy{first: s.next, since: k.lastCut}
	}
	if c := s.copying; c != nil && !c.complete && !c.stepping {
		k.copySome(c)
	}
}

func (k *Manager) copySome(c *memoryCopy) {
	const hurry = 8
	steps, enough, all := 1, k.ChangesBytes/64, k.store.Chunks
	if k.scrub.hurryFor > 0 {
		steps, enough = hurry, hurry*enough // each copy then adds an image and a cut to the catalog
	}
	enough = min(enough, k.store.segmentBytes())
	var complete bool
	c.stepping = true
	k.machine.Do(func(m *quota.Machine) {
		for ; steps > 0 && !complete; steps-- {
			complete = c.step(m, enough, all)
		}
	}, func() {
		c.stepping, c.complete = false, complete
		c.pauseEnd = k.now + k.ScrubPeriod/time.Duration(all)*time.Duration(len(c.chunks))
	})
}

// RestScrub puts the scrub off, unless it is repairing. A donor does so for a peer
// that is fetching. Only so many deltas are kept, however small, and the scrub's
// cuts would crowd out those that the peer still needs.
func (k *Manager) RestScrub(until time.Duration) { k.scrub.restUntil = until }

// Suspect starts a round of the scrub without pauses, at a chunk that could not be read.
func (k *Manager) Suspect(d *Damage) {
	if s := &k.scrub; s.hurryFor == 0 {
		k.Log.Error("the saved state is damaged; it will be written again from memory", "cause", d)
		*s = scrub{next: d.Chunk, hurryFor: k.store.Chunks, endedAt: s.endedAt}
	}
}

func (k *Manager) check(c *memoryCopy) {
	var repairs int
	rewrite := k.scrub.hurryFor > 0
	k.work(rewrite, func() (err error) {
		repairs, err = k.reader.check(c, rewrite)
		return err
	}, func(err error) {
		s := &k.scrub
		if s.checking != c {
			return // a new round has begun
		}
		if s.checking = nil; errors.Is(err, ErrMemoryDiffers) || errors.Is(err, ErrBeyondRepair) {
			k.trouble = err
		}
		if errors.Is(err, errNoRoom) {
			k.Suspect(&Damage{c.first, err})
		}
		if s.lackedBytes = c.lackedBytes; err != nil {
			return // the deltas since the copy are gone or damaged, or there is no room, so copy again
		}
		if k.Totals.Repairs += uint64(repairs); repairs > 0 && s.hurryFor == 0 {
			k.Log.Error("the saved state was damaged, and has been written again from memory", "chunk", c.first)
			s.hurryFor = k.store.Chunks
		}
		if repairs > 0 {
			k.Trace.Print("repaired its disk from memory")
		}
		k.passed(c)
	})
}

func (k *Manager) passed(c *memoryCopy) {
	s, chunks, all := &k.scrub, len(c.chunks), k.store.Chunks
	s.next, s.hurryFor = (s.next+chunks)%all, max(s.hurryFor-chunks, 0)
	if s.hurryFor == 0 {
		s.dueAt = c.pauseEnd
	}
	if s.checked += chunks; s.checked >= all {
		s.checked, s.endedAt = 0, k.now
		k.Trace.Print("scrubbed every chunk")
	}
}

// check compares a copy with the disk, whose head is the cut that the copy met.
// It writes the copy if the disk is damaged, or if it is told to.
func (r *Reader) check(c *memoryCopy, rewrite bool) (repairs int, err error) {
	s := r.store
	if repairs, err = r.checkSegments(c.first, c.first+len(c.chunks)); err != nil {
		return repairs, err
	}
	v, damaged := s.View(), 0
	filter := entry.FilterForChunks(v.Head.Moment)
	for i, copied := range c.chunks {
		exact, err := r.read(v.current, c.first+i, c.since, c.until, filter, copied)
		if err != nil {
			return repairs, err
		}
		c.chunks[i] = slices.Clone(exact)
		// A merge that has passed the copy's start may have dropped holds that were open then.
		saved, err := r.Read(c.first+i, c.until, filter)
		if err != nil {
			damaged++
		} else if !entry.Agree(c.chunks[i], saved) && (len(r.found) == 0 || r.found[len(r.found)-1].cut.ID <= c.since) {
			return repairs, ErrMemoryDiffers
		}
	}
	if damaged == 0 && !rewrite {
		return repairs, nil
	}
	w := s.newWriter(span{first: c.first, cut: v.Head})
	for i, entries := range c.chunks {
		w.add(c.first+i, entries)
	}
	if !s.mayAdd(&v.usage, w.roomBytes()) {
		c.lackedBytes = w.roomBytes()
		s.abandon(w)
		return repairs, errNoRoom
	}
	return repairs + damaged, s.commitSegment(w, func(v *View, image *segment) {
		// A state that was partly fetched may share the damaged segment, and a later transfer would install it.
		v.current, v.incoming = v.current.with(image), nil
	})
}

// checkSegments checks what reading the chunks does not touch: that the file still has its
// name, the indexes on the disk, which it rewrites from memory, and the deltas that are kept
// for peers, which it drops if they are damaged. The catalog needs no check, since it has just
// been written.
func (r *Reader) checkSegments(first, end int) (repairs int, err error) {
	s := r.store
	named, err := s.folder.Open(dataName)
	if err != nil {
		return 0, errors.Join(ErrBeyondRepair, err)
	}
	named.Close()
	v := s.View()
	for _, each := range v.current {
		if each.first < first || each.first >= end {
			continue
		}
		if _, err := each.readIndex(s.file, each.dataBytes()); err != nil {
			if err := s.write(each.extents, each.encodeIndex(), each.offset(each.end)); err != nil {
				return repairs, err
			}
			if err := s.file.Sync(); err != nil {
				return repairs, err
			}
			repairs++
		}
	}
	rotten := v.spares.without(func(spare *segment) bool {
		for chunk := first; chunk < end; chunk++ {
			if _, err := spare.readCompressed(s.file, chunk, &r.compressed); err != nil {
				return false
			}
		}
		return true
	})
	if len(rotten) == 0 {
		return repairs, nil
	}
	return repairs + len(rotten), s.commit(func(v *View) {
		v.current = v.current.without(func(s *segment) bool { return slices.Contains(rotten, s) })
	})
}
