package quota

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// anyValue is the N of an expectation without facts that every record meets.
const anyValue = 0

// inPool is the N of expectations that have no room for their own facts. The last of them has one hash
// for all. It is even, and so no digest.
const inPool = 2

func isPooled(op *command.Op) bool {
	return op.N == inPool && (op.Kind == command.KindExpectKey || op.Kind == command.KindExpectHold || op.Kind == command.KindExpectID)
}

func (cm *committer) addToPool(pool []byte, op *command.Op) []byte {
	var space [64]byte
	return command.AppendBytes(pool, cm.spellFacts(space[:0], op))
}

// pooled returns the same expectations in a form whose size does not depend on what was read.
func (reads Reads) pooled() Reads {
	reads = slices.Clone(reads)
	var pool []byte
	var last *command.Op
	for i := range reads {
		if op := &reads[i]; op.Flags.Any(command.FlagFacts) {
			pool, last = command.AppendBytes(pool, op.Facts), op
			op.Flags, op.Facts, op.N = 0, nil, inPool
		}
	}
	if last != nil {
		last.Flags, last.Facts = command.FlagFacts, spellBytes(nil, pool)
	}
	return reads
}

// finds reports whether a record is as an expectation says.
func (cm *committer) finds(op *command.Op) bool {
	if op.Flags.Any(command.FlagFacts) {
		var space [64]byte
		return bytes.Equal(op.Facts, cm.spellFacts(space[:0], op))
	}
	return op.N == anyValue || op.N == cm.digest(op)
}

// spellFacts appends all that a command could learn from the record that an expectation names. Records that
// differ in that are spelled differently, so no collision of a short hash can make a commit miss a change.
func (cm *committer) spellFacts(dst []byte, op *command.Op) []byte {
	key := cm.keyOf(op)
	if op.Kind == command.KindExpectID {
		cm.encoded = cm.appendIDFacts(cm.encoded[:0], key)
		return spellBytes(dst, cm.encoded)
	}
	var c cell
	if cm.peek(&c, key); op.Kind == command.KindExpectHold {
		holdKey := cm.holdKeyOf(op)
		if h, open := cm.findHold(holdKey, &c); open {
			dst = spellNumbers(dst, int64(h.deadline), h.amount)
		} else if h.isClosed(cm.clock) {
			dst = spellNumbers(dst) // a mark without numbers, unlike a name that is free
		}
		return dst
	}
	if advanced := cm.deadlines.sumAfter(cm.advancesOn(key.Name), c.now); advanced.positive() || c.since != 0 {
		dst = spellNumbers(dst, advanced.hi, int64(advanced.lo), int64(c.since), int64(c.turnover)) // it has no eighth, unlike the next
	}
	low := int64(c.balance.lo)
	dst = spellNumbers(dst, int64(c.kind), low, c.balance.hi-low>>63, c.expiresMs, int64(c.ends), c.amount, int64(c.worth), cm.holdsFact(&c))
	if held := cm.deadlines.sum(c.holds.root).minus(cm.deadlines.sumUpTo(c.holds.root, c.now)); held.positive() && !cm.rules.ignoresOpenHolds {
		// A SPEND tells a debt from what is only held, and a joint hold its own counter from a later one.
		dst = spellNumbers(dst, held.hi, int64(held.lo), int64(c.holds.word()))
	}
	if c.kind.IsOpaque() {
		cm.table.CheckWhole(key)
		dst = spellBytes(dst, cm.contents(&c.value))
	} else if c.kind == EntrySliding {
		dst = spellBytes(dst, c.data)
	}
	return dst
}

// holdsFact is one more than the number of a key's open holds. It is zero in format 7 and negative in format 9,
// so it also fails every commit that was drafted in the format before, whose commands may mean something else by now.
func (cm *committer) holdsFact(c *cell) int64 {
	if cm.rules.ignoresOpenHolds {
		return 0
	}
	fact := 1 + int64(cm.countOpenHolds(c))
	if cm.format == format.Nine {
		return -fact
	}
	return fact
}

// spellNumbers appends a bit for each of up to eight that is not zero, and then those.
func spellNumbers(dst []byte, numbers ...int64) []byte {
	start := len(dst)
	dst = append(dst, 0)
	for i, n := range numbers {
		if n != 0 {
			dst[start] |= 1 << i
			dst = binary.AppendVarint(dst, n)
		}
	}
	return dst
}

// spellBytes must come last. A commit has no room for long values twice, so SHA-256 stands for those.
func spellBytes(dst, b []byte) []byte {
	const hashBytes = 24
	if len(b) < hashBytes {
		return append(dst, b...)
	}
	sum := sha256.Sum256(b)
	return append(dst, sum[:hashBytes]...)
}

// digest is a hash of the same facts. No commit is made with one any more, but a log may still hold such.
func (cm *committer) digest(op *command.Op) int64 {
	var space [64]byte
	facts, key := space[:0], cm.keyOf(op)
	if op.Kind == command.KindExpectID {
		return cm.digestOf(cm.appendIDFacts(facts, key))
	}
	var c cell
	if cm.peek(&c, key); op.Kind == command.KindExpectKey {
		cm.table.CheckWhole(key)
		return cm.digestOf(cm.appendFacts(facts, &c.value))
	}
	holdKey := cm.holdKeyOf(op)
	if h, open := cm.findHold(holdKey, &c); open {
		facts = le.AppendUint64(le.AppendUint64(facts, uint64(h.deadline)), uint64(h.amount))
	}
	return cm.digestOf(facts)
}

// digestOf is secret, like a fingerprint, and never anyValue.
func (cm *committer) digestOf(facts []byte) int64 { return int64(cm.hashKeys.facts.Sum(facts) | 1) }

// appendFacts leaves out a value's time, its mark and its holds.
func (cm *committer) appendFacts(dst []byte, v *value) []byte {
	var contents uint64
	if v.kind.IsOpaque() {
		contents = cm.fingerprint(cm.contents(v))
	}
	dst = append(dst, byte(v.kind))
	for _, word := range [...]uint64{v.balance.lo, uint64(v.balance.hi), uint64(v.expiresMs), uint64(v.ends), uint64(v.amount), uint64(v.worth), contents} {
		dst = le.AppendUint64(dst, word)
	}
	return dst
}
