package limit

import (
	"sync/atomic"
	"time"
)

const (
	// A server is late for lateLasts after a request that has waited StaleWait for its thread.
	lateLasts = 10 * time.Millisecond
	// givingUpLasts outlasts a caller's timeout.
	givingUpLasts = time.Second
)

// Strain is what a server tells its Lobby about the users who are inside. Its zero value is ready for use, also by several goroutines.
type Strain struct{ lateAt, givenUpAt atomic.Pointer[time.Time] }

// Begin takes a request whose turn has come, and how long it has waited for that.
func (s *Strain) Begin(now time.Time, waited time.Duration) {
	if waited > StaleWait && !isWithin(&s.lateAt, now, lateLasts/4) {
		s.lateAt.Store(new(now))
	}
}

// GiveUp takes a request whose caller has left before its answer.
func (s *Strain) GiveUp(now time.Time) { s.givenUpAt.Store(&now) }

// IsLate reports that requests have just had to wait.
func (s *Strain) IsLate(now time.Time) bool { return isWithin(&s.lateAt, now, lateLasts) }

// AreGivingUp reports that some caller has lately left.
func (s *Strain) AreGivingUp(now time.Time) bool { return isWithin(&s.givenUpAt, now, givingUpLasts) }

func isWithin(moment *atomic.Pointer[time.Time], now time.Time, span time.Duration) bool {
	at := moment.Load()
	return at != nil && now.Sub(*at) < span
}
