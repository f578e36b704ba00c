package submit

import (
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Progress tells a flood from an outage. Either fills the queues and gets calls shed, but
// in a flood the cluster goes on answering the others. It is safe for concurrent use.
type Progress struct {
	mu sync.Mutex
	// waitingSince is the first question since the last answer, or zero.
	waitingSince time.Time
	// resumedAt is when the last stall ended.
	resumedAt time.Time
	// lookedAt, unless zero, is how far the replies have been read. Silence after that proves nothing.
	lookedAt time.Time
}

// Looked notes that every answer that had come by then has been noted. Once it has been
// called, a wait counts only up to the latest such time.
func (p *Progress) Looked(at time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lookedAt = at
}

// Asked notes that an answer is due.
func (p *Progress) Asked(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waitingSince.IsZero() {
		p.waitingSince = now
	}
}

// Answered notes that the cluster has answered something.
func (p *Progress) Answered(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stalled(now) {
		p.resumedAt = now
	}
	p.waitingSince = time.Time{}
}

// Steady reports whether the cluster has kept answering since a call arrived.
func (p *Progress) Steady(arrived, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.stalled(now) && arrived.After(p.resumedAt)
}

// Stalled reports whether an answer is overdue.
func (p *Progress) Stalled(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stalled(now)
}

func (p *Progress) stalled(now time.Time) bool {
	if !p.lookedAt.IsZero() {
		now = p.lookedAt
	}
	return !p.waitingSince.IsZero() && now.Sub(p.waitingSince) > timeouts.EnvoyOutage
}
