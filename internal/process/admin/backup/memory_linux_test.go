package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// peakBytes runs a command. The kernel's final count would include the test's own memory, from which the command was forked.
func peakBytes(t *testing.T, cmd *exec.Cmd) (peak int) {
	must(t, cmd.Start())
	for {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid))
		_, rest, isRunning := strings.Cut(string(status), "VmHWM:")
		if !isRunning {
			must(t, cmd.Wait())
			return peak << 10
		}
		_, err := fmt.Sscan(rest, &peak)
		must(t, err)
		time.Sleep(5 * time.Millisecond)
	}
}

func TestTheToolsNeedNoMoreMemoryThanAReplica(t *testing.T) {
	longtest.Mark(t)
	const keys, valueBytes, programBytes = 40_000, 8000, 100 << 20
	binary := localtest.PlainBinary(t)
	c := localtest.Start(t, local.Config{Replicas: 1, Binary: binary, ServeFlags: []string{"--max-disk=1GiB", "--max-memory=1GiB"}})
	store, value := connect(t, c.Replicas[0]).Conn(), strings.Repeat("v", valueBytes)
	must(t, store.Do(t.Context(), "TH.DEADLINE", 0).Err())
	for first := 0; first < keys; first += 100 {
		pipe := store.Pipeline()
		for i := range 100 {
			pipe.Set(t.Context(), fmt.Sprint(first+i), value, 0)
		}
		_, err := pipe.Exec(t.Context())
		must(t, err)
	}
	path, _ := save(t, c.Replicas[0])
	c.Kill()
	for _, args := range [][]string{
		{"restore", "--whole-store", path, "--id=0", "--peers=127.0.0.1:1", "--data", t.TempDir(), "--marker-dir", t.TempDir()},
		{"backup", path, "--verify"},
	} {
		peak := peakBytes(t, exec.Command(binary, args...))
		t.Logf("%s takes %d MiB", args[0], peak>>20)
		if peak > 2*keys*valueBytes+programBytes { // a replica takes about that for these keys
			t.Errorf("%s takes %d MiB for a state of %d", args[0], peak>>20, keys*valueBytes>>20)
		}
	}
}
