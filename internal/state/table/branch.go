package table

import "math/bits"

// Branches are tables that belong to another, their trunk, and have the same chunks and hashes. Off the heap they take their
// pages from the trunk and give them back, so whatever one of them has given up any other can use.
//
// Different branches may be used by different goroutines at once, while nobody uses the trunk.
type Branches struct {
	trunk *Table // in a branch too
	all   []*Table
	// spareBytes is what the trunk's FixedBytes allow for started pages, less what the branches take in any case.
	spareBytes int64
}

// Add gives an empty trunk so many, and returns them. They last until it is closed. Their user keeps so many bytes beside each.
func (b *Branches) Add(config Config, count int, besideBytes int64) []*Table {
	b.spareBytes = config.mostStartedBytes() - StartedLoans*offHeapPageBytes - int64(count)*(config.branchFieldsBytes()+besideBytes)
	config.mostZones = max(config.zones()>>(2+bits.Len(uint(count-1))), 1) // each has a part of the records
	for range count {
		t := newTable(config, branchOf(&b.trunk.arena))
		t.hashKeys, t.Filler.turns = b.trunk.hashKeys, b.trunk.Filler.turns
		t.Branches.trunk = b.trunk
		b.all = append(b.all, t)
	}
	return b.all
}

// A branch has no FixedBytes of its own. Those of the trunk allow a started page for every slab, of which few are ever
// started, and branches use the rest.

// branchFieldsBytes is a branch's own fields and directories.
func (c Config) branchFieldsBytes() int64 { return int64(c.Chunks)*64 + 64<<10 }

// BranchesThatFit says how many leave ExcessBytes at zero, unless records are of very many sizes. Each has so many bytes besides.
func (c Config) BranchesThatFit(besideBytes int64) int {
	const usualSlabs = 48
	return int(c.mostStartedBytes() / (c.branchFieldsBytes() + int64(c.Chunks)*segmentStride + usualSlabs*offHeapPageBytes + besideBytes))
}

// ExcessBytes is what they take beyond their records, their IndexBytes, and all that the trunk has to spare.
func (b *Branches) ExcessBytes() int64 {
	if b.trunk.warmer == nil {
		return 0
	}
	bytes := b.trunk.startedSlabs*offHeapPageBytes + b.trunk.holes.fixedBytes
	for _, t := range b.all {
		firstSegments := min(t.index.segments.items, int64(len(t.index.chunks))) * segmentStride
		paid := max(t.Records()*IndexBytesPerRecord-t.IndexBytes(), 0)
		bytes += t.startedSlabs*offHeapPageBytes + t.holes.fixedBytes + max(firstSegments-paid, 0)
	}
	return max(bytes-b.spareBytes, 0)
}

// HashAlike is false if one has a damaged copy of a space's key.
func (b *Branches) HashAlike(space Space) bool {
	for _, t := range b.all {
		if t.hashKeys[space] != b.trunk.hashKeys[space] {
			return false
		}
	}
	return true
}

// AddWeight counts a change to a branch's records in the trunk's chunk, which they crowd too. Only Fill does that by itself.
func (b *Branches) AddWeight(chunk int, weight int64) { b.trunk.crowding.add(chunk, weight) }

// Fetch is FetchEach for keys that have also been dealt out, in a list for each branch. All their waits overlap.
func (b *Branches) Fetch(keys []*Key, dealt [][]*Key) {
	b.trunk.hashNames(keys)
	for i, t := range b.all {
		t.fetcher.entries(dealt[i])
	}
	for i, t := range b.all {
		t.fetcher.rows(dealt[i])
	}
	for i, t := range b.all {
		t.fetcher.records(dealt[i])
	}
	for more := true; more; {
		more = false
		for _, t := range b.all {
			more = t.fetcher.followStrays() || more
		}
	}
}

// Scan is the Walker's for the records of them all, as if they lay in one table. It takes the same cursors.
func (b *Branches) Scan(cursor uint64, visit func(space Space, name, value []byte) (enough bool)) (next uint64) {
	return scan(b.all, cursor, visit)
}
