package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// Keys counts the keys, including those that have expired and are not yet swept.
func (m *Machine) Keys() int64 { return m.table.Usage(spaceKeys).Records - m.removedKeys }

// Sessions counts the client sessions, including those that have ended and are not yet swept.
func (m *Machine) Sessions() int { return len(m.sessions.byID) }

// Scan returns copies of about count keys from the cursor on; perhaps none,
// since its work is bounded. Zero starts and ends. Cursors follow the hash
// order, so one from any replica is good on any other.
func (m *Machine) Scan(cursor uint64, count int) (next uint64, keys [][]byte) {
	const maxRecords, maxSegments = 2048, 1024
	visited, now := 0, max(m.clock, m.stamp)
	visit := func(space table.Space, name, b []byte) {
		if visited++; space != spaceKeys {
			return
		}
		var v value
		if v.decode(b); v.kind != EntryNothing && v.deadline() > now {
			keys = append(keys, bytes.Clone(name))
		}
	}
	position := table.Position(cursor)
	for range maxSegments {
		position = m.table.Walk(position, visit)
		if position == 0 || len(keys) >= max(count, 1) || visited >= maxRecords {
			break
		}
	}
	return uint64(position), keys
}
