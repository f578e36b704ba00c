package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each hold of TH.RESERVE is a record of its own, named by its key and its name, so a key
// with a million holds is spread over all chunks like anything else.
//
// The counter itself has only a holdSet. With it, any number of holds lapse or
// are dropped in one cheap step; their records are left for the sweeper.
type holdSet struct {
	// generation is on the records of the holds that belong to this set. It follows
	// from the time at which the set's first hold was opened, so it is the same on every replica.
	generation uint64
	root       nodeID // the amounts by deadline; zero if there are no holds
	// borrowed means that a hold of format 8 has taken the counter below zero, against an allowance or an overdraft.
	borrowed bool
	// latest is the last deadline in the tree, and none comes before soonest. So most commands need not look at it.
	soonest, latest command.Time
}

// borrowedBit is free in a generation, which is a time.
const borrowedBit = 1 << 63

// word is how a set's generation and borrowed are stored.
func (s *holdSet) word() uint64 { return s.generation | uint64(oneIf(s.borrowed))*borrowedBit }

func splitHoldsWord(word uint64) (generation uint64, borrowed bool) {
	return word &^ borrowedBit, word&borrowedBit != 0
}

// hold is the value of a hold's record, which may be a tombstone: see closed.go.
type hold struct {
	deadline   command.Time
	amount     int64
	generation uint64
}

const holdBytes = 24

// openedHold points into the command in hand.
type openedHold struct {
	key, name []byte
	joint     bool
}

func decodeHold(b []byte) hold {
	return hold{command.Time(le.Uint64(b)), int64(le.Uint64(b[8:])), le.Uint64(b[16:])}
}

func (h hold) encode(b []byte) {
	le.PutUint64(b, uint64(h.deadline))
	le.PutUint64(b[8:], uint64(h.amount))
	le.PutUint64(b[16:], h.generation)
}

func (ks *keyspace) putHold(key *table.Key, h hold) {
	ks.listHold(key, h)
	b := ks.spaceToEncode(holdBytes)
	h.encode(b)
	ks.table.Put(key, b)
	if h.isTombstone() { // an open hold seldom lives to its end
		ks.expectEnd(key, h.deadline)
	}
}

// writeHold is putHold for a command, whose changes a checkpoint must hear of.
func (rec *keyspace) writeHold(key *table.Key, h hold) {
	rec.putHold(key, h)
	rec.changedHold(key, h)
}

// holdKey names a hold's record. The result is valid until the next call.
func (ks *keyspace) holdKey(key, name []byte) (k table.Key) {
	ks.holdName = appendHoldName(ks.holdName[:0], key, name)
	ks.table.Hash(&k, spaceHolds, ks.holdName)
	return k
}

func appendHoldName(dst, key, name []byte) []byte {
	return append(command.AppendBytes(dst, key), name...)
}

// splitHoldName also finds the key of a page.
func splitHoldName(both []byte) (key, name []byte) {
	if isPageName(both) {
		return both[pageNameBytes:], nil
	}
	r := command.NewReader(both)
	return r.Bytes(), r.Rest()
}

// owner is the value of the key that a hold's record names.
func (ks *keyspace) owner(holdName []byte) value {
	name, _ := splitHoldName(holdName)
	return ks.valueOf(name)
}

func (ks *keyspace) valueOf(name []byte) (v value) {
	var key table.Key
	ks.table.Hash(&key, spaceKeys, name)
	v.decode(ks.table.Get(&key))
	return v
}

// owns reports whether the hold belongs to v, and both still stand at the given time.
func (v *value) owns(h hold, at command.Time) bool {
	return h.generation == v.holds.generation && h.deadline > at && v.deadline() > at
}

func (ks *keyspace) findHold(key *table.Key, c *cell) (h hold, open bool) {
	b := ks.table.Get(key)
	if b == nil {
		return h, false
	}
	h = decodeHold(b)
	return h, c.owns(h, c.now)
}

// countOpenHolds counts those that have not ended by the command's time.
func (ks *keyspace) countOpenHolds(c *cell) uint32 {
	return ks.deadlines.countAfter(c.holds.root, c.now)
}

func (e *checker) judgeReserve(op *command.Op, c *cell) verdict {
	key := e.holdKeyOf(op)
	switch h, open := e.findHold(key, c); {
	case open:
		v := e.judgeRepeat(op, h.amount)
		v.repeat = v.room()
		return v
	case h.isClosed(e.clock):
		return verdict{wait: command.Never, closed: true}
	case c.balance.less(wide(op.N)):
		return verdict{wait: command.Never}
	}
	return verdict{}
}

// judgeRepeat judges a reserve under a name that holds so much already. It never changes the hold.
func (e *checker) judgeRepeat(op *command.Op, held int64) verdict {
	if op.N > held && !e.rules.grantsAnyRepeat {
		return verdict{wait: command.Never}
	}
	return verdict{free: true}
}

// openHold remembers an amount that has just been debited.
func (e *checker) openHold(op *command.Op, c *cell) {
	key, h := e.holdKeyOf(op), e.addHold(c, openedHold{key: op.Key, name: op.Hold}, c.now.PlusMs(op.TTLMs), op.N)
	e.writeHold(key, h)
	e.noteEnd(key.Position(), min(h.deadline, c.deadline()))
}

// addHold puts a hold in its counter's set.
func (e *txn) addHold(c *cell, names openedHold, deadline command.Time, amount int64) hold {
	if c.holds.root == 0 {
		c.holds.generation = e.generationAt(c.now)
		e.noteNewSet(c)
	}
	h := hold{deadline, amount, c.holds.generation}
	e.opened = append(e.opened, names)
	e.deadlines.enter(&c.holds, h)
	return h
}

func (e *checker) settle(op *command.Op, c *cell) {
	key := e.holdKeyOf(op)
	h, open := e.findHold(key, c)
	balance := c.balance
	if open {
		e.adoptStray(c, h)
		balance = c.balance.plus(wide(h.amount - op.N))
	}
	if !balance.fits() {
		e.out = appendOverflow(e.out)
		return
	}
	if open {
		e.closeHold(key, c.now)
		c.change()
		c.balance = balance
		e.deadlines.leave(&c.holds, h)
	} else if !h.isClosed(e.clock) && !e.sparesTombstones && !e.rules.leavesUnknownHoldsOpen {
		e.closeHold(key, c.now)
	}
	e.out = command.AppendInts(e.out, oneIf(open), int64(balance.lo))
}

func (rec *keyspace) closeHold(key *table.Key, now command.Time) {
	if rec.rules.forgetsSettledHolds {
		rec.remove(spaceHolds, key)
	} else {
		rec.writeHold(key, tombstone(now.Plus(tombstoneLife)))
	}
}

// lapseHolds gives back the holds that end by the given time.
func (ks *keyspace) lapseHolds(c *cell, at command.Time) {
	if at < c.holds.soonest {
		return
	}
	before := ks.deadlines.count(c.holds.root)
	root, lapsed := ks.deadlines.cut(c.holds.root, at)
	if at > ks.clock {
		ks.loseHolds(before - ks.deadlines.count(root))
	}
	c.balance = c.balance.plus(lapsed)
	ks.deadlines.install(&c.holds, root)
}

// lookAtHolds is lapseHolds for a read, which changes nothing outside the
// cell. It reports false if an amount comes back between the agreed clock and
// the read's time. Writes have already lapsed what ended by the key's own time.
func (ks *keyspace) lookAtHolds(c *cell) (steady bool) {
	if c.now < c.holds.soonest {
		return true
	}
	lapsed := ks.deadlines.sumUpTo(c.holds.root, ks.clock)
	c.balance = c.balance.plus(lapsed)
	return ks.deadlines.sumUpTo(c.holds.root, c.now) == lapsed
}

// meetsEndOfHold reports whether any hold, even one of nothing, ends between the agreed clock and the command's time.
func (ks *keyspace) meetsEndOfHold(c *cell) bool {
	for first := range ks.deadlines.after(c.holds.root, ks.clock) {
		return first.deadline <= c.now
	}
	return false
}

// dropHolds forgets all holds, and gives nothing back. Their records stay for a while, and
// no later set gets their generation: see removalStep. But this very command could open one
// that does, so the holds that it has opened itself, and not settled, are removed at once.
func (e *txn) dropHolds(c *cell) {
	if c.holds.root == 0 {
		return
	}
	e.noteDrop(c)
	e.loseHolds(e.deadlines.count(c.holds.root))
	e.deadlines.free(c.holds.root)
	c.holds = holdSet{}
	others := e.opened[:0]
	for _, h := range e.opened {
		if !bytes.Equal(h.key, c.key.Name) {
			others = append(others, h)
			continue
		}
		if h.joint {
			e.disown(h)
			continue
		}
		key := e.holdKey(h.key, h.name)
		if b := e.table.Get(&key); b != nil && !decodeHold(b).isTombstone() {
			e.remove(spaceHolds, &key)
		}
	}
	e.opened = others
}

// install gives a set another tree, which may be empty.
func (t *deadlineTrees) install(s *holdSet, root nodeID) {
	if s.root, s.soonest, s.latest = root, t.earliest(root), t.latest(root); root == 0 {
		*s = holdSet{}
	}
}

// enter adds a hold to a set.
func (t *deadlineTrees) enter(s *holdSet, h hold) {
	if s.root == 0 || h.deadline < s.soonest {
		s.soonest = h.deadline
	}
	s.root, s.latest = t.add(s.root, h.deadline, h.amount), max(s.latest, h.deadline)
}

// leave takes an open hold out of its set.
func (t *deadlineTrees) leave(s *holdSet, h hold) {
	if s.root = t.remove(s.root, h.deadline, h.amount); h.deadline == s.latest {
		t.install(s, s.root)
	}
}
