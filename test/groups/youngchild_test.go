package groups

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// cede leaves a split unfinished, with {a} in the child. Any flags take the place of --slots.
func cede(t *testing.T, parent, child []*local.Process, flags ...string) {
	if flags == nil {
		flags = []string{"--slots", "8192-16383"}
	}
	for ctx, out := localtest.Context(t), ""; !strings.Contains(out, "the old one keeps them"); must(t, ctx.Err()) {
		out = tool(t, false, "", append(splitOf(parent, flags...), "--wait", "1ns", "--to", local.Join(child, local.Peer))...)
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
	must(t, errors.Join(child[0].Start(), child[1].Start()))
	following, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if errors.Join(child[0].WaitReady(following), child[1].WaitReady(following)) != nil {
		t.Log("the old copies do not follow, so they may have found the barrier after all")
	}
	child[2].Thaw()
	// It fails, unless those have found the barrier and then caught up with the third.
	out, _ := exec.CommandContext(localtest.Context(t), localtest.Binary(t), splitOf(c.Replicas, "--wait", "3s")...).CombinedOutput()
	got := connect(t, c.Edges[0]).ask("GET {a}")
	if !strings.Contains(string(out), "first checkpoint") || strings.Contains(string(out), "now belong") || got != "70" && !strings.HasPrefix(got, "TRYAGAIN") {
		t.Errorf("the key reads %s after:\n%s", got, out)
	}
}

func TestALargeGroupIsCountedInASplit(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.Start(t, oneCluster(1))
	parent := connect(t, c.Replicas[0])
	parent.expect("TH.DEADLINE 0", "OK")
	for first := 0; first < 260_000; first += 10_000 {
		pipe := parent.Pipeline()
		for i := range 10_000 {
			pipe.Incr(t.Context(), fmt.Sprint("{b}", first+i))
		}
		_, err := pipe.Exec(t.Context())
		must(t, err)
	}
	cede(t, c.Replicas, follow(t, c, c.Replicas))
	knownbug.Expect(t, "K34", "TRYAGAIN", func() error {
		if got := parent.ask("DBSIZE"); got != "260000" {
			return errors.New(got)
		}
		return nil
	})
}
