package limit

import (
	"sync"
	"time"
)

const (
	// Callers are giving up if they have abandoned half as many requests as they have begun, of the last hasteRequests.
	hasteRequests = 32
	// hasteLasts outlasts the retries of those requests.
	hasteLasts = 500 * time.Millisecond
	// StaleWait is half of a gateway's 20 ms.
	StaleWait = 10 * time.Millisecond
	// freshWait ends a run of refusals. If StaleWait did, the retries of those refused could hold the wait just there.
	freshWait = StaleWait / 4
)

// Haste says which of a connection's requests to refuse before any work is spent on them. It is for
// gRPC, whose callers give a request up and keep the connection. It is safe for concurrent use.
//
// Most of a request's cost comes before the backend can refuse it. So if callers retry what they give up, their requests can
// wait for a thread for good, each to be served too late. A caller that is refused at once uses up its tries at once, and
// keeps its connection. That takes both callers who are giving up, and input that waits for us. Neither is enough: a
// proxy's visitors can give up at will, and a patient client may keep a socket full.
type Haste struct {
	mu             sync.Mutex
	begun, givenUp int
	until          time.Time
	isRefusing     bool
}

// GiveUp counts a request whose caller has left before its answer.
func (h *Haste) GiveUp(now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.givenUp++; 2*h.givenUp >= hasteRequests {
		h.until = now.Add(hasteLasts)
	}
}

// Begin counts a request.
func (h *Haste) Begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.begun++; h.begun == hasteRequests {
		h.begun, h.givenUp = 0, 0
	}
}

// Refuses is asked of a request whose turn has come. It finds out how long that has waited only if it matters.
func (h *Haste) Refuses(now time.Time, waited func() time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	longest := StaleWait
	if h.isRefusing {
		longest = freshWait
	}
	h.isRefusing = now.Before(h.until) && waited() > longest
	return h.isRefusing
}

// IsOn reports that the callers have lately been giving up.
func (h *Haste) IsOn(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return now.Before(h.until)
}
