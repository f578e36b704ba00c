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
	e.home = e.sets
	var at time.Duration
	bring := func(perSecond int, busyShare int32) time.Duration {
		e.inflow.count(perSecond)
		e.load.share.Store(busyShare)
		at += time.Second
		return at
	}
	if e.linksShouldLeave(bring(heavyInflow/2, 100)) || e.linksShouldLeave(bring(2*heavyInflow, roomyShare)) {
		t.Error("they left a loop that only waits for a core, or that has time for them")
	}
	if !e.linksShouldLeave(bring(2*heavyInflow, 100)) || e.takesBack(e.forLinks, 10, bring(heavyInflow, 10)) {
		t.Error("they did not leave, or did not stay away")
	}
	if !e.takesBack(e.forLinks, 50, bring(heavyInflow/2, 100)) {
		t.Error("they did not come back")
	}
}
