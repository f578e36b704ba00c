package courier

import "time"

// Stats counts what a courier has done, and shows how it stands.
type Stats struct {
	Commands uint64 `json:"commands"` // submitted
	Shed     uint64 `json:"shed"`     // answered TRYAGAIN, LOADING or CLUSTERDOWN
	Unknown  uint64 `json:"unknown"`  // answered UNKNOWN
	Packs    uint64 `json:"packs"`    // sent to replicas
	Sessions uint64 `json:"sessions"` // begun

	// Copies after a command's first, by reason. Hedges and Retries spend the budget.
	Hedges   uint64 `json:"hedges"`   // its replica was slow
	Reroutes uint64 `json:"reroutes"` // its replica refused it, or was lost
	Retries  uint64 `json:"retries"`  // it stayed without an outcome for long
	Strikes  uint64 `json:"strikes"`  // times that a replica was found slow

	Queued     int           `json:"queued"`
	InFlight   int           `json:"in_flight"`
	Limit      int           `json:"limit"`
	Overloaded bool          `json:"overloaded"`
	RoundTrip  time.Duration `json:"round_trip_nanos"`
	HedgeDelay time.Duration `json:"hedge_delay_nanos"`

	Links []LinkStats `json:"-"`
}

// LinkStats describes the link to one replica.
type LinkStats struct {
	Health Health
	Sent   uint64 // copies
}

// Stats returns the figures as of now.
func (c *Courier) Stats(now time.Duration) Stats {
	stats := c.stats
	stats.Queued, stats.InFlight = c.queued, c.limit.inFlight
	stats.Limit, stats.Overloaded = c.limit.allowed(c.overload.on), c.overload.on
	stats.RoundTrip, stats.HedgeDelay = c.trip.mean, c.hedgeDelay()
	for i := range c.links {
		stats.Links = append(stats.Links, LinkStats{c.links[i].health(now), c.links[i].sent})
	}
	return stats
}
