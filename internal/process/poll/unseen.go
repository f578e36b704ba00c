package poll

import "time"

// Unseen dates a read that followed a pause. It holds until the next read.
type Unseen interface {
	// Age is how long the oldest byte may have waited.
	Age() time.Duration
	// IsEndDated takes the size of the input. It reports that Ages knows when its last
	// byte came: nothing has come behind that, and nothing has held it up.
	IsEndDated(n int) bool
}
