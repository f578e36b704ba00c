package paxos

// pendingSet holds the commands that an acceptor has voted on, clean or not, until
// their batch is settled. It counts the uses of each key, in an open-addressed
// table that normally fits in the processor's cache.
type pendingSet struct {
	cells    []cell
	used     int
	numbers  pendingNumbers
	barriers int
	// mostKeys is the most that it had to hold in the last few batches, which number batches.
	mostKeys, batches int
	fetched           uint32 // means nothing; see fetch
}

// cell is free when all its counts are zero.
type cell struct {
	key  uint32
	uses [3]uint32 // by mode
}

func (c *cell) free() bool { return c.uses[0]|c.uses[1]|c.uses[2] == 0 }

func (c *cell) conflicts(mode Mode) bool {
	others := c.uses[Read] + c.uses[Add] + c.uses[Write]
	if mode != Write {
		others -= c.uses[mode] // reads commute with reads, and adds with adds
	}
	return others > 0
}

// admit adds a batch, and returns its commands that conflict with nothing that
// was in the pending set before them. A barrier is never clean, and nor is any command
// while a barrier is in the pending set.
func (p *pendingSet) admit(b *Batch) (clean Bits) {
	if b.barrier() {
		p.barriers++
		return Bits{}
	}
	p.fit(p.used + len(b.uses))
	p.fetch(b.uses)
	command, collided := 0, false
	for _, u := range b.uses {
		// A command that uses one key twice collides with itself. That is
		// rare, and safe.
		c := &p.cells[p.find(u.key())]
		if c.free() {
			c.key = u.key()
			p.used++
		} else if c.conflicts(u.mode()) {
			collided = true
		}
		c.uses[u.mode()]++
		if u.last() {
			if !collided {
				clean.set(command)
			}
			command, collided = command+1, false
		}
	}
	if clean = clean.without(p.numbers.admit(b.numbers)); p.barriers > 0 {
		return Bits{}
	}
	return clean
}

// release removes a batch that was admitted.
func (p *pendingSet) release(b *Batch) {
	if b.barrier() {
		p.barriers--
	}
	p.numbers.release(b.numbers)
	p.fetch(b.uses)
	for _, u := range b.uses {
		i := p.find(u.key())
		c := &p.cells[i]
		if c.uses[u.mode()]--; c.free() {
			p.used--
			p.closeGap(i)
		}
	}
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
func (p *pendingSet) find(key uint32) uint32 {
	mask := uint32(len(p.cells) - 1)
	i := key & mask
	for p.cells[i].key != key && !p.cells[i].free() {
		i = (i + 1) & mask
	}
	return i
}

// closeGap moves later cells back over a freed one, so that no search stops early.
func (p *pendingSet) closeGap(gap uint32) {
	mask := uint32(len(p.cells) - 1)
	for i := (gap + 1) & mask; !p.cells[i].free(); i = (i + 1) & mask {
		if (i-p.cells[i].key)&mask >= (i-gap)&mask {
			p.cells[gap], p.cells[i] = p.cells[i], cell{}
			gap = i
		}
	}
}

// fit keeps the table at most a quarter full, and gives back what a burst took. A busy
// pending set fills and empties all the time, so it shrinks only by what a long stretch has needed.
func (p *pendingSet) fit(keys int) {
	const stretchBatches = 1024
	size := max(len(p.cells), 16)
	for size < 4*keys {
		size *= 2
	}
	p.mostKeys = max(p.mostKeys, keys)
	if p.batches++; p.batches == stretchBatches {
		for size > max(16*p.mostKeys, 16) {
			size /= 2
		}
		p.mostKeys, p.batches = 0, 0
	}
	if size == len(p.cells) {
		return
	}
	old := p.cells
	p.cells = make([]cell, size)
	for _, c := range old {
		if !c.free() {
			p.cells[p.find(c.key)] = c
		}
	}
}
