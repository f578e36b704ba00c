package follow

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Roll is what a voter knows of its followers.
type Roll struct {
	Waits timeouts.Protocol
	seats [AllSeats]seat
	// restUntil is when followers may next be given a checkpoint.
	restUntil time.Duration
}

// seat is empty if it has no report.
type seat struct {
	report  *Report
	heardAt time.Duration
}

// Hear takes in a report.
func (r *Roll) Hear(now time.Duration, number int, m *Report) { r.seats[number] = seat{m, now} }

// Lost empties a seat.
func (r *Roll) Lost(number int) { r.seats[number] = seat{} }

// Address returns that of the follower in a seat, or nothing.
func (r *Roll) Address(number int) string {
	if report := r.seats[number].report; report != nil {
		return report.Address
	}
	return ""
}

// HearsBehind reports whether the process at an address has a seat, has not fallen silent, and has yet to reach a base.
func (r *Roll) HearsBehind(now time.Duration, address string, base uint64) bool {
	return slices.ContainsFunc(r.seats[:], func(s seat) bool {
		return s.report != nil && s.report.Address == address && s.report.Base < base && now-s.heardAt <= r.Waits.DeadWhenNoisy()
	})
}

// All yields the followers' last reports. The lag of one that has fallen silent goes on growing.
func (r *Roll) All(now time.Duration) iter.Seq[Report] {
	return func(yield func(Report) bool) {
		for _, s := range r.seats {
			if s.report == nil {
				continue
			}
			m := *s.report
			if silence := now - s.heardAt; silence > r.Waits.DeadWhenNoisy() {
				m.Lag, m.NotReady, m.WantsCheckpoint = m.Lag+silence, cmp.Or(m.NotReady, health.Behind), false
			}
			if !yield(m) {
				return
			}
		}
	}
}

// GrantCheckpoint reports whether to take one for a follower. It rests after the merge
// of each, so that no follower can keep the voters merging.
func (r *Roll) GrantCheckpoint(now time.Duration, merging bool) (granted bool) {
	resting := now < r.restUntil
	if !merging && !resting {
		for m := range r.All(now) {
			granted = granted || m.WantsCheckpoint
		}
	}
	if granted || merging && resting {
		r.restUntil = now + r.Waits.Stuck()
	}
	return granted
}
