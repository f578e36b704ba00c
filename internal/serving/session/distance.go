package session

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// farMargin is how much further than the nearest a replica may be and still
// get its turn. Below that, an even load is worth more than the time saved.
const farMargin = 4 * time.Millisecond

// distance times a link's pings. A replica answers those without asking any
// other, so they measure the network alone, even on a link that carries nothing.
type distance struct {
	// trip falls at once and rises slowly, since a busy moment is not distance.
	// It is zero until a ping has been timed.
	trip time.Duration
	// far means that a ready replica is much nearer.
	far bool

	// unanswered has the times of pings. Only one that has none before it is timed, for answers are not numbered.
	unanswered ring[time.Duration]
	timing     bool
}

func (d *distance) pinged(now time.Duration) {
	d.timing = d.timing || d.unanswered.len() == 0
	d.unanswered.push(now)
}

// mostDelay is how old a pong that comes now can be. One that no ping asked for greets a new connection.
func (d *distance) mostDelay(now time.Duration) time.Duration {
	if d.unanswered.len() == 0 {
		return timeouts.ReplicaDial
	}
	return now - *d.unanswered.at(d.unanswered.first)
}

func (d *distance) answered(now time.Duration) {
	if d.unanswered.len() == 0 {
		return
	}
	pingedAt := d.unanswered.pop()
	if d.timing {
		sample := max(now-pingedAt, 1)
		if d.trip > 0 {
			sample = min(sample, d.trip+d.trip/4+farMargin/8)
		}
		d.trip = sample
	}
	d.timing = false
}

// compareDistances marks the replicas in other zones, where a command would
// pay for one more crossing. They are used when no near one is as healthy.
func (ls *links) compareDistances() {
	nearest := never
	for i := range ls.all {
		if l := &ls.all[i]; l.up && l.ready && l.distance.trip > 0 {
			nearest = min(nearest, l.distance.trip)
		}
	}
	for i := range ls.all {
		d := &ls.all[i].distance
		d.far = d.trip-nearest > max(farMargin, nearest)
	}
}
