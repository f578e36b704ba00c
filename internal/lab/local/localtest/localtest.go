// Package localtest gives a test a cluster of real processes, built from the
// source under test and cleaned up with the test.
package localtest

import (
	"context"
	"os"
	"strings"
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
// of its processes panics or races, and a failed test shows their logs.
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
		reviewLogs(t, c)
	})
	return c
}

// Context ends after Timeout, or with the test.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

func reviewLogs(t testing.TB, c *local.Cluster) {
	for _, p := range c.Processes() {
		log, _ := os.ReadFile(p.LogPath)
		for _, sign := range []string{"WARNING: DATA RACE", "\npanic: ", "\nfatal error: ", "memory has changed by itself"} {
			if _, after, found := strings.Cut("\n"+string(log), sign); found {
				t.Errorf("%s: %s%.6000s", p.Name, sign, after)
			}
		}
	}
	if t.Failed() {
		for _, p := range c.Processes() {
			t.Logf("%s's log ends:\n%s", p.Name, p.LogTail(25))
		}
	}
}
