package quota

import (
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Changes lists the new entry of everything that commands changed over a stretch
// of history, and each chunk's oldest first. Between two barriers, the last entry of each name is
// the same on every replica, in whatever order it applied the commands.
//
// Each is a chunk's number in two bytes, then the entry. None straddles two blocks.
type Changes struct {
	// Blocks are in bands, each for a run of chunks. A band is small enough to stay
	// in the reader's cache while it goes through those chunks.
	Blocks    [][]byte
	checks    []uint32
	bandEnds  [bands]int
	bandShift int
	bytes     int64
}

const bands = 64

// BlocksThrough returns how many of the blocks hold all changes to a chunk and to those before it.
func (c *Changes) BlocksThrough(chunk int) int { return c.bandEnds[chunk>>c.bandShift] }

// Intact reports whether a block is as it was written. It may have waited in memory for many minutes.
func (c *Changes) Intact(block int) bool {
	return crc32.Checksum(c.Blocks[block], castagnoli) == c.checks[block]
}

// MaxChangeOffset exceeds the offset of every change in its block.
const MaxChangeOffset = 1 << 14

// CutChange splits off the first change of a block.
func CutChange(block []byte) (chunk int, name, value, rest []byte) {
	name, value, rest = CutEntry(block[2:])
	return int(le.Uint16(block)), name, value, rest
}

// Bytes is the size of the changes.
func (c *Changes) Bytes() int64 { return c.bytes }

// changeLog gathers Changes. All that a command pays for checkpoints is to
// append to it, while the new value is still in the cache.
type changeLog struct {
	// Each band has full blocks, and one that is filling. For the band of the last
	// change, that is open.
	blocks          [bands][][]byte
	filling         [bands][]byte
	band, bandShift int
	open            []byte
	bytes           int64 // in all blocks but open
	// checks are those of the full blocks, and seals of those that are filling.
	// unsealed has a bit for each band that may have grown beyond its seal.
	checks   [bands][]uint32
	seals    [bands]seal
	unsealed uint64
	// sessions have changed, and are listed later, all at once. By then most of
	// their new outcomes are acknowledged, and need not be saved.
	sessions []*session
	// sessionBytes is the most that listing them can take.
	sessionBytes int64
	blockBytes   int
	spare        [][]byte
}

// seal is the check of a block's first so many bytes.
type seal struct {
	bytes int
	check uint32
}

func (s *seal) extend(block []byte) {
	*s = seal{len(block), crc32.Update(s.check, castagnoli, block[s.bytes:])}
}

// seal extends the checks over the latest changes.
func (l *changeLog) seal() {
	for l.filling[l.band] = l.open; l.unsealed != 0; l.unsealed &= l.unsealed - 1 {
		band := bits.TrailingZeros64(l.unsealed)
		l.seals[band].extend(l.filling[band])
	}
}

// What is left for a barrier to list takes about a millisecond, at most.
const mostUnlistedSessions, mostUnlistedBytes = 1024, 2 << 20

func newChangeLog(config Config) changeLog {
	l := changeLog{blockBytes: 256, bandShift: bits.Len(uint(config.SavedChunks()-1) / bands)}
	if config.OffHeap {
		l.blockBytes = MaxChangeOffset
	}
	return l
}

// begin starts a change whose entry takes at most the given size. The caller
// appends that to the result, and stores it in open.
func (l *changeLog) begin(chunk, entryBytes int) []byte {
	l.turnTo(chunk >> l.bandShift)
	l.unsealed |= 1 << l.band
	if len(l.open)+2+entryBytes > min(cap(l.open), MaxChangeOffset) {
		l.nextBlock(2 + entryBytes)
	}
	// Another core read this block last, long ago.
	const aheadBytes = 128
	if ahead := len(l.open) + aheadBytes; ahead < cap(l.open) {
		table.PrefetchBytes(l.open[ahead:min(ahead+entryBytes, cap(l.open))])
	}
	return le.AppendUint16(l.open, uint16(chunk))
}

func (l *changeLog) turnTo(band int) {
	l.filling[l.band] = l.open
	l.bytes += int64(len(l.open) - len(l.filling[band]))
	l.band, l.open = band, l.filling[band]
}

func (l *changeLog) nextBlock(bytes int) {
	l.closeBlock()
	if last := len(l.spare) - 1; last >= 0 && bytes <= l.blockBytes {
		l.open, l.spare = l.spare[last], l.spare[:last]
	} else {
		l.open = l.allocate(max(bytes, l.blockBytes))
	}
}

// closeBlock swaps a block that is far from full for one of the right size. Changes
// are counted by their length, and those of half a block would take twice that.
func (l *changeLog) closeBlock() {
	block, sealed := l.open, l.seals[l.band]
	sealed.extend(block)
	l.seals[l.band] = seal{}
	if cap(block)-len(block) > l.blockBytes/16 {
		block = append(l.allocate(len(block)), block...)
		l.keepSpare(l.open)
	}
	if l.open = nil; len(block) > 0 {
		l.blocks[l.band], l.bytes = append(l.blocks[l.band], block), l.bytes+int64(len(block))
		l.checks[l.band] = append(l.checks[l.band], sealed.check)
	}
}

// allocate gives up as many spare blocks as it takes new memory, so that blocks of
// odd sizes never come on top of all that ordinary ones have once taken.
func (l *changeLog) allocate(bytes int) []byte {
	kept := max(len(l.spare)-(bytes+l.blockBytes-1)/l.blockBytes, 0)
	l.spare = slices.Delete(l.spare, kept, len(l.spare))
	return make([]byte, 0, bytes)
}

func (l *changeLog) keepSpare(block []byte) {
	if cap(block) == l.blockBytes {
		l.spare = append(l.spare, block[:0])
	}
}

// ChangedBytes is at least the size of what TakeChanges would return.
func (m *Machine) ChangedBytes() int64 {
	l := &m.changes
	return l.bytes + int64(len(l.open)) + l.sessionBytes
}

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies only the last few changes to sessions, and each band's last block.
func (m *Machine) TakeChanges() *Changes {
	l := &m.changes
	m.listSessions()
	taken := &Changes{bandShift: l.bandShift}
	for band := range bands {
		l.turnTo(band)
		l.closeBlock()
		taken.Blocks, l.blocks[band] = append(taken.Blocks, l.blocks[band]...), nil
		taken.checks, l.checks[band] = append(taken.checks, l.checks[band]...), nil
		taken.bandEnds[band] = len(taken.Blocks)
	}
	taken.bytes, l.bytes = l.bytes, 0
	return taken
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) {
	for _, block := range c.Blocks {
		m.changes.keepSpare(block)
	}
	*c = Changes{}
}
