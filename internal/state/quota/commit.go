package quota

import (
	"bytes"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// committer applies the commits that runners make, if what they have read still holds.
type committer struct {
	*keyspace
	*txn
	*evaluator
	contests Contests
	glances  []awaitedGlance
}

// identity is what a session knows a command by, besides its number.
func (ks *keyspace) identity(cmd command.Command) uint64 {
	if cmd.Kind() == command.KindCommit {
		return le.Uint64(cmd[1:])
	}
	return ks.fingerprint(cmd)
}

// commit runs at the time of its draft, on records that are as the draft found them. So the
// writes do here what they did there, but for moveLives, and the time that a script was told is the time at
// which it took effect. If a barrier or a write to one of its keys has passed that time, the
// commit fails, unless it is timeless. Then it runs later. So it does if its batch was late.
func (cm *committer) commit(parts command.Parts) {
	whole := parts[0].Bytes
	h := commitHead(whole)
	cm.moveLives(&h, parts)
	cm.stamp = cm.stampOfCommit(&h)
	if cm.stamp = cm.timeOf(parts, draftStep+h.Lead); (cm.stamp == h.Stamp || h.Timeless) && cm.meets(parts) {
		cm.endContests(&h, parts)
		cm.showGlance(whole, h.Lead)
		cm.commitParts(parts)
		cm.out = append(cm.out, h.Reply...)
	} else {
		cm.beginContests(&h, parts)
		cm.out = command.AppendNeedsRunner(cm.out)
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
func (cm *committer) meets(parts command.Parts) bool {
	var pool []byte
	for op := range parts.Ops {
		if isPooled(op) {
			pool = cm.addToPool(pool, op)
			if op.Flags.Any(command.FlagFacts) && !bytes.Equal(op.Facts, spellBytes(nil, pool)) {
				return false
			}
		} else if !cm.allows(op) {
			return false
		}
	}
	return true
}

// allows reports whether one part of a commit lets it run. One that is pooled cannot be judged alone, and does not.
func (cm *committer) allows(op *command.Op) bool {
	switch op.Kind {
	case command.KindExpectKey, command.KindExpectHold, command.KindExpectID:
		return cm.finds(op)
	case command.KindExpectVersion:
		same := cm.version(cm.keyOf(op)).Time == command.Time(op.N)
		return same != op.Flags.Any(command.FlagNX)
	case command.KindPut:
		return len(op.Hold) <= cm.config.maxValueBytes() && isWellFormed(op)
	}
	return true
}

func (cm *committer) commitParts(parts command.Parts) {
	start := len(cm.out)
	for part := range parts.Inside {
		switch part[0].Kind {
		case command.KindExpectKey:
			cm.recordDeadlines(cm.keyOf(&part[0].Op))
		case command.KindExpectHold, command.KindExpectID, command.KindExpectVersion:
		default:
			cm.write(part)
		}
		cm.out = cm.out[:start]
	}
}

// recordDeadlines makes a write of a read that has seen something end, so that
// no later command can contradict it.
func (cm *committer) recordDeadlines(key *table.Key) {
	var c cell
	if !cm.look(&c, key) || !cm.lookAtHolds(&c) {
		cm.openForWrite(&c, key)
		cm.store(&c)
	}
}

// peek fetches a value as a write would find it, but changes nothing outside the cell.
func (e *txn) peek(c *cell, key *table.Key) {
	if e.fetch(c, key); c.deadline() <= c.now {
		c.value = value{last: c.last}
	}
	c.balance = c.balance.plus(e.deadlines.sumUpTo(c.holds.root, c.now))
}
