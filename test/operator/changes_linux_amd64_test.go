package operator

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/interrupt"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// These tools write only to sockets. A tool that has succeeded has made its change, and any other can be run again.
func TestAChangeOfTheClusterCanBeFinishedAfterEachStep(t *testing.T) {
	longtest.Mark(t)
	previous := previousRelease(t)
	tools := map[string]func(trial){"members set": trial.setMembers, "activate": func(t trial) { t.activate(previous) }}
	for name, tool := range tools {
		for fault, errno := range map[string]syscall.Errno{"is killed": 0, "cannot write": syscall.ECONNRESET} {
			t.Run(name+" "+fault, func(t *testing.T) {
				t.Parallel()
				tool(trial{T: t, dir: t.TempDir(), fault: interrupt.Fault{Under: interrupt.Sockets, Error: errno}})
			})
		}
	}
}

func (t trial) finish(succeeded bool, args []string) {
	if !succeeded {
		tallyhouse(t.T, args...)
	}
}

// setMembers moves a lone voter's role to its follower, and back for the next step.
func (t trial) setMembers() {
	c := localtest.Start(t, small(t.T, 1))
	old, next := c.Replicas[0], addFollowers(t.T, c, 1)[0]
	move := func(to *local.Process) []string {
		return []string{"members", "set", to.Peer, "--http", old.HTTP + "," + next.HTTP}
	}
	set(t.T, old, "budget", "old")
	t.atEachStep(move(next), func(succeeded bool) {
		t.finish(succeeded, move(next))
		if s := statusOf(t.T, next); s.ID != 0 || len(s.Voters) != 1 {
			t.Fatalf("the follower is not the voter: %v", s.Voters)
		}
		requireValue(t.T, next, "budget", "old")
		set(t.T, next, "budget", "new")

		must(t.T, old.WaitReady(localtest.Context(t)))
		tallyhouse(t.T, move(old)...)
		requireValue(t.T, old, "budget", "new")
		set(t.T, old, "budget", "old")
		must(t.T, next.WaitReady(localtest.Context(t)))
	})
}

// activate has two groups, so that it can fail between them. Each step begins from copies of their first folders.
func (t trial) activate(previous string) {
	config := small(t.T, 1)
	config.Binary, config.Groups = previous, 2
	c := localtest.Start(t, config)
	must(t.T, c.Stop())
	for _, p := range c.Replicas {
		p.Binary = localtest.PlainBinary(t)
		copyFolder(t.T, p.Dir+".first", p.Dir)
	}
	begin := func() {
		for _, p := range c.Replicas {
			must(t.T, p.Reboot())
			copyFolder(t.T, p.Dir, p.Dir+".first")
		}
		must(t.T, c.Start(localtest.Context(t)))
		if slices.ContainsFunc(c.Replicas, func(p *local.Process) bool { return formatAt(t.T, p) == format.Supported.Newest }) {
			t.Fatal("there is nothing to activate")
		}
	}
	args := []string{"activate", fmt.Sprint(format.Supported.Newest), "--http", c.Replicas[0].HTTP + "/" + c.Replicas[1].HTTP}
	begin()
	t.atEachStep(args, func(succeeded bool) {
		t.finish(succeeded, args)
		c.Kill()
		must(t.T, c.Start(localtest.Context(t)))
		for _, p := range c.Replicas {
			if got := formatAt(t.T, p); got != format.Supported.Newest {
				t.Fatalf("it has succeeded at once: %v, and %s has format %d", succeeded, p.Name, got)
			}
		}
		begin()
	})
}
