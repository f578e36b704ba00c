package thread

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// leastCommon is how many of so many cores always stay common.
func leastCommon(allowed int) int { return max(2, allowed/4) }

// anyCore is the core of a thread that has none of its own.
const anyCore = -1

// reviewEvery is twenty of the ticks in which the kernel counts a core's idle time.
const reviewEvery = 200 * time.Millisecond

// Spread gives cores to the process's pins, and keeps its other threads off those and off other processes' claims.
// It never returns. It keeps to the cores that the operator allows, also if those change.
func Spread() {
	runtime.LockOSThread()
	s := newSpreader()
	process.spreading.Store(true)
	for range time.Tick(reviewEvery) {
		s.review()
	}
}

// newSpreader leaves the claimed cores at once. A replica begins by loading its keys on many
// threads, which would otherwise hold up the loops of the others on this machine (journal/8302).
func newSpreader() *spreader {
	s := &spreader{thread: currentID(), reviewedAt: time.Now(), confined: true}
	s.review()
	return s
}

type spreader struct {
	// thread is its own. It leaves that alone, so its cores are the operator's.
	thread int64
	// These are as of the last review. idleSeconds is nil if the process was quiet.
	reviewedAt  time.Time
	ran         time.Duration
	idleSeconds map[int]float64
	// confined means that some threads have fewer cores than are allowed.
	confined bool
}

func (s *spreader) review() {
	period, ran := max(time.Since(s.reviewedAt), reviewEvery/2), processTime()-s.ran
	s.reviewedAt, s.ran = time.Now(), s.ran+ran
	if ran.Seconds() < busyShare*period.Seconds() && !s.confined {
		s.idleSeconds = nil
		return
	}
	allowed, idle := coresOf(s.thread), s.idleShares(period)
	confined := place(allowed, idle, period)
	if lent := process.lent.Swap(false); lent || confined || s.confined {
		enforce(s.thread)
	}
	s.confined = confined
}

// idleShares has each core's since the last review. It is empty if that is not known.
func (s *spreader) idleShares(period time.Duration) map[int]float64 {
	shares, now := map[int]float64{}, idleSeconds()
	for core, before := range s.idleSeconds {
		shares[core] = (now[core] - before) / period.Seconds()
	}
	s.idleSeconds = now
	return shares
}

// place claims and releases cores, and reports whether any thread is then to have fewer than are allowed.
func place(allowed unix.CPUSet, idle map[int]float64, period time.Duration) (confined bool) {
	free := listCores(unclaimed(allowed))
	slices.SortStableFunc(free, func(a, b int) int { return cmp.Compare(idle[a], idle[b]) })
	common := commonCores{count: len(free), least: leastCommon(allowed.Count())}
	for _, core := range free {
		common.idle += idle[core]
	}

	process.mu.Lock()
	defer process.mu.Unlock()
	for _, p := range process.pins {
		u := p.takeUsage(period)
		switch move := p.placement.review(p.hasCore(), u, common); {
		case p.hasCore() && !allowed.IsSet(p.claim.core):
			p.claim.release()
		case move == releaseCore:
			free, common = append(free, p.claim.core), common.with(+1, u)
			p.claim.release()
		case move == changeCore:
			free = p.changeCore(free, idle, u)
		case move == claimCore:
			if at := bestToClaim(free, interruptedCores()); at >= 0 {
				p.claim = tryClaim(free[at])
				free, common = slices.Delete(free, at, at+1), common.with(-1, u)
			}
		}
	}
	// Processes that are allowed more cores may have claimed most of this one's.
	if process.common = allowed; len(free) >= common.least {
		process.common.Zero()
		for _, core := range free {
			process.common.Set(core)
		}
	}
	return process.common != allowed || slices.ContainsFunc(process.pins, (*Pin).hasCore)
}

// changeCore takes the idlest of the free cores, which come last, if the pin would wait less there. It returns those that are then free.
func (p *Pin) changeCore(free []int, idle map[int]float64, u usage) []int {
	at := bestToClaim(free, interruptedCores())
	if at < 0 || idle[free[at]] <= u.waited {
		return free
	}
	next := tryClaim(free[at])
	if next == noClaim {
		return free
	}
	free = slices.Insert(slices.Delete(free, at, at+1), 0, p.claim.core)
	p.claim.release()
	p.claim = next
	return free
}

// enforce gives every thread but one its cores. A new thread has those of the one that started it, which may have been pinned.
func enforce(spared int64) {
	for _, id := range threadIDs() {
		process.mu.Lock()
		want := process.common
		if at := slices.IndexFunc(process.pins, func(p *Pin) bool { return p.thread.Load() == id }); at >= 0 {
			want = process.pins[at].cores()
		}
		if id != spared && coresOf(id) != want {
			setCores(id, want)
		}
		process.mu.Unlock()
	}
}
