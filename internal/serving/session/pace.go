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

// pacer limits how often packs leave that are not full.
type pacer struct {
	bucket
	least time.Duration
	// gathering is how long it takes to gather worthAPack. So many commands have left since the last measurement.
	gathering, since time.Duration
	commands         int
}

func newPacer(least time.Duration) pacer {
	return pacer{bucket: fullBucket(paceBurst, least), least: least, gathering: 2 * mostStretch * least} // until it is known to be busy
}

func (p *pacer) measure(now time.Duration) {
	sample := (now - p.since) * worthAPack / time.Duration(max(p.commands, 1))
	p.gathering += (min(sample, 2*mostStretch*p.least) - p.gathering) / 4
	p.since, p.commands = now, 0
}

// follow sets the pace by the round trip. A replica that is sent more packets than its network can take answers
// late, so all its edges then send fewer, without knowing of each other. The wait adds a sixth of a round trip
// on average. Only small packs can be too many, so a client with many commands does not wait that long.
func (p *pacer) follow(trip time.Duration) {
	p.refillEvery = max(p.least, min(trip/packsPerTrip, p.gathering, mostStretch*p.least))
}
