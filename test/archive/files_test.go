package archive

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestANewClustersBackupLeavesTheOldOnesFiles(t *testing.T) {
	longtest.Mark(t)
	run := func(args ...string) string {
		out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, out)
		}
		return string(out)
	}
	for groups, pattern := range map[int]string{1: ".*", 2: "/*.backup.*"} {
		path := filepath.Join(t.TempDir(), "nightly")
		for _, key := range []string{"of-the-lost", "of-the-new"} {
			c := localtest.Start(t, local.Config{Replicas: 1, Groups: groups, Edges: 1, ServeFlags: small})
			set(t, c.Edges[0], key, 7)
			list := c.Replicas[0].HTTP
			if groups > 1 {
				list += "/" + c.Replicas[1].HTTP
			}
			run("backup", path, "--http", list)
			run("backup", path, "--http", list)
		}
		kept, _ := filepath.Glob(path + pattern)
		var rows string
		for _, file := range kept {
			rows += run("export", file)
		}
		if len(kept) != groups || !strings.Contains(rows, "of-the-lost,counter,7") || !strings.Contains(run("export", path), "of-the-new,counter,7") {
			t.Errorf("with %d groups it kept %v, which hold %s", groups, kept, rows)
		}
	}
}
