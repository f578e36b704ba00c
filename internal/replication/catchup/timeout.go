package catchup

import "time"

// longestWait is the most that any donor is waited for, in multiples of Config.Timeout.
const longestWait = 16

// adaptiveTimeout is how long to wait for a piece before asking again. It follows the
// donors' pace, since asking again over a thin link only makes every piece later.
type adaptiveTimeout struct {
	least time.Duration
	// took is the longest that a piece has lately taken, or was waited for in vain.
	took time.Duration
}

// newAdaptiveTimeout starts at twice the least, since the round trip is not known yet.
func newAdaptiveTimeout(least time.Duration) adaptiveTimeout {
	return adaptiveTimeout{least, 2 * least}
}

func (p *adaptiveTimeout) limit() time.Duration { return 2 * max(p.took, p.least) }

// probeAfter is the silence after which a donor is asked how far it has got. It must not grow with the
// limit. The wait for a piece that was lost ends only after this, and would double the limit with each loss.
func (p *adaptiveTimeout) probeAfter() time.Duration { return min(p.limit(), 4*p.least) }

// saw takes in the wait for a piece. Pieces come in bursts, so a long wait is forgotten slowly.
func (p *adaptiveTimeout) saw(wait time.Duration) { p.took = max(wait, p.took-p.took/64) }

// ranOut doubles the timeout, but only so far that a donor that is back is soon asked again.
func (p *adaptiveTimeout) ranOut() { p.took = min(p.limit(), longestWait*p.least) }
