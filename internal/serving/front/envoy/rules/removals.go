package rules

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// When a rate limit is removed, its descriptors may fall to a wider one. That one's record holds for all of its
// values, and so must not tell of it. An edge that has seen the removal keeps the old rules, and asks those for each descriptor.

// removals has the latest of one domain. All the sets that follow share it.
type removals struct{ latest atomic.Pointer[[]removal] }

// removal is a reload that took rate limits out of a domain.
type removal struct {
	before *Domain
	gone   map[*History]bool
	// From until on, none of their counts matters.
	at, until time.Time
}

// noteRemovals is for a set that is about to replace another.
func (s *Set) noteRemovals(before *Set, now time.Time) {
	for name, d := range s.domains {
		if old := before.domains[name]; old != nil {
			d.noteRemovals(old, now)
		}
	}
}

func (d *Domain) noteRemovals(before *Domain, now time.Time) {
	stays := map[string]bool{}
	for _, h := range d.histories() {
		stays[h.Names[0]] = true
	}
	r := removal{before: before, gone: map[*History]bool{}, at: now, until: now.Add(timeouts.RuleInUse)}
	var all *removals
	for _, h := range before.histories() {
		all = h.removals
		isBan := h.rule.Limit == 0 && !h.rule.Shadow // it has counted only hits that it refused
		if !stays[h.Names[0]] && !isBan {
			r.gone[h] = true
			r.until = slices.MaxFunc([]time.Time{r.until, h.rule.forgetsAt(now)}, time.Time.Compare)
		}
	}
	if len(r.gone) > 0 {
		all = all.with(r)
	}
	for _, h := range d.histories() {
		h.removals = all
	}
}

func (d *Domain) histories() (all []*History) {
	for _, n := range d.ruled() {
		if n.history != nil {
			all = append(all, n.history)
		}
	}
	return all
}

// with takes a nil receiver for none so far.
func (all *removals) with(r removal) *removals {
	latest := []removal{r}
	if all == nil {
		all = new(removals)
	} else {
		latest = append(latest, *all.latest.Load()...)
	}
	latest = slices.DeleteFunc(latest, func(earlier removal) bool { return earlier.until.Before(r.at) })
	all.latest.Store(new(slices.Clone(latest[:min(len(latest), MaxEdits)])))
	return all
}

// findRemoved adds the former keys of the removed rules that had the descriptor.
func (m *Match) findRemoved() {
	h := m.History
	if h.removals == nil {
		return
	}
	stem := m.stem
	if m.wholeStem != nil {
		stem = m.wholeStem
	}
	for _, r := range *h.removals.latest.Load() {
		if h.confirmed.Load().After(r.until) {
			continue
		}
		old, _ := r.before.Match(entriesOf(stem))
		if !r.gone[old.History] {
			continue
		}
		former := h.former(Use{Shape: old.Rule.shape()}, r.at)
		former.Key = m.keyUnder(former.Before)
		wasItsKey := bytes.Equal(old.stem, m.stem) || bytes.Equal(old.Key, former.Key)
		isKnown := slices.ContainsFunc(m.Formers, func(f Former) bool { return bytes.Equal(f.Key, former.Key) })
		if wasItsKey && !isKnown && !bytes.Equal(former.Key, m.Key) {
			m.Formers = append(m.Formers, former)
		}
	}
}
