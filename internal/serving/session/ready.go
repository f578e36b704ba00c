package session

import (
	"bytes"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// failures is a run of writes that failed, with no success between them. Only
// those in the client's own sessions count: a client that numbers its commands
// itself can make them fail at will.
type failures struct {
	// reason is that of the last, and None if there is no run.
	reason      health.Reason
	first, last time.Duration
}

func (f *failures) add(now time.Duration, reason health.Reason) {
	if f.over(now) {
		f.first = now
	}
	f.reason, f.last = reason, now
}

// over lets a run lapse, because an edge that is not ready is sent no writes
// that could end it.
func (f *failures) over(now time.Duration) bool {
	return f.reason == health.None || now-f.last > timeouts.Unready
}

func whyFailed(cmd *stray) health.Reason {
	if bytes.Equal(cmd.refusal, replyNoSession) || cmd.refusal.IsCrowded() {
		return health.SessionsRefused
	}
	return health.WritesFailing
}

// NotReady returns why ordinary writes cannot succeed now, or health.None.
func (c *Client) NotReady(now time.Duration) health.Reason {
	switch f := &c.ledger.failures; {
	case !c.Ready():
		return health.NoReplica
	case !f.over(now) && f.last-f.first >= timeouts.Unready:
		return f.reason
	}
	return health.None
}
