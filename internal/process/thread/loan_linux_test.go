package thread

import (
	"runtime"
	"testing"
	"time"
)

// A thread that sleeps stands for one that waits for a core.
func TestAThreadThatDoesNotRunIsLentOurCoreUntilTheEnd(t *testing.T) {
	id, release := make(chan int64), make(chan struct{})
	defer close(release)
	go func() {
		runtime.LockOSThread()
		id <- currentID()
		<-release
	}()
	thread := <-id
	before := coresOf(thread)
	if before.Count() < 2 {
		t.Skip("this needs two cores")
	}
	var l loan
	reviewOften := func() {
		for i := 0; i < 100 && !l.moved; i++ {
			l.review(thread)
			time.Sleep(nap)
		}
	}
	defer process.spreading.Store(process.spreading.Swap(false))
	if reviewOften(); coresOf(thread) != before {
		t.Fatal("a thread was moved, though the operator may have placed it")
	}
	process.spreading.Store(true)
	reviewOften()
	if cores := coresOf(thread); cores.Count() != 1 {
		t.Errorf("the thread has the cores %v", listCores(cores))
	}
	if l.end(); coresOf(thread) != before || !process.lent.Swap(false) {
		t.Errorf("after the loan it has the cores %v, or nobody will check the other threads'", listCores(coresOf(thread)))
	}
}

func TestAThreadsClockCountsWhatItRuns(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before := runTimeOf(currentID())
	for began := time.Now(); time.Since(began) < time.Millisecond; {
	}
	if after := runTimeOf(currentID()); after <= before {
		t.Errorf("it went from %v to %v", before, after)
	}
}
