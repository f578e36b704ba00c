package poll

import (
	"runtime"
	"testing"
	"time"
)

func TestLinksLeaveUnderHeavyTrafficAndOnlyThen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(threadsForLinks))
	e := newSystem(new(Loop)).(*epoll)
	defer e.release()
	e.home.sets = e.sets
	var at time.Duration
	bring := func(perSecond int) time.Duration {
		e.inflow.count(perSecond)
		at += time.Second
		return at
	}
	if e.linksShouldLeave(bring(heavyInflow/2), 100) || e.linksShouldLeave(bring(2*heavyInflow), roomyShare) {
		t.Error("they left a loop that only waits for a core, or that has time for them")
	}
	if !e.linksShouldLeave(bring(2*heavyInflow), 100) || e.linksShouldReturn(bring(heavyInflow)) {
		t.Error("they did not leave, or did not stay away")
	}
	if !e.linksShouldReturn(bring(heavyInflow / 2)) {
		t.Error("they did not come back")
	}
}
