package checkpoint

import (
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// syncBytes is the least that is worth a sync of its own. See journal entry 15.
const syncBytes = 64 << 10

// delta turns the changes before a cut into a segment. The machine keeps changes in bands, each
// for a run of chunks (quota.Changes). A delta makes two passes over each band: the first lists
// where each chunk's changes are, and the second keeps the last change of each name.
type delta struct {
	cut      Cut
	logStart uint64
	changes  *quota.Changes

	// The rest belongs to the worker.
	acknowledged *quota.Acknowledged
	block, chunk int
	writer       *segmentWriter
	// doneBytes counts the changes once for each pass.
	doneBytes int64
	committed bool
}

func (d *delta) totalBytes() int64 { return 2 * d.changes.Bytes() }

// deltaSpace is the memory that one delta after another works in.
type deltaSpace struct {
	// places says where each chunk's changes are, oldest first: a block, then an offset.
	places [][]uint32
	fold   fold
}

// step does about so many bytes of the work, and commits the delta at its end.
func (d *delta) step(s *Store, space *deltaSpace, bytes int64) error {
	if d.writer == nil {
		d.begin(s, space)
	}
	until := d.doneBytes + bytes
	for filter := quota.FilterForChanges(d.cut.Moment); d.chunk < s.Chunks && d.doneBytes < until; {
		if d.block < d.changes.BlocksThrough(d.chunk) {
			if !d.changes.Intact(d.block) {
				return fmt.Errorf("%w: the changes that were to be saved are damaged", ErrMemoryDiffers)
			}
			d.list(space.places)
			d.block++
		} else {
			d.writer.add(d.chunk, d.gather(space, filter))
			d.chunk++
		}
	}
	if d.chunk < s.Chunks {
		return d.writer.flush(syncBytes)
	}
	d.committed = true
	return s.commitSegment(d.writer, d.enter)
}

func (d *delta) begin(s *Store, space *deltaSpace) {
	d.writer = s.newWriter(span{since: s.View().Head.ID, cut: d.cut})
	d.acknowledged = quota.NewAcknowledged(d.cut.Moment)
	if space.places == nil {
		space.places, space.fold = make([][]uint32, s.Chunks), s.newFold()
	}
}

func (d *delta) list(places [][]uint32) {
	block := d.changes.Blocks[d.block]
	for rest := block; len(rest) > 0; {
		chunk, name, value, after := quota.CutChange(rest)
		d.acknowledged.Note(name, value)
		places[chunk] = append(places[chunk], uint32(d.block*quota.MaxChangeOffset+len(block)-len(rest)))
		rest = after
	}
	d.doneBytes += int64(len(block))
}

// gather folds the next chunk's changes, which lie all over their band.
func (d *delta) gather(space *deltaSpace, filter *quota.Filter) []byte {
	const lookahead, usualPlaces, usualChangeBytes = 12, 4096, 96
	places := space.places[d.chunk]
	change := func(i int) []byte {
		return d.changes.Blocks[places[i]/quota.MaxChangeOffset][places[i]%quota.MaxChangeOffset:]
	}
	space.fold.begin(filter, min(len(places), usualPlaces))
	for i := len(places) - 1; i >= 0; i-- {
		if i >= lookahead {
			ahead := change(i - lookahead)
			table.PrefetchBytes(ahead[:min(len(ahead), usualChangeBytes)])
		}
		at := change(i)
		_, name, value, rest := quota.CutChange(at)
		if !d.acknowledged.Has(name) {
			space.fold.add(name, value)
		}
		d.doneBytes += int64(len(at) - len(rest))
	}
	if space.places[d.chunk] = places[:0]; cap(places) > min(4*len(places)+64, usualPlaces) {
		space.places[d.chunk] = nil // a busy key made it large, and another chunk's may be hot next time
	}
	return space.fold.entries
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
