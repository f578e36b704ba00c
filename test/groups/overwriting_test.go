package groups

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// A backup whose answer is slow brings an old state in just the same way.
func TestASalvageDoesNotReplaceANewerBackup(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	p := localtest.Start(t, oneCluster(1)).Replicas[0]
	oldCopy := t.TempDir()
	file := filepath.Join(t.TempDir(), "backup")
	connect(t, p).await("SET balance 100", "OK")
	p.Kill()
	must(t, os.CopyFS(oldCopy, os.DirFS(p.Dir)))
	bringUp(t, p)
	connect(t, p).await("SET balance 1000", "OK")
	tool(t, true, "", "backup", file, "--http", p.HTTP)

	tool(t, false, "which is newer", "backup", file, "--salvage", oldCopy)
	tool(t, true, "balance,counter,1000,", "export", file)
	tool(t, true, "", "backup", file, "--http", p.HTTP)
}

func TestOneGroupOfAStoreIsNotActivatedAlone(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	config := threeGroups(1)
	config.Binary = localtest.Previous().Source(t).Build(t, "./cmd/tallyhouse")
	c := localtest.Start(t, config)
	first := c.Replicas[0]
	must(t, first.Stop())
	first.Binary = localtest.Binary(t)
	bringUp(t, first)

	tool(t, false, "the addresses of every group", "activate", "11", "--http", first.HTTP)
	tool(t, false, "no group was changed", "activate", "11", "--http", c.List(local.HTTP))
	tool(t, true, "in format 10", "backup", filepath.Join(t.TempDir(), "alone"), "--alone", "--http", first.HTTP)
}
