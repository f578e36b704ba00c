package rpc

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// haste says when a connection's calls are to be shed before they reach the backend. A client gives a call up by a reset.
type haste struct {
	limit.Haste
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

// begin takes a call, which has its turn at some time, and reports whether to shed it.
func (h *haste) begin(now time.Time) (shed bool) {
	h.Begin()
	return h.Refuses(now, func() time.Duration { return now.Sub(h.waitingSince) })
}
