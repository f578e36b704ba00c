package envoy

import (
	"bytes"
	"math"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// maxBacklogBytes is shared by the domains. One may take as much as stays free, so
	// half if it is alone, and its visitors cannot leave another domain without room.
	maxBacklogBytes = 32 << 20
	// sumBytes is what a sum takes beside two copies of its key.
	sumBytes = 400
)

// A sum is reports of usage on one limit, none of which has been charged.
type sum struct {
	id     sumID
	domain string
	// user and op are those of the latest report, but op.N has the hits of all.
	user    *auth.User
	op      command.Op
	sources []command.Source
	reports int
	// refilledAt is when a bucket would have got over the hits, had they been charged in time. It is in Unix milliseconds.
	refilledAt float64
}

type sumID struct {
	user, key string
	// window counts a fixed window's periods since the epoch, or a sliding one's steps.
	window int64
	// sources counts those of a budget, for the room that they take.
	sources int
}

// newSum takes one report, which came at some time by the cluster's clock.
func newSum(domain string, user *auth.User, op command.Op, at time.Time) *sum {
	op.Key = bytes.Clone(op.Key) // it may have room to spare
	s := &sum{id: sumID{user: user.Name(), key: string(op.Key)}, domain: domain, user: user, op: op, reports: 1}
	switch op.Kind {
	case command.KindWindow:
		s.id.window = at.UnixMilli() / op.PeriodMs
	case command.KindSlide:
		s.id.window = s.stepAt(at)
	case command.KindTake: // it may have been empty
		s.refilledAt = float64(at.UnixMilli()) + s.refillMs(op.Burst) + s.refillMs(op.N)
	}
	return s
}

func (s *sum) stepAt(t time.Time) int64 { return t.UnixMilli() * command.SlidingSteps / s.op.PeriodMs }

func (s *sum) refillMs(hits int64) float64 {
	return float64(hits) * float64(s.op.PeriodMs) / float64(s.op.Limit)
}

// add takes in a later sum.
func (s *sum) add(later *sum) {
	if s.op.Kind == command.KindTake {
		s.refilledAt = max(later.refilledAt, s.refilledAt+later.refillMs(later.op.N))
	}
	hits := s.op.N + later.op.N
	s.user, s.op, s.reports = later.user, later.op, s.reports+later.reports
	s.op.N, s.sources = hits, later.sources
}

// lapse drops the hits that would no longer count had they been charged in time: those of a window that has ended,
// and those that a bucket has surely refilled. To charge them now would lock users out after a long outage.
func (s *sum) lapse(now time.Time) {
	switch s.op.Kind {
	case command.KindWindow:
		if now.UnixMilli()/s.op.PeriodMs > s.id.window {
			s.op.N = 0
		}
	case command.KindSlide:
		if s.stepAt(now) > s.id.window+command.SlidingSteps {
			s.op.N = 0
		}
	case command.KindTake:
		if owed := math.Ceil((s.refilledAt - float64(now.UnixMilli())) / s.refillMs(1)); owed < float64(s.op.N) {
			s.op.N = int64(max(owed, 0))
		}
	}
}

func (s *sum) bytes() int { return (sumBytes + 2*len(s.id.key)) * (1 + s.id.sources) }

func (s *sum) command() command.Command { return appendAlone(nil, s.op, s.sources) }

// backlog holds sums in bounded memory. One that has been taken keeps its room, and takes in
// no more reports, until it is put back or dropped. It is safe for concurrent use.
type backlog struct {
	mu    sync.Mutex
	queue []*sum
	byID  map[sumID]*sum // those in the queue
	// These include the sums that have been taken.
	bytes, reports int
	domainBytes    map[string]int
}

func newBacklog() *backlog {
	return &backlog{byID: map[sumID]*sum{}, domainBytes: map[string]int{}}
}

// add reports false if there is no room.
func (b *backlog) add(s *sum) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch earlier := b.byID[s.id]; {
	case earlier != nil && earlier.op.N <= math.MaxInt64-s.op.N:
		earlier.add(s)
	case b.domainBytes[s.domain]+s.bytes() > maxBacklogBytes-b.bytes:
		return false
	default:
		b.queue, b.byID[s.id] = append(b.queue, s), s
		b.hold(s, +1)
	}
	b.reports += s.reports
	return true
}

// take returns up to so many of the sums that have waited longest, less what has lapsed.
func (b *backlog) take(most int, now time.Time) (taken []*sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.queue) > 0 && len(taken) < most {
		s := b.queue[0]
		b.queue[0], b.queue = nil, b.queue[1:]
		if b.byID[s.id] == s {
			delete(b.byID, s.id)
		}
		if s.lapse(now); s.op.N > 0 {
			taken = append(taken, s)
		} else {
			b.forget(s)
		}
	}
	return taken
}

// putBack is for a sum that was taken, and surely did not run. It goes behind the others.
func (b *backlog) putBack(s *sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	later := b.byID[s.id]
	if later == nil || later.op.N > math.MaxInt64-s.op.N {
		b.queue, b.byID[s.id] = append(b.queue, s), s
		return
	}
	s.add(later)
	*later = *s
	b.hold(s, -1)
}

// drop is for a sum that was taken, and will not be sent again.
func (b *backlog) drop(s *sum) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forget(s)
}

func (b *backlog) forget(s *sum) {
	b.reports -= s.reports
	b.hold(s, -1)
}

func (b *backlog) hold(s *sum, sign int) {
	b.bytes += sign * s.bytes()
	b.domainBytes[s.domain] += sign * s.bytes()
}

// waiting counts the reports.
func (b *backlog) waiting() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.reports
}
