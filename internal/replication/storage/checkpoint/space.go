package checkpoint

import (
	"cmp"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// extent is a run of bytes in the state file.
type extent struct{ offset, bytes int64 }

func (e extent) end() int64 { return e.offset + e.bytes }

// extents is one stream of bytes, in the order in which it was written.
type extents []extent

func (list extents) bytes() (total int64) {
	for _, e := range list {
		total += e.bytes
	}
	return total
}

func (list extents) end() (end int64) {
	for _, e := range list {
		end = max(end, e.end())
	}
	return end
}

func (list extents) with(e extent) extents {
	if last := len(list) - 1; last >= 0 && list[last].end() == e.offset {
		list[last].bytes += e.bytes
		return list
	}
	return append(list, e)
}

// after returns the stream without its first bytes.
func (list extents) after(bytes int64) (rest extents) {
	for _, e := range list {
		if e.bytes > bytes {
			rest = append(rest, extent{e.offset + bytes, e.bytes - bytes})
		}
		bytes = max(bytes-e.bytes, 0)
	}
	return rest
}

// each cuts p, which belongs at an offset of the stream, into the parts that fall in each extent.
func (list extents) each(p []byte, offset int64, do func(part []byte, fileOffset int64) error) error {
	for _, e := range list {
		if n := min(int64(len(p)), e.bytes-offset); n > 0 {
			if err := do(p[:n], e.offset+offset); err != nil {
				return err
			}
			p = p[n:]
		}
		offset = max(offset-e.bytes, 0)
	}
	return nil
}

func (list extents) read(file disk.File, p []byte, offset int64) error {
	return list.each(p, offset, func(part []byte, at int64) error { return disk.ReadFull(file, part, at) })
}

func (list extents) write(file disk.File, p []byte, offset int64) error {
	return list.each(p, offset, func(part []byte, at int64) error {
		_, err := file.WriteAt(part, at)
		return err
	})
}

// freeSpace hands out the state file a block at a time, the lowest first. So the
// file is only as large as the most that it has held at once, and since any block
// will do for any segment, it cannot become too fragmented to use.
type freeSpace struct {
	gaps extents
	// end is past the last byte in use. All beyond it is free.
	end int64
}

// spaceAround returns what is not among the used extents, which it sorts.
func spaceAround(used extents) (free freeSpace) {
	slices.SortFunc(used, byOffset)
	for _, e := range used {
		if e.offset > free.end {
			free.gaps = append(free.gaps, extent{free.end, e.offset - free.end})
		}
		free.end = max(free.end, e.end())
	}
	return free
}

// with returns the free space once some extents are given back.
func (f *freeSpace) with(freed extents) freeSpace {
	gaps := slices.Concat(f.gaps, freed)
	slices.SortFunc(gaps, byOffset)
	return freeSpace{gaps, f.end}
}

func byOffset(a, b extent) int { return cmp.Compare(a.offset, b.offset) }

// next is the block that take would return.
func (f *freeSpace) next(blockBytes int64) extent {
	if len(f.gaps) == 0 {
		return extent{f.end, blockBytes}
	}
	return extent{f.gaps[0].offset, min(blockBytes, f.gaps[0].bytes)}
}

func (f *freeSpace) take(blockBytes int64) extent {
	block := f.next(blockBytes)
	switch {
	case len(f.gaps) == 0:
		f.end = block.end()
	case f.gaps[0] == block:
		f.gaps = f.gaps[1:]
	default:
		f.gaps[0] = extent{block.end(), f.gaps[0].bytes - block.bytes}
	}
	return block
}
