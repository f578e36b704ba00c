package eval

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// AnyValue is the N of an expectation without facts that every record meets.
const AnyValue = 0

// inPool is the N of expectations that have no room for their own facts. The last of them has one hash
// for all. It is even, and so no digest.
const inPool = 2

func isPooled(op *command.Op) bool {
	return op.N == inPool && (op.Kind == command.KindExpectKey || op.Kind == command.KindExpectHold || op.Kind == command.KindExpectID)
}

func (cm *Committer) addToPool(pool []byte, op *command.Op) []byte {
	var space [64]byte
	return command.AppendBytes(pool, cm.SpellFacts(space[:0], op))
}

// Pooled returns the same expectations in a form whose size does not depend on what was read.
func (reads Reads) Pooled() Reads {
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
func (cm *Committer) finds(op *command.Op) bool {
	if op.Flags.Any(command.FlagFacts) {
		var space [64]byte
		return bytes.Equal(op.Facts, cm.SpellFacts(space[:0], op))
	}
	return op.N == AnyValue || op.N == cm.Digest(op)
}

// SpellFacts appends all that a command could learn from the record that an expectation names. Records that
// differ in that are spelled differently, so no collision of a short hash can make a commit miss a change.
func (cm *Committer) SpellFacts(dst []byte, op *command.Op) []byte {
	key := cm.store.Lookahead.KeyOf(op)
	if op.Kind == command.KindExpectID {
		cm.store.Encoded = cm.appendIDFacts(cm.store.Encoded[:0], key)
		return spellBytes(dst, cm.store.Encoded)
	}
	var c record.Cell
	if cm.txn.Peek(&c, key); op.Kind == command.KindExpectHold {
		holdKey := cm.store.Lookahead.HoldKeyOf(op)
		if h, open := cm.store.Holds.Find(holdKey, &c); open {
			dst = spellNumbers(dst, int64(h.Deadline), h.Amount)
		} else if h.IsClosed(cm.store.Clock) {
			dst = spellNumbers(dst) // a mark without numbers, unlike a name that is free
		}
		return dst
	}
	if advanced := cm.store.Deadlines.SumAfter(cm.store.Advances.On(key.Name), c.Now); advanced.Positive() || c.Since != 0 {
		dst = spellNumbers(dst, advanced.Hi, int64(advanced.Lo), int64(c.Since), int64(c.Turnover)) // it has no eighth, unlike the next
	}
	low := int64(c.Balance.Lo)
	dst = spellNumbers(dst, int64(c.Kind), low, c.Balance.Hi-low>>63, int64(c.ExpiryWord()), int64(c.Ends), c.Amount, int64(c.Worth), cm.holdsFact(&c))
	if held := c.Holds.Held().Sub(cm.store.Deadlines.SumUpTo(c.Holds.Tree, c.Now)); held.Positive() && !cm.store.Rules.IgnoresOpenHolds {
		// A SPEND tells a debt from what is only held, and a joint hold its own counter from a later one.
		dst = spellNumbers(dst, held.Hi, int64(held.Lo), int64(c.Holds.Word()))
	}
	if c.Kind.IsOpaque() {
		cm.store.CheckWhole(key)
		dst = spellBytes(dst, cm.txn.Contents(&c.Value))
	} else if c.Kind == record.KindSliding {
		dst = spellBytes(dst, c.Data)
	}
	return dst
}

// holdsFact is one more than the number of a key's open holds. It is zero in format 7 and negative in formats 9 and 11,
// so it also fails every commit that was drafted in the format before, whose commands may mean something else by now.
func (cm *Committer) holdsFact(c *record.Cell) int64 {
	if cm.store.Rules.IgnoresOpenHolds {
		return 0
	}
	fact := 1 + int64(cm.store.Holds.CountOpen(c))
	if cm.store.Format == format.Nine || cm.store.Format == format.Eleven {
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

// ExpectsValue reports whether an expectation with facts is met only by a key that has those bytes, which are long.
func ExpectsValue(op *command.Op, value []byte) bool {
	return op.Kind == command.KindExpectKey && len(value) >= hashBytes && bytes.HasSuffix(op.Facts, spellBytes(nil, value))
}

const hashBytes = 24

// spellBytes must come last. A commit has no room for long values twice, so SHA-256 stands for those.
func spellBytes(dst, b []byte) []byte {
	if len(b) < hashBytes {
		return append(dst, b...)
	}
	sum := sha256.Sum256(b)
	return append(dst, sum[:hashBytes]...)
}

// Digest is a hash of the same facts. No commit is made with one any more, but a log may still hold such.
func (cm *Committer) Digest(op *command.Op) int64 {
	var space [64]byte
	facts, key := space[:0], cm.store.Lookahead.KeyOf(op)
	if op.Kind == command.KindExpectID {
		return cm.DigestOf(cm.appendIDFacts(facts, key))
	}
	var c record.Cell
	if cm.txn.Peek(&c, key); op.Kind == command.KindExpectKey {
		cm.store.CheckWhole(key)
		return cm.DigestOf(cm.appendFacts(facts, &c.Value))
	}
	holdKey := cm.store.Lookahead.HoldKeyOf(op)
	if h, open := cm.store.Holds.Find(holdKey, &c); open {
		facts = record.Le.AppendUint64(record.Le.AppendUint64(facts, uint64(h.Deadline)), uint64(h.Amount))
	}
	return cm.DigestOf(facts)
}

// DigestOf is secret, like a fingerprint, and never AnyValue.
func (cm *Committer) DigestOf(facts []byte) int64 {
	return int64(cm.store.HashKeys.Facts.Sum(facts) | 1)
}

// appendFacts leaves out a value's time, its mark and its holds.
func (cm *Committer) appendFacts(dst []byte, v *record.Value) []byte {
	var contents uint64
	if v.Kind.IsOpaque() {
		contents = cm.store.HashKeys.Fingerprint(cm.txn.Contents(v))
	}
	dst = append(dst, byte(v.Kind))
	for _, word := range [...]uint64{v.Balance.Lo, uint64(v.Balance.Hi), v.ExpiryWord(), uint64(v.Ends), uint64(v.Amount), uint64(v.Worth), contents} {
		dst = record.Le.AppendUint64(dst, word)
	}
	return dst
}
