package quota

import "github.com/tallyhouse/tallyhouse/internal/table"

// Admit reports whether a proposer may take the command: false if it would
// need new room, and there is none.
func (m *Machine) Admit(c Command) bool {
	if c.Kind() == KindNumbered && !m.admitNumber(c) {
		return false
	}
	return m.Fullness() < 1 || !m.needsRoom(c)
}

// Greedy reports whether Admit refuses the command because its session holds
// too many unacknowledged replies. That is overload, and passes by itself.
func (m *Machine) Greedy(c Command) bool {
	n, _, numbered := c.Numbering()
	return numbered && m.sessions.byID[n.Session] != nil && !m.admitNumber(c)
}

// admitNumber turns away new sessions and greedy ones first, and then all. But
// acknowledgements ride on commands, so one that acknowledges everything before
// it must get through, if it stores no more than it frees or than one ordinary reply.
func (m *Machine) admitNumber(c Command) bool {
	fullness := m.config.share(m.sessions.footprint()) * sessionsShare
	if fullness < 0.75 { // the rest of their memory is for spare logs
		return true
	}
	n, inner, _ := c.Numbering()
	s := m.sessions.byID[n.Session]
	if s == nil {
		return false
	}
	greedy := m.config.share(Footprint{s.liveBytes, s.liveBytes})*sessionsShare > 1.0/16
	if fullness < 1 && !greedy {
		return true
	}
	return n.Acked+1 == n.Number && (inner.Kind().IsOp() || int64(maxReplyBytes(inner)) <= s.liveBytes)
}

func (m *Machine) needsRoom(c Command) bool {
	var key table.Key
	for r := c.body(); !r.done(); {
		switch kind := r.kind(); {
		case kind == KindOnce:
			id, _ := r.once()
			m.table.Hash(&key, spaceOnce, id)
			if decodeRemembered(m.table.Get(&key)).deadline <= max(m.clock, m.stamp) {
				return true
			}
			r.onceBody() // a repeat runs nothing
		case kind.IsGroup():
			r.group()
		default:
			var op Op
			if m.nextOp(&r, &op, &key); op.mayCreate() && !m.hasRecords(&op, &key) {
				return true
			}
		}
	}
	return false
}

// hasRecords looks for the key even if it finds the hold, whose record may outlive its key's.
func (m *Machine) hasRecords(op *Op, key *table.Key) bool {
	if op.Kind == KindReserve {
		if hold := m.holdKey(op.Key, op.Hold); m.table.Get(&hold) == nil {
			return false
		}
	}
	return m.table.Get(key) != nil
}

// mayCreate reports whether the op can make a record where there was none.
func (op *Op) mayCreate() bool {
	switch op.Kind {
	case KindAdd, KindIncrBy, KindSetNX, KindReserve:
		return true
	case KindSet:
		return !op.Flags.any(FlagXX)
	case KindTake, KindWindow, KindThrottle:
		return op.spent() > 0
	case KindDebit:
		return op.N > 0 && op.Flags != 0
	}
	return false
}

// MaxGrowthBytes bounds what a command can add to either part of the Footprint.
func MaxGrowthBytes(c Command) int {
	r := c.body()
	if r.mode() == ModeRead {
		return 0
	}
	growth := len(c) + keyMemoryBytes
	if kind := r.kind(); !kind.IsOp() || kind == KindReserve {
		growth = compoundGrowthBytes(c)
	}
	if c.Kind() == KindNumbered {
		growth += sessionMemoryBytes + pageBytes + pageLogBytes + 2*maxReplyBytes(r.rest())
	}
	return growth
}

func compoundGrowthBytes(c Command) int {
	growth, ids := 2*len(c), 0 // a hold repeats its key's name
	for r := c.body(); !r.done(); {
		switch kind := r.kind(); {
		case kind == KindOnce:
			r.once()
			ids++
		case kind.IsGroup():
			r.group()
		default:
			var op Op
			if r.op(&op); op.mayCreate() {
				growth += keyMemoryBytes
			}
			if op.Kind == KindReserve {
				growth += holdMemoryBytes + int(nodeBytes)
			}
		}
	}
	if ids > 0 {
		growth += ids*onceMemoryBytes + maxReplyBytes(c)
	}
	return growth
}

func maxReplyBytes(c Command) int {
	r := c.body()
	if r.kind().IsOp() {
		return opReplyBytes
	}
	bytes := 0
	for !r.done() {
		var op Op
		switch kind := r.kind(); {
		case kind == KindOnce:
			r.once()
		case kind.IsGroup():
			r.group()
			bytes += groupReplyBytes
		default:
			r.op(&op)
			bytes += opReplyBytes
		}
	}
	return bytes
}
