package upgrade

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestUpgrades(t *testing.T) {
	longtest.Mark(t)
	for _, earlier := range localtest.Releases {
		t.Run("from "+earlier.Version, func(t *testing.T) {
			previous, this := buildReleases(t, earlier)
			t.Run("under load", func(t *testing.T) { upgradeUnderLoad(t, previous, this) })
			t.Run("of full stores", func(t *testing.T) { upgradeOfFullStores(t, previous, this) })
			t.Run("of a promoted follower", func(t *testing.T) { promoteInAnUpgrade(t, previous, this) })
			t.Run("of a fence", func(t *testing.T) { fenceInAnUpgrade(t, previous, this) })
			t.Run("of founders", func(t *testing.T) { foundWithBoth(t, previous, this) })
			t.Run("of backups", func(t *testing.T) { upgradeOfBackups(t, previous, this) })
		})
	}
}

func TestANewClusterHasTheNewestFormat(t *testing.T) {
	this := thisRelease(t)
	startCluster(t, this, local.Config{Replicas: 3}).awaitFormat(this.newest)
}

// foundWithBoth matters since founders speak format 7 until they have chosen one.
func foundWithBoth(t *testing.T, previous, this release) {
	for old := range 3 {
		c := newCluster(t, this, local.Config{Replicas: 3})
		c.Replicas[old].Binary = previous.binary
		must(t, c.Start(localtest.Context(t)))
		c.awaitFormat(previous.newest)
		c.requireOneState()
		c.Kill()
	}
}

// tooNew is how the previous release refuses something of this one's format.
func tooNew(thing string, this release) string {
	return fmt.Sprintf("%s is in format %d, and this release has only", thing, this.newest)
}

// upgrade is a cluster under load, between two releases.
type upgrade struct {
	cluster
	load           *load
	previous, this release
}

func upgradeUnderLoad(t *testing.T, previous, this release) {
	c := startCluster(t, previous, local.Config{Replicas: 5, Edges: 2})
	u := upgrade{c, startLoad(c, previous, this), previous, this}
	c.awaitFormat(previous.newest)
	mustFail(t, fmt.Sprintf("does not have format %d", this.newest), c.activation(this.newest)...)
	c.requireOneState()

	t.Log("upgrading, with old edges on new replicas")
	u.install(this, c.Replicas[0])
	u.replaceDisk(c.Replicas[0]) // only old replicas can give it their state
	u.install(this, c.Replicas[1:3]...)
	c.requireOneState()
	c.awaitStatus(fmt.Sprintf("3 of 5 replicas are seen to have format %d", this.newest), "  "+previous.version+"\n", "  "+this.version+"\n")
	mustFail(t, fmt.Sprintf("replica 3 does not have format %d", this.newest), c.activation(this.newest)...)
	u.install(this, c.Replicas[3])
	u.replaceDisk(c.Replicas[4]) // and here only new ones can
	u.install(this, c.Replicas[4], c.Edges[0])
	c.awaitStatus(edgesAt(this, c.Edges[0]), edgesAt(previous, c.Edges[1]), fmt.Sprintf(`"tallyhouse activate %d"`, this.newest))
	u.install(this, c.Edges[1])
	c.requireOneState()

	t.Log("rolling back, with new edges on old replicas")
	u.install(previous, c.Replicas[:2]...)
	c.requireOneState()
	u.install(previous, c.Replicas[2:]...)
	u.meter(c.Edges[0])
	u.install(previous, c.Edges...)
	c.awaitFormat(previous.newest)
	c.requireOneState()

	t.Log("upgrading again, all but one edge")
	u.install(this, c.Edges[0])
	u.install(this, c.Replicas...)
	must(u.t, c.Replicas[2].Stop())
	mustFail(t, "replica 2 is not voting", c.activation(this.newest)...)
	oldCopy := filepath.Join(t.TempDir(), "copy")
	must(t, os.CopyFS(oldCopy, os.DirFS(c.Replicas[2].Dir)))
	c.start(c.Replicas[2], this)

	t.Log("activating")
	u.meter(c.Edges[0])
	u.meter(c.Replicas[0])
	u.load.activating.Store(true)
	mustRun(t, c.activation(this.newest)...)
	u.load.activated.Store(true)
	mustRun(t, c.activation(this.newest)...)
	c.awaitFormat(this.newest)
	u.load.awaitAnswers()
	u.meter(c.Edges[0])
	c.requireOneState()

	t.Log("crashing replicas in turn")
	time.Sleep(timeouts.LongestPing) // for the clients to hear of the format
	for _, p := range c.Replicas[3:] {
		p.Kill()
		u.start(p, this)
	}

	t.Log("failing to roll back")
	u.failToRollBack(c.Replicas[2], oldCopy)
	u.install(this, c.Replicas[0])
	u.install(previous, c.Edges[1]) // an old edge can also start afterwards

	u.load.stop()
	u.load.audit()
	c.requireOneState()
	t.Logf("%d requests", u.load.requests.Load())

	t.Log("crashing all the replicas")
	for _, p := range c.Replicas {
		p.Kill()
	}
	for _, p := range c.Replicas {
		c.requireRefusal(p, previous, tooNew("the folder", this))
		p.Binary = this.binary
	}
	must(t, c.Start(localtest.Context(t)))
	c.awaitFormat(this.newest)
	u.load.awaitRoutes()
	u.load.audit()
	c.requireOneState()
}

// meter sends a TH.HOLD in a pipeline, which an edge sends on as one transaction, and then changes a plan.
func (u upgrade) meter(p *local.Process) {
	u.t.Helper()
	ctx, batch := u.t.Context(), connect(u.t, p).Pipeline()
	batch.Set(ctx, "metered", 4, 0)
	before, hold := batch.Incr(ctx, "metered"), batch.Do(ctx, "TH.HOLD", rand.Text(), 1000, "DEBIT", "metered", 2)
	if batch.Exec(ctx); before.Val() != 5 || fmt.Sprint(hold.Val()) != "[1 [1 3]]" {
		u.t.Fatalf("at %s: %v, and then %v", p.Name, before, hold)
	}
	for _, args := range [][]any{{"TH.PLAN", "SET", "pro"}, {"TH.PLAN", "GET", "pro"}, {"TH.SPEND", "metered", 0, "PLAN", "pro"}} {
		must(u.t, connect(u.t, p).Do(ctx, args...).Err())
	}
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

// replaceDisk requires a replica to fetch the state, with the release that it has.
func (u upgrade) replaceDisk(p *local.Process) {
	u.t.Helper()
	transfers := func() int {
		log, _ := os.ReadFile(p.LogPath)
		return strings.Count(string(log), "installed a snapshot")
	}
	before := transfers()
	u.outgrowLogs()
	must(u.t, p.Wipe())
	u.start(p, release{binary: p.Binary})
	if transfers() == before {
		u.t.Fatalf("%s has caught up without fetching a state", p.Name)
	}
	u.load.awaitAnswers()
	u.requireOneState()
}

// outgrowLogs writes so much that no replica's log reaches back to the start.
func (u upgrade) outgrowLogs() {
	filler := strings.Repeat("x", 8<<10)
	var writers errgroup.Group
	for key := range 20 {
		writers.Go(func() (err error) {
			for i := 0; i < 50 && err == nil; i++ {
				_, err = u.load.gateways[u.Edges[key%2]].do([]string{"SET", fmt.Sprint("filler:", key), filler})
			}
			return err
		})
	}
	must(u.t, writers.Wait())
	u.requireOneState()
	u.requireOneState()
}

// failToRollBack tries the previous release on a replica's folder, on an empty one, and on a copy
// from before the activation. This release must then work on each.
func (u upgrade) failToRollBack(p *local.Process, oldCopy string) {
	must(u.t, p.Stop())
	u.requireRefusal(p, u.previous, tooNew("the folder", u.this))
	mustFail(u.t, tooNew("the folder", u.this), u.previous.binary, "backup", filepath.Join(u.t.TempDir(), "salvaged"), "--salvage", p.Dir)
	u.start(p, u.this)

	must(u.t, p.Wipe())
	u.requireRefusal(p, u.previous, tooNew("the cluster", u.this))
	u.start(p, u.this)

	// The copy is still of its own format, so the previous release opens it before it hears a peer.
	must(u.t, p.Wipe())
	must(u.t, os.CopyFS(p.Dir, os.DirFS(oldCopy)))
	u.requireExit(p, u.previous, tooNew("the cluster", u.this))
	u.start(p, u.this)
	u.load.awaitAnswers()
}

// edgesAt is the start of the line of status that names one edge.
func edgesAt(r release, edge *local.Process) string {
	host, _ := os.Hostname()
	return fmt.Sprintf("edges at version %s: %s%s (user %s)\n", r.version, host, edge.Addr[strings.LastIndex(edge.Addr, ":"):], user)
}

// A backup from before an activation is the way back, and one from after needs this release.
func upgradeOfBackups(t *testing.T, previous, this release) {
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "after")
	count := func(c cluster, want int64) {
		t.Helper()
		if got, err := connect(t, c.Replicas[0]).Incr(t.Context(), "count").Result(); got != want {
			t.Fatalf("the count is %d (%v), and should be %d", got, err, want)
		}
	}

	c := startCluster(t, previous, local.Config{Replicas: 1})
	count(c, 1)
	must(t, c.Stop())
	c.start(c.Replicas[0], this)
	count(c, 2)
	mustRun(t, c.tool("backup", before)...)
	mustRun(t, c.activation(this.newest)...)
	count(c, 3)
	mustRun(t, c.tool("backup", after)...)

	for _, r := range []release{previous, this} {
		c = startCluster(t, r, local.Config{Replicas: 1, Backup: before})
		c.awaitFormat(r.newest)
		count(c, 3)
	}

	// A restore in the middle of an upgrade can leave the way back open.
	p := c.Replicas[0]
	must(t, p.Wipe())
	mustRun(t, this.binary, "restore", "--whole-store", before, "--keep-format", "--id=0", "--peers", p.Peer, "--data", p.Dir)
	c.start(p, this)
	c.awaitStatus("the upgrade is not finished")
	count(c, 3)
	must(t, p.Stop())
	c.start(p, previous)
	count(c, 4)

	c = startCluster(t, this, local.Config{Replicas: 1, Backup: after})
	c.awaitFormat(this.newest)
	count(c, 4)

	c = newCluster(t, this, local.Config{Replicas: 1, Backup: after})
	c.requireRefusal(c.Replicas[0], previous, tooNew("the folder", this))
	empty := filepath.Join(t.TempDir(), "empty")
	mustFail(t, tooNew("the backup", this), previous.binary, "restore", after, "--id=0", "--peers=localhost:7000", "--data", empty)
	if entries, _ := os.ReadDir(empty); len(entries) > 0 {
		t.Errorf("a refused restore has left %v", entries)
	}
}
