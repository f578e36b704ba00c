package quota

import (
	"hash/crc32"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// tape is some full blocks of changes, and one that is open.
type tape struct {
	CheckedBlocks
	closedBytes int64
	open        []byte
	// openCheck is that of its first sealedBytes, and the processor has been asked for its first fetchedBytes.
	openCheck                 uint32
	sealedBytes, fetchedBytes int
}

// seal extends the checks over the latest changes.
func (t *tape) seal() {
	t.openCheck, t.sealedBytes = crc32.Update(t.openCheck, castagnoli, t.open[t.sealedBytes:]), len(t.open)
}

func (t *tape) begin(chunk, entryBytes int, pool *blockPool) []byte {
	t.makeRoom(chunkBytes+entryBytes, pool)
	return le.AppendUint16(t.open, uint16(chunk))
}

// makeRoom readies open for a change of at most that size.
func (t *tape) makeRoom(bytes int, pool *blockPool) {
	if len(t.open)+bytes+aheadBytes > t.fetchedBytes {
		t.advance(bytes, pool)
	}
}

// aheadBytes of a block are asked for before they are needed. Another core read it last, long ago.
const aheadBytes = 256

func (t *tape) advance(bytes int, pool *blockPool) {
	if len(t.open)+bytes > min(cap(t.open), MaxChangeOffset) {
		t.closeBlock(pool)
		t.open = pool.take(bytes)
	}
	from := t.fetchedBytes
	t.fetchedBytes = min(max(from, len(t.open))+2*aheadBytes, cap(t.open), MaxChangeOffset)
	prefetch.Slice(t.open[from:t.fetchedBytes])
}

// closeBlock swaps a block that is far from full for one of the right size. Changes
// are counted by their length, and those of half a block would take twice that.
func (t *tape) closeBlock(pool *blockPool) {
	t.seal()
	block := t.open
	if cap(block)-len(block) > pool.blockBytes/16 {
		block = append(pool.allocate(len(block)), block...)
		pool.keepSpare(t.open)
	}
	if len(block) > 0 {
		t.Blocks, t.checks, t.closedBytes = append(t.Blocks, block), append(t.checks, t.openCheck), t.closedBytes+int64(len(block))
	}
	t.open, t.openCheck, t.sealedBytes, t.fetchedBytes = nil, 0, 0, 0
}

// blockPool keeps blocks of the ordinary size for use again.
type blockPool struct {
	blockBytes int
	spare      [][]byte
}

// take returns an empty block of at least that size.
func (p *blockPool) take(bytes int) (block []byte) {
	last := len(p.spare) - 1
	if last < 0 || bytes > p.blockBytes {
		return p.allocate(max(bytes, p.blockBytes))
	}
	block, p.spare = p.spare[last], p.spare[:last]
	return block
}

// allocate gives up as many spare blocks as it takes new memory, so that blocks of
// odd sizes never come on top of all that ordinary ones have once taken.
func (p *blockPool) allocate(bytes int) []byte {
	kept := max(len(p.spare)-(bytes+p.blockBytes-1)/p.blockBytes, 0)
	p.spare = slices.Delete(p.spare, kept, len(p.spare))
	return make([]byte, 0, bytes)
}

func (p *blockPool) keepSpare(block []byte) {
	if cap(block) == p.blockBytes {
		p.spare = append(p.spare, block[:0])
	}
}
