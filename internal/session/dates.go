package session

import (
	"slices"
	"sort"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/command"
)

// A try is dated by the cluster's time, which the client has from its last pong and its own steady clock. If the
// machine is frozen from outside, that clock stands still, and only the next pong shows it: the time leaps.
// Nothing says on which side of the freeze a try came, if it came before that pong.

const (
	// mostJitter is how far the time may gain without that being a leap. Pongs take
	// unequal times, and replicas' clocks differ a little. A replica allows as much.
	mostJitter = 30 * time.Millisecond
	// readingsKept outlasts every try that can still run.
	readingsKept = 2 * time.Duration(command.Grace)
)

// reading is what the client took for the cluster's time at zero, until a pong changed that.
type reading struct {
	clockAtZero time.Time
	until       time.Duration
}

// readings are those of the recent past, oldest first.
type readings []reading

func (r *readings) add(ended reading) {
	*r = append(slices.Delete(*r, 0, r.indexAt(ended.until-readingsKept)), ended)
}

func (r readings) indexAt(moment time.Duration) int {
	return sort.Search(len(r), func(i int) bool { return r[i].until >= moment })
}

// gainSince returns how far pongs have put the time forward since a moment.
func (c *Client) gainSince(moment time.Duration) time.Duration {
	if i := c.readings.indexAt(moment); i < len(c.readings) {
		return max(0, c.clockAtZero.Sub(c.readings[i].clockAtZero))
	}
	return 0
}

// date gives a try the date that it would have had without its wait. After a leap it may also be as late as the
// time is now known to have been, so the state machine refuses it if its id ended in between.
func (c *Client) date(body command.Command, arrivedAt time.Duration) {
	if !body.TakesArrival() || c.clockAtZero.IsZero() {
		return
	}
	for part := range body.Parts() {
		latest, gain := c.Clock(arrivedAt), c.gainSince(arrivedAt-part.Lead())
		if gain <= mostJitter {
			latest, gain = latest.Add(-gain), 0
		}
		part.SetDoubtfulArrival(command.Time(latest.UnixNano()), gain)
	}
}
