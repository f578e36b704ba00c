package changes

import (
	"bytes"
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/base/prefetch"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Bands are Changes that have been dealt out by chunk, each chunk's newest first. A band is for a run of
// chunks, and is small enough to stay in the reader's cache while it goes through those.
//
// Most changes that a later one replaces are left out. Those of busy keys are often half of all.
type Bands struct {
	// CheckedBlocks has one band after another, once all is dealt.
	CheckedBlocks
	ends []int

	from    *Changes
	chunks  int
	undealt int // so many of its first blocks
	lent    int // so many came from the machine, before those of the copied outcomes
	pool    blockPool
	Tapes   []tape
	shift   int // from a chunk to its band
	// met finds some of the changes that have been dealt, by their hashes.
	met    []metChange
	inHand []changeInBlock
	burst  prefetch.Burst
}

// metChange has a hash that includes its chunk. Its place is one more than a block of that chunk's tape, and then an offset.
type metChange struct{ hash, place uint32 }

type changeInBlock struct{ start, end, hash uint32 }

// Bands takes the changes over, with their memory, until Release.
func (c *Changes) Bands(chunks int) *Bands {
	// Each band has a block that is not full, and those should add little.
	const mostBands, leastBandBlocks, mostMet, bytesForMet = 64, 16, 1 << 14, 128
	shift := bits.Len(uint(chunks-1) / uint(min(max(len(c.Blocks)/leastBandBlocks, 1), mostBands)))
	return &Bands{
		from: c, chunks: chunks, undealt: len(c.Blocks), lent: len(c.Blocks), pool: blockPool{BlockBytes: c.blockBytes}, shift: shift,
		Tapes: make([]tape, (chunks-1)>>shift+1), met: make([]metChange, min(1<<bits.Len(uint(c.bytes/bytesForMet)), mostMet)),
	}
}

// Dealt reports that Deal has no more to do.
func (b *Bands) Dealt() bool { return b.Tapes == nil }

// Deal goes through about so many bytes of the changes. It says how many, and how many of those it has left out.
func (b *Bands) Deal(aboutBytes int64) (readBytes, replacedBytes int64, intact bool) {
	if b.from.Copied != nil {
		spareBytes, intact := b.from.ListCopied(b.chunks)
		if !intact {
			return 0, 0, false
		}
		b.undealt, readBytes, replacedBytes = len(b.from.Blocks), spareBytes, spareBytes
	}
	for ; b.undealt > 0 && readBytes < aboutBytes; b.undealt-- {
		if !b.from.Intact(b.undealt - 1) {
			return readBytes, replacedBytes, false
		}
		block := b.from.Blocks[b.undealt-1]
		next := b.from.Blocks[max(b.undealt-2, 0)]
		readBytes, replacedBytes = readBytes+int64(len(block)), replacedBytes+b.dealBlock(block, next)
		b.from.Blocks[b.undealt-1] = nil
		b.pool.keepSpare(block)
	}
	for i := range b.Tapes {
		b.Tapes[i].Seal()
	}
	if b.undealt == 0 {
		b.joinTapes()
	}
	return readBytes, replacedBytes, true
}

// list notes a block's changes. Meanwhile it asks for the next block, which another core wrote long ago.
func (b *Bands) list(block, next []byte) []changeInBlock {
	b.inHand = b.inHand[:0]
	for at, fetched := 0, 0; at < len(block); {
		const fetchBytes = 512
		if at >= fetched && fetched < len(next) {
			prefetch.Slice(next[fetched:min(fetched+fetchBytes, len(next))])
			fetched += fetchBytes
		}
		chunk, name, _, rest := Cut(block[at:])
		b.inHand = append(b.inHand, changeInBlock{uint32(at), uint32(len(block) - len(rest)), uint32(chunk)<<16 | table.CheckOfBytes(name)>>16})
		at = len(block) - len(rest)
	}
	return b.inHand
}

// fetchMet asks for the later changes that these will be compared with.
func (b *Bands) fetchMet(inHand []changeInBlock) {
	for _, c := range inHand {
		if met := b.met[int(c.hash)&(len(b.met)-1)]; met.hash == c.hash && met.place != 0 {
			later := b.Tapes[c.hash>>16>>b.shift].from(met.place - 1)
			b.burst.AddBytes(later[:min(len(later), int(c.end-c.start))])
		}
	}
	b.burst.Fetch()
}

func (b *Bands) dealBlock(block, next []byte) (replacedBytes int64) {
	inHand := b.list(block, next)
	b.fetchMet(inHand)
	for i := len(inHand) - 1; i >= 0; i-- {
		c := &inHand[i]
		change, t, met := block[c.start:c.end], &b.Tapes[c.hash>>16>>b.shift], &b.met[int(c.hash)&(len(b.met)-1)]
		if met.hash == c.hash && met.place != 0 && haveOneName(change, t.from(met.place-1)) {
			replacedBytes += int64(len(change))
			continue
		}
		t.makeRoom(len(change), &b.pool)
		met.hash, met.place = c.hash, uint32(1+len(t.Blocks)*MaxOffset+len(t.Open))
		t.Open = append(t.Open, change...)
	}
	return replacedBytes
}

func (t *tape) from(place uint32) []byte {
	if block := int(place / MaxOffset); block < len(t.Blocks) {
		return t.Blocks[block][place%MaxOffset:]
	}
	return t.Open[place%MaxOffset:]
}

func haveOneName(a, b []byte) bool {
	_, nameOfA, _, _ := Cut(a)
	_, nameOfB, _, _ := Cut(b)
	return bytes.Equal(nameOfA, nameOfB)
}

func (b *Bands) joinTapes() {
	for i := range b.Tapes {
		t := &b.Tapes[i]
		b.Blocks, b.checks = append(append(b.Blocks, t.Blocks...), t.Open), append(append(b.checks, t.checks...), t.openCheck)
		b.ends = append(b.ends, len(b.Blocks))
	}
	b.Tapes, b.met = nil, nil
}

// BlocksThrough returns how many of the blocks hold all changes to a chunk and to those before it.
func (b *Bands) BlocksThrough(chunk int) int { return b.ends[chunk>>b.shift] }

// Release gives the Changes as many blocks back as the machine gave them, or fewer. They are then fit only for Recycle.
func (b *Bands) Release() {
	blocks := append(b.pool.Spare, b.Blocks...)
	b.from.Blocks = blocks[:min(len(blocks), b.lent)]
	*b = Bands{}
}
