package rules

import (
	"slices"
	"time"
)

// A rate limit's key names its algorithm and its period. So when either is edited, the rule
// remembers what it was, for as long as counts under the old keys can matter. Package envoy carries them over.

// maxEdits bounds what a call has to look up when a rule is edited again and again.
const maxEdits = 3

// Edit is a change of a rate limit's algorithm or period.
type Edit struct {
	Before *Rule
	// From Until on, no hit that was counted before At has a bearing on the edited rule.
	At, Until time.Time
}

// Former is where one descriptor was counted before an edit.
type Former struct {
	Edit
	Key []byte
}

// succeed notes the edits since an earlier set. It is part of loading.
func (s *Set) succeed(earlier *Set, now time.Time) {
	for name, domain := range s.domains {
		if before := earlier.domains[name]; before != nil {
			domain.root.succeed(&before.root, now)
		}
	}
}

func (n *node) succeed(earlier *node, now time.Time) {
	if n.rule.isRateLimit() && earlier.rule.isRateLimit() {
		n.rule.succeed(*earlier.rule, now)
	}
	for entry, child := range n.children {
		if before := earlier.child(entry); before != nil { // a value's new rule follows the one that it came under
			child.succeed(before, now)
		}
	}
}

func (r *Rule) isRateLimit() bool { return r != nil && !r.Unlimited && r.Algorithm != Budget }

func (r *Rule) succeed(earlier Rule, now time.Time) {
	edits := slices.Concat(earlier.edits, []Edit{{Before: &earlier, At: now}})
	earlier.edits = nil // or each rule would keep all that went before it
	for _, edit := range edits {
		edit.Until = slices.MinFunc([]time.Time{edit.Before.forgetsAt(edit.At), r.forgetsAt(edit.At)}, time.Time.Compare)
		if sharesKeys := edit.Before.Algorithm == r.Algorithm && edit.Before.Period == r.Period; !sharesKeys && edit.Until.After(now) {
			r.edits = append(r.edits, edit)
		}
	}
	r.edits = r.edits[max(len(r.edits)-maxEdits, 0):]
}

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
