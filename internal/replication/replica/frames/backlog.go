package frames

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Backlog is how long chosen commands wait to be applied at a voter. From format 10 on, it comes before each body of the protocol's.
type Backlog struct {
	Wait time.Duration
	// Counts is false while the voter takes no commands, as in a catch-up. Nobody is to slow down for it then.
	Counts bool
}

// longestBacklog keeps the number short, and what a peer says within bounds.
const longestBacklog = time.Second

func (b Backlog) write(w *wire.Writer) {
	if !b.Counts {
		w.Uint(0)
		return
	}
	w.Uint(1 + uint64(min(b.Wait, longestBacklog).Microseconds()))
}

func readBacklog(r *wire.Reader) Backlog {
	n := r.Uint()
	if n == 0 {
		return Backlog{}
	}
	return Backlog{time.Duration(min(n-1, uint64(longestBacklog.Microseconds()))) * time.Microsecond, true}
}
