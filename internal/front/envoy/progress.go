package envoy

import (
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/timeouts"
)

// progress tells a flood from an outage. Either fills the queues and gets calls shed, but
// in a flood the cluster goes on answering the others. It is safe for concurrent use.
type progress struct {
	mu sync.Mutex
	// waitingSince is the first question since the last answer, or zero.
	waitingSince time.Time
	// resumedAt is when the last stall ended.
	resumedAt time.Time
}

func (p *progress) asked(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waitingSince.IsZero() {
		p.waitingSince = now
	}
}

func (p *progress) answered(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalled(now) {
		p.resumedAt = now
	}
	p.waitingSince = time.Time{}
}

// steady reports whether the cluster has kept answering since a call arrived.
func (p *progress) steady(arrived, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.stalled(now) && arrived.After(p.resumedAt)
}

func (p *progress) stalled(now time.Time) bool {
	return !p.waitingSince.IsZero() && now.Sub(p.waitingSince) > timeouts.EnvoyOutage
}
