package paxos

import "math"

// pendingSet holds the commands that an acceptor has voted on, clean or not, until
// their batch is settled. It counts the uses of each key, in an open-addressed
// table that normally fits in the processor's cache.
type pendingSet struct {
	cells    []cell
	used     int
	numbers  pendingNumbers
	barriers int
	// byHash counts the batches by their description's hashName. There is more than one only while the format changes, or a replica catches up.
	byHash map[uint64]int
	// unlisted are the batches for whose keys there was no room, as in a bulk load. They count as barriers.
	unlisted map[*Batch]bool
	// next will replace the cells. So many of its own are ready.
	next    []cell
	readied int
	// mostKeys is the most that it had to hold in the last few batches, which number batches.
	mostKeys, batches int
	fetched           uint32 // means nothing; see fetch
}

// maxPendingKeys bounds the table at 8 MiB. It is a tenth of a second of the heaviest traffic.
const maxPendingKeys = 1 << 18

// cell is all zeros while it is free.
type cell struct {
	key  uint32
	uses [modes]uint32
}

func (c *cell) allUses() uint32 { return c.uses[Read] + c.uses[Add] + c.uses[Write] }

// commutes is a mask for the uses in a mode that commute with another in it.
var commutes = [useModeMask + 1]uint32{Read: math.MaxUint32, Add: math.MaxUint32}

// isZero returns one or zero. Which keys are pending is a matter of chance, so a branch on that would often be guessed wrong.
func isZero(n uint32) uint32 { return uint32((uint64(n) - 1) >> 63) }

// admit adds a batch, and returns its commands that conflict with nothing that
// was in the pending set before them. A barrier is never clean, and nor is any command
// while a barrier is in the pending set, or a batch whose hashes cannot be compared with its own.
func (p *pendingSet) admit(b *Batch) (clean Bits) {
	if p.byHash == nil {
		p.byHash, p.unlisted = map[uint64]int{}, map[*Batch]bool{}
	}
	if b.barrier() {
		p.barriers++
		return Bits{}
	}
	if p.used+len(b.uses) > maxPendingKeys {
		p.unlisted[b] = true
		return Bits{}
	}
	p.byHash[b.hashName]++
	clean = p.admitKeys(b.uses).without(p.numbers.admit(b.numbers))
	if p.barriers > 0 || len(p.unlisted) > 0 || len(p.byHash) > 1 {
		return Bits{}
	}
	return clean
}

// admitKeys lets a command that uses one key twice collide with itself. That is rare, and safe.
func (p *pendingSet) admitKeys(uses []use) (clean Bits) {
	p.fit(len(uses))
	p.fetch(uses)
	var command uint8
	var rivals, added uint32
	cells := p.cells
	for _, u := range uses {
		c, mode, last := &cells[find(cells, u.key())], u.mode(), uint32(u.last())
		rivals |= c.allUses() - c.uses[mode]&commutes[mode]
		added += isZero(c.key)
		c.key = u.key()
		c.uses[mode]++
		clean[command/64] |= uint64(isZero(rivals)&last) << (command % 64)
		command, rivals = command+uint8(last), rivals&(last-1)
	}
	p.used += int(added)
	return clean
}

// release removes a batch that was admitted.
func (p *pendingSet) release(b *Batch) {
	if b.barrier() {
		p.barriers--
		return
	}
	if p.unlisted[b] {
		delete(p.unlisted, b)
		return
	}
	if p.byHash[b.hashName]--; p.byHash[b.hashName] == 0 {
		delete(p.byHash, b.hashName)
	}
	p.numbers.release(b.numbers)
	p.releaseKeys(b.uses)
}

func (p *pendingSet) releaseKeys(uses []use) {
	p.fetch(uses)
	cells, mask, removed := p.cells, uint32(len(p.cells)-1), uint32(0)
	for _, u := range uses {
		i := find(cells, u.key())
		c := &cells[i]
		freed := isZero(c.allUses() - 1)
		c.uses[u.mode()]--
		c.key &= freed - 1
		if removed += freed; cells[(i+1)&mask].key&-freed != 0 {
			p.closeGap(i)
		}
	}
	p.used -= int(removed)
}

// fetch brings the uses' cells back into the cache, which applying commands
// has filled with other things. No branch here depends on a cell, so the misses
// overlap. The sum is stored only so that the compiler keeps the reads.
func (p *pendingSet) fetch(uses []use) {
	mask, sum := uint32(len(p.cells)-1), uint32(0)
	for _, u := range uses {
		sum += p.cells[u.key()&mask].key
	}
	p.fetched = sum
}

// find returns the key's cell, or the free one where it belongs.
func find(cells []cell, key uint32) uint32 {
	mask := uint32(len(cells) - 1)
	i := key & mask
	for uint64(cells[i].key^key)*uint64(cells[i].key) != 0 {
		i = (i + 1) & mask
	}
	return i
}

// closeGap moves later cells back over a freed one, so that no search stops early.
func (p *pendingSet) closeGap(gap uint32) {
	mask := uint32(len(p.cells) - 1)
	for i := (gap + 1) & mask; p.cells[i].key != 0; i = (i + 1) & mask {
		if (i-p.cells[i].key)&mask >= (i-gap)&mask {
			p.cells[gap], p.cells[i] = p.cells[i], cell{}
			gap = i
		}
	}
}

// fit makes room for so many more keys. It keeps the table about a quarter full at most, and never over half.
//
// The first write to each page of new memory can take tens of microseconds. So the next
// table is made ready a part at a time, and a batch waits only in proportion to its size.
func (p *pendingSet) fit(more int) {
	const pageCells, cellsPerKey = 256, 16
	keys := p.used + more
	if size := p.sizeFor(keys); len(p.next) < cellsFor(keys) {
		p.next, p.readied = nil, 0
		if size != len(p.cells) {
			p.next = make([]cell, size)
		}
	}
	for end := min(len(p.next), p.readied+cellsPerKey*more); p.readied < end; p.readied += pageCells {
		p.next[p.readied] = cell{}
	}
	if p.next == nil || p.readied < len(p.next) && 2*keys <= len(p.cells) {
		return
	}
	for _, c := range p.cells {
		if c.key != 0 {
			p.next[find(p.next, c.key)] = c
		}
	}
	p.cells, p.next = p.next, nil
}

func cellsFor(keys int) int { return min(max(4*keys, 16), 2*maxPendingKeys) }

// sizeFor gives back what a burst took. A busy pending set fills and empties
// all the time, so it shrinks only by what a long stretch has needed.
func (p *pendingSet) sizeFor(keys int) int {
	const stretchBatches = 1024
	size := max(len(p.cells), 16)
	for size < cellsFor(keys) {
		size *= 2
	}
	p.mostKeys = max(p.mostKeys, keys)
	if p.batches++; p.batches == stretchBatches {
		for size > max(16*p.mostKeys, 16) {
			size /= 2
		}
		p.mostKeys, p.batches = 0, 0
	}
	return size
}
