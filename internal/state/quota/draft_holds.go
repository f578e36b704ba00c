package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// standIns is what a Draft knows of the nodes that stand for the holds of its counters.
type standIns struct {
	// endingAt has, by key, the deadline of the earlier of the two.
	endingAt map[string]command.Time
	// left has the keys and names of the joint holds that have been given nodes of their own.
	left     map[[2]string]bool
	advances map[advanceKey]advancesSeen
}

// summarizeHolds gives a value that was copied a tree of the draft's own. One node stands
// for all the holds that have ended by the command's time, and one for those that have not.
func (d *Draft) summarizeHolds(from *keyspace, key []byte, v *value) {
	past := from.deadlines.sumUpTo(v.holds.root, from.clock)
	ending := from.deadlines.sumUpTo(v.holds.root, d.loadedAt).minus(past)
	open, root := from.deadlines.countAfter(v.holds.root, d.loadedAt), nodeID(0)
	if open > 0 {
		root = d.m.deadlines.insert(root, command.Never, from.deadlines.sum(v.holds.root).minus(past).minus(ending), open)
	}
	if ending.positive() {
		root = d.m.deadlines.insert(root, d.loadedAt, ending, from.deadlines.countAfter(v.holds.root, from.clock)-open)
	}
	v.balance, d.standIns.endingAt[string(key)] = v.balance.plus(past), d.loadedAt
	d.m.deadlines.install(&v.holds, root)
}

// singleOut takes one of a counter's holds out of the node that stands for it, and gives it its own.
// No node stands for a stray, which the draft then adopts where the machine would.
func (d *Draft) singleOut(from *keyspace, c *cell, h hold) {
	standIn := d.standIns.endingAt[string(c.key.Name)]
	if h.deadline > standIn {
		standIn = command.Never
	}
	if !from.deadlines.hasEnd(from.valueOf(c.key.Name).holds.root, h.deadline) || !d.m.deadlines.hasEnd(c.holds.root, standIn) {
		return
	}
	others := d.m.deadlines.remove(c.holds.root, standIn, h.amount)
	d.m.deadlines.install(&c.holds, d.m.deadlines.add(others, h.deadline, h.amount))
	d.m.put(c)
}

// loadHold copies a tombstone, or an open hold.
func (d *Draft) loadHold(from *keyspace, op *command.Op) {
	var c cell
	d.m.fetch(&c, d.key(op.Key))
	source, key := from.holdKey(op.Key, op.Hold), d.m.holdKey(op.Key, op.Hold)
	switch h, open := from.findHold(&source, &c); {
	case d.m.table.Get(&key) != nil: // an earlier command has had it copied
	case open:
		d.m.putHold(&key, h)
		d.singleOut(from, &c, h)
	case h.isClosed(from.clock):
		d.m.putHold(&key, h)
	}
}

// loadDraws singles out what the record of an id holds of the counters that have been copied.
func (d *Draft) loadDraws(from *keyspace, id []byte, record remembered) {
	for b := range record.heldBudgets {
		key := from.keyOfDraw(b)
		part := [2]string{string(key), string(id)}
		if key == nil || d.standIns.left[part] {
			continue
		}
		var c cell
		if d.m.load(&c, d.key([]byte(part[0]))); c.owns(b.hold(record.end()), c.now) {
			d.standIns.left[part] = true
			d.singleOut(from, &c, b.hold(record.end()))
		}
	}
}
