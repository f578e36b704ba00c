package quota

import (
	"encoding/binary"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// Changes lists, oldest first, the new entry of everything that commands changed
// over a stretch of history. Between two barriers, the last entry of each name is
// the same on every replica, in whatever order it applied the commands.
//
// Each is a chunk's number in two bytes, then the entry. None straddles two blocks.
type Changes struct {
	Blocks [][]byte
	// sessions are apart, one entry each, so that it can be rewritten in place
	// and read before the outcomes that it acknowledges.
	sessions [][]byte
	bytes    int64 // in all blocks but the open ones
}

// MaxChangeOffset exceeds the offset of every change in its block.
const MaxChangeOffset = 1 << 16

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
	closed             Changes
	open, openSessions []byte
	// serial counts the calls of TakeChanges, from one.
	serial     uint64
	blockBytes int
	spare      [][]byte
}

func newChangeLog(config Config) changeLog {
	if config.OffHeap {
		return changeLog{serial: 1, blockBytes: MaxChangeOffset}
	}
	return changeLog{serial: 1, blockBytes: 256}
}

// begin starts a change whose entry takes at most the given size.
func (l *changeLog) begin(chunk, entryBytes int) []byte {
	if len(l.open)+2+entryBytes > min(cap(l.open), MaxChangeOffset) {
		l.open = l.nextBlock(&l.closed.Blocks, l.open, 2+entryBytes)
	}
	return le.AppendUint16(l.open, uint16(chunk))
}

func (l *changeLog) nextBlock(list *[][]byte, full []byte, bytes int) (empty []byte) {
	l.close(list, full)
	if last := len(l.spare) - 1; last >= 0 && bytes <= l.blockBytes {
		empty, l.spare = l.spare[last], l.spare[:last]
		return empty
	}
	return make([]byte, 0, max(bytes, l.blockBytes))
}

func (l *changeLog) close(list *[][]byte, block []byte) {
	if len(block) > 0 {
		*list, l.closed.bytes = append(*list, block), l.closed.bytes+int64(len(block))
	}
}

// ChangedBytes is the size of what TakeChanges would return.
func (m *Machine) ChangedBytes() int64 {
	l := &m.changes
	return l.closed.bytes + int64(len(l.open)+len(l.openSessions))
}

// TakeChanges returns what has changed since the last call, for another
// goroutine to read. It copies nothing.
func (m *Machine) TakeChanges() *Changes {
	l := &m.changes
	l.close(&l.closed.Blocks, l.open)
	l.close(&l.closed.sessions, l.openSessions)
	taken := l.closed
	taken.Blocks = append(taken.Blocks, taken.sessions...)
	l.closed, l.open, l.openSessions = Changes{}, nil, nil
	l.serial++
	return &taken
}

// Recycle takes back the memory of changes that have been saved.
func (m *Machine) Recycle(c *Changes) {
	for _, block := range c.Blocks {
		if l := &m.changes; cap(block) == l.blockBytes {
			l.spare = append(l.spare, block[:0])
		}
	}
	*c = Changes{}
}

func (m *Machine) changedKey(key *table.Key, v *value) {
	if !SavesChanges {
		return
	}
	m.changes.open = m.appendKeyEntry(m.changes.begin(key.Chunk(), len(key.Name)+keyEntryBytes+holdSetEntryBytes), key.Name, v)
}

// changedPlainCounter is a short cut to changedKey.
func (m *Machine) changedPlainCounter(key *table.Key, last Time, balance int64) {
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

func (m *Machine) changedOutcome(s *session, o outcome) {
	if !SavesChanges {
		return
	}
	dst := m.changes.begin(m.outcomeChunk(&s.id, o.number, o.fingerprint), outcomeEntryBytes+len(o.reply))
	m.changes.open = appendOutcomeEntry(dst, &s.id, o)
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

// sessionChange is a session's entry among the changes that had the given serial.
type sessionChange struct {
	serial uint64
	value  *[sessionValueBytes]byte
}

func (m *Machine) changedSession(s *session) {
	if !SavesChanges {
		return
	}
	if l := &m.changes; s.changed.serial != l.serial {
		if len(l.openSessions)+2+sessionEntryBytes > cap(l.openSessions) {
			l.openSessions = l.nextBlock(&l.closed.sessions, l.openSessions, 2+sessionEntryBytes)
		}
		l.openSessions = m.appendSessionEntry(le.AppendUint16(l.openSessions, uint16(s.chunk)), s)
		s.changed = sessionChange{l.serial, (*[sessionValueBytes]byte)(l.openSessions[len(l.openSessions)-sessionValueBytes:])}
	}
	m.encodeSession(s.changed.value, s)
}

// appendSessionEntry always takes the longer form, which a Sieve shortens.
func (m *Machine) appendSessionEntry(dst []byte, s *session) []byte {
	var value [sessionValueBytes]byte
	m.encodeSession(&value, s)
	return appendBytes(appendName(dst, spaceSessions, s.id[:]), value[:])
}

func (m *Machine) encodeSession(value *[sessionValueBytes]byte, s *session) {
	le.PutUint64(value[0:], uint64(s.lastActive.plus(m.sessions.horizon)))
	le.PutUint64(value[8:], s.acked)
	le.PutUint64(value[16:], s.floor)
	le.PutUint64(value[24:], s.era)
}

// MaxChangeBytes bounds what a command can add to the Changes, whatever state it meets.
func MaxChangeBytes(c Command) int {
	const chunkBytes = 2
	r := c.body()
	if r.mode() == ModeRead && !c.IsStrict() {
		return 0
	}
	bytes := 0
	if c.Kind() == KindNumbered {
		bytes = 2*chunkBytes + sessionEntryBytes + outcomeEntryBytes + maxReplyBytes(r.rest())
	}
	if kind := r.kind(); kind.IsOp() && kind != KindReserve && kind != KindSettle {
		return bytes + chunkBytes + len(r.data) + keyEntryBytes + holdSetEntryBytes
	}
	// Each part may change a key, and a hold that repeats its name or an id
	// that repeats its reply.
	bytes += 2*len(r.data) + maxReplyBytes(r.rest())
	for op := (Op{}); r.nextOp(&op); {
		bytes += 3*chunkBytes + keyEntryBytes + holdEntryBytes + onceEntryBytes
	}
	return bytes
}
