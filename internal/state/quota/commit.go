package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// identity is what a session knows a command by, besides its number.
func (m *Machine) identity(cmd command.Command) uint64 {
	if cmd.Kind() == command.KindCommit {
		return le.Uint64(cmd[1:])
	}
	return m.fingerprint(cmd)
}

// commit runs at the time of its draft, on records that are as the draft found them. So the
// writes do here exactly what they did there, and the time that a script was told is the time at
// which it took effect. If a barrier or a write to one of its keys has passed that time, the
// commit fails, unless it is timeless. Then it runs later. So it does if its batch was late.
func (m *Machine) commit(r *command.Reader) {
	whole := r.Rest()
	h := commitHead(whole)
	r.Group()
	m.stamp = m.stampOfCommit(&h)
	if m.stamp = m.timeOf(*r, draftStep+h.Lead); (m.stamp == h.Stamp || h.Timeless) && m.meets(*r) {
		m.endContests(&h, *r)
		m.showGlance(whole, h.Lead)
		m.commitParts(r)
		m.out = append(m.out, h.Reply...)
	} else {
		m.beginContests(&h, *r)
		m.out = command.AppendNeedsRunner(m.out)
	}
}

func commitHead(commit command.Command) command.CommitHead {
	r := command.NewReader(commit[1:])
	return r.CommitHead()
}

// isTooLate reports whether a command without a number is a commit that is sure to fail, at that agreed clock.
func isTooLate(c command.Command, clock command.Time) bool {
	if c.Kind() != command.KindCommit {
		return false
	}
	h := commitHead(c)
	return !h.Timeless && h.Stamp-h.Lead < clock+draftStep
}

// meets checks a commit's expectations. It changes nothing, or rivals would fail each other for ever.
func (m *Machine) meets(parts command.Reader) bool {
	var pool []byte
	for op := (command.Op{}); parts.NextOp(&op); {
		if isPooled(&op) {
			pool = m.addToPool(pool, &op)
			if op.Flags.Any(command.FlagFacts) && !bytes.Equal(op.Facts, spellBytes(nil, pool)) {
				return false
			}
		} else if !m.allows(&op) {
			return false
		}
	}
	return true
}

// allows reports whether one part of a commit lets it run. One that is pooled cannot be judged alone, and does not.
func (m *Machine) allows(op *command.Op) bool {
	switch op.Kind {
	case command.KindExpectKey, command.KindExpectHold, command.KindExpectID:
		return m.finds(op)
	case command.KindExpectVersion:
		m.table.Hash(&m.partKey, spaceKeys, op.Key)
		same := m.version(&m.partKey).Time == command.Time(op.N)
		return same != op.Flags.Any(command.FlagNX)
	case command.KindPut:
		return len(op.Hold) <= m.config.maxValueBytes()
	}
	return true
}

func (m *Machine) commitParts(r *command.Reader) {
	for start := len(m.out); !r.Done(); m.out = m.out[:start] {
		var op command.Op
		switch r.Kind() {
		case command.KindExpectKey:
			m.nextOp(r, &op, &m.partKey)
			m.recordDeadlines(&m.partKey)
		case command.KindExpectHold, command.KindExpectID, command.KindExpectVersion:
			r.Op(&op)
		default:
			m.write(r)
		}
	}
}

// recordDeadlines makes a write of a read that has seen something end, so that
// no later command can contradict it.
func (m *Machine) recordDeadlines(key *table.Key) {
	var c cell
	if !m.look(&c, key) || !m.lookAtHolds(&c) {
		m.openForWrite(&c, key)
		m.store(&c)
	}
}

// peek fetches a value as a write would find it, but changes nothing outside the cell.
func (m *Machine) peek(c *cell, key *table.Key) {
	if m.fetch(c, key); c.deadline() <= c.now {
		c.value = value{last: c.last}
	}
	c.balance = c.balance.plus(m.deadlines.sumUpTo(c.holds.root, c.now))
}
