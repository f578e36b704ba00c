package quota

import "hash/crc32"

// Changes lists the new entry of everything that commands changed over a stretch
// of history, oldest first. Between two barriers, the last entry of each name is
// the same on every replica, in whatever order it applied the commands.
//
// Each is a chunk's number in two bytes, then the entry. None straddles two blocks.
type Changes struct {
	CheckedBlocks
	bytes      int64
	blockBytes int
	// copied are not in the blocks yet, and take at most copiedBytes. It is nil if there are none.
	copied      deferred
	copiedBytes int64
}

// CheckedBlocks hold changes that may wait in memory for many minutes.
type CheckedBlocks struct {
	Blocks [][]byte
	checks []uint32
}

// Intact reports whether a block is as it was written.
func (c *CheckedBlocks) Intact(block int) bool {
	return crc32.Checksum(c.Blocks[block], castagnoli) == c.checks[block]
}

// MaxChangeOffset exceeds the offset of every change in its block.
const MaxChangeOffset = 1 << 14

// CutChange splits off the first change of a block.
func CutChange(block []byte) (chunk int, name, value, rest []byte) {
	name, value, rest = CutEntry(block[2:])
	return int(le.Uint16(block)), name, value, rest
}

// Bytes is the size of the changes, or a little more.
func (c *Changes) Bytes() int64 { return c.bytes }

// changeLog gathers Changes. All that a command pays for checkpoints is to
// append to it, while the new value is still in the cache.
type changeLog struct {
	tape
	blockPool
}

// newChangeLog returns an empty one. Its blocks are tiny unless it is large.
func newChangeLog(large bool) (l changeLog) {
	if l.blockBytes = 256; large {
		l.blockBytes = MaxChangeOffset
	}
	return l
}

// begin starts a change whose entry takes at most the given size. The caller
// appends that to the result, and stores it in open.
func (l *changeLog) begin(chunk, entryBytes int) []byte {
	return l.tape.begin(chunk, entryBytes, &l.blockPool)
}

// bytes is the size of what take would return.
func (l *changeLog) bytes() int64 { return l.closedBytes + int64(len(l.open)) }

// take empties the log, and copies only its last block.
func (l *changeLog) take(copied deferred, copiedBytes int64) *Changes {
	l.closeBlock(&l.blockPool)
	taken := &Changes{l.CheckedBlocks, l.closedBytes + copiedBytes, l.blockBytes, copied, copiedBytes}
	l.tape = tape{}
	return taken
}

// recycle takes back the memory of changes that have been saved.
func (l *changeLog) recycle(c *Changes) {
	for _, block := range c.Blocks {
		l.keepSpare(block)
	}
	*c = Changes{}
}

// deferred is changes that a cut has only copied. Whoever reads the Changes makes entries of them.
type deferred interface {
	// listIn fails if the copies have been damaged.
	listIn(l *changeLog, savedChunks int) (intact bool)
}

// listCopied adds the deferred changes to the blocks, and returns by how much Bytes has overrated them.
func (c *Changes) listCopied(savedChunks int) (spareBytes int64, intact bool) {
	l := changeLog{blockPool: blockPool{blockBytes: c.blockBytes}}
	if c.copied != nil && !c.copied.listIn(&l, savedChunks) {
		return 0, false
	}
	l.closeBlock(&l.blockPool)
	c.Blocks, c.checks = append(c.Blocks, l.Blocks...), append(c.checks, l.checks...)
	spareBytes, c.copied, c.copiedBytes = c.copiedBytes-l.closedBytes, nil, 0
	return spareBytes, true
}

// ChangedBytes is at least the size of what TakeChanges would return.
func (m *Machine) ChangedBytes() int64 { return m.changes.bytes() + m.sessions.unlistedBytes }

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies only the last few changes to sessions, and the last block.
func (m *Machine) TakeChanges() *Changes {
	copied, copiedBytes := m.sessions.cut(m.hashKeys.outcomes)
	if m.feed != nil {
		m.feed.SaveLoose(m.changedEvents)
	}
	return m.changes.take(copied, copiedBytes)
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) { m.changes.recycle(c) }
