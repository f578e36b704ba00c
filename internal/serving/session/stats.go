package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
)

// Stats counts what a client has done, and shows how it stands.
type Stats struct {
	Commands uint64 // submitted
	Shed     uint64 // answered TRYAGAIN, LOADING or CLUSTERDOWN
	Unknown  uint64 // answered UNKNOWN
	Packs    uint64 // sent to replicas
	Sessions uint64 // begun

	// Copies after a command's first, by reason. Hedges and Retries spend the budget.
	Hedges     uint64 // its replica was slow
	Probes     uint64 // another replica was on probation
	Reroutes   uint64 // its replica refused it, or was lost
	Retries    uint64 // it stayed without an outcome for long
	Suspicions uint64 // times that a replica was found slow

	Withdrawals uint64 // commands that were refused while a copy was in doubt
	// Chained counts the commands that named predecessors, and ChainsBroken the copies that came back because they could not keep their place.
	Chained, ChainsBroken uint64

	// Waits is the time from arrival to outcome of each submitted command that got one.
	Waits latency.Histogram

	Queued     int
	InFlight   int
	Limit      int
	Overloaded bool
	RoundTrip  time.Duration

	Links []LinkStats
}

// LinkStats describes the link to one replica.
type LinkStats struct {
	Health Health
	Sent   uint64 // copies
}

// Stats returns the figures as of now.
func (c *Client) Stats(now time.Duration) Stats {
	stats := c.stats
	stats.Commands, stats.Shed = c.queue.Offered(), stats.Shed+c.queue.Refused()
	stats.Queued, stats.InFlight = c.queue.Len(), c.queue.InFlight()
	stats.Limit, stats.Overloaded = c.queue.Limit(), c.queue.Overloaded()
	stats.RoundTrip = c.links.trip.mean
	for i := range c.links.all {
		stats.Links = append(stats.Links, LinkStats{c.links.all[i].health(now), c.links.all[i].sent})
	}
	return stats
}
