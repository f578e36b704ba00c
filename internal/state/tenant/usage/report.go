package usage

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
)

const (
	// Rates are taken over ratePeriod. Refused keys are those of the last one or two keyPeriods.
	ratePeriod = 5 * time.Second
	keyPeriod  = time.Minute

	// ShownKeys is how many refused keys people are shown. A Report has more, since
	// a key that leads in the sum of several reports may lead in none of them.
	ShownKeys    = 10
	reportedKeys = 4 * ShownKeys
)

// Outcomes has a figure for each way that a request can end.
type Outcomes[N uint64 | float64] struct {
	Granted N `json:"granted"`
	Refused N `json:"refused"`
	Failed  N `json:"failed"`
}

// Plus adds figure to figure.
func (o Outcomes[N]) Plus(other Outcomes[N]) Outcomes[N] {
	return Outcomes[N]{o.Granted + other.Granted, o.Refused + other.Refused, o.Failed + other.Failed}
}

// Figures are one tenant's.
type Figures struct {
	Name string `json:"name"`
	// Total counts since the process started.
	Total     Outcomes[uint64]  `json:"total"`
	PerSecond Outcomes[float64] `json:"per_second"`
}

// RefusedKey was refused at least so many times in the last minute or two.
type RefusedKey struct {
	Tenant string `json:"tenant"`
	Key    string `json:"key"`
	Times  uint64 `json:"times"`
}

// Report is what a process knows, with the failures that edges have passed on to it.
type Report struct {
	Tenants     []Figures    `json:"tenants,omitempty"`
	MostRefused []RefusedKey `json:"most_refused,omitempty"`
}

// Report describes the tenants that somebody may see.
func (m *Meter) Report(sees func(tenant.Tenant) bool) (r Report) {
	for t, a := range m.Sheet().all() {
		if sees(t) {
			a.mu.Lock()
			figures, keys := Figures{t.Name, a.total(), a.recent.perSecond}, append(a.keys.ofThisPeriod(t.Name), a.keys.before...)
			a.mu.Unlock()
			r.Tenants, r.MostRefused = append(r.Tenants, figures), append(r.MostRefused, MostRefused(ShownKeys, keys)...)
		}
		if len(r.MostRefused) > 4*reportedKeys {
			r.MostRefused = MostRefused(reportedKeys, r.MostRefused)
		}
	}
	r.MostRefused = MostRefused(reportedKeys, r.MostRefused)
	return r
}

// Own yields each tenant's counts without those that edges have passed on. These
// are what to add up over all processes.
func (m *Meter) Own(yield func(tenant.Tenant, Outcomes[uint64]) bool) {
	for t, a := range m.Sheet().all() {
		if !yield(t, a.own()) {
			return
		}
	}
}

func (a *Account) own() Outcomes[uint64] {
	return Outcomes[uint64]{a.granted.Load(), a.refused.Load(), a.failed.Load()}
}

func (a *Account) total() Outcomes[uint64] {
	return a.own().Plus(Outcomes[uint64]{Failed: a.failedAtEdges.Load()})
}

// MostRefused adds up the entries for each key, and returns the first few. It overwrites keys.
func MostRefused(few int, keys []RefusedKey) []RefusedKey {
	slices.SortFunc(keys, func(a, b RefusedKey) int { return cmp.Compare(a.Key, b.Key) })
	sums := keys[:0]
	for _, k := range keys {
		if last := len(sums) - 1; last >= 0 && sums[last].Key == k.Key {
			sums[last].Times += k.Times
		} else {
			sums = append(sums, k)
		}
	}
	slices.SortStableFunc(sums, func(a, b RefusedKey) int { return cmp.Compare(b.Times, a.Times) })
	return sums[:min(len(sums), few)]
}

// recent has an account's rates in the last ratePeriod, and its total at the end of that.
type recent struct {
	total     Outcomes[uint64]
	perSecond Outcomes[float64]
}

func (r *recent) advance(total Outcomes[uint64], elapsed time.Duration) {
	rate := func(now, before uint64) float64 { return float64(now-before) / elapsed.Seconds() }
	r.perSecond = Outcomes[float64]{rate(total.Granted, r.total.Granted), rate(total.Refused, r.total.Refused), rate(total.Failed, r.total.Failed)}
	r.total = total
}

// Run ends the periods, until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	for began, periods := time.Now(), 1; ; periods++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(ratePeriod):
		}
		now := time.Now()
		for t, a := range m.Sheet().all() {
			a.mu.Lock()
			a.recent.advance(a.total(), now.Sub(began))
			if periods%int(keyPeriod/ratePeriod) == 0 {
				a.keys.endPeriod(t.Name)
			}
			a.mu.Unlock()
		}
		began = now
	}
}
