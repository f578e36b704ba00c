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
	// copied are not in the blocks yet.
	copied copiedOutcomes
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
	// sessions have changed, and are listed later, all at once. By then most of
	// their new outcomes are acknowledged, and need not be saved.
	sessions []*session
	// sessionBytes is the most that listing them can take.
	sessionBytes int64
}

// What is left for a cut takes under a millisecond.
const mostUnlistedSessions, mostUnlistedBytes = 1024, 2 << 20

func newChangeLog(config Config) (l changeLog) {
	if l.blockBytes = 256; config.OffHeap {
		l.blockBytes = MaxChangeOffset
	}
	return l
}

// begin starts a change whose entry takes at most the given size. The caller
// appends that to the result, and stores it in open.
func (l *changeLog) begin(chunk, entryBytes int) []byte {
	return l.tape.begin(chunk, entryBytes, &l.blockPool)
}

// ChangedBytes is at least the size of what TakeChanges would return.
func (m *Machine) ChangedBytes() int64 {
	l := &m.changes
	return l.closedBytes + int64(len(l.open)) + l.sessionBytes
}

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies only the last few changes to sessions, and the last block.
func (m *Machine) TakeChanges() *Changes {
	l, counted, copied := &m.changes, m.ChangedBytes(), copiedOutcomes{hashKey: m.hashKeys.outcomes}
	m.listSessions(func(s *session, p *page, floor uint64) { m.copyOutcomes(&copied, s, p, floor) })
	copied.mostBytes = min(copied.mostBytes, counted-m.ChangedBytes())
	if m.feed != nil {
		m.feed.SaveLoose(m.changedEvents)
	}
	l.closeBlock(&l.blockPool)
	taken := &Changes{l.CheckedBlocks, l.closedBytes + copied.mostBytes, l.blockBytes, copied}
	l.tape = tape{}
	return taken
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) {
	for _, block := range c.Blocks {
		m.changes.keepSpare(block)
	}
	*c = Changes{}
}
