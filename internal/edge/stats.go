package edge

import "github.com/tallyhouse/tallyhouse/internal/courier"

// Stats is an edge's view of itself, for INFO, the metrics and the status page.
type Stats struct {
	courier.Stats
	Ready    bool           `json:"ready"`
	Draining bool           `json:"draining"`
	Replicas []ReplicaStats `json:"replicas"`
}

// ReplicaStats is what an edge knows of one replica.
type ReplicaStats struct {
	Address string `json:"address"`
	// Health is "healthy", "slow", "shedding", "silent", "not ready" or "down".
	Health string `json:"health"`
	// Usable is whether the replica is connected, ready and answering.
	Usable   bool   `json:"usable"`
	Sent     uint64 `json:"sent"`
	Connects uint64 `json:"connects"`
	// Problem says why a replica is down.
	Problem string `json:"problem,omitempty"`
}

// Stats returns the figures as of now.
func (e *Edge) Stats() Stats {
	e.mu.Lock()
	stats := Stats{Stats: e.courier.Stats(e.now()), Ready: e.Ready(), Draining: e.inbox.refusing.Load()}
	e.mu.Unlock()
	for i, l := range e.links {
		seen := stats.Links[i]
		replica := ReplicaStats{
			Address: l.address, Health: seen.Health.String(), Usable: seen.Health < courier.Silent,
			Sent: seen.Sent, Connects: l.connects.Load(),
		}
		if problem := l.problem.Load(); problem != nil {
			replica.Problem = (*problem).Error()
		}
		stats.Replicas = append(stats.Replicas, replica)
	}
	return stats
}
