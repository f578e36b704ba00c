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

	wasRemoved  bool // the table holds EntryNothing for it
	wasOpaque   bool // or an opaque value
	hadTurnover bool // or a bucket that has one
	wasDated    bool // or a since
	wasSliding  bool // or a sliding window
	// hadFunds means that a write has found a budget that had not run out.
	hadFunds bool
	// advanced is what open holds have of the key's allowance and overdraft. Only a SPEND with a plan loads it.
	advanced Int128
	// knownEnd is the firstEnd of what the table holds.
	knownEnd command.Time
}

// is reports whether the cell holds that kind, or nothing.
func (c *cell) is(kind EntryKind) bool { return c.kind == kind || c.kind == EntryNothing }

func (c *cell) exists() bool { return c.kind != EntryNothing }

// load fills a cell from the table, at the earliest time that a command could have.
func (ks *keyspace) load(c *cell, key *table.Key) {
	b := ks.table.Get(key)
	c.decode(b)
	if c.knownEnd = command.Never; b != nil {
		c.knownEnd = c.firstEnd()
	}
	c.key, c.wasRemoved = key, c.kind == EntryNothing && c.last != 0
	c.wasOpaque, c.hadTurnover = c.kind.IsOpaque(), c.turnover != 0
	if c.wasSliding = c.kind == EntrySliding; c.wasSliding {
		c.data = slices.Clone(c.data) // the table may move it when another cell is stored
	}
	c.hadFunds, c.wasDated, c.advanced = false, c.isDatedBucket(), Int128{}
	c.now = max(ks.clock, c.last)
}

// fetch is load for the command in hand.
func (e *txn) fetch(c *cell, key *table.Key) {
	e.load(c, key)
	c.now = max(e.stamp, c.now)
}

// look fetches a value for a read or an add, as it stands at the key's own
// time. It reports false if the value ends between then and the command's
// time: acting on that would need a write, to make every later command agree.
func (e *txn) look(c *cell, key *table.Key) (steady bool) {
	e.fetch(c, key)
	if deadline := c.deadline(); deadline <= e.clock {
		c.value = value{}
	} else if deadline <= c.now && c.exists() {
		return false
	}
	return true
}

// open fetches a value that is about to be stored. What ended by the agreed
// clock is forgotten altogether, as if it had been swept.
func (e *txn) open(c *cell, key *table.Key) {
	e.fetch(c, key)
	e.forgetIfEnded(c)
}

func (ks *keyspace) forgetIfEnded(c *cell) {
	if c.deadline() <= ks.clock {
		ks.deadlines.free(c.holds.root)
		c.value = value{}
	}
}

// openForWrite also brings the value up to the command's time.
func (e *txn) openForWrite(c *cell, key *table.Key) {
	e.open(c, key)
	if !c.exists() && c.last == 0 {
		return // a write that leaves a missing key missing must not take room
	}
	if c.holds.root != 0 && c.holds.soonest <= c.now && e.hasFeed() {
		e.noteLapsesOf(key.Name, c.value, c.now)
	}
	c.hadFunds = c.deadline() > c.now && e.hasFunds(c)
	if !c.marked || !e.keepsMark(c) {
		c.change()
	} else if c.kind == EntryBucket {
		c.last = c.now // its version is kept apart
	}
	if c.deadline() <= c.now {
		e.clear(c)
	} else if c.holds.root != 0 {
		e.lapseHolds(c, c.now)
	}
}

// clear removes the value and its holds, and keeps the key's time.
func (e *txn) clear(c *cell) {
	if c.exists() {
		e.dropHolds(c)
		e.dropDraws(c)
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
func (rec *keyspace) store(c *cell) {
	if c.kind.IsOpaque() {
		return // only putOpaque writes one
	}
	if c.hadFunds && c.kind == EntryCounter && !rec.hasFunds(c) {
		rec.noteExhaustion(c.key.Name, c.now, rec.balanceWithHolds(&c.value))
	}
	if c.exists() || rec.table.Get(c.key) != nil || c.last > rec.clock {
		rec.changedKey(c.key, &c.value)
	}
	rec.put(c)
}

// put is store for what a checkpoint need not hear of.
func (ks *keyspace) put(c *cell) {
	if c.wasRemoved {
		ks.removedKeys--
	}
	if c.wasOpaque {
		ks.dropPages(c)
		ks.countOpaque(c.key, len(ks.table.Get(c.key))-plainValueBytes, -1)
	}
	if c.kind.IsOpaque() {
		ks.countOpaque(c.key, len(c.data), 1)
	}
	if is := c.kind == EntrySliding; is != c.wasSliding {
		ks.countSliding(c.key, oneIf(is)-oneIf(c.wasSliding))
	}
	if has := c.turnover != 0; has != c.hadTurnover {
		ks.countTurnover(c.key, oneIf(has)-oneIf(c.hadTurnover))
	}
	if is := c.isDatedBucket(); is != c.wasDated {
		ks.countDatedBucket(c.key, oneIf(is)-oneIf(c.wasDated))
	}
	if !c.exists() {
		if c.deadline() <= ks.clock {
			ks.table.Delete(c.key)
			return
		}
		ks.removedKeys++
	}
	if ends := c.firstEnd(); ends < c.knownEnd {
		ks.noteEnd(c.key.Position(), ends)
	}
	ks.putValue(c.key, &c.value)
}

func (ks *keyspace) putValue(key *table.Key, v *value) {
	tag, size := v.tableLayout()
	b := ks.spaceToEncode(size)
	v.encode(b, tag)
	ks.table.Put(key, b)
}

// spaceToEncode is valid until the next call.
func (ks *keyspace) spaceToEncode(size int) []byte {
	ks.encoded = slices.Grow(ks.encoded[:0], size)
	return ks.encoded[:size]
}
