package checkpoint

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// requestBytes is the least that is worth a request of its own to the disk. See journal entry 15.
const requestBytes = 64 << 10

// delta turns the changes before a cut into a segment. It deals them out into bands, each
// for a run of chunks. Then it makes two passes over each band: the first lists
// where each chunk's changes are, and the second keeps the last change of each name.
type delta struct {
	cut      Cut
	logStart uint64
	changes  *changes.Changes

	// The rest belongs to the worker.
	acknowledged *entry.Acknowledged
	bands        *changes.Bands
	block, chunk int
	writer       *segmentWriter
	// work is what has been done. listedBytes of the changes have been listed, and not folded yet.
	work, listedBytes int64
	committed         bool
	malformed         int
	// late lets a step use several threads.
	late bool
}

// The work that each pass does on a byte.
const dealWork, listWork, foldWork = 1, 1, 2

func (d *delta) doneBytes() int64 { return d.work / foldWork }

func (d *delta) totalBytes() int64 {
	return d.changes.Bytes() * (dealWork + listWork + foldWork) / foldWork
}

// places says where each chunk's changes are, newest first: a block, then an offset. One delta after another uses it.
type places [][]uint32

var errDamagedChanges = fmt.Errorf("%w: the changes that were to be saved are damaged", ErrMemoryDiffers)

// step does about so many bytes of the work, and commits the delta at its end.
func (d *delta) step(r *Reader, listed places, bytes int64) error {
	s := r.store
	if d.writer == nil {
		d.writer = s.newWriter(span{since: s.View().Head.ID, cut: d.cut})
		d.acknowledged, d.bands = entry.NewAcknowledged(d.cut.Moment), d.changes.Bands(s.Chunks)
	}
	d.writer.suit(bytes)
	for until := d.work + bytes*foldWork; d.chunk < s.Chunks && d.work < until; {
		if !d.bands.Dealt() {
			if err := d.deal(s, until-d.work); err != nil {
				return err
			}
		} else if d.listsMore(s, bytes) {
			if !d.bands.Intact(d.block) {
				return errDamagedChanges
			}
			d.list(listed)
			d.block++
		} else if err := d.addRun(r, listed); err != nil {
			return err
		}
	}
	if d.chunk < s.Chunks && d.isWide(s) && int64(len(d.writer.buffer)) <= s.RunBytes { // it is written beside the next run
		return nil
	}
	if d.chunk < s.Chunks {
		return d.writer.flushPieces()
	}
	d.committed = true
	d.bands.Release()
	return s.commitSegment(d.writer, d.enter)
}

// deal writes nothing, so a disk that needs short steps is no reason for them here. Each costs three wake-ups, and begins with cold caches.
func (d *delta) deal(s *Store, bytes int64) error {
	const leastBytes, bytesAtOnce = 1 << 20, 128 << 10
	for bytes = max(bytes, min(leastBytes, d.changes.Bytes()/32)); bytes > 0 && !d.bands.Dealt(); s.giveWay() {
		readBytes, replacedBytes, intact := d.bands.Deal(min(bytes, bytesAtOnce))
		if !intact {
			return errDamagedChanges
		}
		bytes, d.work = bytes-readBytes, d.work+readBytes*dealWork+replacedBytes*(listWork+foldWork)
	}
	return nil
}

// isWide reports that the next run may have many chunks.
func (d *delta) isWide(s *Store) bool { return d.late && s.Threads > 1 && d.listedBytes <= s.RunBytes }

// listsMore lets a wide run have a whole step's changes. Each run waits for the disk once, and one band is too little for that.
func (d *delta) listsMore(s *Store, stepBytes int64) bool {
	widens := d.isWide(s) && d.block < len(d.bands.Blocks) && d.listedBytes < min(stepBytes, s.RunBytes/2)
	return widens || d.block < d.bands.BlocksThrough(d.chunk)
}

// addRun takes the next chunk, or if the delta is late, all whose changes have been listed.
func (d *delta) addRun(r *Reader, listed places) error {
	s, end := r.store, d.chunk+1
	for d.isWide(s) && end < s.Chunks && d.bands.BlocksThrough(end) <= d.block {
		end++
	}
	results, err := r.foldRun(run{d.chunk, end}, d.writer, func(r *Reader, chunk int) folded { return d.gather(r, &listed[chunk]) })
	if err != nil {
		return err
	}
	for _, f := range results {
		d.writer.addFolded(d.chunk, f)
		d.malformed += f.malformed
		d.chunk, d.work, d.listedBytes = d.chunk+1, d.work+f.readBytes*foldWork, d.listedBytes-f.readBytes
	}
	return nil
}

func (d *delta) list(places places) {
	block := d.bands.Blocks[d.block]
	for rest := block; len(rest) > 0; {
		chunk, name, value, after := changes.Cut(rest)
		d.acknowledged.Note(name, value)
		places[chunk] = append(places[chunk], uint32(d.block*changes.MaxOffset+len(block)-len(rest)))
		rest = after
	}
	d.work += int64(len(block)) * listWork
	d.listedBytes += int64(len(block))
}

// gather folds one chunk's changes, which lie all over their band.
func (d *delta) gather(r *Reader, listed *[]uint32) folded {
	const lookahead, usualPlaces, usualChangeBytes = 12, 4096, 96
	places, acknowledged, readBytes := *listed, *d.acknowledged, 0
	change := func(i int) []byte {
		return d.bands.Blocks[places[i]/changes.MaxOffset][places[i]%changes.MaxOffset:]
	}
	r.fold.begin(entry.FilterForChanges(d.cut.Moment), min(len(places), usualPlaces))
	for i := range places {
		if i+lookahead < len(places) {
			ahead := change(i + lookahead)
			prefetch.Slice(ahead[:min(len(ahead), usualChangeBytes)])
		}
		at := change(i)
		_, name, value, rest := changes.Cut(at)
		if !acknowledged.Has(name) {
			r.fold.add(name, value)
		}
		readBytes += len(at) - len(rest)
	}
	if *listed = places[:0]; cap(places) > min(4*len(places)+64, usualPlaces) {
		*listed = nil // a busy key made it large, and another chunk's may be hot next time
	}
	f := r.pack(r.fold.entries)
	f.readBytes, f.malformed = int64(readBytes), r.fold.filter.Malformed()
	return f
}

// enter makes the delta's cut the head.
func (d *delta) enter(v *View, s *segment) {
	v.LogStart = d.logStart
	if d.cut.ID == v.Head.ID {
		return // only the log has moved on
	}
	v.Head = d.cut
	if last := len(v.current) - 1; last >= 0 && len(s.sections) == 0 && v.current[last].isIdle(v.chunks) {
		s.since, v.current = v.current[last].since, v.current[:last]
	}
	v.current = v.current.with(s)
	if last := len(v.incoming) - 1; last >= 0 && v.incoming[last].cut.ID <= v.Head.ID {
		v.incoming = nil // the replica has caught up some other way
	}
}

// isIdle reports whether a segment is a delta in which no chunk at all changed. The next empty
// delta replaces such a one, so that they do not pile up in a cluster without writes.
func (s *segment) isIdle(chunks int) bool {
	return len(s.sections) == 0 && s.end-s.first == chunks && !s.isImage() && !s.cut.Checkpoint
}
