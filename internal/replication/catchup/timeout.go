package catchup

import "time"

// longestWait is the most that a donor's silence adds to the wait for it, in multiples of Config.Timeout.
const longestWait = 16

// adaptiveTimeout is how long to wait for a piece before asking again. It follows the
// donors' pace, since asking again over a thin link only makes every piece later.
type adaptiveTimeout struct {
	least time.Duration
	// took is the longest that a piece has lately taken, or was waited for in vain.
	took time.Duration
	// late is how long the last piece took, if it came after its stream was given up.
	late time.Duration
}

// newAdaptiveTimeout starts at twice the least, since the round trip is not known yet.
func newAdaptiveTimeout(least time.Duration) adaptiveTimeout {
	return adaptiveTimeout{least: least, took: 2 * least}
}

func (p *adaptiveTimeout) limit() time.Duration { return 2 * max(p.took, p.least) }

// probeAfter is the silence after which a donor is asked how far it has got. It must not grow with the
// limit. The wait for a piece that was lost ends only after this, and would double the limit with each loss.
func (p *adaptiveTimeout) probeAfter() time.Duration { return min(p.limit(), 4*p.least) }

// saw takes in the wait for a piece. Pieces come in bursts, so a long wait is forgotten slowly.
func (p *adaptiveTimeout) saw(wait time.Duration) {
	p.took, p.late = max(p.awake(wait), p.took-p.took/64), 0
}

// awake cuts a wait short at the limit. Only this replica's own stall can make it longer.
func (p *adaptiveTimeout) awake(wait time.Duration) time.Duration { return min(wait, p.limit()) }

// sawLate takes in the wait for a piece whose stream was given up. One such piece
// may have sat out a partition or a pause, so it takes two in a row to show the link's pace.
func (p *adaptiveTimeout) sawLate(wait time.Duration) {
	p.took, p.late = max(p.took, min(wait, 2*p.late)), wait
}

// ranOut doubles the timeout, but only so far that a donor that is back is soon asked again. It keeps what late pieces have shown.
func (p *adaptiveTimeout) ranOut() { p.took = max(p.took, min(p.limit(), longestWait*p.least)) }
