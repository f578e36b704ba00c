package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// promoteInAnUpgrade requires a folder that the previous release still reads, since other followers may run that.
func promoteInAnUpgrade(t *testing.T, previous, this release) {
	c, file := startCluster(t, previous, local.Config{Replicas: 1}), filepath.Join(t.TempDir(), "last")
	followers, err := c.AddFollowers(c.Replicas, 1)
	must(t, err)
	f := followers[0]
	f.Client = admin
	must(t, c.Start(localtest.Context(t)))
	eventually(t, func() error {
		_, err := os.Stat(filepath.Join(f.Dir, "standby"))
		return err
	})
	c.Kill()
	mustRun(t, this.binary, "backup", file, "--salvage", f.Dir)
	mustRun(t, this.binary, "promote", file, "--id=0", "--peers", f.Peer, "--data", f.Dir, "--marker-dir", t.TempDir())
	mustRun(t, previous.binary, "backup", file, "--salvage", f.Dir)
}
