package quota

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// cell is a key's value while a command works on it.
type cell struct {
	value
	key *table.Key
	now command.Time // the command's time

	wasRemoved bool // the table holds EntryNothing for it
	wasOpaque  bool // or an opaque value
}

// is reports whether the cell holds that kind, or nothing.
func (c *cell) is(kind EntryKind) bool { return c.kind == kind || c.kind == EntryNothing }

func (c *cell) exists() bool { return c.kind != EntryNothing }

func (m *Machine) fetch(c *cell, key *table.Key) {
	c.decode(m.table.Get(key))
	c.key, c.wasRemoved = key, c.kind == EntryNothing && c.last != 0
	c.wasOpaque = c.kind.IsOpaque()
	c.now = max(m.stamp, m.clock, c.last)
}

// look fetches a value for a read or an add, as it stands at the key's own
// time. It reports false if the value ends between then and the command's
// time: acting on that would need a write, to make every later command agree.
func (m *Machine) look(c *cell, key *table.Key) (steady bool) {
	m.fetch(c, key)
	if deadline := c.deadline(); deadline <= m.clock {
		c.value = value{}
	} else if deadline <= c.now && c.exists() {
		return false
	}
	return true
}

// open fetches a value that is about to be stored. What ended by the agreed
// clock is forgotten altogether, as if it had been swept.
func (m *Machine) open(c *cell, key *table.Key) {
	m.fetch(c, key)
	if c.deadline() <= m.clock {
		m.dropHolds(c)
		c.value = value{}
	}
}

// openForWrite also brings the value up to the command's time.
func (m *Machine) openForWrite(c *cell, key *table.Key) {
	m.open(c, key)
	if !c.exists() && c.last == 0 {
		return // a write that leaves a missing key missing must not take room
	}
	if !c.marked || !m.keepsMark(c) {
		c.change()
	} else if c.kind == EntryBucket {
		c.last = c.now // its version is kept apart
	}
	if c.deadline() <= c.now {
		m.clear(c)
	} else if c.holds.root != 0 {
		m.lapseHolds(c, c.now)
	}
}

// clear removes the value and its holds, and keeps the key's time.
func (m *Machine) clear(c *cell) {
	if c.exists() {
		m.dropHolds(c)
		c.value = value{last: c.now}
	}
}

// change records the command's time, and ends any watch. It goes with every change of a value.
func (c *cell) change() {
	if c.isMarkedBucket() {
		c.amount = 0
	}
	c.last, c.marked, c.markEnds = c.now, false, 0
}

// become makes the cell one of the given kind, which it is already unless it is empty.
func (c *cell) become(kind EntryKind) {
	c.kind = kind
	c.change()
}

// store ends a command's work on a cell.
func (m *Machine) store(c *cell) {
	if c.kind.IsOpaque() {
		return // only putOpaque writes one
	}
	if c.exists() || m.table.Get(c.key) != nil || c.last > m.clock {
		m.changedKey(c.key, &c.value)
	}
	m.put(c)
}

// put is store for what a checkpoint need not hear of.
func (m *Machine) put(c *cell) {
	if c.wasRemoved {
		m.removedKeys--
	}
	if c.wasOpaque {
		m.countOpaque(c.key, len(m.table.Get(c.key))-plainValueBytes, -1)
	}
	if c.kind.IsOpaque() {
		m.countOpaque(c.key, len(c.data), 1)
	}
	if !c.exists() {
		if c.deadline() <= m.clock {
			m.table.Delete(c.key)
			return
		}
		m.removedKeys++
	}
	m.putValue(c.key, &c.value)
}

func (m *Machine) putValue(key *table.Key, v *value) {
	tag, size := v.tableLayout()
	b := m.spaceToEncode(size)
	v.encode(b, tag)
	m.table.Put(key, b)
}

// spaceToEncode is valid until the next call.
func (m *Machine) spaceToEncode(size int) []byte {
	m.encoded = slices.Grow(m.encoded[:0], size)
	return m.encoded[:size]
}
