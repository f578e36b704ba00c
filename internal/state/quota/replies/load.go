package replies

import (
	"bytes"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

func (all *Sessions) LoadSession(e *entry.Entry) *Session {
	s := all.newSession(e.Session)
	s.LastActive, s.Acked, s.Floor = max(s.LastActive, e.Deadline-all.Horizon), e.Number, e.Floor
	s.Seal()
	return s
}

// PutSession builds one anew, with those of its outcomes that are beyond its new floor.
func (all *Sessions) PutSession(e *entry.Entry) {
	var kept []entry.Outcome
	if old := all.Find(e.Session); old != nil {
		pages := old.PageCursor()
		for p := pages.Next(); p != nil; p = pages.Next() {
			for o := range p.Outcomes {
				if first := o.Verified(); first.Number > e.Floor {
					kept = append(kept, entry.Outcome{Number: first.Number, Fingerprint: first.Fingerprint, Reply: bytes.Clone(first.Reply)})
				}
			}
		}
		all.removeSession(old.Chunk, slices.Index(all.ByChunk[old.Chunk], old))
	}
	s := all.LoadSession(e)
	for _, o := range kept {
		all.Restore(s, o)
	}
}

func (all *Sessions) PutOutcome(e *entry.Entry) {
	s := all.Find(e.Session)
	if s == nil || e.Number <= s.Floor {
		return
	}
	for o := range all.page(s, e.Number).Outcomes { // find would take the number's withdrawal for this outcome
		if o.Number == e.Number && o.Fingerprint == e.Fingerprint {
			return
		}
	}
	all.Restore(s, entry.Outcome{Number: e.Number, Fingerprint: e.Fingerprint, Reply: e.Reply})
}
