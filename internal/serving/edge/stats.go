package edge

import (
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
)

// Stats is an edge's view of itself, for INFO and the metrics.
type Stats struct {
	session.Stats
	NotReady health.Reason
	Replicas []uplink.ReplicaStats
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

// Stats returns the figures as of now.
func (e *Edge) Stats() (stats Stats) {
	e.Uplink.Between(func(s *uplink.State) {
		stats = Stats{NotReady: e.NotReady(), Fault: s.Router.View().Fault}
		for _, g := range e.Uplink.GroupsInUse() {
			own := GroupStats{Stats: g.Client().Stats(s.Elapsed()), Ready: g.Ready()}
			own.Commands, own.Shed = own.Commands+g.Refused(), own.Shed+g.Refused()
			if ownership := g.Ownership(); ownership.IsGroup() {
				own.Slots = ownership.Slots()
			}
			stats.add(&own.Stats)
			stats.Replicas = append(stats.Replicas, g.Replicas(own.Links)...)
			stats.Groups = append(stats.Groups, own)
		}
	})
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
