package peer

import (
	"sync"
	"time"
)

func (t *Transport) refused(message, addr string, err error) {
	if t.ctx.Err() == nil && t.refusals.admit(message+addr) {
		t.config.Log.Warn(message, "addr", addr, "error", err)
	}
}

// A refusalLog keeps a peer that redials ten times a second from flooding the log.
type refusalLog struct {
	mu    sync.Mutex
	since time.Time
	seen  map[string]bool
}

const (
	refusalPeriod     = 10 * time.Second
	refusalsPerPeriod = 32
)

func (r *refusalLog) admit(key string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.since) > refusalPeriod {
		r.since, r.seen = time.Now(), map[string]bool{}
	}
	if r.seen[key] || len(r.seen) >= refusalsPerPeriod {
		return false
	}
	r.seen[key] = true
	return true
}
