package checkpoint

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// Name identifies a checkpoint that has been merged.
type Name struct{ ID, Digest uint64 }

// View is the catalog at one moment. It never changes.
type View struct {
	// Head is the newest cut, and LogStart where to replay the log from there.
	Head     Cut
	LogStart uint64
	// Merged is the newest checkpoint whose merge has ended here, or zero.
	Merged Name
	// Hollow means that the state at Head has been given up, to make room for
	// the one that is being fetched.
	Hollow bool
	// Fetched means that the state came from peers, and has not been merged since.
	Fetched bool
	// Unconfirmed means that it came from peers, and no digest has yet shown that it is right.
	Unconfirmed bool

	// current holds the state at Head, and also merged deltas that are kept for peers. incoming is
	// nil unless a newer state is being fetched, and may share segments with it.
	current, incoming layers
	chunks            int
	usage
}

// layers is segments in the order of their cuts. Of those with one cut, the image is last.
type layers []*segment

func (list layers) with(s *segment) layers {
	list = append(slices.Clone(list), s)
	slices.SortStableFunc(list, func(a, b *segment) int {
		return cmp.Or(cmp.Compare(a.cut.ID, b.cut.ID), cmp.Compare(b.since, a.since))
	})
	return list
}

func (list layers) without(unwanted func(*segment) bool) layers {
	return slices.DeleteFunc(slices.Clone(list), unwanted)
}

// between appends, newest first, the segments that take a chunk from one cut to exactly
// another. A segment may begin before the cut at which the next older one ends. That does no
// harm: a name that it lacks did not change anywhere in its span, so the older segment's value
// is right.
func (list layers) between(dst layers, chunk int, since, until uint64) (found layers, ok bool) {
	need := until
	for _, s := range slices.Backward(list) {
		if need <= since || s.cut.ID < need {
			break
		}
		if s.cut.ID <= until && s.since < need && s.has(chunk) && (since == 0 || !s.isImage()) {
			dst, need = append(dst, s), s.since
		}
	}
	return dst, need <= since
}

// reached returns the newest cut at which each chunk can be read.
func (list layers) reached(chunks int) []uint64 {
	at := make([]uint64, chunks)
	for _, s := range list {
		for chunk := s.first; chunk < s.end; chunk++ {
			if s.since <= at[chunk] {
				at[chunk] = s.cut.ID
			}
		}
	}
	return at
}

// needed finds the segments that it takes to read each chunk at the newest cut that it
// has reached, and for each the first chunk that needs it.
func (list layers) needed(chunks int) map[*segment]int {
	needed := make(map[*segment]int, len(list))
	need := list.reached(chunks)
	newest := slices.Clone(need)
	for _, s := range slices.Backward(list) {
		first := s.end
		for chunk := s.first; chunk < s.end; chunk++ {
			if s.since < need[chunk] && need[chunk] <= s.cut.ID && s.cut.ID <= newest[chunk] {
				first, need[chunk] = min(first, chunk), s.since
			}
		}
		if first < s.end {
			needed[s] = first
		}
	}
	return needed
}

func (list layers) cut(id uint64) (cut Cut, found bool) {
	for _, s := range list {
		if s.cut.ID == id {
			return s.cut, true
		}
	}
	return cut, false
}

// usage sums up the segments that the state at Head needs.
type usage struct {
	// The room that they take (room.go), less what could be trimmed.
	imageBytes, deltaBytes          int64
	overlapBytes, fullestChunkBytes int64
	// deltas counts those that are not empty. One with a long cover counts as several, since their limit is what bounds the catalog.
	deltas int
	// No merge can go to a cut before mergeFloor: some chunk's image is past it, or
	// some chunk came from a peer and never stopped there.
	mergeFloor uint64
	// end is past their last byte. Beyond the bound, it means that the bound was lowered.
	end int64
	// spares are deltas that are kept only for peers, oldest first.
	spares layers
	// trimmableBytes is the deltas' first blocks, where a merge has passed. They too are kept only for peers.
	trimmableBytes int64
	// next is the newest checkpoint that a merge could go to, or nil. The deltas after it take bytesAfterNext.
	next           *Cut
	bytesAfterNext int64
}

// tidy drops the segments that nobody needs, and sums up the rest. Spare deltas
// are worth keeping while they are smaller than the state, which a peer could fetch instead.
func (v *View) tidy(o Options) {
	needed := v.current.needed(v.chunks)
	spareBytes := max(v.Head.Size.Owners+v.Head.Size.Dependents, o.Bytes/16)
	v.usage = usage{overlapBytes: v.current.among(needed).overlapBytes(o), fullestChunkBytes: fullestChunkBytes(needed, v.chunks)}
	newer, spareEntries := &v.Head, 0
	for _, s := range slices.Backward(v.current) {
		more := s.cut.moreEntriesBeside(newer)
		if first, ok := needed[s]; ok {
			v.usage.add(s, first, o)
			newer = &s.cut
			if !s.isImage() {
				v.deltas += more
			}
		} else if !s.isImage() && s.extents.end() <= o.Bytes {
			if spareBytes -= s.extents.bytes(); spareBytes >= 0 && spareEntries+more < o.maxDeltas() {
				newer, spareEntries = &s.cut, spareEntries+1+more
				needed[s], v.spares = s.first, append(v.spares, s)
			}
		}
	}
	slices.Reverse(v.spares)
	v.current = v.current.among(needed)
	if v.incoming = v.incoming.among(v.incoming.needed(v.chunks)); len(v.incoming) == 0 {
		v.incoming = nil
	}
	if v.next = v.nextCheckpoint(); v.next != nil {
		v.bytesAfterNext = v.bytesAfter(v.next.ID)
	}
}

func (v *View) nextCheckpoint() *Cut {
	for _, s := range slices.Backward(v.current) {
		if s.cut.ID <= v.Merged.ID || s.cut.ID < v.mergeFloor {
			break
		}
		if s.cut.Checkpoint {
			return &s.cut
		}
	}
	return nil
}

// bytesAfter is the room that the segments after a cut take.
func (v *View) bytesAfter(cut uint64) (bytes int64) {
	for _, s := range slices.Backward(v.current) {
		if s.cut.ID <= cut {
			break
		}
		bytes += s.extents.bytes() + s.savedFrom(s.first)
	}
	return bytes
}

func (list layers) among(needed map[*segment]int) layers {
	return list.without(func(s *segment) bool {
		_, ok := needed[s]
		return !ok
	})
}

// trim gives up about so many of the trimmableBytes, the oldest first.
func (v *View) trim(bytes, blockBytes int64) {
	needed := v.current.needed(v.chunks)
	v.current = slices.Clone(v.current)
	for i, s := range v.current {
		if first, ok := needed[s]; ok && bytes > 0 && s.bytesBefore(first, blockBytes) > 0 {
			v.current[i], bytes = s.from(first, blockBytes), bytes-s.bytesBefore(first, blockBytes)
		}
	}
}

// add counts a segment that is needed from some chunk on.
func (u *usage) add(s *segment, firstNeeded int, o Options) {
	u.end = max(u.end, s.extents.end())
	if s.isImage() || s.end-s.first < o.Chunks {
		u.mergeFloor = max(u.mergeFloor, s.cut.ID)
	}
	room := s.roomFrom(firstNeeded, o.blockBytes())
	if s.isImage() {
		u.imageBytes += room
		return
	}
	u.deltaBytes += room
	u.trimmableBytes += s.bytesBefore(firstNeeded, o.blockBytes())
	u.deltas += min(len(s.sections), 1)
}

func (u *usage) isSpare(s *segment) bool { return slices.Contains(u.spares, s) }

// segments lists each segment once.
func (v *View) segments() layers {
	all, listed := slices.Clone(v.current), make(map[*segment]bool, len(v.current))
	for _, s := range v.current {
		listed[s] = true
	}
	return append(all, v.incoming.without(func(s *segment) bool { return listed[s] })...)
}

const formatVersion = 3

func (v *View) encode(chains bool) []byte {
	var w wire.Writer
	w.Int(formatVersion)
	w.Int(v.chunks)
	v.Head.write(&w)
	w.Uint(v.LogStart)
	w.Uint(v.Merged.ID)
	w.Fixed(v.Merged.Digest)
	w.Bool(v.Hollow)
	w.Bool(v.Fetched)
	w.Bool(v.Unconfirmed)
	all, incoming := v.segments(), make(map[*segment]bool, len(v.incoming))
	for _, s := range v.incoming {
		incoming[s] = true
	}
	w.Int(len(all))
	var previous Cut
	for i, s := range all {
		w.Bool(i < len(v.current))
		w.Bool(incoming[s])
		sameCut := i > 0 && all[i-1].cut.ID == s.cut.ID
		w.Bool(sameCut)
		if s.span.write(&w); !sameCut {
			s.cut.writeBeside(&w, &v.Head, &previous)
		}
		if chains && !sameCut {
			previous = s.cut
		}
		w.Uint(uint64(s.trimmedBytes))
		w.Uint(uint64(s.dataBytes()))
		w.Uint(uint64(s.indexBytes))
		w.Fixed(s.indexSum)
		w.Int(len(s.extents))
		for _, e := range s.extents {
			w.Uint(uint64(e.offset))
			w.Uint(uint64(e.bytes))
		}
	}
	return w
}

// decodeView reads a catalog, and from the state file the indexes that it names.
func decodeView(data []byte, file disk.File, chunks int) (*View, error) {
	r := wire.NewReader(data)
	if r.Uint() != formatVersion {
		return nil, fmt.Errorf("%s: %w", catalogName, disk.ErrVersion)
	}
	r.Require(r.Uint() == uint64(chunks))
	v := &View{chunks: chunks, Head: readCut(r), LogStart: r.Uint(), Merged: Name{r.Uint(), r.Fixed()}, Hollow: r.Bool(), Fetched: r.Bool(), Unconfirmed: r.Bool()}
	var cut Cut
	for range r.Count(16) {
		current, incoming, sameCut, s := r.Bool(), r.Bool(), r.Bool(), &segment{span: readSpan(r, chunks)}
		if !sameCut {
			cut = readCutBeside(r, &v.Head, &cut)
		}
		s.cut, s.trimmedBytes = cut, readSize(r)
		dataBytes := readSize(r)
		r.Require(s.trimmedBytes <= dataBytes)
		s.indexBytes, s.indexSum = int64(r.Below(32*chunks)), r.Fixed()
		for range r.Count(2) {
			s.extents = append(s.extents, extent{readSize(r), readSize(r)})
		}
		if r.Err() != nil {
			break
		}
		sections, err := s.readIndex(file, dataBytes)
		if err != nil {
			return nil, err
		}
		s.sections = sections
		r.Require(s.offset(s.first) >= 0)
		r.Require(!slices.ContainsFunc(sections, func(each section) bool { return uint(each.chunk) >= uint(chunks) }))
		if current {
			v.current = append(v.current, s)
		}
		if incoming {
			v.incoming = v.incoming.with(s)
		}
	}
	if r.End() != nil {
		return nil, fmt.Errorf("%s is malformed: %w", catalogName, ErrDamaged)
	}
	return v, nil
}
