package table

// IndexBytesPerRecord is the most that a growing index spends on a record.
const IndexBytesPerRecord = 20

// Overheads of a record beyond its name and value, without the index.
const (
	SmallRecordOverheadBytes = headerBytes + fineStep - 1 // if both together are at most 570 bytes, and the value is under 64
	LargeRecordOverheadBytes = wideHeaderBytes + coarseStep - 1
)

// FixedBytes is the most memory that a table takes apart from its records: a
// segment for each chunk, a started page for each slab, the started loans, and what is
// warmed ahead. No record is as small as the first four classes, whose pages serve for loans and holes.
// On the heap it is zero, so that a simulator's tiny bounds have meaning.
func (c Config) FixedBytes() int64 {
	if !c.OffHeap {
		return 0
	}
	return int64(c.Chunks*segmentBytes) + c.mostStartedBytes() + warmAheadBytes
}

func (c Config) mostStartedBytes() int64 {
	return int64(c.zones()*zonedClasses+classes-zonedClasses+2) * offHeapPageBytes
}

// IndexBytes is the memory of the index beyond one segment for each chunk.
func (t *Table) IndexBytes() int64 {
	return max(t.index.segments.items-int64(len(t.index.chunks)), 0)*int64(segmentBytes) + t.index.spilled*spillBytes
}

// RecordBytes is the memory that a record of any size takes, with its part of the
// unused end of its page, and without the index. entryBytes is its name and value.
func RecordBytes(entryBytes int) int {
	perPage := (offHeapPageBytes - linkBytes) / classBytes(classOf(recordBytes(0, entryBytes)))
	return (offHeapPageBytes + perPage - 1) / perPage
}
