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
	// bytes includes replacedBytes, which are in no block.
	bytes, replacedBytes int64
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

// Bytes is what the changes count for. That includes those which were replaced and left out, since a
// replay or another replica would leave out others, and must not need more room for that.
func (c *Changes) Bytes() int64 { return c.bytes }

// BlockBytes is the length of the Blocks.
func (c *Changes) BlockBytes() int64 { return c.bytes - c.replacedBytes }

// changeLog gathers Changes. All that a command pays for checkpoints is to
// append to it, while the new value is still in the cache.
type changeLog struct {
	// open has the latest changes in their order, each behind two bytes of its name's hash. When
	// it is full they are dealt out to the bands, without those that a later one has replaced.
	open     []byte
	openSeal seal
	bands    [bands]band
	// bytes counts all that were dealt out, and replacedBytes those of them that were left out.
	bytes, replacedBytes int64
	// hashBytes are those in open.
	hashBytes int
	bandShift int
	sifter    sifter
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

// band has full blocks with their checks, and one that is filling.
type band struct {
	blocks  [][]byte
	checks  []uint32
	filling []byte
	seal    seal
}

// seal extends the checks over the latest changes.
func (l *changeLog) seal() { l.openSeal.extend(l.open) }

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
func (l *changeLog) begin(chunk, entryBytes int) []byte { return l.beginWithHash(chunk, 0, entryBytes) }

// beginKey is begin for a key, which may well change again soon.
func (l *changeLog) beginKey(key *table.Key, entryBytes int) []byte {
	return l.beginWithHash(key.Chunk(), uint16(key.Position())|1, entryBytes)
}

func (l *changeLog) beginWithHash(chunk int, hash uint16, entryBytes int) []byte {
	const openBlocks = 16
	if len(l.open)+changeHashBytes+chunkBytes+entryBytes > cap(l.open) {
		if l.deal(); cap(l.open) != openBlocks*l.blockBytes {
			l.open = make([]byte, 0, openBlocks*l.blockBytes)
		}
	}
	l.hashBytes += changeHashBytes
	return le.AppendUint32(l.open, uint32(chunk)<<16|uint32(hash))
}

// deal empties open.
func (l *changeLog) deal() {
	if sealed := l.openSeal; crc32.Checksum(l.open[:sealed.bytes], castagnoli) != sealed.check {
		panic(table.Damage("the changes that wait to be saved"))
	}
	for _, at := range l.sifter.sift(l.open) {
		change := l.open[at.start:at.end]
		if l.bytes += int64(len(change)); at.replaced {
			l.replacedBytes += int64(len(change))
			continue
		}
		b := &l.bands[le.Uint16(change)>>l.bandShift]
		if len(b.filling)+len(change) > min(cap(b.filling), MaxChangeOffset) {
			l.nextBlock(b, len(change))
		}
		b.filling = append(b.filling, change...)
		// Another core read this block last, long ago.
		const aheadBytes = 192
		if ahead := len(b.filling) + aheadBytes; ahead < cap(b.filling) {
			table.PrefetchBytes(b.filling[ahead:min(ahead+len(change), cap(b.filling))])
		}
	}
	for i := range l.bands {
		if b := &l.bands[i]; b.seal.bytes < len(b.filling) {
			b.seal.extend(b.filling)
		}
	}
	l.open, l.openSeal, l.hashBytes = l.open[:0], seal{}, 0
}

func (l *changeLog) nextBlock(b *band, bytes int) {
	l.closeBlock(b)
	if last := len(l.spare) - 1; last >= 0 && bytes <= l.blockBytes {
		b.filling, l.spare = l.spare[last], l.spare[:last]
	} else {
		b.filling = l.allocate(max(bytes, l.blockBytes))
	}
}

// closeBlock swaps a block that is far from full for one of the right size. Changes
// are counted by their length, and those of half a block would take twice that.
func (l *changeLog) closeBlock(b *band) {
	block := b.filling
	b.seal.extend(block)
	if cap(block)-len(block) > l.blockBytes/16 {
		block = append(l.allocate(len(block)), block...)
		l.keepSpare(b.filling)
	}
	if len(block) > 0 {
		b.blocks, b.checks = append(b.blocks, block), append(b.checks, b.seal.check)
	}
	b.filling, b.seal = nil, seal{}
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
	return l.bytes + int64(len(l.open)-l.hashBytes) + l.sessionBytes
}

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies only the last few thousand changes, and each band's last block.
func (m *Machine) TakeChanges() *Changes {
	l := &m.changes
	m.listSessions()
	if m.feed != nil {
		m.feed.SaveLoose(m.changedEvents)
	}
	taken := &Changes{bandShift: l.bandShift}
	l.deal()
	for i := range l.bands {
		b := &l.bands[i]
		l.closeBlock(b)
		taken.Blocks, taken.checks = append(taken.Blocks, b.blocks...), append(taken.checks, b.checks...)
		taken.bandEnds[i], *b = len(taken.Blocks), band{}
	}
	taken.bytes, taken.replacedBytes, l.bytes, l.replacedBytes = l.bytes, l.replacedBytes, 0, 0
	return taken
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) {
	for _, block := range c.Blocks {
		m.changes.keepSpare(block)
	}
	*c = Changes{}
}
