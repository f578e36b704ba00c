package session

import "time"

const (
	// paceBurst packs may leave back to back, so a client that is seldom busy
	// never waits for the pace.
	paceBurst = 4
	// A busy client sends packsPerTrip in a round trip, but stretches the
	// configured pace no more than mostStretch times for that.
	packsPerTrip, mostStretch = 3, 8
	// The pace is stretched only until worthAPack commands have gathered. Smaller packs cost cores, and save no time.
	worthAPack = 100
)

// gathering measures how long it takes to gather that many.
type gathering struct {
	takes, since time.Duration
	commands     int
}

func (c *Client) measureGathering(now time.Duration) {
	g := &c.gathering
	sample := (now - g.since) * worthAPack / time.Duration(max(g.commands, 1))
	*g = gathering{takes: g.takes + (min(sample, 2*mostStretch*c.config.Pace)-g.takes)/4, since: now}
}

// PackInterval follows the round trip. A replica that is sent more packets than its network can take answers
// late, so all its edges then send fewer, without knowing of each other. The wait adds a sixth of a round trip
// on average. Only small packs can be too many, so a client with many commands does not wait that long.
func (c *Client) PackInterval() time.Duration {
	return max(c.config.Pace, min(c.trip.mean/packsPerTrip, c.gathering.takes, mostStretch*c.config.Pace))
}
