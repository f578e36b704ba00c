package poll

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func startOnOneProcessor(t *testing.T) *Loop {
	before := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	l := Start()
	t.Cleanup(l.Close)
	return l
}

func workFor(d time.Duration) {
	for until := now() + d; now() < until; {
	}
}

// A loop that slept would keep the processor, and each of the other goroutine's turns would wait for Go's monitor.
func TestALoopOnOneProcessorDoesNotSleepWhileAnotherGoroutineHasWork(t *testing.T) {
	l := startOnOneProcessor(t)
	for inARow, end := 0, time.Now().Add(20*time.Second); inARow < 20; {
		workFor(50 * time.Microsecond)
		runtime.Gosched()
		if inARow++; yielding.TryLock() {
			yielding.Unlock()
			inARow = 0
			l.Wake()
		}
		if time.Now().After(end) {
			t.Fatal("the loop never waited for its turn in place of sleeping")
		}
	}
}

func TestIdleLoopsOnOneProcessorDoNotKeepEachOtherAwake(t *testing.T) {
	const period = 300 * time.Millisecond
	spent := func() time.Duration {
		var usage unix.Rusage
		unix.Getrusage(unix.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startOnOneProcessor(t)
	startOnOneProcessor(t)
	before, began := spent(), time.Now()
	time.Sleep(period)
	if used, passed := spent()-before, time.Since(began); used > passed/2 {
		t.Errorf("they ran for %v of %v", used, passed)
	}
}
