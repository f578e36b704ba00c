// Package localtest gives a test a cluster of real processes, built from the
// source under test and cleaned up with the test.
package localtest

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// Timeout is how long a test should wait for something that takes a second,
// on two cores shared with other tests.
const Timeout = 90 * time.Second

// Start returns a cluster that is ready. Config's Binary and Dir are optional.
func Start(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	c := New(t, config)
	if err := c.Start(Context(t)); err != nil {
		t.Fatal(err)
	}
	return c
}

// New returns a cluster that is founded and not started. The test fails if any
// of its processes raises an alarm, and then keeps their logs and folders. Any failed test shows the logs' ends.
func New(t testing.TB, config local.Config) *local.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = Binary(t)
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	// The race detector otherwise sleeps for a second before every exit.
	config.Env = append([]string{"GORACE=atexit_sleep_ms=0"}, config.Env...)
	c, err := local.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		reviewLogs(t, c, config.Dir)
	})
	return c
}

// Context ends after Timeout, or with the test.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

func reviewLogs(t testing.TB, c *local.Cluster, dir string) {
	if err := c.Alarms(); err != nil {
		t.Error(err)
		keep(t, dir)
	}
	if t.Failed() {
		for _, p := range c.Processes() {
			t.Logf("%s's log ends:\n%s", p.Name, p.LogTail(25))
		}
	}
}

// keep copies a folder that would end with the test.
func keep(t testing.TB, dir string) {
	kept, err := os.MkdirTemp("", "alarm-")
	if err == nil {
		err = os.CopyFS(kept, os.DirFS(dir))
	}
	if err != nil {
		t.Logf("cannot keep all of %s: %v", dir, err)
	}
	t.Logf("the logs and the folders are kept in %s", kept)
}
