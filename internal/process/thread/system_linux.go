package thread

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Where the kernel refuses one of these, or does not tell, only the gain is lost.

func setCores(thread int64, cores unix.CPUSet) { _ = unix.SchedSetaffinity(int(thread), &cores) }

func coresOf(thread int64) (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(int(thread), &cores)
	return cores
}

func listCores(set unix.CPUSet) (cores []int) {
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func threadIDs() (ids []int64) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.ParseInt(thread.Name(), 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// threadTime is how long a thread has run, and has waited for a core.
type threadTime struct{ ran, waited time.Duration }

// threadClocks keeps each thread's file open, since that takes ten times as long as to read it.
type threadClocks map[int64]*os.File

func (c threadClocks) read(thread int64) (t threadTime) {
	if c[thread] == nil {
		c[thread], _ = os.Open(fmt.Sprintf("/proc/self/task/%d/schedstat", thread))
	}
	var line [64]byte
	n, _ := c[thread].ReadAt(line[:], 0)
	if _, err := fmt.Sscan(string(line[:n]), &t.ran, &t.waited); err != nil { // as when the thread has ended
		c[thread].Close()
		delete(c, thread)
	}
	return t
}

// processTime is how long all the process's threads have run.
func processTime() time.Duration {
	var spent unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &spent)
	return time.Duration(spent.Nano())
}

// idleSeconds has each core's since the boot.
func idleSeconds() map[int]float64 {
	idle := map[int]float64{}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		for core, times := range stat.CPU {
			idle[int(core)] = times.Idle + times.Iowait
		}
	}
	return idle
}
