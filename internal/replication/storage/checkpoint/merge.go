package checkpoint

import (
	"errors"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// merge folds every chunk's deltas up to one cut into its image. It commits as it
// goes, so a chunk's old image and deltas are free as soon as its new image is durable.
type merge struct {
	cut        Cut
	totalBytes int64
	// lastingBytes is the deltas that it frees late or never: those after its cut, and
	// those of the dependents' chunks, which may be nearly all or next to nothing.
	lastingBytes int64
	// readyChunks is what trailing returned after the last step.
	readyChunks int

	// The rest belongs to the worker.
	filter    *entry.Filter
	writer    *segmentWriter
	digests   []uint64 // of the chunks that are done
	doneBytes int64
	stepBytes int64
	// late lets a step use several threads.
	late bool
	// lastImage is the one that was committed last.
	lastImage span
	committed bool
	// passesRot means that deltas need room, so that it must go on past a chunk that has rotted.
	// Once it has, it is spoiled, and ends with no digest. rot is what its last step passed.
	// passesBadSectors means that it may also pass one that cannot be read.
	passesRot, passesBadSectors, spoiled bool
	rot                                  *Damage
}

func newMerge(v *View, cut Cut) *merge {
	m := &merge{cut: cut, filter: entry.FilterForState(cut.Moment)}
	m.lastingBytes = v.bytesAfter(cut.ID)
	for _, s := range v.current {
		if s.cut.ID > cut.ID || v.isSpare(s) {
			continue
		}
		if m.totalBytes += s.rawBytes(); !s.isImage() {
			dependents := max(s.first, v.chunks/2)
			m.lastingBytes += s.extents.bytes() - s.offset(dependents) + s.savedFrom(dependents)
		}
	}
	return m
}

// step folds about so many bytes. It cannot fold less than a chunk, which in a full store is over a
// megabyte, and a sync of the log would wait behind all of that. So it writes in pieces that suit
// the step which was asked for.
func (m *merge) step(r *Reader, bytes int64) error {
	m.stepBytes = bytes
	var chunks run
	for until := m.doneBytes + bytes; m.doneBytes < until && !m.committed; {
		chunks = m.nextRun(r)
		results, err := r.foldRun(chunks, m.writer, m.fold)
		if err == nil {
			err = m.addRun(r.store, results)
		}
		if err != nil {
			return err
		}
	}
	if m.writer == nil || chunks.end-chunks.first > 1 { // it is written beside the next run
		return nil
	}
	return m.writer.flushPieces()
}

// nextRun never has both owners and dependents, since the filter must see all owners first.
func (m *merge) nextRun(r *Reader) run {
	s, first := r.store, len(m.digests)
	if !m.late {
		return run{first, first + 1}
	}
	half := run{first, (first/(s.Chunks/2) + 1) * (s.Chunks / 2)}
	return r.runWithin(half, s.RunBytes, s.View().current, 0, m.cut.ID)
}

func (m *merge) fold(r *Reader, chunk int) folded {
	entries, err := r.Read(chunk, m.cut.ID, m.filter.Fork())
	f := folded{err: err}
	if err == nil {
		f = r.pack(entries)
		f.digest = m.cut.Digester.Entries(entries)
	}
	f.readBytes = r.found.rawBytes(chunk)
	return f
}

// addRun takes the next chunks. It stops after one that has rotted, since the rest need another filter.
func (m *merge) addRun(s *Store, results []folded) error {
	for _, f := range results {
		if damage, ok := errors.AsType[*Damage](f.err); ok && m.mayPass(s, damage) {
			m.doneBytes += f.readBytes
			return m.pass(s, damage)
		} else if f.err != nil {
			return f.err
		}
		m.doneBytes += f.readBytes
		m.image(s).addFolded(len(m.digests), f)
		if err := m.endChunk(s, f.digest); err != nil {
			return err
		}
	}
	return nil
}

// add takes the next chunk.
func (m *merge) add(s *Store, entries []byte) error {
	m.image(s).add(len(m.digests), entries)
	return m.endChunk(s, m.cut.Digester.Entries(entries))
}

// mayPass never takes a file that cannot be read at all for a bad sector. Its contents may all be sound.
func (m *merge) mayPass(s *Store, damage *Damage) bool {
	readable := func(each *segment) bool {
		_, err := each.readIndex(s.file, each.dataBytes())
		return each.indexBytes > 0 && err == nil
	}
	size, err := s.file.Size()
	cutShort := err == nil && size < s.fileBytes.Load()
	return m.passesRot && (errors.Is(damage, errRotten) || cutShort || m.passesBadSectors && slices.ContainsFunc(s.View().current, readable))
}

// pass leaves the next chunk for the scrub to write again from memory. Its keys are
// unknown, so from here on no hold or outcome may be dropped for want of an owner.
func (m *merge) pass(s *Store, rot *Damage) error {
	m.spoiled, m.rot, m.filter = true, rot, entry.FilterForChunks(m.cut.Moment)
	m.image(s).addRotten(len(m.digests))
	return m.endChunk(s, 0)
}

func (m *merge) image(s *Store) *segmentWriter {
	if m.writer == nil {
		m.writer = s.newWriter(span{first: len(m.digests), cut: m.cut})
	}
	if m.stepBytes != 0 { // a restore takes no steps
		m.writer.suit(m.stepBytes)
	}
	return m.writer
}

func (m *merge) endChunk(s *Store, digest uint64) error {
	m.digests = append(m.digests, digest)
	if m.committed = len(m.digests) == s.Chunks; !m.committed && !m.imageIsFull(s) {
		return nil
	}
	full := m.writer
	m.writer, m.lastImage = nil, full.span
	return s.commitSegment(full, m.enter)
}

// roomySegments is the most room that an image takes, in segmentBytes. Room is counted uncompressed, and comes
// free only when an image is committed. So a state that compresses well must not go into a single one.
const roomySegments = 4

func (m *merge) imageIsFull(s *Store) bool {
	return m.writer.bytes() >= s.segmentBytes() || m.writer.roomBytes() >= roomySegments*s.segmentBytes()
}

// trailing returns the chunks that a backup may have sent. It stays one image behind, and gets a
// chunk of that for each that is folded for the next. So it sends evenly, and not an image at a time.
func (m *merge) trailing() int {
	return min(m.lastImage.first+len(m.digests)-m.lastImage.end, m.lastImage.end)
}

func (m *merge) enter(v *View, image *segment) {
	if v.current = v.current.with(image); m.committed && !m.spoiled {
		var sum uint64
		for _, digest := range m.digests {
			sum += digest
		}
		v.Merged, v.Fetched = Name{m.cut.ID, m.cut.Digester.State(sum, m.cut.Clock)}, false
	}
}
