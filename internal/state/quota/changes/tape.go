package changes

import (
	"hash/crc32"
	"slices"
	"sync"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
)

// tape is some full blocks of changes, and one that is open.
type tape struct {
	CheckedBlocks
	closedBytes int64
	Open        []byte
	// openCheck is that of its first sealedBytes, and the processor has been asked for its first fetchedBytes.
	openCheck                 uint32
	sealedBytes, fetchedBytes int
}

// Seal extends the checks over the latest changes.
func (t *tape) Seal() {
	t.openCheck, t.sealedBytes = crc32.Update(t.openCheck, Castagnoli, t.Open[t.sealedBytes:]), len(t.Open)
}

// makeRoom readies open for a change of at most that size.
func (t *tape) makeRoom(bytes int, pool *blockPool) {
	if len(t.Open)+bytes+aheadBytes > t.fetchedBytes {
		t.advance(bytes, pool)
	}
}

// aheadBytes of a block are asked for before they are needed. Another core read it last, long ago.
const aheadBytes = 256

func (t *tape) advance(bytes int, pool *blockPool) {
	if len(t.Open)+bytes > min(cap(t.Open), MaxOffset) {
		t.closeBlock(pool)
		t.Open = pool.take(bytes)
	}
	from := t.fetchedBytes
	t.fetchedBytes = min(max(from, len(t.Open))+2*aheadBytes, cap(t.Open), MaxOffset)
	prefetch.Slice(t.Open[from:t.fetchedBytes])
}

// closeBlock swaps a block that is far from full for one of the right size. Changes
// are counted by their length, and those of half a block would take twice that.
func (t *tape) closeBlock(pool *blockPool) {
	t.Seal()
	block := t.Open
	if cap(block)-len(block) > pool.BlockBytes/16 {
		block = append(pool.allocate(len(block)), block...)
		pool.keepSpare(t.Open)
	}
	if len(block) > 0 {
		t.Blocks, t.checks, t.closedBytes = append(t.Blocks, block), append(t.checks, t.openCheck), t.closedBytes+int64(len(block))
	}
	t.Open, t.openCheck, t.sealedBytes, t.fetchedBytes = nil, 0, 0, 0
}

// blockPool keeps blocks of the ordinary size for use again.
type blockPool struct {
	BlockBytes int
	mu         sync.Mutex
	Spare      [][]byte
}

// take returns an empty block of at least that size.
func (p *blockPool) take(bytes int) (block []byte) {
	if bytes <= p.BlockBytes {
		block = p.takeSpare()
	}
	if block == nil {
		return p.allocate(max(bytes, p.BlockBytes))
	}
	return block
}

// takeSpare returns nil if there is none.
func (p *blockPool) takeSpare() (block []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.Spare) - 1; last >= 0 {
		block, p.Spare = p.Spare[last], p.Spare[:last]
	}
	return block
}

// allocate gives up as many spare blocks as it takes new memory, so that blocks of
// odd sizes never come on top of all that ordinary ones have once taken.
func (p *blockPool) allocate(bytes int) []byte {
	p.mu.Lock()
	kept := max(len(p.Spare)-(bytes+p.BlockBytes-1)/p.BlockBytes, 0)
	p.Spare = slices.Delete(p.Spare, kept, len(p.Spare))
	p.mu.Unlock()
	return make([]byte, 0, bytes)
}

func (p *blockPool) keepSpare(block []byte) {
	if cap(block) == p.BlockBytes {
		p.mu.Lock()
		p.Spare = append(p.Spare, block[:0])
		p.mu.Unlock()
	}
}
