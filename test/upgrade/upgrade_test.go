package upgrade

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestUpgrades(t *testing.T) {
	longtest.Mark(t)
	this, next := buildReleases(t)
	t.Run("under load", func(t *testing.T) { upgradeUnderLoad(t, this, next) })
	t.Run("of backups", func(t *testing.T) { upgradeOfBackups(t, this, next) })
	t.Run("of a new cluster", func(t *testing.T) {
		startCluster(t, next, next, local.Config{Replicas: 3}).awaitFormat(next.newest)
	})
}

// tooNew is how this release refuses something of the next format.
func tooNew(thing string, next release) string {
	return fmt.Sprintf("%s is in format %d, and this release has only", thing, next.newest)
}

// upgrade is a cluster under load, between two releases.
type upgrade struct {
	cluster
	load       *load
	this, next release
}

func upgradeUnderLoad(t *testing.T, this, next release) {
	c := startCluster(t, this, next, local.Config{Replicas: 5, Edges: 2})
	u := upgrade{c, startLoad(c), this, next}
	c.awaitFormat(this.newest)
	mustFail(t, fmt.Sprintf("does not have format %d", next.newest), c.activation(next.newest)...)

	t.Log("upgrading, with old edges on new replicas")
	u.install(next, c.Replicas[:3]...)
	c.awaitStatus(fmt.Sprintf("3 of 5 replicas are seen to have format %d", next.newest), "  next\n", "  devel\n", "Go clients at version devel: 1\n")
	mustFail(t, fmt.Sprintf("replica 3 does not have format %d", next.newest), c.activation(next.newest)...)
	u.replaceDisk(c.Replicas[1], next)
	u.replaceDisk(c.Replicas[4], this)
	u.install(next, c.Replicas[3], c.Replicas[4], c.Edges[0])
	c.awaitStatus(edgesAt(next, c.Edges[0]), edgesAt(this, c.Edges[1]), fmt.Sprintf(`for "tallyhouse activate %d"`, next.newest))
	u.install(next, c.Edges[1])
	u.requireNewCommandRefused()
	must(t, c.Replicas[0].Checkpoint(localtest.Context(t)))

	t.Log("rolling back, with new edges on old replicas")
	u.install(this, c.Replicas[:2]...)
	u.requireNewCommandRefused()
	u.install(this, c.Replicas[2:]...)
	u.install(this, c.Edges...)
	c.awaitFormat(this.newest)

	t.Log("upgrading again, all but one edge")
	u.install(next, c.Edges[0])
	u.install(next, c.Replicas...)
	must(t, c.Replicas[2].Stop())
	mustFail(t, "replica 2 is not voting", c.activation(next.newest)...)
	oldCopy := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(oldCopy, os.DirFS(c.Replicas[2].Dir)))
	c.start(c.Replicas[2], next)

	t.Log("activating")
	_, leastSingle := u.load.counts(doubledKey)
	mustRun(t, c.activation(next.newest)...)
	mostSingle, _ := u.load.counts(doubledKey)
	mustRun(t, c.activation(next.newest)...)
	c.awaitFormat(next.newest)
	if reply, err := u.newCommand(); err != nil || reply[1] != 1 {
		t.Errorf("the new command gave %v, %v, and should now have run for the first time", reply, err)
	}

	t.Log("failing to roll back")
	u.failToRollBack(c.Replicas[2], oldCopy)
	u.install(next, c.Edges[1])

	u.load.stop()
	want := maps.Clone(u.load.answered)
	want[doubledKey] = u.get(c.Replicas[0], doubledKey)
	if single := 2*u.load.answered[doubledKey] - want[doubledKey]; single < leastSingle || single > mostSingle {
		t.Errorf("%d adds had the old meaning, and the format came into force between number %d and %d", single, leastSingle, mostSingle)
	}
	u.requireCounters(want)
	t.Logf("increments: %v; the slowest took %v", u.load.answered, u.load.slowest)

	t.Log("crashing them all")
	c.Kill()
	for _, p := range c.Replicas {
		c.requireRefusal(p, this, tooNew("the folder", next))
		p.Binary = next.binary
	}
	must(t, c.Start(localtest.Context(t)))
	c.awaitFormat(next.newest)
	u.requireCounters(want)
}

// install restarts some processes in turn, as the runbook says.
func (u upgrade) install(r release, processes ...*local.Process) {
	u.t.Helper()
	for _, p := range processes {
		restart := func() {
			must(u.t, p.Stop())
			u.start(p, r)
		}
		if p.Dir == "" {
			u.load.without(p, restart)
		} else {
			restart()
		}
		u.load.awaitAnswers()
	}
}

func (u upgrade) replaceDisk(p *local.Process, r release) {
	u.t.Helper()
	must(u.t, p.Wipe())
	u.start(p, r)
	u.load.awaitAnswers()
}

// failToRollBack tries this release on a replica's folder, on an empty one, and on a copy from
// before the activation. The next release must then work on each.
func (u upgrade) failToRollBack(p *local.Process, oldCopy string) {
	must(u.t, p.Stop())
	u.requireRefusal(p, u.this, tooNew("the folder", u.next))
	mustFail(u.t, tooNew("the folder", u.next), u.this.binary, "backup", filepath.Join(u.t.TempDir(), "salvaged"), "--salvage", p.Dir)
	u.start(p, u.next)

	must(u.t, p.Wipe())
	u.requireRefusal(p, u.this, tooNew("the cluster", u.next))
	u.start(p, u.next)

	// The copy is still of its own format, so this release opens it before it hears a peer.
	must(u.t, p.Wipe())
	must(u.t, os.CopyFS(p.Dir, os.DirFS(oldCopy)))
	u.requireExit(p, u.this, tooNew("the cluster", u.next))
	u.start(p, u.next)
	u.load.awaitAnswers()
}

// newCommand is one that only the next format has. The first edge must be of that release.
func (u upgrade) newCommand() ([]int64, error) {
	return connect(u.t, u.Edges[0]).Do(u.t.Context(), "TH.DEBIT", "credited", -1).Int64Slice()
}

// requireNewCommandRefused asks the last replica, which must be of the next release, and then the edge.
func (u upgrade) requireNewCommandRefused() {
	u.t.Helper()
	_, err := connect(u.t, u.Replicas[4]).Do(u.t.Context(), "TH.DEBIT", "credited", -1).Result()
	if !strings.Contains(fmt.Sprint(err), "has not been activated") {
		u.t.Fatalf("a replica gave %v for the new command", err)
	}
	if reply, err := u.newCommand(); err == nil {
		u.t.Fatalf("an edge gave %v for the new command", reply)
	}
}

func (c cluster) get(p *local.Process, key string) (value int64) {
	c.t.Helper()
	reader := connect(c.t, p)
	eventually(c.t, func() (err error) {
		value, err = reader.Get(c.t.Context(), key).Int64()
		return err
	})
	return value
}

func (c cluster) requireCounters(want map[string]int64) {
	c.t.Helper()
	for _, p := range c.Processes() {
		for key, want := range want {
			if got := c.get(p, key); got != want {
				c.t.Errorf("%s is %d through %s, and should be %d", key, got, p.Name, want)
			}
		}
	}
	c.requireOneState()
}

// edgesAt is the line of status that names one edge.
func edgesAt(r release, edge *local.Process) string {
	host, _ := os.Hostname()
	return fmt.Sprintf("edges at version %s: %s%s\n", r.version, host, edge.Addr[strings.LastIndex(edge.Addr, ":"):])
}

// A backup from before an activation is the way back, and one from after needs the next release.
func upgradeOfBackups(t *testing.T, this, next release) {
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	add := func(c cluster) { must(t, connect(t, c.Replicas[0]).Do(t.Context(), "TH.ADD", doubledKey, 1).Err()) }
	restore := func(r release, backup string) cluster {
		return startCluster(t, r, next, local.Config{Replicas: 1, Backup: backup})
	}

	c := startCluster(t, this, next, local.Config{Replicas: 1})
	add(c)
	must(t, c.Stop())
	c.start(c.Replicas[0], next)
	add(c)
	mustRun(t, c.tool("backup", before)...)
	mustRun(t, c.activation(next.newest)...)
	add(c)
	mustRun(t, c.tool("backup", after)...)

	for _, r := range []release{this, next} {
		c = restore(r, before)
		c.awaitFormat(this.newest)
		add(c)
		c.requireCounters(map[string]int64{doubledKey: 3})
	}
	must(t, c.Stop())
	c.start(c.Replicas[0], this)

	c = restore(next, after)
	c.awaitFormat(next.newest)
	add(c)
	c.requireCounters(map[string]int64{doubledKey: 6})

	c = cluster{localtest.New(t, local.Config{Binary: next.binary, Replicas: 1, Backup: after, ServeFlags: serveFlags}), t, next}
	c.requireRefusal(c.Replicas[0], this, tooNew("the folder", next))
	empty := filepath.Join(t.TempDir(), "empty")
	mustFail(t, tooNew("the backup", next), this.binary, "restore", after, "--id=0", "--peers=localhost:7000", "--data", empty)
	if entries, _ := os.ReadDir(empty); len(entries) > 0 {
		t.Errorf("a refused restore has left %v", entries)
	}
}
