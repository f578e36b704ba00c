package admit

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// Reading is when one connection's input arrived. An input is all that is read until the
// socket is empty. Call Begin before each read, and Add after it. Its zero value is ready for use.
type Reading struct {
	first, last time.Duration
	unread      bool
}

// Begin takes a read whose first byte arrived at some time.
func (r *Reading) Begin(first time.Duration) {
	if !r.unread {
		*r = Reading{first: first, last: first}
	}
}

// Add takes a read whose last byte arrived at some time. more says that the socket may hold others.
func (r *Reading) Add(last time.Duration, more bool) {
	r.last, r.unread = max(r.last, last), more
}

// End says that the socket has been found empty.
func (r *Reading) End() { r.unread = false }

// Unread reports whether the input goes on.
func (r *Reading) Unread() bool { return r.unread }

// Spread is how long the input has taken to arrive.
func (r *Reading) Spread() time.Duration { return r.last - r.first }

// Surplus is for what has been read and not yet passed on, if its user is overloaded. It returns the
// part of that to refuse, from its front. The last command in the socket is served, since
// reading and writing are most of what that costs.
//
// Refusing through the queue costs nearly as much as serving. A process that did so would
// fall ever further behind with reading. So it keeps only what may still be fresh.
func (r *Reading) Surplus(terms submit.Terms) float64 {
	fresh := mayWaitOverloaded(terms.Timeout)
	switch {
	case terms.Age <= fresh || terms.Patient:
		return 0
	case r.unread:
		return 1 // the end of this read is not the end of the input
	}
	return 1 - fresh.Seconds()/terms.Age.Seconds()
}
