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
	// The figures above are the sums of the Groups'. Fault says what is wrong with the set.
	Groups []GroupStats
	Fault  error
}

// GroupStats is what an edge knows of one group.
type GroupStats struct {
	session.Stats
	// Slots is empty until the group has been heard.
	Slots string
	Ready bool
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
	defer e.mu.Unlock()
	stats := Stats{NotReady: e.NotReady(), Fault: e.router.View().Fault}
	for _, g := range e.groupsInUse() {
		own := GroupStats{Stats: g.Client().Stats(e.now()), Ready: g.ready()}
		own.Commands, own.Shed = own.Commands+g.Refused(), own.Shed+g.Refused()
		if ownership := g.Ownership(); ownership.IsGroup() {
			own.Slots = ownership.Slots()
		}
		stats.add(&own.Stats)
		stats.Replicas = append(stats.Replicas, g.replicaStats(own.Links)...)
		stats.Groups = append(stats.Groups, own)
	}
	return stats
}

// add takes the longest round trip, and is overloaded if any group is.
func (s *Stats) add(g *session.Stats) {
	s.Commands, s.Shed, s.Unknown = s.Commands+g.Commands, s.Shed+g.Shed, s.Unknown+g.Unknown
	s.Packs, s.Sessions, s.Suspicions = s.Packs+g.Packs, s.Sessions+g.Sessions, s.Suspicions+g.Suspicions
	s.Hedges, s.Probes, s.Reroutes, s.Retries = s.Hedges+g.Hedges, s.Probes+g.Probes, s.Reroutes+g.Reroutes, s.Retries+g.Retries
	s.Withdrawals, s.Chained, s.ChainsBroken = s.Withdrawals+g.Withdrawals, s.Chained+g.Chained, s.ChainsBroken+g.ChainsBroken
	s.Queued, s.InFlight, s.Limit = s.Queued+g.Queued, s.InFlight+g.InFlight, s.Limit+g.Limit
	s.Overloaded, s.RoundTrip = s.Overloaded || g.Overloaded, max(s.RoundTrip, g.RoundTrip)
	s.Waits.Add(g.Waits)
	s.Links = append(s.Links, g.Links...)
}

func (g *group) replicaStats(links []session.LinkStats) (replicas []ReplicaStats) {
	for i, l := range g.links {
		seen := links[i]
		if l.unlisted && seen.Health >= session.NotReady {
			continue // nobody is to be alarmed by that
		}
		replica := ReplicaStats{
			Address: l.address, Health: seen.Health.String(), Usable: seen.Health < session.Silent,
			Sent: seen.Sent,
		}
		if problem := l.problem.Load(); problem != nil {
			replica.Problem = (*problem).Error()
		}
		replicas = append(replicas, replica)
	}
	return replicas
}
