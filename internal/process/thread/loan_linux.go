package thread

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// loan gives the calling thread's core to another, for which it is about to sleep. The kernel may leave a thread
// waiting behind a busy one for milliseconds, and never moves it to a core that has been claimed.
type loan struct {
	// At since, the thread had run for so long. It is zero if none is watched.
	thread int64
	since  time.Time
	ran    time.Duration
	// Once it has been moved, core is the one that it has, and before is those that it had.
	moved        bool
	core, before unix.CPUSet
}

// review moves a thread here if it has run for less than half of the time since the last review.
// It does nothing unless [Spread] runs, since the operator may then have placed the threads.
func (l *loan) review(thread int64) {
	if l.moved || thread == 0 || !process.spreading.Load() {
		return
	}
	ran, passed := runTimeOf(thread), time.Since(l.since)
	switch {
	case thread != l.thread:
	case passed < nap:
		return
	case ran-l.ran < passed/2:
		l.move()
	}
	l.thread, l.since, l.ran = thread, time.Now(), ran
}

func (l *loan) move() {
	var core uint32
	if _, _, failure := unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0); failure != 0 {
		return
	}
	l.moved, l.before = true, coresOf(l.thread)
	l.core.Zero()
	l.core.Set(int(core))
	setCores(l.thread, l.core)
}

// end gives the thread its cores back, unless it has been given others meanwhile.
func (l *loan) end() {
	if l.moved {
		if coresOf(l.thread) == l.core {
			setCores(l.thread, l.before)
		}
		process.lent.Store(true)
	}
	l.thread, l.moved = 0, false
}

// runTimeOf is exact, where the files in /proc are only as of the last tick.
func runTimeOf(thread int64) time.Duration {
	const ofAThread = 6 // the low bits of a clock's id, as in pthread_getcpuclockid(3)
	var ran unix.Timespec
	_ = unix.ClockGettime(^int32(thread)<<3|ofAThread, &ran)
	return time.Duration(ran.Nano())
}
