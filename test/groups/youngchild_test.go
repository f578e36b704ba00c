package groups

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// cede leaves a split unfinished, with {a} in the child.
func cede(t *testing.T, parent, child []*local.Process) {
	for ctx, out := localtest.Context(t), ""; !strings.Contains(out, "the old one keeps them"); must(t, ctx.Err()) {
		out = tool(t, false, "", splitOf(parent, "--slots", "8192-16383", "--wait", "1ns", "--to", local.Join(child, local.Peer))...)
	}
}

func TestAChildWhoseLabelRotsBeforeItsFirstCheckpointIsNotRefilledByItsParent(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	child := follow(t, c, c.Replicas)
	cede(t, c.Replicas, child)
	connect(t, child[0]).await("SET {a} 70", "OK")
	connect(t, child[0]).await("DBSIZE", "1") // which settles it, as a salvage needs
	connect(t, child[0]).await("SET {a} 70", "OK")
	child[0].Kill()
	path := filepath.Join(child[0].Dir, "label")
	label, err := os.ReadFile(path)
	must(t, err)
	label[len(label)/2] ^= 1
	must(t, errors.Join(os.WriteFile(path, label, 0o600), child[0].Start()))
	time.Sleep(2 * time.Second)
	child[0].Kill()
	file := filepath.Join(t.TempDir(), "salvaged")
	tool(t, true, "with slots 8192-16383", "backup", file, "--salvage", child[0].Dir)
	tool(t, true, "{a},counter,70", "export", file)
}

func TestAChildIsNotFoundedAgainWhileOneOfItsDisksHasWhatItAnswered(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(3))
	child, copies := follow(t, c, c.Replicas), t.TempDir()
	for _, p := range child[:2] {
		must(t, errors.Join(p.Stop(), os.CopyFS(filepath.Join(copies, p.Name), os.DirFS(p.Dir))))
	}
	must(t, c.Start(localtest.Context(t)))
	cede(t, c.Replicas, child)
	connect(t, child[2]).await("SET {a} 70", "OK")
	for _, p := range c.Replicas {
		must(t, p.Checkpoint(localtest.Context(t)))
	}
	for _, p := range c.Replicas { // so that the old copies must fetch a state from beyond the barrier
		must(t, errors.Join(p.Wipe(), p.Start(), p.WaitReady(localtest.Context(t))))
	}
	for _, p := range child[:2] {
		must(t, errors.Join(p.Wipe(), p.Reboot(), os.CopyFS(p.Dir, os.DirFS(filepath.Join(copies, p.Name)))))
	}
	child[2].Freeze()
	for _, p := range child[:2] {
		must(t, errors.Join(p.Start(), p.WaitReady(localtest.Context(t))))
	}
	child[2].Thaw()
	out := tool(t, false, "the old one keeps them", splitOf(c.Replicas, "--wait", "3s")...)
	if got := connect(t, c.Edges[0]).ask("GET {a}"); strings.Contains(out, "now belong") || got != "70" && !strings.HasPrefix(got, "TRYAGAIN") {
		t.Errorf("the key reads %s after:\n%s", got, out)
	}
}
