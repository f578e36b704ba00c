package upgrade

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// promoteInAnUpgrade requires a folder that the previous release still reads, since other followers may run that.
func promoteInAnUpgrade(t *testing.T, previous, this release) {
	_, f, file := salvageAFollower(t, previous, this)
	mustRun(t, this.binary, "promote", "--whole-store", file, "--id=0", "--peers", f.Peer, "--data", f.Dir, "--marker-dir", t.TempDir())
	mustRun(t, previous.binary, "backup", filepath.Join(t.TempDir(), "again"), "--salvage", f.Dir)
}

func salvageAFollower(t *testing.T, previous, this release) (c cluster, f *local.Process, file string) {
	c, file = startCluster(t, previous, local.Config{Replicas: 1}), filepath.Join(t.TempDir(), "last")
	followers, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	f = followers[0]
	f.Client = admin
	must(t, c.Start(localtest.Context(t)))
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(f.Dir, "standby"))
		return err
	})
	c.Kill()
	mustRun(t, this.binary, "backup", file, "--salvage", f.Dir)
	return c, f, file
}

// fenceInAnUpgrade loses the one machine that was promoted. The others were restored, and all are still in the previous format.
func fenceInAnUpgrade(t *testing.T, previous, this release) {
	old, f, file := salvageAFollower(t, previous, this)
	c := newCluster(t, this, local.Config{Replicas: 3})
	for id, p := range c.Replicas {
		must(t, p.Wipe())
		tool := []string{this.binary, "restore", "--whole-store", "--keep-format"}
		if id == 0 {
			must(t, os.Rename(f.Dir, p.Dir))
			tool = []string{this.binary, "promote", "--whole-store"}
		}
		mustRun(t, append(tool, file, "--id", strconv.Itoa(id), "--peers", c.List(local.Peer), "--data", p.Dir)...)
	}
	must(t, c.Start(localtest.Context(t)))
	c.awaitFormat(previous.newest)
	awaitFence := func() {
		eventually(t, func() error {
			_, err := os.Stat(filepath.Join(c.Replicas[1].Dir, "fences"))
			return err
		})
	}
	awaitFence()

	// Beside this follower, the voters' beacons name only the previous format.
	followers, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	followers[0].Client, followers[0].Binary = admin, previous.binary
	must(t, c.Start(localtest.Context(t)))
	must(t, c.Replicas[1].Wipe())
	c.start(c.Replicas[1], this)
	awaitFence()
	c.Replicas[0].Kill()
	c.Replicas[2].Kill()
	old.requireExit(old.Replicas[0], previous, "have been promoted")
}
