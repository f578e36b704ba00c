package groups

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The backup of format 8 has open holds, which nobody will close.
var halfInFormat8 = []string{"--slots", "8192-16383", "--abandon-holds"}

// inFormat8 returns a cluster of one replica, whose edge is not running.
func inFormat8(t *testing.T) *local.Cluster {
	longtest.Mark(t)
	t.Parallel()
	packed, err := os.Open("../upgrade/testdata/format8.backup.gz")
	must(t, err)
	defer packed.Close()
	r, err := gzip.NewReader(packed)
	must(t, err)
	data, err := io.ReadAll(r)
	file := filepath.Join(t.TempDir(), "backup")
	must(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
	c := localtest.New(t, oneCluster(1))
	restoreFrom(t, c.Replicas[0], file, "--keep-format")
	return c
}

func TestAStandbyThatHasMissedAnActivationIsPromotedBesideAnotherGroup(t *testing.T) {
	c := inFormat8(t)
	parent := c.Replicas[0]
	connect(t, parent).await("SET {b} 70", "OK")
	standby, child := addFollower(t, c, parent), addFollower(t, c, parent)
	awaitStandbysRecord(t, standby)
	standby.Kill()
	tool(t, true, "is done", append(splitOf(c.Replicas, halfInFormat8...), "--to", child.Peer)...)
	tool(t, true, "", "activate", "9", "--http", parent.HTTP+"/"+child.HTTP)
	connect(t, child).await("TH.PLAN SET pro ALLOWANCE 5", "OK")
	must(t, errors.Join(parent.Wipe(), os.Rename(standby.Dir, parent.Dir)))

	file := filepath.Join(t.TempDir(), "last")
	tool(t, true, "in format 8", "backup", file, "--salvage", parent.Dir)
	tool(t, true, "in format 9, with slots 0-8191",
		"promote", file, "--id", "0", "--peers", parent.Peer, "--data", parent.Dir, "--beside", backUpAlone(t, child))
	bringUp(t, parent)
	promoted := connect(t, parent)
	promoted.await("GET {b}", "70")
	promoted.await("TH.SPEND {b}plan 0 PLAN pro", "[1 5 ")
}

func TestARestoredChildIsNotTakenForLostInFormat8(t *testing.T) {
	c := inFormat8(t)
	child := addFollower(t, c, c.Replicas[0])
	cede(t, c.Replicas, []*local.Process{child}, halfInFormat8...)
	connect(t, child).await("SET {a} 70", "OK")
	for _, list := range []string{c.Replicas[0].HTTP, child.HTTP + "/" + c.Replicas[0].HTTP} {
		tool(t, false, "a split is unfinished", "activate", "9", "--http", list)
	}
	restored := localtest.New(t, oneCluster(1)).Replicas[0]
	restoreFrom(t, restored, backUpAlone(t, child), "--keep-format", "--beside", backUpAlone(t, c.Replicas[0]))
	replaceChild(t, c, child)
	knownbug.Expect(t, "Until format 9 is activated, a child whose split has not ended can be taken for lost.", "both serve", func() error {
		old := connect(t, restored)
		old.ask("TH.DEADLINE 0")
		if old.ask("SET {a} 70") == "OK" {
			return errors.New("both serve the key")
		}
		return nil
	})
}
