package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/launch"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A process is a place in the cluster, which is filled by one start after another.
type process struct {
	launch.Slot
	gag         talk.Gag
	suspect     atomic.Bool  // an operator's mistake was made here, so it may exit
	disturbed   atomic.Int64 // when it last got a signal
	judgedBytes int          // of its log
	// These two are about the latest start.
	doomed atomic.Bool // we have told it to end
	frozen bool
}

// Running is true of a process that has started and not ended, even if it is frozen.
func (c *Cluster) Running(id int) bool { return c.processes[id].Running() }

// Start starts those of the replicas and edges that are not running.
func (c *Cluster) Start(ids ...int) {
	for _, id := range ids {
		c.StartWith(id)
	}
}

// StartWith starts a process with flags that override the usual ones.
func (c *Cluster) StartWith(id int, flags ...string) {
	if slices.Contains(Edges, id) {
		c.StartEdge(id, c.Routes(id), flags...)
		return
	}
	c.serve(id, c.placeFlags(id, Replicas, func(to int) string { return c.route(id, to) }), flags)
}

func (c *Cluster) serve(id int, place, flags []string) {
	c.spawn(id, slices.Concat([]string{
		"serve", "--peer-listen", c.PeerAddress(id), "--clock-offset-file", c.Path("clock", id),
		"--max-disk", fmt.Sprint(c.MaxDisk, "MiB"), "--max-memory", fmt.Sprint(c.MaxMemory, "MiB"),
	}, place, c.Flags, flags))
}

// StartEdge starts an edge with these addresses for the replicas.
func (c *Cluster) StartEdge(id int, replicas []string, flags ...string) {
	c.spawn(id, append([]string{"edge", "--replicas", strings.Join(replicas, ","), "--grpc", c.GRPC(id).Address, "--rules", c.Path("rules")}, flags...))
}

// StartSpare starts a member of another cluster, with the default bounds unless the flags say otherwise.
func (c *Cluster) StartSpare(id int, members []int, flags ...string) {
	c.spawn(id, slices.Concat([]string{"serve"}, c.placeFlags(id, members, c.PeerAddress), flags))
}

// StartAs starts a process that takes itself for one replica among these peers, on the folder and machine of its own place.
func (c *Cluster) StartAs(place, id int, peers []string) {
	flags := []string{
		"serve", "--id", fmt.Sprint(id), "--peers", strings.Join(peers, ","), "--peer-listen", c.PeerAddress(place),
		"--data", c.Data(place), "--marker-dir", c.markerDir(place),
		"--max-disk", fmt.Sprint(c.MaxDisk, "MiB"), "--max-memory", fmt.Sprint(c.MaxMemory, "MiB"),
	}
	c.spawn(place, slices.Concat(flags, c.serverCredentials(id), c.Flags))
}

func (c *Cluster) spawn(id int, args []string) {
	if c.Running(id) {
		return
	}
	binary := c.binary()
	if c.Mixed() && rand.N(2) == 0 {
		binary = c.OtherRelease
		c.ledger.Count("starts of the other release", 1)
	}
	common := []string{"--listen", c.RESP(id).Address, "--http", c.HTTP(id).Address, "--threads", "2", "--exit-with-parent"}
	cmd := exec.Command(binary, slices.Concat(args[:1], common, c.serverCredentials(id), args[1:])...)
	cmd.Env = append(c.environment(edgeUser), "TALLYHOUSE_ANY_LANES=true") // an earlier release would refuse the flag
	p := &c.processes[id]
	p.doomed.Store(false)
	p.frozen = false
	check(p.Start(cmd, c.Path("log", id), func(err error) {
		c.ledger.Of(44).Expect(p.doomed.Load() || p.suspect.Load(), "process %d ended by itself: %v", id, err)
	}))
}

func (c *Cluster) signal(signal syscall.Signal, ids []int) {
	for _, id := range ids {
		if !c.Running(id) {
			continue
		}
		p := &c.processes[id]
		if signal == syscall.SIGCONT && !p.frozen {
			continue
		}
		if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
			p.doomed.Store(true)
		}
		p.frozen = signal == syscall.SIGSTOP
		p.disturbed.Store(int64(ledger.Now()))
		p.Signal(signal)
	}
}

// Disturbed says when a process was last frozen, thawed or told to end.
func (c *Cluster) Disturbed(id int) time.Duration {
	return time.Duration(c.processes[id].disturbed.Load())
}

// Freeze pauses processes.
func (c *Cluster) Freeze(ids ...int) { c.signal(syscall.SIGSTOP, ids) }

// Thaw lets them go on.
func (c *Cluster) Thaw(ids ...int) { c.signal(syscall.SIGCONT, ids) }

// Kill ends processes at once, and waits until they are gone.
func (c *Cluster) Kill(ids ...int) {
	c.signal(syscall.SIGKILL, ids)
	for _, id := range ids {
		c.processes[id].Wait()
	}
}

// Stop asks a process to end, and says whether it did so cleanly.
func (c *Cluster) Stop(id int) bool {
	defer c.Kill(id)
	c.signal(syscall.SIGTERM, []int{id})
	return Eventually(c.Patience, func() bool { return !c.Running(id) }) && c.processes[id].Wait() == nil
}

// Reboot kills replicas, and loses what their machines kept in memory. It loses no unsynced writes.
func (c *Cluster) Reboot(ids ...int) {
	c.Kill(ids...)
	for _, id := range ids {
		left, _ := os.ReadDir(c.markerDir(id))
		c.ledger.Count("markers lost in reboots", len(left))
		check(os.RemoveAll(c.markerDir(id)))
	}
}

// Suspect says whether a process may exit, and hold another cluster's state, because of an operator's mistake.
func (c *Cluster) Suspect(id int, suspect bool) { c.processes[id].suspect.Store(suspect) }

// SetClock makes replicas' clocks wrong by an offset such as "-2h".
func (c *Cluster) SetClock(offset string, ids ...int) {
	for _, id := range ids {
		replaceFile(c.Path("clock", id), offset)
	}
}

func replaceFile(path, text string) {
	check(os.WriteFile(path+".new", []byte(text), 0o600))
	check(os.Rename(path+".new", path))
}
