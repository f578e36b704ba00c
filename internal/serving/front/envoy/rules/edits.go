package rules

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// A rate limit's key names its algorithm and its period. So the store has a record of what each rule is, and of what
// it was for as long as counts under the old keys can matter. Package envoy keeps the records, and carries the counts over.

// MaxEdits bounds what a call has to look up when a rule is edited again and again.
const MaxEdits = 3

// Shape is as much of a rate limit as it takes to read its counts.
type Shape struct {
	Algorithm    Algorithm
	Period       time.Duration
	Limit, Burst uint32
}

// Edit is a change of a rate limit's algorithm or period.
type Edit struct {
	Before Shape
	At     time.Time
}

// Record is what the store knows of a rate limit.
type Record struct {
	Shape Shape
	Edits []Edit // the oldest first
}

// Former is where one descriptor was counted before an edit.
type Former struct {
	Before *Rule
	// From Until on, no hit that was counted before At has a bearing on the edited rule.
	At, Until time.Time
	Key       []byte
}

// History is what an edge has learnt of one rate limit's edits. It is safe for concurrent use.
type History struct {
	// Names are those of the rule's record, and then of the records of wider rules, under which its descriptors may have come.
	Names []string
	// Due is the Unix time in nanoseconds at which the record is to be read again.
	Due atomic.Int64

	rule    *Rule
	formers atomic.Pointer[[]Former] // without keys; nil until the first Learn
	noticed atomic.Pointer[Edit]
}

// IsKnown reports whether Learn has been called.
func (h *History) IsKnown() bool { return h.formers.Load() != nil }

func (h *History) mayHaveFormers() bool {
	formers := h.formers.Load()
	return formers == nil || len(*formers) > 0
}

// Learn takes a stored record, which is zero if there is none, and returns what it should be.
// If that has another shape, the rule counts as edited now.
func (h *History) Learn(stored Record, now time.Time) Record {
	record := Record{Shape: h.rule.shape()}
	var formers []Former
	edits := slices.Concat(stored.Edits, []Edit{h.date(stored.Shape, now)})
	for _, edit := range slices.Backward(edits) {
		isRepeat := edit.Before.sharesKeys(record.Shape) || slices.ContainsFunc(record.Edits, func(e Edit) bool { return edit.Before.sharesKeys(e.Before) })
		if isRepeat || !edit.Before.isValid() || len(formers) == MaxEdits {
			continue
		}
		before := edit.Before.rule()
		until := slices.MinFunc([]time.Time{before.forgetsAt(edit.At), h.rule.forgetsAt(edit.At)}, time.Time.Compare)
		if until.After(now) {
			record.Edits = slices.Insert(record.Edits, 0, edit)
			formers = append(formers, Former{Before: before, At: edit.At, Until: until})
		}
	}
	h.formers.Store(&formers)
	return record
}

// date keeps the time at which a shape was first found in the record, since that may be impossible to write.
func (h *History) date(stored Shape, now time.Time) Edit {
	edit := h.noticed.Load()
	if edit == nil || edit.Before != stored {
		edit = &Edit{stored, now}
		h.noticed.Store(edit)
	}
	return *edit
}

func (r *Rule) shape() Shape { return Shape{r.Algorithm, r.Period, r.Limit, r.Burst} }

func (s Shape) rule() *Rule {
	return &Rule{Algorithm: s.Algorithm, Period: s.Period, Limit: s.Limit, Burst: s.Burst}
}

func (s Shape) sharesKeys(other Shape) bool {
	return s.Algorithm == other.Algorithm && s.Period == other.Period
}

// isValid is false for a missing record, and for one that has been written over.
func (s Shape) isValid() bool {
	isWindow := s.Algorithm == Window || s.Algorithm == Sliding
	return s.Period >= time.Millisecond && s.Period <= maxMultiplied && (isWindow || s.Algorithm == Bucket && s.Limit > 0)
}

// addHistories is part of loading. wider has the paths that would be taken to the node if one of the values on the way had no node.
func (n *node) addHistories(domain string, path []Entry, wider [][]Entry) {
	if r := n.rule; r != nil && !r.Unlimited && r.Algorithm != Budget {
		n.history = &History{rule: r, Names: []string{recordName(domain, path)}}
		for _, other := range slices.Backward(wider) {
			n.history.Names = append(n.history.Names, recordName(domain, other))
		}
	}
	for entry, child := range n.children {
		var below [][]Entry
		for _, other := range wider {
			below = append(below, slices.Concat(other, []Entry{entry}))
		}
		for _, other := range n.widerThan(child) {
			below = append(below, slices.Concat(path, []Entry{other}))
		}
		child.addHistories(domain, slices.Concat(path, []Entry{entry}), below)
	}
}

// widerThan returns the bare key of a child with a value, and then the first other pattern that its value fits.
func (n *node) widerThan(child *node) []Entry {
	if child.Value == "" {
		return nil
	}
	for _, pattern := range n.patterns {
		if pattern != child && pattern.Key == child.Key && fits(pattern, child.Value) {
			return []Entry{{Key: child.Key}, pattern.Entry}
		}
	}
	return []Entry{{Key: child.Key}}
}

// recordName begins no limit's key. Its hash tag keeps the record's keys in one slot of any store.
func recordName(domain string, path []Entry) string {
	sum := sha256.Sum256(makeStem(domain, path, nil, &Rule{}))
	return string(shorten(fmt.Appendf(KeyPrefix(domain), "#rule{%x}", sum[:8]), maxKeyBytes-len("00")))
}

// FindFormers is for a match whose rule's history was not known when it was made. It does nothing otherwise.
func (m *Match) FindFormers() {
	if m.stem == nil {
		return
	}
	if formers := m.History.formers.Load(); formers != nil {
		for _, former := range *formers {
			former.Key = keyOf(slices.Clone(m.stem), former.Before)
			m.Formers = append(m.Formers, former)
		}
		m.stem = nil
	}
}

// AwaitsHistory reports that the match lacks its Formers, if it has any.
func (m *Match) AwaitsHistory() bool { return m.stem != nil }

// StemBytes is the memory that a match holds while it awaits its history.
func (m *Match) StemBytes() int { return len(m.stem) }

// forgetsAt is when a rate limit that is used up at some time is whole again.
func (r *Rule) forgetsAt(usedAt time.Time) time.Time {
	ms, periodMs := usedAt.UnixMilli(), r.Period.Milliseconds()
	switch r.Algorithm {
	case Window:
		return time.UnixMilli(ms - ms%periodMs + periodMs)
	case Bucket:
		return time.UnixMilli(ms + int64(float64(periodMs)*float64(r.Burst)/float64(r.Limit)))
	}
	return usedAt.Add(r.Period)
}

// Capacity is the most that a rate limit grants at once.
func (r *Rule) Capacity() int64 {
	if r.Algorithm == Bucket {
		return int64(r.Burst)
	}
	return int64(r.Limit)
}
