package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Keys counts the keys, including those that have expired and are not yet swept.
func (m *Machine) Keys() int64 { return m.table.Usage(spaceKeys).Records - m.removedKeys }

// Sessions counts the client sessions, including those that have ended and are not yet swept.
func (m *Machine) Sessions() int { return len(m.sessions.byID) }

// Below that bit, a fresh scan's cursor has the low 32 bits of an era, and then the table's cursor.
const tableCursorBits = 31

// Reached reports whether the machine is far enough on for a cursor.
func (m *Machine) Reached(cursor uint64) bool {
	return !command.IsFresh(cursor) || cursor == command.FreshScan || int32(uint32(m.sessions.era)-uint32(cursor>>tableCursorBits)) >= 0
}

// Scan returns copies of about count keys from the cursor on; perhaps none,
// since its work is bounded. Zero starts and ends. Cursors follow a hash,
// so one from any replica is good on any other.
func (m *Machine) Scan(cursor uint64, count int) (next uint64, keys [][]byte) {
	if cursor == command.FreshScan {
		cursor = command.FreshCursor | m.sessions.era<<tableCursorBits
	}
	var freshness uint64
	if command.IsFresh(cursor) {
		freshness = cursor >> tableCursorBits << tableCursorBits
	}
	now := max(m.clock, m.stamp)
	next = m.walk(cursor-freshness, count, func(space table.Space, name, b []byte) (listed bool) {
		if space != spaceKeys {
			return false
		}
		var v value
		v.decode(b)
		if listed = v.kind != EntryNothing && v.deadline() > now; listed {
			keys = append(keys, bytes.Clone(name))
		}
		return listed
	})
	if next == 0 {
		return 0, keys
	}
	return freshness + next, keys
}

// walk shows records to visit until it has listed about count, or seen enough for one call.
func (m *Machine) walk(cursor uint64, count int, visit func(space table.Space, name, b []byte) (listed bool)) (next uint64) {
	// Every call reads a segment of many chunks, so a large table gives no tiny pages.
	const leastFromLargeTable = 256
	count = max(count, 1, int(min(m.table.Records()/int64(m.config.Chunks), leastFromLargeTable)))
	return m.table.Scan(cursor, func(space table.Space, name, b []byte) (enough bool) {
		if visit(space, name, b) {
			count--
		}
		return count <= 0
	})
}
