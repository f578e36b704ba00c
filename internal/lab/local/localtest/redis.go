package localtest

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Redis starts a real Redis to compare with, and returns its address. Without
// redis-server the test skips, except in CI.
func Redis(t testing.TB, flags ...string) string {
	t.Helper()
	return RedisFrom(t, longtest.Need(t, "redis-server", "apt-get install redis-server"), flags...)
}

// RedisFrom is Redis with a certain program.
func RedisFrom(t testing.TB, program string, flags ...string) string {
	t.Helper()
	// Redis cannot choose a free port, and another test may take this one first.
	for timeout := Context(t); timeout.Err() == nil; {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addr := listener.Addr().(*net.TCPAddr)
		listener.Close()

		// It makes its socket file only once it has its port.
		folder := t.TempDir()
		cmd := exec.CommandContext(t.Context(), program, append([]string{
			"--bind", "127.0.0.1", "--port", strconv.Itoa(addr.Port), "--save", "", "--unixsocket", "ready",
		}, flags...)...)
		cmd.Dir, cmd.Env = folder, append(os.Environ(), "LC_ALL=C") // its scripts order strings by the locale
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		exited := make(chan struct{})
		go func() { cmd.Wait(); close(exited) }()
		t.Cleanup(func() { <-exited })

		for running := true; running && timeout.Err() == nil; {
			select {
			case <-exited:
				running = false
			case <-time.After(20 * time.Millisecond):
				if _, err := os.Stat(folder + "/ready"); err == nil {
					return addr.String()
				}
			}
		}
	}
	t.Fatal("redis-server never listened")
	return ""
}
