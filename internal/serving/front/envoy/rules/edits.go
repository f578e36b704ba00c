package rules

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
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

// Use says that a rate limit has had a shape. Its times are Unix milliseconds.
type Use struct {
	Shape
	SinceMs int64
	// RenewedMs is the day on which an edge last went by it, so that the store's copy is written anew each day.
	// While edges differ it is the minute, so that each knows whether the other still counts.
	RenewedMs int64
}

// Record is what the store knows of a rate limit. Each use keeps its place until it ends, or is the oldest and has to make room.
type Record [1 + MaxEdits]Use

// Former is where one descriptor was counted before an edit.
type Former struct {
	Before *Rule
	// From Until on, no hit that was counted before At has a bearing on the edited rule.
	At, Until time.Time
	// InUseUntil is for how long other edges may count there.
	InUseUntil time.Time
	// IsNewer means that it is this edge which lacks an edit.
	IsNewer bool
	Key     []byte
}

// Matters reports whether its count is still carried, or must still get the new hits.
func (f Former) Matters(now time.Time) bool { return now.Before(f.Until) || now.Before(f.InUseUntil) }

// History is what an edge has learnt of one rate limit's edits. It is safe for concurrent use.
type History struct {
	// Names are those of the rule's record, and then of the records of wider rules, under which its descriptors may have come.
	Names []string

	rule    *Rule
	formers atomic.Pointer[[]Former] // without keys
	sinceMs atomic.Int64             // when the rule got its present shape
	// confirmed is when the record was last known to be up to date, and asked when an edge last set out to see.
	confirmed, asked atomic.Pointer[time.Time]
	// removals is nil unless a reload has taken rate limits out of the domain.
	removals *removals
}

// Confirm says that the store had what Learn returned, at some time since now.
func (h *History) Confirm(now time.Time) {
	h.asked.Store(&now)
	h.confirmed.Store(&now)
}

// IsKnown reports whether the rule may count.
func (h *History) IsKnown(now time.Time) bool {
	confirmed := h.confirmed.Load()
	return confirmed != nil && now.Sub(*confirmed) < timeouts.RuleRecordTrusted
}

// Counts reports whether the rule still counts hits that came at some time under another shape. Those from before the edit count from it.
func (h *History) Counts(came, now time.Time) bool {
	return now.Before(h.rule.forgetsAt(time.UnixMilli(max(came.UnixMilli(), h.sinceMs.Load()))))
}

// TakeTurn is true for one caller each time that a record which is known should be read again.
func (h *History) TakeTurn(now time.Time) bool {
	asked := h.asked.Load()
	return now.Sub(*asked) >= timeouts.RuleRecord && h.asked.CompareAndSwap(asked, new(now))
}

// RecordLife outlasts every count that is made before the record is written again. So that of a rule which is gone ends by itself.
func (h *History) RecordLife() time.Duration {
	periods := 2.0 // a sliding window counts for a little over one
	if h.rule.Algorithm == Bucket {
		periods = float64(h.rule.Burst) / float64(h.rule.Limit)
	}
	return time.Duration(min(periods*float64(h.rule.Period)+float64(2*timeouts.RuleRecordRenewal), float64(maxMultiplied)))
}

// Learn takes a stored record, which is zero if there is none, and returns what it should be. If the rule's shape is new to
// that, the rule counts as edited now. So it does if a newer shape is there when the rule is loaded: an edit has been undone.
func (h *History) Learn(record Record, now time.Time) Record {
	shape := h.rule.shape()
	place, isThere := record.placeFor(shape)
	sinceMs, newestMs := record[place].SinceMs, slices.MaxFunc(record[:], byAge).since()
	if !isThere || sinceMs < newestMs && h.confirmed.Load() == nil {
		sinceMs = max(now.UnixMilli(), newestMs+1)
	}
	record[place] = Use{shape, sinceMs, now.Truncate(timeouts.RuleRecordRenewal).UnixMilli()}
	own := &record[place]
	formers := h.formersIn(record, own.SinceMs, now)
	if own.SinceMs < newestMs || slices.ContainsFunc(formers, func(f Former) bool { return now.Before(f.InUseUntil) }) {
		own.RenewedMs = now.Truncate(timeouts.RuleRecord).UnixMilli()
	}
	h.sinceMs.Store(own.SinceMs)
	h.formers.Store(&formers)
	return record
}

// formersIn takes an older use to have ended when the next began. A newer one is that of edges which have other rules.
func (h *History) formersIn(record Record, sinceMs int64, now time.Time) (formers []Former) {
	slices.SortFunc(record[:], byAge)
	for i, use := range record {
		if !use.isValid() || use.sharesKeys(h.rule.shape()) {
			continue
		}
		at := time.UnixMilli(use.SinceMs)
		if use.SinceMs < sinceMs {
			at = time.UnixMilli(min(record[i+1].SinceMs, now.UnixMilli()))
		}
		former := h.former(use, at)
		former.IsNewer = use.SinceMs >= sinceMs
		if former.Matters(now) {
			formers = append(formers, former)
		}
	}
	return formers
}

// former takes a use that ended at some time, unless it has been renewed since.
func (h *History) former(use Use, at time.Time) Former {
	before := use.rule()
	until := slices.MinFunc([]time.Time{before.forgetsAt(at), h.rule.forgetsAt(at)}, time.Time.Compare)
	lastSeen := time.UnixMilli(max(at.UnixMilli(), use.RenewedMs))
	return Former{Before: before, At: at, Until: until, InUseUntil: lastSeen.Add(timeouts.RuleInUse)}
}

// placeFor returns the place of a shape's keys, or else a free one, or else the oldest.
func (r *Record) placeFor(shape Shape) (place int, isThere bool) {
	if place = slices.IndexFunc(r[:], func(u Use) bool { return u.isValid() && u.sharesKeys(shape) }); place >= 0 {
		return place, true
	}
	return slices.Index(r[:], slices.MinFunc(r[:], byAge)), false
}

func (u Use) since() int64 {
	if !u.isValid() {
		return -1
	}
	return u.SinceMs
}

func byAge(a, b Use) int { return cmp.Compare(a.since(), b.since()) }

func (r *Rule) shape() Shape { return Shape{r.Algorithm, r.Period, r.Limit, r.Burst} }

func (s Shape) rule() *Rule {
	return &Rule{Algorithm: s.Algorithm, Period: s.Period, Limit: s.Limit, Burst: s.Burst}
}

func (s Shape) sharesKeys(other Shape) bool {
	return s.Algorithm == other.Algorithm && s.Period == other.Period
}

// isValid is false for a free place, and for one that has been written over.
func (s Shape) isValid() bool {
	isWindow := s.Algorithm == Window || s.Algorithm == Sliding
	return s.Period >= time.Millisecond && s.Period <= maxMultiplied && (isWindow || s.Algorithm == Bucket && s.Limit > 0)
}

// addHistories is part of loading. wider has the paths that would be taken to the node if one of the values on the way had no node.
func (n *node) addHistories(domain string, path []Entry, wider [][]Entry) {
	if r := n.rule; r != nil && !r.Unlimited && r.Algorithm != Budget && r.Algorithm != Account {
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

// FindFormers is for a match that awaits its history, once that has been confirmed.
func (m *Match) FindFormers() {
	for _, former := range *m.History.formers.Load() {
		former.Key = m.keyUnder(former.Before)
		m.Formers = append(m.Formers, former)
	}
	m.findRemoved()
	m.stem = nil
	m.wholeStem = nil
}

// AwaitsHistory reports that the match lacks its Formers, if it has any.
func (m *Match) AwaitsHistory() bool { return m.stem != nil }

// StemBytes is the memory that a match holds to find its other keys.
func (m *Match) StemBytes() int { return max(len(m.stem), m.Trail.Bytes()) + len(m.wholeStem) }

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
