package catchup

import "time"

// longestWait is the most that any donor is waited for, in multiples of Config.Patience.
const longestWait = 16

// patience is how long to wait for a piece before asking again. It follows the
// donors' pace, since asking again over a thin link only makes every piece later.
type patience struct {
	least time.Duration
	// took is how long the last piece took, or was waited for in vain.
	took time.Duration
}

func (p *patience) limit() time.Duration { return 2 * max(p.took, p.least) }

// ranOut doubles the patience, but only so far that a donor that is back is soon asked again.
func (p *patience) ranOut() { p.took = min(p.limit(), longestWait*p.least) }
