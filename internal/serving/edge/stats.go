package edge

import (
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
)

// Stats is an edge's view of itself, for INFO and the metrics.
type Stats struct {
	session.Stats
	NotReady health.Reason
	Replicas []ReplicaStats
}

// ReplicaStats is what an edge knows of one replica.
type ReplicaStats struct {
	Address string
	// Health is "healthy", "slow", "shedding", "silent", "not ready" or "down".
	Health string
	// Usable is whether the replica is connected, ready and answering.
	Usable bool
	Sent   uint64
	// Problem says why a replica is down.
	Problem string
}

// Stats returns the figures as of now.
func (e *Edge) Stats() Stats {
	e.mu.Lock()
	stats := Stats{Stats: e.cluster.Stats(e.now()), NotReady: e.NotReady()}
	e.mu.Unlock()
	for i, l := range e.links {
		seen := stats.Links[i]
		replica := ReplicaStats{
			Address: l.address, Health: seen.Health.String(), Usable: seen.Health < session.Silent,
			Sent: seen.Sent,
		}
		if problem := l.problem.Load(); problem != nil {
			replica.Problem = (*problem).Error()
		}
		stats.Replicas = append(stats.Replicas, replica)
	}
	return stats
}
