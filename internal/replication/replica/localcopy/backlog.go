package localcopy

import "time"

// holdUp times the chosen extensions that the executor has no room for yet, one at a time.
type holdUp struct {
	// The awaited extension was known to be chosen at since. It is zero while nothing is held up.
	awaited uint64
	since   time.Duration
	// took is how long the one before it was held up.
	took time.Duration
}

// note is for when the executor is full.
func (h *holdUp) note(now time.Duration, base, chosen uint64) {
	switch {
	case base >= chosen:
		*h = holdUp{}
	case base >= h.awaited:
		*h = holdUp{awaited: chosen, since: now, took: h.age(now)}
	}
}

func (h *holdUp) age(now time.Duration) time.Duration {
	if h.awaited == 0 {
		return 0
	}
	return now - h.since
}

// Backlog is how long chosen commands now wait until they have been applied.
func (a *applier) Backlog() time.Duration {
	return a.executor.Wait() + max(a.heldUp.took, a.heldUp.age(a.shared.Now))
}
