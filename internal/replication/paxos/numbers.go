package paxos

import "bytes"

// Most commands use a number of their sender's, so that two copies conflict. A sender counts upwards,
// and the numbers of a batch lie together. So they are kept as bits, and 64 of them are hashed and found as one.

// blockID names 64 neighbouring numbers of one series. Two with the same id look like a conflict, as keys do.
type blockID uint64

// numberUse says that so many neighbouring commands each use a number, and that those are neighbours too.
type numberUse struct {
	// block is an index in the batch's blocks.
	block               uint32
	command, bit, count uint8
	mode                Mode
}

func (u numberUse) numbers() uint64 { return (1<<u.count - 1) << u.bit }

// fitsAWord reports that its numbers lie in one block, and its commands in one word of Bits.
func (u numberUse) fitsAWord() bool { return int(max(u.bit, u.command%64))+int(u.count) <= 64 }

// numberUses are those of one batch, in the order of its commands.
type numberUses struct {
	// blocks may list one several times.
	blocks []blockID
	uses   []numberUse
}

// UseNumber is Use for a key that is one of a numbered series. It conflicts with no key that is given to Use.
func (k *Keys) UseNumber(series []byte, number uint64, mode Mode) {
	if len(k.series) == 0 || !bytes.Equal(series, k.series) {
		k.series, k.seriesBlock = append(k.series[:0], series...), blockID(k.hash.Sum(series))<<32
	}
	n := &k.numbers
	u := numberUse{uint32(k.indexOf(k.seriesBlock + blockID(number/64))), uint8(len(k.spans)), uint8(number % 64), 1, mode}
	// To lengthen a use puts this number before the uses that lie between, so it must not be among theirs.
	fresh := k.usedNumbers[u.block]&u.numbers() == 0
	k.usedNumbers[u.block] |= u.numbers()
	if fresh && k.lastWrite < len(n.uses) && n.uses[k.lastWrite].leadsTo(u) {
		n.uses[k.lastWrite].count++
		return
	}
	if mode == Write {
		k.lastWrite = len(n.uses)
	}
	n.uses = append(n.uses, u)
}

func (u numberUse) leadsTo(next numberUse) bool {
	return next.command%64 != 0 && next == numberUse{u.block, u.command + u.count, u.bit + u.count, 1, u.mode}
}

func (k *Keys) indexOf(id blockID) int {
	const recent = 8
	blocks := k.numbers.blocks
	for at := len(blocks) - 1; at >= max(0, len(blocks)-recent); at-- {
		if blocks[at] == id {
			return at
		}
	}
	k.numbers.blocks, k.usedNumbers = append(blocks, id), append(k.usedNumbers, 0)
	return len(blocks)
}

// pendingNumbers is the part of a pendingSet that holds numbers.
type pendingNumbers struct {
	blocks  map[blockID]*block
	spare   []*block
	ofBatch []*block // scratch
}

// block has the numbers that are in use, by mode. It fits in one line of the cache.
type block struct {
	used [modes]uint64
	// again has those that are used more than once, which is rare, and further counts their further uses.
	again   [modes]uint64
	further *[modes]bitCounts
	// listings counts how often it is among the pending batches' blocks.
	listings int
}

func (b *block) add(mode Mode, numbers uint64) {
	if again := b.used[mode] & numbers; again != 0 {
		if b.further == nil {
			b.further = new([modes]bitCounts)
		}
		b.further[mode].add(again)
		b.again[mode] |= again
	}
	b.used[mode] |= numbers
}

func (b *block) remove(mode Mode, numbers uint64) {
	again := b.again[mode] & numbers
	if b.used[mode] &^= numbers &^ again; again != 0 {
		b.again[mode] = b.further[mode].subtract(again)
	}
}

// against returns the numbers whose use in a mode would conflict.
func (b *block) against(mode Mode) uint64 {
	switch mode {
	case Read:
		return b.used[Add] | b.used[Write]
	case Add:
		return b.used[Read] | b.used[Write]
	}
	return b.used[Read] | b.used[Add] | b.used[Write]
}

// admit adds a batch's numbers, and returns its commands that conflict over one.
func (p *pendingNumbers) admit(n numberUses) (collided Bits) {
	for _, id := range n.blocks {
		b := p.open(id)
		b.listings++
		p.ofBatch = append(p.ofBatch, b)
	}
	for _, u := range n.uses {
		b := p.ofBatch[u.block]
		collided[u.command/64] |= b.against(u.mode) & u.numbers() >> u.bit << (u.command % 64)
		b.add(u.mode, u.numbers())
	}
	p.ofBatch = emptied(p.ofBatch)
	return collided
}

func (p *pendingNumbers) open(id blockID) *block {
	b := p.blocks[id]
	if b != nil {
		return b
	}
	if last := len(p.spare) - 1; last >= 0 {
		b, p.spare = p.spare[last], p.spare[:last]
	} else {
		b = new(block)
	}
	if p.blocks == nil {
		p.blocks = map[blockID]*block{}
	}
	p.blocks[id] = b
	return b
}

// release removes numbers that were admitted.
func (p *pendingNumbers) release(n numberUses) {
	for _, id := range n.blocks {
		b := p.blocks[id]
		if b.listings--; b.listings == 0 {
			p.close(id, b)
		}
		p.ofBatch = append(p.ofBatch, b)
	}
	for _, u := range n.uses {
		p.ofBatch[u.block].remove(u.mode, u.numbers())
	}
	p.ofBatch = emptied(p.ofBatch)
}

// close keeps a block for reuse. A map never shrinks, so that goes once a burst has passed.
func (p *pendingNumbers) close(id blockID, b *block) {
	const mostSpare = 2048
	if delete(p.blocks, id); len(p.spare) < mostSpare {
		p.spare = append(p.spare, b)
	} else if len(p.blocks) == 0 {
		p.blocks = nil
	}
}

// bitCounts is 64 counts side by side. Element k has bit k of each.
type bitCounts []uint64

// add counts one more for each bit that is set.
func (c *bitCounts) add(carry uint64) {
	for k := 0; carry != 0; k++ {
		if k == len(*c) {
			*c = append(*c, 0)
		}
		(*c)[k], carry = (*c)[k]^carry, (*c)[k]&carry
	}
}

// subtract undoes an add, and returns the bits whose counts are still above zero.
func (c bitCounts) subtract(borrow uint64) (left uint64) {
	for k := range c {
		c[k], borrow = c[k]^borrow, borrow&^c[k]
		left |= c[k]
	}
	return left
}
