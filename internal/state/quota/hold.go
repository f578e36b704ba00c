package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each hold is a record of its own, named by its key and its name, so a key
// with a million holds is spread over all chunks like anything else.
//
// The counter itself has only a holdSet. With it, any number of holds lapse or
// are dropped in one cheap step; their records are left for the sweeper.
type holdSet struct {
	// generation is on the records of the holds that belong to this set. It is
	// the nanosecond after the set's first hold was opened, so it is the same on
	// every replica.
	generation uint64
	root       nodeID // the amounts by deadline; zero if there are no holds
}

// hold is the value of a hold's record, which may be a tombstone: see closed.go.
type hold struct {
	deadline   command.Time
	amount     int64
	generation uint64
}

const holdBytes = 24

// openedHold points into the command in hand.
type openedHold struct{ key, name []byte }

func decodeHold(b []byte) hold {
	return hold{command.Time(le.Uint64(b)), int64(le.Uint64(b[8:])), le.Uint64(b[16:])}
}

func (m *Machine) putHold(key *table.Key, h hold) {
	b := m.spaceToEncode(holdBytes)
	le.PutUint64(b, uint64(h.deadline))
	le.PutUint64(b[8:], uint64(h.amount))
	le.PutUint64(b[16:], h.generation)
	m.table.Put(key, b)
}

// writeHold is putHold for a command, whose changes a checkpoint must hear of.
func (m *Machine) writeHold(key *table.Key, h hold) {
	m.putHold(key, h)
	m.changedHold(key, h)
}

// holdKey names a hold's record. The result is valid until the next call.
func (m *Machine) holdKey(key, name []byte) (k table.Key) {
	m.holdName = append(command.AppendBytes(m.holdName[:0], key), name...)
	m.table.Hash(&k, spaceHolds, m.holdName)
	return k
}

func splitHoldName(both []byte) (key, name []byte) {
	r := command.NewReader(both)
	return r.Bytes(), r.Rest()
}

// owner is the value of the key that a hold's record names.
func (m *Machine) owner(holdName []byte) (v value) {
	name, _ := splitHoldName(holdName)
	var key table.Key
	m.table.Hash(&key, spaceKeys, name)
	v.decode(m.table.Get(&key))
	return v
}

// owns reports whether the hold belongs to v, and both still stand at the given time.
func (v *value) owns(h hold, at command.Time) bool {
	return h.generation == v.holds.generation && h.deadline > at && v.deadline() > at
}

func (m *Machine) findHold(key *table.Key, c *cell) (h hold, open bool) {
	b := m.table.Get(key)
	if b == nil {
		return h, false
	}
	h = decodeHold(b)
	return h, c.owns(h, c.now)
}

// countOpenHolds counts those that have not ended by the command's time.
func (m *Machine) countOpenHolds(c *cell) uint32 { return m.deadlines.countAfter(c.holds.root, c.now) }

func (m *Machine) judgeReserve(op *command.Op, c *cell) verdict {
	key := m.holdKey(op.Key, op.Hold)
	switch h, open := m.findHold(&key, c); {
	case open:
		v := m.judgeRepeat(op, h.amount)
		v.repeat = v.room()
		return v
	case h.isClosed(m.clock):
		return verdict{wait: command.Never, closed: true}
	case c.balance.less(wide(op.N)):
		return verdict{wait: command.Never}
	}
	return verdict{}
}

// judgeRepeat judges a reserve under a name that holds so much already. It never changes the hold.
func (m *Machine) judgeRepeat(op *command.Op, held int64) verdict {
	if op.N > held && !m.grantsAnyRepeat() {
		return verdict{wait: command.Never}
	}
	return verdict{free: true}
}

// openHold remembers an amount that has just been debited.
func (m *Machine) openHold(op *command.Op, c *cell) {
	if c.holds.root == 0 {
		c.holds.generation = uint64(c.now) + 1
	}
	key, h := m.holdKey(op.Key, op.Hold), hold{c.now.PlusMs(op.TTLMs), op.N, c.holds.generation}
	m.writeHold(&key, h)
	m.opened = append(m.opened, openedHold{op.Key, op.Hold})
	c.holds.root = m.deadlines.add(c.holds.root, h.deadline, h.amount)
}

func (m *Machine) settle(op *command.Op, c *cell) {
	key := m.holdKey(op.Key, op.Hold)
	h, open := m.findHold(&key, c)
	balance := c.balance
	if open {
		balance = balance.plus(wide(h.amount - op.N))
	}
	if !balance.fits() {
		m.out = appendOverflow(m.out)
		return
	}
	if open {
		m.closeHold(&key, c.now)
		c.change()
		c.balance = balance
		c.holds.shrinkTo(m.deadlines.remove(c.holds.root, h.deadline, h.amount))
	}
	m.out = command.AppendInts(m.out, oneIf(open), int64(balance.lo))
}

func (m *Machine) closeHold(key *table.Key, now command.Time) {
	if m.forgetsSettledHolds() {
		m.remove(spaceHolds, key)
	} else {
		m.writeHold(key, tombstone(now.Plus(tombstoneLife)))
	}
}

// lapseHolds gives back the holds that end by the given time.
func (m *Machine) lapseHolds(c *cell, at command.Time) {
	root, lapsed := m.deadlines.cut(c.holds.root, at)
	c.balance = c.balance.plus(lapsed)
	c.holds.shrinkTo(root)
}

// lookAtHolds is lapseHolds for a read, which changes nothing outside the
// cell. It reports false if an amount comes back between the agreed clock and
// the read's time. Writes have already lapsed what ended by the key's own time.
func (m *Machine) lookAtHolds(c *cell) (steady bool) {
	lapsed := m.deadlines.sumUpTo(c.holds.root, m.clock)
	c.balance = c.balance.plus(lapsed)
	return m.deadlines.sumUpTo(c.holds.root, c.now) == lapsed
}

// meetsEndOfHold reports whether any hold, even one of nothing, ends between the agreed clock and the command's time.
func (m *Machine) meetsEndOfHold(c *cell) bool {
	for first := range m.deadlines.after(c.holds.root, m.clock) {
		return first.deadline <= c.now
	}
	return false
}

// dropHolds forgets all holds, and gives nothing back. Their records stay for a while, and
// no later set gets their generation: see removalStep. But this very command could open one
// that does, so the holds that it has opened itself, and not settled, are removed at once.
func (m *Machine) dropHolds(c *cell) {
	if c.holds.root == 0 {
		return
	}
	m.deadlines.free(c.holds.root)
	c.holds.shrinkTo(0)
	others := m.opened[:0]
	for _, h := range m.opened {
		if !bytes.Equal(h.key, c.key.Name) {
			others = append(others, h)
			continue
		}
		key := m.holdKey(h.key, h.name)
		if b := m.table.Get(&key); b != nil && !decodeHold(b).isTombstone() {
			m.remove(spaceHolds, &key)
		}
	}
	m.opened = others
}

// shrinkTo installs what is left of the set's tree.
func (s *holdSet) shrinkTo(root nodeID) {
	if s.root = root; root == 0 {
		*s = holdSet{}
	}
}
