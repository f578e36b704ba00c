package quota

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Changes lists the new entry of everything that commands changed over a stretch
// of history, and each chunk's oldest first. Between two barriers, the last entry of each name is
// the same on every replica, in whatever order it applied the commands.
//
// Each is a chunk's number in two bytes, then the entry. None straddles two blocks.
type Changes struct {
	// Blocks are in bands, each for a run of chunks. A band is small enough to stay
	// in the reader's cache while it goes through those chunks.
	Blocks    [][]byte
	checks    []uint32
	bandEnds  [bands]int
	bandShift int
	bytes     int64
}

const bands = 64

// BlocksThrough returns how many of the blocks hold all changes to a chunk and to those before it.
func (c *Changes) BlocksThrough(chunk int) int { return c.bandEnds[chunk>>c.bandShift] }

// Intact reports whether a block is as it was written. It may have waited in memory for many minutes.
func (c *Changes) Intact(block int) bool {
	return crc32.Checksum(c.Blocks[block], castagnoli) == c.checks[block]
}

// MaxChangeOffset exceeds the offset of every change in its block.
const MaxChangeOffset = 1 << 14

// CutChange splits off the first change of a block.
func CutChange(block []byte) (chunk int, name, value, rest []byte) {
	name, value, rest = CutEntry(block[2:])
	return int(le.Uint16(block)), name, value, rest
}

// Bytes is the size of the changes.
func (c *Changes) Bytes() int64 { return c.bytes }

// changeLog gathers Changes. All that a command pays for checkpoints is to
// append to it, while the new value is still in the cache.
type changeLog struct {
	// Each band has full blocks, and one that is filling. For the band of the last
	// change, that is open.
	blocks          [bands][][]byte
	filling         [bands][]byte
	band, bandShift int
	open            []byte
	bytes           int64 // in all blocks but open
	// checks are those of the full blocks, and seals of those that are filling.
	// unsealed has a bit for each band that may have grown beyond its seal.
	checks   [bands][]uint32
	seals    [bands]seal
	unsealed uint64
	// sessions have changed, and are listed later, all at once. By then most of
	// their new outcomes are acknowledged, and need not be saved.
	sessions []*session
	// sessionBytes is the most that listing them can take.
	sessionBytes int64
	blockBytes   int
	spare        [][]byte
}

// seal is the check of a block's first so many bytes.
type seal struct {
	bytes int
	check uint32
}

func (s *seal) extend(block []byte) {
	*s = seal{len(block), crc32.Update(s.check, castagnoli, block[s.bytes:])}
}

// seal extends the checks over the latest changes.
func (l *changeLog) seal() {
	for l.filling[l.band] = l.open; l.unsealed != 0; l.unsealed &= l.unsealed - 1 {
		band := bits.TrailingZeros64(l.unsealed)
		l.seals[band].extend(l.filling[band])
	}
}

// What is left for a barrier to list takes about a millisecond, at most.
const mostUnlistedSessions, mostUnlistedBytes = 1024, 2 << 20

func newChangeLog(config Config) changeLog {
	l := changeLog{blockBytes: 256, bandShift: bits.Len(uint(config.SavedChunks()-1) / bands)}
	if config.OffHeap {
		l.blockBytes = MaxChangeOffset
	}
	return l
}

// begin starts a change whose entry takes at most the given size. The caller
// appends that to the result, and stores it in open.
func (l *changeLog) begin(chunk, entryBytes int) []byte {
	l.turnTo(chunk >> l.bandShift)
	l.unsealed |= 1 << l.band
	if len(l.open)+2+entryBytes > min(cap(l.open), MaxChangeOffset) {
		l.nextBlock(2 + entryBytes)
	}
	// Another core read this block last, long ago.
	const aheadBytes = 128
	if ahead := len(l.open) + aheadBytes; ahead < cap(l.open) {
		table.PrefetchBytes(l.open[ahead:min(ahead+entryBytes, cap(l.open))])
	}
	return le.AppendUint16(l.open, uint16(chunk))
}

func (l *changeLog) turnTo(band int) {
	l.filling[l.band] = l.open
	l.bytes += int64(len(l.open) - len(l.filling[band]))
	l.band, l.open = band, l.filling[band]
}

func (l *changeLog) nextBlock(bytes int) {
	l.closeBlock()
	if last := len(l.spare) - 1; last >= 0 && bytes <= l.blockBytes {
		l.open, l.spare = l.spare[last], l.spare[:last]
	} else {
		l.open = l.allocate(max(bytes, l.blockBytes))
	}
}

// closeBlock swaps a block that is far from full for one of the right size. Changes
// are counted by their length, and those of half a block would take twice that.
func (l *changeLog) closeBlock() {
	block, sealed := l.open, l.seals[l.band]
	sealed.extend(block)
	l.seals[l.band] = seal{}
	if cap(block)-len(block) > l.blockBytes/16 {
		block = append(l.allocate(len(block)), block...)
		l.keepSpare(l.open)
	}
	if l.open = nil; len(block) > 0 {
		l.blocks[l.band], l.bytes = append(l.blocks[l.band], block), l.bytes+int64(len(block))
		l.checks[l.band] = append(l.checks[l.band], sealed.check)
	}
}

// allocate gives up as many spare blocks as it takes new memory, so that blocks of
// odd sizes never come on top of all that ordinary ones have once taken.
func (l *changeLog) allocate(bytes int) []byte {
	kept := max(len(l.spare)-(bytes+l.blockBytes-1)/l.blockBytes, 0)
	l.spare = slices.Delete(l.spare, kept, len(l.spare))
	return make([]byte, 0, bytes)
}

func (l *changeLog) keepSpare(block []byte) {
	if cap(block) == l.blockBytes {
		l.spare = append(l.spare, block[:0])
	}
}

// ChangedBytes is at least the size of what TakeChanges would return.
func (m *Machine) ChangedBytes() int64 {
	l := &m.changes
	return l.bytes + int64(len(l.open)) + l.sessionBytes
}

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies only the last few changes to sessions, and each band's last block.
func (m *Machine) TakeChanges() *Changes {
	l := &m.changes
	m.listSessions()
	taken := &Changes{bandShift: l.bandShift}
	for band := range bands {
		l.turnTo(band)
		l.closeBlock()
		taken.Blocks, l.blocks[band] = append(taken.Blocks, l.blocks[band]...), nil
		taken.checks, l.checks[band] = append(taken.checks, l.checks[band]...), nil
		taken.bandEnds[band] = len(taken.Blocks)
	}
	taken.bytes, l.bytes = l.bytes, 0
	return taken
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) {
	for _, block := range c.Blocks {
		m.changes.keepSpare(block)
	}
	*c = Changes{}
}

func (m *Machine) changedKey(key *table.Key, v *value) {
	if !SavesChanges {
		return
	}
	m.changes.open = m.appendKeyEntry(m.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes+holdSetEntryBytes+len(v.data)), key.Name, v)
	m.sumWrite(key, v)
}

// changedPlainCounter is a short cut to changedKey.
func (m *Machine) changedPlainCounter(key *table.Key, last command.Time, balance int64) {
	if !SavesChanges {
		return
	}
	dst := append(appendName(m.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes), spaceKeys, key.Name), 0)
	start := len(dst)
	if last <= m.clock {
		dst = append(dst, byte(EntryCounter))
	} else {
		dst = le.AppendUint64(append(dst, byte(EntryCounter)|tagTime), uint64(last))
	}
	m.changes.open = endValue(binary.AppendVarint(dst, balance), start)
}

func (m *Machine) changedHold(key *table.Key, h hold) {
	if !SavesChanges {
		return
	}
	m.changes.open = appendHoldEntry(m.changes.begin(m.holdChunk(key), len(key.Name)+holdEntryBytes), key.Name, h)
}

func (m *Machine) changedOnce(key *table.Key, first remembered) {
	if !SavesChanges {
		return
	}
	m.changes.open = appendOnceEntry(m.changes.begin(key.Chunk(), len(key.Name)+onceEntryBytes+len(first.reply)), key.Name, first)
}

// changedOutcome follows adding m.out to a page whose log had the given length.
func (m *Machine) changedOutcome(s *session, p *page, logBytes int) {
	if !SavesChanges {
		return
	}
	p.unlisted += int32(len(p.log) - logBytes)
	p.seal()
	m.changes.sessionBytes += int64(2 + outcomeEntryBytes + len(m.out))
	mayBeLate := p.index < s.acked/pageNumbers // listSession does not look at latePages
	if unacknowledged := m.sessions.SnapshotBytes - m.sessions.freeableBytes; mayBeLate || unacknowledged > mostUnlistedBytes {
		m.listOutcomes(s, p, s.floor)
	}
}

// listOutcomes adds a page's new outcomes to the changes, unless the floor has passed them.
func (m *Machine) listOutcomes(s *session, p *page, floor uint64) {
	if p.verify(); p.unlisted == 0 {
		return
	}
	l := &m.changes
	for o := range p.outcomesFrom(len(p.log) - int(p.unlisted)) {
		if l.sessionBytes -= 2 + int64(o.chunkBytes()); o.number > floor {
			l.open = appendOutcomeEntry(l.begin(m.outcomeChunk(&s.id, o.number, o.fingerprint), int(o.chunkBytes())), &s.id, o.verified())
		}
	}
	p.unlisted = 0
	p.seal()
}

// remove deletes a hold or an id for a command.
func (m *Machine) remove(space table.Space, key *table.Key) {
	chunk := key.Chunk()
	if space == spaceHolds {
		chunk = m.holdChunk(key)
	}
	if SavesChanges {
		m.changes.open = append(appendName(m.changes.begin(chunk, len(key.Name)+entryFrameBytes), space, key.Name), 0)
	}
	m.table.Delete(key)
}

func (m *Machine) changedSession(s *session) {
	if !SavesChanges {
		return
	}
	l := &m.changes
	if len(l.sessions) >= mostUnlistedSessions {
		m.listSessions()
	}
	if !s.changed {
		s.changed, l.sessions, l.sessionBytes = true, append(l.sessions, s), l.sessionBytes+2+sessionEntryBytes
		s.seal()
	}
}

func (m *Machine) listSessions() {
	l := &m.changes
	for _, s := range l.sessions {
		m.listSession(s)
	}
	clear(l.sessions)
	l.sessions, l.sessionBytes = l.sessions[:0], 0
}

// listSession adds a session and its new outcomes to the changes.
func (m *Machine) listSession(s *session) {
	s.verify()
	s.changed = false
	s.seal()
	m.changes.open = m.appendSessionEntry(m.changes.begin(s.chunk, sessionEntryBytes), s)
	floor := s.floor
	if s.era != m.sessions.era {
		floor = s.acked
	}
	first, _ := s.search(floor + 1)
	for i := first; i < len(s.pages); i++ {
		m.listOutcomes(s, &s.pages[i], floor)
	}
}

// appendSessionEntry always takes the longer form, which a Filter shortens.
func (m *Machine) appendSessionEntry(dst []byte, s *session) []byte {
	s.verify()
	var value [sessionValueBytes]byte
	le.PutUint64(value[0:], uint64(s.lastActive.Plus(m.sessions.horizon)))
	le.PutUint64(value[8:], s.acked)
	le.PutUint64(value[16:], s.floor)
	le.PutUint64(value[24:], s.era)
	return command.AppendBytes(appendName(dst, spaceSessions, s.id[:]), value[:])
}

// MaxChangeBytes bounds what a command can add to the Changes, whatever state it meets.
func MaxChangeBytes(c command.Command) int {
	const chunkBytes = 2
	r := c.Body()
	if r.Mode() == command.ModeRead && !c.IsStrict() {
		return 0
	}
	bytes := 0
	if c.Kind() == command.KindNumbered {
		bytes = 2*chunkBytes + sessionEntryBytes + outcomeEntryBytes + maxReplyBytes(r.Rest())
	}
	if kind := r.Kind(); kind.IsOp() && kind != command.KindReserve && kind != command.KindSettle {
		return bytes + chunkBytes + len(r.Rest()) + keyEntryBytes + holdSetEntryBytes
	}
	if r.Kind() == command.KindCommit { // its reply is counted, and a value is saved once
		growth := recordsGrowth(r.Rest()).SnapshotBytes
		return bytes + int(growth) + touchedBytes(&r)
	}
	const worthDecodingBytes = 16 << 10
	if rough := roughChangeBytes(r); rough < worthDecodingBytes {
		return bytes + rough
	}
	return bytes + itemizedChangeBytes(r)
}

// roughChangeBytes lets each of the remaining parts change a key, and a hold that
// repeats its name or an id that repeats its reply.
func roughChangeBytes(r command.Reader) int {
	const chunkBytes = 2
	bytes := 2*len(r.Rest()) + maxReplyBytes(r.Rest())
	if r.Kind() == command.KindMulti {
		bytes += droppedBytes(r)
	}
	return bytes + r.CountOps()*(3*chunkBytes+keyEntryBytes+holdEntryBytes+onceEntryBytes)
}

// itemizedChangeBytes counts only what each part can change, so that a large command can fit a small bound.
func itemizedChangeBytes(r command.Reader) (bytes int) {
	const chunkBytes = 2
	for !r.Done() {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			id, _ := r.Once()
			bytes += chunkBytes + int(onceGrowth(id, r).SnapshotBytes)
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			r.Op(&op)
			bytes += chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes
			if kind == command.KindReserve || kind == command.KindSettle { // its hold may be written, and removed
				bytes += 2 * (chunkBytes + len(op.Key) + len(op.Hold) + holdEntryBytes)
			}
		}
	}
	return bytes
}

// touchedBytes bounds the changes of the remaining ops, apart from the records that they add.
func touchedBytes(r *command.Reader) (bytes int) {
	const chunkBytes = 2
	for op := (command.Op{}); r.NextOp(&op); {
		bytes += 3*chunkBytes + len(op.Key) + keyEntryBytes + holdSetEntryBytes
		if op.Kind == command.KindSettle || op.Kind == command.KindReserve { // either may have its hold removed
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}

// droppedBytes bounds the removals of the holds that the remaining ops open, and may drop again.
func droppedBytes(r command.Reader) (bytes int) {
	for op := (command.Op{}); r.NextOp(&op); {
		if op.Kind == command.KindReserve {
			bytes += len(op.Key) + len(op.Hold) + holdEntryBytes
		}
	}
	return bytes
}
