package quota

import (
	"bytes"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// An opaque value is a string, hash, list, set or sorted set, as bytes that only a runner
// understands. Only a commit writes one.
//
// Every bound counts on a short command having a short reply, and saving little. So
// an ordinary command may replace or delete an opaque value, or describe it. One that
// would have to copy it does nothing, and answers that it needs a runner.

// maxValueBytes is less in a machine on the heap, whose table has small pages.
func (c Config) maxValueBytes() int {
	if c.OffHeap {
		return command.MaxValueBytes
	}
	return 3 << 10
}

// smallValueBytes is 4 KiB in a replica, which holds a limiter's log of a hundred requests.
func (c Config) smallValueBytes() int { return c.maxValueBytes() / 12 }

// opaqueBytes rounds a length up, so that a full store still takes a number that is a digit longer.
func opaqueBytes(dataBytes int) int {
	const step = 32
	return (dataBytes/step + 1) * step
}

// opaqueFootprint is what an opaque value takes beyond what any key counts for.
func opaqueFootprint(keyBytes, dataBytes int) Footprint {
	size := opaqueBytes(dataBytes)
	return Footprint{int64(largeRecordPrice(keyBytes+maxValueBytes+size) - keyBytes - maxValueBytes), int64(size)}
}

// suitsOpaque reports whether an op that is meant for counters also takes that kind of value.
func suitsOpaque(k command.Kind, value EntryKind) bool {
	switch k {
	case command.KindExpire, command.KindPersist:
		return value.IsOpaque()
	case command.KindGet, command.KindGetDel, command.KindIncrBy:
		return value == EntryString
	}
	return false
}

// needsRunner reports whether any part of a command would have to copy an opaque value.
func (e *evaluator) needsRunner(p command.Parts) bool {
	return e.opaque.SnapshotBytes > 0 && p[0].Kind != command.KindCommit && e.copiesAnyOpaque(p)
}

func (e *evaluator) copiesAnyOpaque(p command.Parts) bool {
	for op := range p.Ops {
		if (op.ShowsValue() || op.SetsExpiry()) && e.copiesOpaque(op, e.keyOf(op)) {
			return true
		}
	}
	return false
}

func (e *evaluator) copiesOpaque(op *command.Op, key *table.Key) bool {
	var c cell
	if e.fetch(&c, key); !c.kind.IsOpaque() || c.deadline() <= c.now {
		return false
	}
	return isForRunner(op, c.kind, c.data)
}

// isForRunner is for an op that shows an opaque value or sets its expiry. A string no longer than a counter's digits is shown as those are.
func isForRunner(op *command.Op, kind EntryKind, data []byte) bool {
	return op.SetsExpiry() || kind == EntryString && len(data) > maxDecimalBytes
}

// putOpaque runs KindPut.
func (e *evaluator) putOpaque(op *command.Op, key *table.Key) {
	if op.PutsPage() {
		e.putPage(op, key)
		return
	}
	var c cell
	e.openForWrite(&c, key)
	e.clear(&c)
	expiresMs := op.TTLMs
	if op.Flags.Any(command.FlagLife) {
		expiresMs = sumOrMost(c.nowMs(), op.TTLMs)
	}
	if expiresMs != 0 && expiresMs < c.nowMs() { // a value may be changed in its last millisecond
		e.store(&c)
		return
	}
	c.become(EntryKind(op.N))
	c.expiresMs, c.data = expiresMs, op.Hold
	e.changedKey(key, &c.value)
	e.put(&c)
}

// contents is an opaque value's bytes, which a draft keeps outside its table.
func (e *txn) contents(v *value) []byte {
	if e.draftValues != nil {
		return e.draftValues.contentsOf(v)
	}
	return v.data
}

// spelledInt returns the integer whose shortest spelling is text, if there is one.
func spelledInt(text []byte) (n int64, ok bool) {
	var digits [20]byte
	if len(text) > len(digits) || bytes.IndexByte(text, '.') >= 0 {
		return 0, false
	}
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil && bytes.Equal(strconv.AppendInt(digits[:0], n, 10), text)
}
