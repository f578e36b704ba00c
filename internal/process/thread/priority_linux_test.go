package thread

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestHasteReachesThreadsThatStartLater(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skip("threads have no time slices of their own here")
	}
	Hasten()
	const threads = 64 // more than there were
	var locked, ended sync.WaitGroup
	locked.Add(threads)
	for range threads {
		ended.Go(func() {
			runtime.LockOSThread()
			locked.Done()
			locked.Wait()
			if attr, err := unix.SchedGetAttr(0, 0); err != nil || time.Duration(attr.Runtime) != 100*time.Microsecond {
				t.Errorf("a thread has %+v: %v", attr, err)
			}
		})
	}
	ended.Wait()
}
