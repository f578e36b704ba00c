package server_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// withClocks starts three replicas and an edge, and returns how to set a replica's clock.
func withClocks(t *testing.T) (*local.Cluster, func(id int, offset time.Duration)) {
	c, dir := localtest.New(t, local.Config{Replicas: 3, Edges: 1}), t.TempDir()
	setClock := func(id int, offset time.Duration) {
		path := filepath.Join(dir, c.Replicas[id].Name)
		must(t, os.WriteFile(path+".new", []byte(offset.String()), 0o600))
		must(t, os.Rename(path+".new", path))
	}
	for id, p := range c.Replicas {
		setClock(id, 0)
		p.Flags = slices.Concat(p.Flags, []string{"--clock-offset-file", filepath.Join(dir, p.Name)})
	}
	must(t, c.Start(localtest.Context(t)))
	return c, setClock
}

// wantTimeToRun requires that each process takes writes, that a window there
// resets, and that a key expires.
func wantTimeToRun(t *testing.T, processes ...*local.Process) {
	t.Helper()
	for _, p := range processes {
		client, key := connect(t, p), randomName()
		eventually(t, p.Name+" takes a write", func() bool { return client.Do(t.Context(), "PSETEX", key, 200, 1).Err() == nil })
		for range 3 {
			eventually(t, "a window at "+p.Name+" has room again", func() bool {
				reply, _ := client.Do(t.Context(), "TH.WINDOW", "window", 1, 1, 100).Int64Slice()
				return len(reply) > 0 && reply[0] == 1
			})
		}
		eventually(t, "a key at "+p.Name+" has expired", func() bool {
			left, err := client.Exists(t.Context(), key).Result()
			return err == nil && left == 0
		})
	}
}

func TestTimeRunsWhenOneOfTwoSurvivorsHasASlowClock(t *testing.T) {
	t.Parallel()
	c, setClock := withClocks(t)
	ctx := localtest.Context(t)
	must(t, c.Replicas[0].Checkpoint(ctx))
	c.Kill()
	setClock(1, -time.Hour)
	survivors := []*local.Process{c.Replicas[0], c.Replicas[1], c.Edges[0]}
	for _, p := range survivors {
		must(t, p.Start())
	}
	for _, p := range survivors {
		must(t, p.WaitReady(ctx))
	}
	wantTimeToRun(t, survivors...)
}

func TestAJumpOfEveryClockEndsNoKey(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, setClock := withClocks(t)
	client := connect(t, c.Edges[0])
	eventually(t, "a key is set", func() bool { return client.Set(t.Context(), "k", 1, time.Hour).Err() == nil })
	for id := range c.Replicas {
		setClock(id, 2*time.Hour)
	}
	for _, p := range c.Replicas {
		eventually(t, p.Name+" says that its clock is ahead", func() bool {
			return strings.Contains(connect(t, p).Info(t.Context()).Val(), "clock_offset_seconds:-7")
		})
	}
	wantTimeToRun(t, c.Processes()...)
	eventually(t, "the key is still there", func() bool { return client.Get(t.Context(), "k").Val() == "1" })
}

// The machine's own steady clock measures the first stop, and the lag in each label makes up for the second.
func TestRestartsWithClocksThatAreAheadEndNoKey(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, setClock := withClocks(t)
	client := connect(t, c.Edges[0])
	eventually(t, "a key is set", func() bool { return client.Set(t.Context(), "k", 1, time.Hour).Err() == nil })
	wantTimeToRun(t, c.Processes()...)
	for _, reboot := range []bool{false, true} {
		c.Kill()
		for id, p := range c.Replicas {
			if setClock(id, 2*time.Hour); reboot {
				must(t, p.Reboot())
			}
		}
		must(t, c.Start(localtest.Context(t)))
		wantTimeToRun(t, c.Processes()...)
		eventually(t, "the key is still there", func() bool { return client.Get(t.Context(), "k").Val() == "1" })
	}
}

func TestAMachineThatStaysUpHoldsBackClocksThatRebootAhead(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, setClock := withClocks(t)
	client := connect(t, c.Edges[0])
	eventually(t, "a key is set", func() bool { return client.Set(t.Context(), "k", 1, time.Hour).Err() == nil })
	must(t, c.Replicas[2].Checkpoint(localtest.Context(t))) // which agrees on a time
	wantTimeToRun(t, c.Processes()...)
	for id, p := range c.Replicas[:2] {
		must(t, p.Reboot())
		setClock(id, 2*time.Hour)
	}
	for _, p := range c.Replicas[:2] {
		must(t, p.Start())
	}
	for _, p := range c.Replicas {
		eventually(t, p.Name+" has the key", func() bool { return connect(t, p).Get(t.Context(), "k").Val() == "1" })
	}
	wantTimeToRun(t, c.Processes()...)
}

func TestTimeRunsAfterAJumpForwardIsCorrected(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, setClock := withClocks(t)
	ctx := localtest.Context(t)
	wantTimeToRun(t, c.Edges[0])
	for _, p := range c.Replicas { // only a jump during a reboot of all is believed
		must(t, p.Reboot())
	}
	setClock(0, time.Hour)
	setClock(1, time.Hour)
	for _, p := range c.Replicas {
		must(t, p.Start())
	}
	eventually(t, "the cluster's time has jumped", func() bool {
		return time.Until(connect(t, c.Replicas[2]).Time(ctx).Val()) > 59*time.Minute
	})
	must(t, c.Replicas[2].Checkpoint(ctx))
	wantTimeToRun(t, c.Edges[0])

	setClock(0, 0)
	setClock(1, 0)
	time.Sleep(3 * time.Second) // until then, a clock that was set back passes for a late message
	wantTimeToRun(t, c.Processes()...)
	c.Kill()
	must(t, c.Start(ctx))
	wantTimeToRun(t, c.Processes()...)
}
