package rpc

import "time"

const (
	// A client is giving up if it has reset half as many calls as it has begun, of the last hasteCalls.
	hasteCalls = 32
	// hasteLasts outlasts the retries of the calls that it gave up.
	hasteLasts = 500 * time.Millisecond
	// staleWait is half of a gateway's 20 ms.
	staleWait = 10 * time.Millisecond
)

// haste says when a connection's calls are to be shed before they reach the backend.
//
// Most of a call's cost comes before the backend can refuse it. So if a client retries what it gives up, its calls can
// wait in the socket for good, each to be served after its reset was sent. That takes both a client that is giving up, and
// input that waits for us. Neither is enough: a proxy's visitors can cause resets at will, and a patient client may keep a socket full.
type haste struct {
	calls, resets int
	until         time.Time
	// waitingSince is when the input that is being handled began to wait, at the latest.
	waitingSince time.Time
	// more means that the last read left some in the socket.
	more bool
}

// read takes a read that ended at some time, and whether it filled its buffer.
func (h *haste) read(now time.Time, full bool) {
	if !h.more {
		h.waitingSince = now
	}
	h.more = full
}

func (h *haste) reset() { h.resets++ }

// begin takes a call, which has its turn at some time, and reports whether to shed it.
func (h *haste) begin(now time.Time) (shed bool) {
	if h.calls++; h.calls == hasteCalls {
		if 2*h.resets >= h.calls {
			h.until = now.Add(hasteLasts)
		}
		h.calls, h.resets = 0, 0
	}
	return h.hurried(now) && now.Sub(h.waitingSince) > staleWait
}

func (h *haste) hurried(now time.Time) bool { return now.Before(h.until) }
