package checkpoint

import "slices"

// Room is counted as if nothing were compressed. A merge never makes a chunk's entries larger
// than its layers were together, but it may compress them far worse, and it may come to the
// chunks that grow long before those that shrink. Counted raw, no step of it takes more room
// than it frees. So the bound holds wherever the entries lie, and whatever they hold.

// roomFrom is the room that a segment takes while the chunks from the given one on need it.
func (s *segment) roomFrom(chunk int, blockBytes int64) int64 {
	return s.extents.bytes() - s.bytesBefore(chunk, blockBytes) + s.savedFrom(chunk)
}

// savedFrom is what compression has saved in the sections from a chunk on.
func (s *segment) savedFrom(chunk int) int64 {
	storedBytes := s.dataBytes() - s.trimmedBytes - s.offset(chunk)
	return max(s.rawBytesFrom(chunk)-storedBytes, 0)
}

// roomBytes is the room that the segment will take, short of its index and its last block's end.
func (w *segmentWriter) roomBytes() int64 { return w.bytes() + w.savedFrom(w.first) }

// overlapBytes is the most that a merge holds twice, besides segmentBytes of its new image: the
// chunk with which that image ends, and what it has passed of segments that it cannot free yet.
func (list layers) overlapBytes(o Options) int64 {
	raw, held := make([]int64, o.Chunks), make([]int64, o.Chunks)
	for _, s := range list {
		heldBytes := s.dataBytes()
		if !s.isImage() && s.indexedFrom() == 0 && s.end == o.Chunks { // it is trimmed, to within a block
			heldBytes = min(heldBytes, o.blockBytes())
		}
		for chunk := s.first; chunk < s.end; chunk++ {
			held[chunk] += heldBytes
		}
		for _, each := range s.sections {
			raw[each.chunk] += int64(each.rawBytes)
		}
	}
	return slices.Max(raw) + slices.Max(held)
}

// fullestChunkBytes is the most that the deltas hold of any one chunk that needs them.
func fullestChunkBytes(needed map[*segment]int, chunks int) int64 {
	raw := make([]int64, chunks)
	for s, first := range needed {
		for _, each := range s.sections {
			if !s.isImage() && int(each.chunk) >= first {
				raw[each.chunk] += int64(each.rawBytes)
			}
		}
	}
	return slices.Max(raw)
}

// tooMuchToFold reports changes of one chunk that are beyond ChunkChangesBytes.
func (o Options) tooMuchToFold(bytes int64) bool {
	return o.ChunkChangesBytes != 0 && bytes > o.ChunkChangesBytes
}

// roomBesideImages is what the bound leaves for deltas, once a merge has what it needs.
func (s *Store) roomBesideImages(u *usage) int64 {
	return s.Bytes - max(s.MergeBytes(), s.segmentBytes()+u.overlapBytes) - u.imageBytes
}

// hasRoom reports whether that many more bytes would still leave a merge its room.
func (s *Store) hasRoom(u *usage, bytes int64) bool {
	return u.deltaBytes+bytes+s.blockBytes() <= s.roomBesideImages(u)
}

// mayAdd also says yes if there are no deltas, since waiting for a merge would then free
// nothing. The bounds leave room for the largest delta beside the largest state.
func (s *Store) mayAdd(u *usage, bytes int64) bool { return u.deltas == 0 || s.hasRoom(u, bytes) }
