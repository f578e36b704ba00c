package backup_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestInitAndRestoreCanBeRepeatedAfterTheyEndAtAnyFile(t *testing.T) {
	longtest.Mark(t)
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skipf("strace does not work here: %v", err)
	}
	t.Parallel()
	c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p := localtest.Context(t), c.Replicas[0]
	must(t, connect(t, p).Set(ctx, "budget", 7, 0).Err())
	path, _ := save(t, p)
	for want, tool := range map[string][]string{"": {"init"}, "7": {"restore", "--whole-store", path}} {
		tool = append(tool, "--id=0", "--peers", p.Peer, "--data", p.Dir)
		must(t, p.Wipe())
		tallyhouse(t, tool...)
		files, err := filepath.Glob(filepath.Join(p.Dir, "[a-z]*"))
		must(t, err)
		for i, file := range files {
			const calls = "/^(rename|pwrite)"
			fault := []string{":error=EIO:signal=KILL", ":error=ENOSPC"}[i%2]
			must(t, p.Wipe())
			strace := []string{"-f", "-o", os.DevNull, "-P", file, "-e", "trace=" + calls, "-e", "inject=" + calls + fault, localtest.Binary(t)}
			if exec.Command("strace", slices.Concat(strace, tool)...).Run() == nil {
				t.Fatalf("%s succeeded without writing %s", tool[0], file)
			}
			if exec.Command(localtest.Binary(t), "backup", path, "--salvage", p.Dir, "--partial").Run() == nil {
				t.Fatalf("after %s has ended at %s, a salvage replaced the file with what it had written", tool[0], file)
			}
			tallyhouse(t, tool...)
			must(t, c.Start(ctx))
			if got := connect(t, p).Get(ctx, "budget"); got.Val() != want {
				t.Errorf("after %s has ended at %s: %v", tool[0], file, got)
			}
		}
	}
}
