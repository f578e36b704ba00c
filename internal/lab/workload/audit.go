package workload

import (
	"fmt"
	"slices"
)

// auditGroups is how many sums a stream's keys are spread over. Sums, unlike
// balances, stay small enough to collect from a thousand generators.
const auditGroups = 64

// Books is what the replies say happened to a group of counters.
type Books struct {
	Moved int64 `json:"moved,omitempty"`
	// Requests without an outcome may have moved them this much further.
	MayRise int64 `json:"may_rise,omitempty"`
	MayFall int64 `json:"may_fall,omitempty"`
}

func (b *Books) merge(o Books) {
	b.Moved, b.MayRise, b.MayFall = b.Moved+o.Moved, b.MayRise+o.MayRise, b.MayFall+o.MayFall
}

// Tally is the balances of a stream's counters at a quiet moment.
type Tally struct {
	Keys int                `json:"keys"`
	Sums [auditGroups]int64 `json:"sums"`
	// Of customers, Sums has the tokens used, negated. Unsound describes some whose own figures do not add up.
	Requests [auditGroups]int64 `json:"requests,omitzero"`
	Unsound  []string           `json:"unsound,omitempty"`
}

func (t *Tally) note(unsound ...string) {
	t.Unsound = append(t.Unsound, unsound[:min(len(unsound), maxExamples-len(t.Unsound))]...)
}

func (t *Tally) add(index uint32, balance int64) {
	t.Keys++
	t.Sums[index%auditGroups] += balance
}

func (t *Tally) merge(o *Tally) {
	t.Keys += o.Keys
	t.note(o.Unsound...)
	for i := range auditGroups {
		t.Sums[i] += o.Sums[i]
		t.Requests[i] += o.Requests[i]
	}
}

// Audit compares the counters with what was acknowledged.
type Audit struct {
	// Skipped says why there was no audit, if so.
	Skipped string `json:"skipped,omitempty"`
	Keys    int    `json:"keys"`
	// Leeway is the amount that requests without an outcome leave open. At 0, a
	// passed audit is exact.
	Leeway   int64    `json:"leeway"`
	Mismatch []string `json:"mismatch,omitempty"`
}

func (r *Result) audit() (a Audit) {
	switch {
	case r.Opening == nil || r.Closing == nil:
		return Audit{Skipped: "it needs the load or count step, and the audit step"}
	case r.wholeSenders() != r.Generators:
		return Audit{Skipped: fmt.Sprintf("the traffic of only %d generators of %d is here", r.wholeSenders(), r.Generators)}
	}
	for i := range r.Spec.Streams {
		s, opening, closing := &r.Spec.Streams[i], &r.Opening[i], &r.Closing[i]
		if !s.audited() {
			continue
		}
		keys := s.loadedKeys()
		if opening.Keys != keys || closing.Keys != keys {
			return Audit{Skipped: fmt.Sprintf("of the %d keys of %s, %d were opened and %d read back", keys, s.Prefix, opening.Keys, closing.Keys)}
		}
		a.Keys += keys
		a.Mismatch = slices.Concat(a.Mismatch, opening.Unsound, closing.Unsound)
		a.compare(s.Prefix, &r.Traffic.Streams[i].Books, &opening.Sums, &closing.Sums)
		a.compare("the requests of "+s.Prefix, &r.Traffic.Streams[i].Requests, &opening.Requests, &closing.Requests)
	}
	if a.Keys == 0 {
		a.Skipped = "the workload has no lasting counters"
	}
	return a
}

func (a *Audit) compare(what string, books *[auditGroups]Books, opening, closing *[auditGroups]int64) {
	for group, b := range books {
		a.Leeway += b.MayRise + b.MayFall
		if moved := closing[group] - opening[group]; moved < b.Moved-b.MayFall || moved > b.Moved+b.MayRise {
			a.Mismatch = append(a.Mismatch, fmt.Sprintf("group %d of %s moved by %d, but the replies allow %d to %d",
				group, what, moved, b.Moved-b.MayFall, b.Moved+b.MayRise))
		}
	}
}
