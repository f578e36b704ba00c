package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// CountKeys is Keys without those that have gone to another group. While there may be any, it takes several calls, as Scan does.
func (m *Machine) CountKeys(cursor uint64, atOnce int) (next uint64, keys int64) {
	if cursor == 0 && m.RecordsToCount() == 0 {
		return 0, m.Keys()
	}
	next = m.walkKeys(cursor, atOnce, func([]byte) { keys++ })
	return next, keys
}

// RecordsToCount is how many CountKeys must look at.
func (m *Machine) RecordsToCount() int64 {
	if !m.Shedding() && m.store.Place.Ownership.Stage() != slot.StageCeded {
		return 0
	}
	return m.store.Records()
}

// Sessions counts the client sessions, including those that have ended and are not yet swept.
func (m *Machine) Sessions() int { return len(m.sessions.ByID) }

// Scan returns copies of about count keys from the cursor on; perhaps none,
// since its work is bounded. Zero starts and ends. Cursors follow a hash,
// so one from any replica is good on any other.
func (m *Machine) Scan(cursor uint64, count int) (next uint64, keys [][]byte) {
	next = m.walkKeys(cursor, count, func(key []byte) { keys = append(keys, bytes.Clone(key)) })
	return next, keys
}

func (m *Machine) walkKeys(cursor uint64, count int, visit func(key []byte)) (next uint64) {
	now := max(m.store.Clock, m.txn.Stamp)
	return m.walk(cursor, count, func(space table.Space, name, b []byte) (listed int) {
		if space != record.SpaceKeys {
			return 0
		}
		var v record.Value
		m.store.DecodeValue(&v, b)
		if v.Kind != record.KindNothing && v.Deadline() > now {
			visit(name)
			return 1
		}
		return 0
	})
}

// walk shows records to visit until it has listed about count, or seen enough for one call.
func (m *Machine) walk(cursor uint64, count int, visit func(space table.Space, name, b []byte) (listed int)) (next uint64) {
	// Every call reads a segment of many chunks, so a large table gives no tiny pages.
	const leastFromLargeTable = 256
	count = max(count, 1, int(min(m.store.Records()/int64(m.store.Config.Chunks), leastFromLargeTable)))
	date, place := m.splitCursor(cursor)
	next = m.store.ScanPage(place, func(space table.Space, name, b []byte) (enough bool) {
		count -= visit(space, name, b)
		return count <= 0
	})
	if next == 0 {
		return 0
	}
	return date + next
}
