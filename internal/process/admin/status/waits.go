package status

import (
	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// Waits is what a replica has waited for in one second.
type Waits struct {
	Syncs latency.Histogram `json:"syncs"`
	Cores latency.Histogram `json:"cores"`
	// RoundTrips is by the peer's id.
	RoundTrips map[int]latency.Histogram `json:"round_trips,omitempty"`
}

func waitsBetween(before, after replica.Status) Waits {
	w := Waits{after.SyncWaits.Since(before.SyncWaits), after.CoreWaits.Since(before.CoreWaits), map[int]latency.Histogram{}}
	for i, peer := range after.Peers {
		if i < len(before.Peers) {
			w.RoundTrips[peer.ID] = peer.RoundTrips.Since(before.Peers[i].RoundTrips)
		}
	}
	return w
}

// series is the waits for one thing, second by second.
type series []latency.Histogram

func (r *Report) series(pick func(Waits) latency.Histogram) (s series) {
	if r != nil {
		for _, second := range r.Waits {
			s = append(s, pick(second))
		}
	}
	return s
}

func (r *Report) syncs() series { return r.series(func(w Waits) latency.Histogram { return w.Syncs }) }
func (r *Report) cores() series { return r.series(func(w Waits) latency.Histogram { return w.Cores }) }

func (r *Report) roundTrips(peer int) series {
	return r.series(func(w Waits) latency.Histogram { return w.RoundTrips[peer] })
}

func (s series) sum() (all latency.Histogram) {
	for _, second := range s {
		all.Add(second)
	}
	return all
}

// answers adds up the replicas' answers, newest second first. It goes by a sample's age
// and not by its time, since a replica's clock may be wrong.
func answers(reports []*Report) series {
	all := make(series, JudgedSeconds)
	for _, r := range reports {
		for age := 0; r != nil && age < min(JudgedSeconds, len(r.Samples)); age++ {
			var second latency.Histogram
			copy(second.Counts[:], r.Samples[len(r.Samples)-1-age].Latency)
			all[age].Add(second)
		}
	}
	return all
}
