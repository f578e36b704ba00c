package rules

import (
	"slices"
	"time"
)

// When a value's own rule is removed, its descriptors fall to a wider rule, and when it comes back they return. Neither
// rule's record shows that. So an edge that sees it happen at a reload enters the other's shape there, for all edges.

// handover says that some of a rule's descriptors were counted under another shape, until a reload.
type handover struct {
	Shape
	at time.Time // by the machine's clock
}

// noteHandovers is for a set that is about to replace another.
func (s *Set) noteHandovers(before *Set, now time.Time) {
	old, present := before.histories(), s.histories()
	for name, h := range present {
		if same := old[name]; same == nil {
			h.takeFrom(firstOf(old, h.Names[1:]), now)
		} else if same.confirmed.Load() == nil {
			h.handovers = slices.Clone(same.handovers)
		}
	}
	for name, gone := range old {
		if heir := firstOf(present, gone.Names[1:]); present[name] == nil && heir != nil {
			heir.takeFrom(gone, now)
		}
	}
}

func firstOf(histories map[string]*History, names []string) *History {
	for _, name := range names {
		if h := histories[name]; h != nil {
			return h
		}
	}
	return nil
}

// takeFrom takes nil too.
func (h *History) takeFrom(other *History, now time.Time) {
	if other == nil || other.rule.shape().sharesKeys(h.rule.shape()) {
		return
	}
	shape := other.rule.shape()
	h.handovers = slices.DeleteFunc(h.handovers, func(earlier handover) bool { return earlier.sharesKeys(shape) })
	h.handovers = append(h.handovers, handover{shape, now})
}

// histories go by the names of their own records.
func (s *Set) histories() map[string]*History {
	all := map[string]*History{}
	for _, d := range s.domains {
		for _, n := range d.ruled() {
			if n.history != nil {
				all[n.history.Names[0]] = n.history
			}
		}
	}
	return all
}

// enterHandovers makes each count as an edit at its reload. own is the place of the rule's present shape.
func (h *History) enterHandovers(record *Record, own int, now time.Time) {
	for _, handed := range h.handovers {
		at := now.Add(-time.Since(handed.at))
		formers := h.formersIn(*record, record[own].SinceMs, now)
		isEntered := func(f Former) bool { return f.Before.shape().sharesKeys(handed.Shape) && !f.At.Before(at) }
		if slices.ContainsFunc(formers, isEntered) || !h.former(Use{Shape: handed.Shape}, at).Matters(now) {
			continue
		}
		for i, use := range record { // the later date would bring those that have ended back
			if i != own && !slices.ContainsFunc(formers, func(f Former) bool { return f.Before.shape().sharesKeys(use.Shape) }) {
				record[i] = Use{}
			}
		}
		record[own].SinceMs = max(record[own].SinceMs, at.UnixMilli())
		if place, _ := record.placeFor(handed.Shape); place != own {
			record[place] = Use{Shape: handed.Shape, SinceMs: record[own].SinceMs - 1}
		}
	}
}
