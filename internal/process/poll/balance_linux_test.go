package poll

import (
	"runtime"
	"testing"
	"time"
)

func TestAFullLoopPassesAllItsClientsToOneThreadAndGetsThemBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	l := new(Loop)
	e := newSystem(l).(*epoll)
	l.system = e
	l.stopping.Store(true) // so the test plays each thread
	defer e.release()
	for _, s := range e.sets {
		s.count.Store(1)
	}
	behind := 1
	spend := func(on *thread, share percent) (goesOn bool) {
		on.listSets()
		on.arrears.passes, on.arrears.behind = 1, behind
		on.meter = meter{idle: meterPeriod * time.Duration(100-share) / 100}
		defer e.extras.Wait()
		return e.balance(on, meterPeriod, firstCost)
	}
	expect := func(extras int, when string) {
		t.Helper()
		owners := map[*thread]bool{}
		for _, s := range e.forClients {
			owners[s.owner.Load()] = true
		}
		if isHome := owners[&e.home]; isHome != (extras == 0) || len(owners) != max(extras, 1) || !e.forLinks.owner.Load().isLoop() {
			t.Fatalf("%s, the clients have %d threads; the loop is one: %t", when, len(owners), isHome)
		}
	}
	spend(&e.home, fullShare)
	expect(0, "while the loop keeps up")
	behind = 0
	spend(&e.home, 100)
	expect(0, "while it is busy, but leaves no work")
	behind = 1
	for range standingPeriods - 1 {
		spend(&e.home, 100)
	}
	expect(0, "while it catches up")
	spend(&e.home, 100)
	expect(1, "once it is full")
	first, second := e.threads[1], e.threads[2]
	for range standingPeriods {
		spend(first, 100)
	}
	expect(2, "once that thread is full too")
	spend(first, 20)
	spend(second, 20)
	expect(1, "when one has time for both")
	if spend(&e.home, 10); spend(first, 40) {
		t.Error("a thread without sets goes on")
	}
	expect(0, "when the loop has time again")
}

func TestAThreadThatNeverSleepsIsFullOnlyIfItsPassesAreLong(t *testing.T) {
	for pass, isFull := range map[time.Duration]bool{passCost / 2: false, 2 * passCost: false, slice: true} {
		var m meter
		share, isKnown := m.read(0)
		for at := pass; !isKnown; at += pass {
			share, isKnown = m.read(at)
		}
		if share < 0 || share > fullShare != isFull || share < roomyShare == isFull {
			t.Errorf("with passes of %v, its share is %d%%", pass, share)
		}
	}
}

func TestOnlyAnEdgesLoopKeepsAPartOfACrowd(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	for _, isReplica := range []bool{false, true} {
		l := new(Loop)
		e := newSystem(l).(*epoll)
		l.system = e
		l.stopping.Store(true) // so the test plays each thread
		defer e.release()
		for _, s := range e.sets {
			s.count.Store(1)
		}
		for _, s := range e.forClients {
			s.count.Store(crowded)
		}
		wanted := []int{3, 1, 0}
		if isReplica {
			e.quicken()
			wanted = []int{0}
		}
		for _, want := range wanted {
			e.home.listSets()
			e.home.meter = meter{}
			e.balance(&e.home, meterPeriod, firstCost)
			e.extras.Wait()
			if kept := len(e.home.sets) - (len(e.sets) - len(e.forClients)); kept != want {
				t.Errorf("a full loop has kept %d sets of clients, and not %d; it is a replica's: %t", kept, want, isReplica)
			}
		}
	}
}
