package eval

import (
	"bytes"
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/int128"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// suitsOpaque reports whether an op that is meant for counters also takes that kind of value.
func suitsOpaque(k command.Kind, value record.Kind) bool {
	switch k {
	case command.KindExpire, command.KindPersist:
		return value.IsOpaque()
	case command.KindGet, command.KindGetDel, command.KindIncrBy:
		return value == record.KindString
	}
	return false
}

// NeedsRunner reports whether any part of a command would have to copy an opaque value.
func (e *Evaluator) NeedsRunner(p command.Parts) bool {
	return e.store.Census.Opaque.SnapshotBytes > 0 && p[0].Kind != command.KindCommit && e.copiesAnyOpaque(p)
}

func (e *Evaluator) copiesAnyOpaque(p command.Parts) bool {
	for op := range p.Ops {
		if (op.ShowsValue() || op.SetsExpiry()) && e.copiesOpaque(op, e.store.Lookahead.KeyOf(op)) {
			return true
		}
	}
	return false
}

func (e *Evaluator) copiesOpaque(op *command.Op, key *table.Key) bool {
	var c record.Cell
	if e.txn.Fetch(&c, key); !c.Kind.IsOpaque() || c.Deadline() <= c.Now {
		return false
	}
	return IsForRunner(op, c.Kind, c.Data)
}

// IsForRunner is for an op that shows an opaque value or sets its expiry. A string no longer than a counter's digits is shown as those are.
func IsForRunner(op *command.Op, kind record.Kind, data []byte) bool {
	return op.SetsExpiry() || kind == record.KindString && len(data) > int128.MaxDecimalBytes
}

// PutOpaque runs KindPut.
func (e *Evaluator) PutOpaque(op *command.Op, key *table.Key) {
	if op.PutsPage() {
		e.putPage(op, key)
		return
	}
	var c record.Cell
	e.txn.OpenForWrite(&c, key)
	e.txn.Clear(&c)
	expiresMs := op.TTLMs
	if op.Flags.Any(command.FlagLife) {
		expiresMs = record.SumOrMost(c.NowMs(), op.TTLMs)
	}
	if expiresMs != 0 && expiresMs < c.NowMs() { // a value may be changed in its last millisecond
		e.store.Save(&c)
		return
	}
	c.Become(record.Kind(op.N))
	c.ExpiresMs, c.Data = expiresMs, op.Hold
	e.store.ChangedKey(key, &c.Value)
	e.store.Put(&c)
}

// SpelledInt returns the integer whose shortest spelling is text, if there is one.
func SpelledInt(text []byte) (n int64, ok bool) {
	var digits [20]byte
	if len(text) > len(digits) || bytes.IndexByte(text, '.') >= 0 {
		return 0, false
	}
	n, err := strconv.ParseInt(string(text), 10, 64)
	return n, err == nil && bytes.Equal(strconv.AppendInt(digits[:0], n, 10), text)
}

// putPage runs a KindPut of a page. That does nothing if the head before it had expired already.
func (e *Evaluator) putPage(op *command.Op, key *table.Key) {
	if !e.store.Pages.Lists(key, record.SlotOf(op)) {
		return
	}
	e.store.Pages.Added++
	page := e.store.Pages.Key(op.Key, record.SlotOf(op))
	if e.store.Pages.Put(&page, e.txn.Stamp, op.Hold); changes.Saved {
		change := e.store.Changes.Begin(e.store.HoldChunk(&page), len(page.Name)+entry.HoldEntryBytes+len(op.Hold))
		e.store.Changes.Open = entry.AppendPageEntry(change, page.Name, e.txn.Stamp, op.Hold)
	}
}

// watch runs KindWatch.
func (e *Evaluator) watch(op *command.Op, key *table.Key) {
	var c record.Cell
	steady := e.txn.Look(&c, key) && e.store.Holds.LookAt(&c)
	if !steady || c.Exists() && !c.RemembersTime() || !c.Exists() && op.N > 0 {
		switch e.txn.OpenForWrite(&c, key); {
		case c.Exists():
			c.Mark()
		case op.N > 0:
			c.MarkMissing()
		}
		e.store.Save(&c)
	}
	e.txn.Out = e.txn.Version(key).Append(e.txn.Out)
}
