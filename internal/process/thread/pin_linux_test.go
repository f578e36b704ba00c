package thread

import (
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// onThread runs work on a thread of its own, which lasts until the test ends.
func onThread(t *testing.T, work func()) (id int64) {
	done := make(chan int64)
	go func() {
		runtime.LockOSThread()
		work()
		done <- currentID()
		<-t.Context().Done()
	}()
	return <-done
}

func TestACoreGoesWithItsPinFromThreadToThread(t *testing.T) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil || allowed.Count() < 2 {
		t.Skip("it needs two cores")
	}
	expect := func(what string, id int64, cores int) {
		t.Helper()
		var has unix.CPUSet
		if err := unix.SchedGetaffinity(int(id), &has); err != nil || has.Count() != cores {
			t.Errorf("%s has %d cores, not %d: %v", what, has.Count(), cores, err)
		}
	}
	process.spreading.Store(true)
	defer process.spreading.Store(false)
	process.common = allowed
	p := NewPin()
	p.claim = claim{core: listCores(allowed)[0], socket: -1}

	first := onThread(t, p.Follow)
	expect("the first thread", first, 1)
	second := onThread(t, p.Follow)
	expect("the thread that it has left", first, allowed.Count())
	expect("the second", second, 1)

	heir := onThread(t, func() { setCores(currentID(), p.cores()) })
	enforce(0)
	expect("a thread that has inherited the core", heir, allowed.Count())
	expect("the pin's own", second, 1)

	p.Remove()
	expect("the thread of a pin that is removed", second, allowed.Count())
}

func TestACoreHasOneClaimAtATime(t *testing.T) {
	const core = 1000 // which no other process claims
	var cores unix.CPUSet
	cores.Set(core)
	first := tryClaim(core)
	if first == noClaim || tryClaim(core) != noClaim || unclaimed(cores) == cores {
		t.Error("a claimed core is free")
	}
	if first.release(); unclaimed(cores) != cores {
		t.Error("a released core is not free")
	}
}

func TestAProcessKeepsOffClaimedCoresFromItsStart(t *testing.T) {
	allowed := coresOf(0)
	free := listCores(unclaimed(allowed))
	if len(free) <= leastCommon(allowed.Count()) {
		t.Skip("it needs a core to spare")
	}
	others := tryClaim(free[0])
	defer others.release()
	defer func() {
		process.common = allowed
		enforce(0)
	}()
	loader := onThread(t, func() {})
	onThread(t, func() { newSpreader() })
	if has := coresOf(loader); has.IsSet(free[0]) {
		t.Errorf("a thread may run on the cores %v, and %d is claimed", listCores(has), free[0])
	}
}

func TestAPinWithARivalMovesOnlyToAnIdlerCore(t *testing.T) {
	const own, busy, idlest = 1001, 1002, 1003 // which no other process claims
	p := &Pin{claim: tryClaim(own)}
	defer p.claim.release()
	idle := map[int]float64{busy: .1, idlest: .4}
	free := p.changeCore([]int{busy, idlest}, idle, usage{ran: .5, waited: .5})
	if p.claim.core != own || !slices.Equal(free, []int{busy, idlest}) {
		t.Errorf("with no better core it has %d, and leaves %v", p.claim.core, free)
	}
	free = p.changeCore(free, idle, usage{ran: .5, waited: .2})
	if p.claim.core != idlest || !slices.Equal(free, []int{own, busy}) {
		t.Errorf("it has %d, and leaves %v", p.claim.core, free)
	}
	left := tryClaim(own)
	defer left.release()
	if left == noClaim {
		t.Error("the core that it has left is still claimed")
	}
}
