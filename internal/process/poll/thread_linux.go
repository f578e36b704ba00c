package poll

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// To wake a thread and refill its caches costs more than a request. So one that has more connections than
// crowded, and has just served busyRound of them, lets requests and replies gather before its next round.
const (
	crowded, busyRound = 128, 6
	gather             = time.Millisecond
)

// thread serves the sets that it owns. It is the loop's, or an extra one that runs only while it has some.
type thread struct {
	system *epoll
	// sleeping means that an extra thread will notice nothing but input, unless its bell is rung.
	sleeping atomic.Bool
	bellMu   sync.Mutex
	bell     bell

	// The system's mu guards these. share is how busy it was lately, with what it has been given since.
	running bool
	share   percent

	// sets are those that it has looked at in this round, and waits their descriptors.
	sets  []*set
	waits []unix.PollFd
	// hasSlept means that waits say which of them have something.
	hasSlept bool
	meter    meter
	// wasFull is as of the meter's last period.
	wasFull bool
	breath  breath
}

func (t *thread) isLoop() bool { return t == &t.system.home }

func (t *thread) rouse() {
	if t.isLoop() {
		t.system.loop.rouse()
	} else if t.sleeping.Load() && t.sleeping.Swap(false) {
		t.ring()
	}
}

func (t *thread) ring() {
	t.bellMu.Lock()
	defer t.bellMu.Unlock()
	t.bell.ring()
}

func (t *thread) release() {
	t.bellMu.Lock()
	defer t.bellMu.Unlock()
	unix.Close(int(t.bell))
	t.bell = -1
}

func (t *thread) look() (busy bool) {
	began, isFresh := now(), !t.hasSlept
	if t.hasSlept = false; isFresh {
		t.listSets()
	}
	for i, s := range t.sets {
		if t.waits[i].Revents != 0 {
			s.look()
		} else if isFresh {
			s.lookedAt = began
		}
		busy = busy || s.hasWork()
	}
	return busy
}

// listSets asks once for all of them, unless it is as cheap to ask each.
func (t *thread) listSets() {
	t.sets, t.waits = t.sets[:0], t.waits[:0]
	for i, s := range t.system.sets {
		if s.owner.Load() == t && (i == 0 || s.count.Load() > 0) {
			t.sets, t.waits = append(t.sets, s), append(t.waits, unix.PollFd{Fd: int32(s.fd), Events: unix.POLLIN, Revents: unix.POLLIN})
		}
	}
	if len(t.sets) > 2 {
		peek(t.waits)
	}
}

// lineUp returns how many connections have joined the lines, and the cost of all that wait there.
func (t *thread) lineUp(at time.Duration) (count int, cost time.Duration) {
	for _, s := range t.sets {
		count += s.lineUp(at)
		cost += s.line.cost
	}
	return count, cost
}

func (t *thread) isBehind() bool {
	for _, s := range t.sets {
		if !s.line.isEmpty() {
			return true
		}
	}
	return false
}

func (t *thread) connections() (count int) {
	for _, s := range t.sets {
		count += int(s.count.Load())
	}
	return count
}

// sleep and rest go to the kernel, because Go's timers can be a millisecond late.
func (t *thread) sleep(d time.Duration) {
	defer t.meter.idledSince(t.breath.take(breathEvery))
	waits := t.waits
	if !t.isLoop() { // whose bell is in its first set
		waits = append(waits, unix.PollFd{Fd: int32(t.bell), Events: unix.POLLIN})
	}
	await(waits, min(d, t.system.vigil.interval()))
	if t.waits, t.hasSlept = waits[:len(t.sets)], true; !t.isLoop() && waits[len(t.sets)].Revents != 0 {
		t.bell.silence()
	}
}

func (t *thread) rest(d time.Duration) {
	if d > 0 && !t.isBehind() {
		defer t.meter.idledSince(t.breath.take(breathEvery))
		pause(d)
	}
}

// run is an extra thread. It ends when another has time for its sets.
func (t *thread) run() {
	t.meter, t.hasSlept, t.wasFull = meter{began: now()}, false, false
	for pacer := (pacer{pace: leastPace}); !t.system.loop.stopping.Load(); {
		t.await()
		began := now()
		served, cost := t.lineUp(began)
		if !t.system.balance(t, began, cost) {
			return
		}
		for _, s := range t.sets {
			s.runLine(away, now()+slice)
		}
		switch at := now(); {
		case t.isBehind():
			t.breath.take(breathWhenBusy)
		case served >= busyRound && t.connections() > crowded:
			t.rest(began + gather - at)
		default:
			t.rest(pacer.charge(at))
		}
	}
}

func (t *thread) await() {
	// Whoever leaves work after the look finds sleeping set, and rings.
	if t.sleeping.Store(true); !t.look() {
		t.sleep(idleSleep)
		t.sleeping.Store(false)
		t.look()
	}
	t.sleeping.Store(false)
}
