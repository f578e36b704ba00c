package table

import "math/bits"

// Branches are tables that belong to another, their trunk, and have the same chunks and hashes. Off the heap they take their
// pages from the trunk and give them back, so whatever one of them has given up any other can use.
//
// Different branches may be used by different goroutines at once, while nobody uses the trunk.
type Branches struct {
	trunk *Table // in a branch too
	all   []*Table
}

// Add gives an empty trunk so many, and returns them. They last until it is closed.
func (b *Branches) Add(config Config, count int) []*Table {
	config = config.ofBranches(count)
	for range count {
		t := newTable(config, branchOf(&b.trunk.arena))
		t.hashKeys, t.Filler.turns = b.trunk.hashKeys, b.trunk.Filler.turns
		t.Branches.trunk = b.trunk
		b.all = append(b.all, t)
	}
	return b.all
}

// ofBranches is for each of so many, which has a part of the records.
func (c Config) ofBranches(count int) Config {
	c.mostZones = max(c.zones()>>(2+bits.Len(uint(count-1))), 1)
	return c
}

// BranchBytes is the most that each of so many branches takes apart from its records, and beside the trunk's FixedBytes.
// No record's name and value may together be more than mostEntryBytes.
func (c Config) BranchBytes(count, mostEntryBytes int) int64 {
	zones := c.ofBranches(count).zones()
	// As in FixedBytes, the pages of the first four classes serve for holes, and here for the started page of segments.
	slabs := zones*zonedClasses + max(classOf(wideHeaderBytes+mostEntryBytes)+1-zonedClasses, 0)
	fields := c.Chunks*64 + 64<<10
	return int64(slabs*offHeapPageBytes + c.Chunks*segmentStride + fields)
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
