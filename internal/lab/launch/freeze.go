package launch

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// longestFreezing limits the wait for a process that somebody else may thaw meanwhile.
const longestFreezing = 2 * time.Second

// Freeze returns once the system has begun to stop the threads. The signal goes
// to one thread, and the others run on until that one has a core, or has come back from the disk.
func (s *Slot) Freeze() {
	s.Signal(syscall.SIGSTOP)
	for began := time.Now(); s.Running() && isAwake(s.PID()) && time.Since(began) < longestFreezing; {
		time.Sleep(100 * time.Microsecond)
	}
}

// isAwake reports whether the system lists the process's threads, and none of them has stopped.
func isAwake(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid)) // the pattern is valid
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(path string) bool {
		stat, _ := os.ReadFile(path) // a thread may have ended
		return bytes.Contains(stat, []byte(") T "))
	})
}
