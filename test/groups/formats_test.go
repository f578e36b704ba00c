package groups

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The stored backups have open holds, which nobody will close.
var halfWithHolds = []string{"--slots", "8192-16383", "--abandon-holds"}

func storedBackup(t *testing.T, name string) (file string) {
	packed, err := os.Open("../upgrade/testdata/" + name + ".backup.gz")
	must(t, err)
	defer packed.Close()
	r, err := gzip.NewReader(packed)
	must(t, err)
	data, err := io.ReadAll(r)
	file = filepath.Join(t.TempDir(), "backup")
	must(t, errors.Join(err, os.WriteFile(file, data, 0o600)))
	return file
}

func TestAStandbyThatHasMissedAnActivationIsPromotedBesideAnotherGroup(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.New(t, oneCluster(1))
	parent := c.Replicas[0]
	restoreFrom(t, parent, storedBackup(t, "format10"), "--keep-format", "--whole-store")
	connect(t, parent).await("SET {b} 70", "OK")
	standby, child := addFollower(t, c, parent), addFollower(t, c, parent)
	awaitStandbysRecord(t, standby)
	standby.Kill()
	tool(t, true, "is done", append(splitOf(c.Replicas, halfWithHolds...), "--to", child.Peer)...)
	tool(t, true, "", "activate", "11", "--http", parent.HTTP+"/"+child.HTTP)
	connect(t, child).await("TH.PLAN SET pro ALLOWANCE 5", "OK")
	must(t, errors.Join(parent.Wipe(), os.Rename(standby.Dir, parent.Dir)))

	file := filepath.Join(t.TempDir(), "last")
	tool(t, true, "in format 10", "backup", file, "--salvage", parent.Dir)
	tool(t, true, "in format 11, with slots 0-8191",
		"promote", file, "--id", "0", "--peers", parent.Peer, "--data", parent.Dir, "--beside", backUpAlone(t, child))
	bringUp(t, parent)
	promoted := connect(t, parent)
	promoted.await("GET {b}", "70")
	promoted.await("TH.SPEND {b}plan 0 PLAN pro", "[1 5 ")
}

func version03(t *testing.T) (binary string) {
	return localtest.Version03.Source(t).Build(t, "./cmd/tallyhouse")
}

// splitInFormat8 has version 0.3 leave a split unfinished in that format, with {a} in the child. Both then run this release.
func splitInFormat8(t *testing.T) (c *local.Cluster, parent, child *local.Process) {
	longtest.Mark(t)
	t.Parallel()
	previous := version03(t)
	config := oneCluster(1)
	config.Binary = previous
	c = localtest.New(t, config)
	parent = c.Replicas[0]
	must(t, parent.Wipe())
	must(t, exec.Command(previous, restoreOf(parent, storedBackup(t, "format8"), "--keep-format")...).Run())
	bringUp(t, parent)
	child = addFollower(t, c, parent)
	cede(t, c.Replicas, []*local.Process{child}, halfWithHolds...)
	connect(t, child).await("SET {a} 70", "OK")
	for _, p := range []*local.Process{child, parent} {
		must(t, p.Stop())
		p.Binary = localtest.PlainBinary(t)
		must(t, p.Start())
	}
	for _, p := range []*local.Process{child, parent} {
		awaitReason(t, p, health.OldFormat)
	}
	return c, parent, child
}

func TestASplitOfFormat8IsFinishedBeforeTheActivation(t *testing.T) {
	c, parent, child := splitInFormat8(t)
	store := parent.HTTP + "/" + child.HTTP
	for _, list := range []string{parent.HTTP, store} {
		tool(t, false, "a split is unfinished", "activate", "11", "--http", list)
	}
	tool(t, true, "is done", splitOf(c.Replicas)...)
	tool(t, true, "", "activate", "11", "--http", store)
	connect(t, child).await("GET {a}", "70")
}

// The runbook asks for that, since an activation cannot be undone.
func TestAStoreOfFormat8IsBackedUpBeforeTheActivation(t *testing.T) {
	c, parent, child := splitInFormat8(t)
	tool(t, true, "is done", splitOf(c.Replicas)...)
	folder := filepath.Join(t.TempDir(), "backup")
	save := []string{"backup", folder, "--http", parent.HTTP + "/" + child.HTTP}
	tool(t, true, "in format 8, with slots 8192-16383", save...)
	child.Kill()
	tool(t, false, "", save...)
	if keys := tool(t, true, "", "export", folder); !strings.Contains(keys, "\n{a},") {
		t.Errorf("the backup lacks the child's key:\n%s", keys)
	}
}

const oldChild = "this split began below format 9"

// Such a child does not know that it is provisional, so it may serve elsewhere, restored from a backup.
func TestAChildOfFormat8IsNotTakenForLost(t *testing.T) {
	c, parent, child := splitInFormat8(t)
	file := backUpAlone(t, parent)
	child.Kill()
	tool(t, false, oldChild, splitOf(c.Replicas, "--child-lost", "--wait", "1s")...)
	restoreFrom(t, parent, file, "--whole-store")
	tool(t, false, oldChild, splitOf(c.Replicas, "--child-lost", "--child-http", child.HTTP)...)
}

// That release restores it into format 9, where it looks like a parent whose child is provisional.
func TestAChildOfFormat8IsNotTakenForLostByAParentThatVersion03Restored(t *testing.T) {
	c, parent, child := splitInFormat8(t)
	parentsFile, childsFile := backUpAlone(t, parent), backUpAlone(t, child)
	child.Kill()
	must(t, parent.Wipe())
	must(t, exec.Command(version03(t), restoreOf(parent, parentsFile, "--alone", "--whole-store")...).Run())
	must(t, parent.Start())
	awaitReason(t, parent, health.OldFormat)
	moved := localtest.New(t, oneCluster(1)).Replicas[0]
	restoreFrom(t, moved, childsFile, "--whole-store")
	connect(t, moved).await("GET {a}", "70")

	lost := splitOf(c.Replicas, "--child-lost", "--wait", "1s", "--child-http", child.HTTP)
	tool(t, false, oldChild, lost...)
	restoreFrom(t, parent, backUpAlone(t, parent), "--whole-store")
	tool(t, false, oldChild, lost...)
	leadEdgeTo(t, c, moved)
	tool(t, true, "is done", splitOf(c.Replicas, "--child-http", moved.HTTP)...)
}

func TestALostChildOfFormat10IsReplacedAfterARestore(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.New(t, oneCluster(1))
	parent := c.Replicas[0]
	restoreFrom(t, parent, storedBackup(t, "format10"), "--keep-format", "--whole-store")
	child := addFollower(t, c, parent)
	cede(t, c.Replicas, []*local.Process{child}, halfWithHolds...)
	connect(t, child).await("SET {a} 70", "OK")
	child.Kill()
	restoreFrom(t, parent, backUpAlone(t, parent), "--whole-store")
	tool(t, true, "is done", splitOf(c.Replicas, "--child-lost", "--to", addFollower(t, c, parent).Peer, "--child-http", child.HTTP)...)
	expectToBeStopped(t, child)
}

func TestAGroupIsRestoredIntoTheFormatOfThoseThatRunOn(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.New(t, oneCluster(1))
	parent := c.Replicas[0]
	restoreFrom(t, parent, storedBackup(t, "format10"), "--keep-format", "--whole-store")
	child := addFollower(t, c, parent)
	tool(t, true, "is done", append(splitOf(c.Replicas, halfWithHolds...), "--to", child.Peer)...)
	file := backUpAlone(t, parent)
	must(t, parent.Wipe())
	tool(t, true, "in format 10, with slots 0-8191", restoreOf(parent, file, "--alone", "--beside", backUpAlone(t, child))...)
}
