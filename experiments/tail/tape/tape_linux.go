// Package tape records, for one goroutine, what it did in each half millisecond. recorder.patch hooks it into the product.
package tape

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Record covers the time since the one before it.
type Record struct {
	// End is in Unix nanoseconds.
	End int64
	// Busy is the time in pieces of work. Ran and Waited are the kernel's: with a core, and waiting for one.
	Span, Busy, Ran, Waited time.Duration
	// Longest is of one piece. Overslept is the most by which an idle goroutine began late, and Backlog a busy one.
	Longest, Overslept, Backlog time.Duration
	// Slowest and Late are of a generator's requests.
	Slowest      time.Duration
	Late, Faults int64
	// Moves counts the goroutine's changes of thread.
	Moves int64
	// Collecting means that Go's collector was marking, and Pinned that the thread had a core of its own.
	Collecting, Pinned bool
	Core               uint8
	// Label names the longest task.
	Label [21]byte
}

const (
	every       = 500 * time.Microsecond
	mostRecords = 400_000
	RecordBytes = int(unsafe.Sizeof(Record{}))
)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct{ enabled bool }

// Tape is a file in the folder that TAPES names. A nil one records nothing.
type Tape struct {
	records      []Record
	open         Record
	began, ended time.Time
	closedAt     time.Time
	longestTask  time.Duration

	thread     int
	core       uint32
	schedstats map[int]int
	before     counters
}

type counters struct {
	ran, waited time.Duration
	faults      int64
}

var opened atomic.Int64

// Executor is the tape of that goroutine.
var Executor *Tape

// Open starts a tape.
func Open(role string) *Tape {
	dir := os.Getenv("TAPES")
	if dir == "" {
		return nil
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprint(role, ".", os.Getpid(), ".", opened.Add(1))))
	if err == nil {
		defer file.Close()
		err = file.Truncate(int64(mostRecords * RecordBytes))
	}
	if err != nil {
		panic(err)
	}
	flags := unix.MAP_SHARED | unix.MAP_POPULATE
	if role == "T" { // It starts under load, and filling its tape would hold up the whole process for a tenth of a second.
		flags = unix.MAP_SHARED
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, mostRecords*RecordBytes, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		panic(err)
	}
	return &Tape{records: Records(memory), closedAt: time.Now(), schedstats: map[int]int{}}
}

// Records are those of a file, the unused ones included.
func Records(file []byte) []Record {
	return unsafe.Slice((*Record)(unsafe.Pointer(unsafe.SliceData(file))), len(file)/RecordBytes)
}

// Begin starts a piece of work that was due at some time.
func (t *Tape) Begin(due time.Time) {
	if t == nil {
		return
	}
	if t.began = time.Now(); due.After(t.ended) {
		t.open.Overslept = max(t.open.Overslept, t.began.Sub(due))
	} else {
		t.open.Overslept, t.open.Backlog = max(t.open.Overslept, t.began.Sub(t.ended)), max(t.open.Backlog, t.began.Sub(due))
	}
	t.open.Collecting = t.open.Collecting || writeBarrier.enabled
}

// Task notes a part of the piece, which has just ended.
func (t *Tape) Task(began time.Time, label func() string) {
	if took := time.Since(began); t != nil && took > max(t.longestTask, time.Millisecond) {
		t.longestTask, t.open.Label = took, [21]byte{}
		copy(t.open.Label[:], label())
	}
}

// Answered notes a request's wait.
func (t *Tape) Answered(wait time.Duration, late bool) {
	if t == nil {
		return
	}
	if t.open.Slowest = max(t.open.Slowest, wait); late {
		t.open.Late++
	}
}

// End ends the piece.
func (t *Tape) End(pinned bool) {
	if t == nil {
		return
	}
	t.ended = time.Now()
	r, took := &t.open, t.ended.Sub(t.began)
	r.Busy, r.Longest = r.Busy+took, max(r.Longest, took)
	if r.Span = t.ended.Sub(t.closedAt); r.Span < every || len(t.records) == 0 {
		return
	}
	t.Follow()
	t.count(true)
	r.End, r.Pinned, r.Collecting = t.ended.UnixNano(), pinned, r.Collecting || writeBarrier.enabled
	unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&t.core)), 0, 0)
	r.Core = uint8(t.core)
	t.records[0], t.records, t.open, t.closedAt, t.longestTask = *r, t.records[1:], Record{}, t.ended, 0
}

// Follow notices that the goroutine has moved to another thread.
func (t *Tape) Follow() {
	if id := unix.Gettid(); t != nil && id != t.thread {
		if t.thread != 0 {
			t.count(false)
			t.open.Moves++
		}
		t.thread = id
		t.before = t.read(true)
	}
}

func (t *Tape) count(onThread bool) {
	now := t.read(onThread)
	t.open.Ran, t.open.Waited = t.open.Ran+now.ran-t.before.ran, t.open.Waited+now.waited-t.before.waited
	t.open.Faults, t.before = t.open.Faults+max(now.faults-t.before.faults, 0), now
}

func (t *Tape) read(onThread bool) (c counters) {
	const threadsCPUClock = 6
	var ran unix.Timespec
	_ = unix.ClockGettime(int32(^t.thread<<3|threadsCPUClock), &ran)
	c.ran = time.Duration(ran.Nano())
	var usage unix.Rusage
	if onThread && unix.Getrusage(unix.RUSAGE_THREAD, &usage) == nil {
		c.faults = usage.Minflt + usage.Majflt
	}
	if t.schedstats[t.thread] == 0 {
		t.schedstats[t.thread], _ = unix.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", t.thread), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	}
	var line [64]byte
	unix.RawSyscall6(unix.SYS_PREAD64, uintptr(t.schedstats[t.thread]), uintptr(unsafe.Pointer(&line)), uintptr(len(line)), 0, 0, 0)
	field := 0
	for _, b := range line {
		if b == ' ' {
			field++
		} else if field == 1 {
			c.waited = c.waited*10 + time.Duration(b-'0')
		}
	}
	return c
}

// Resume follows a time in which no goroutine had the tape.
func (t *Tape) Resume() {
	if t != nil {
		t.thread, t.open, t.closedAt = 0, Record{}, time.Now()
	}
}
