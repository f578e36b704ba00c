package operator

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// buildWithABug returns a tallyhouse that panics once it has applied a command with the word "poison" in it.
func buildWithABug(t *testing.T) string {
	const applies, planted = "m.Applier.ApplyBatches(j.batches)\n", `
		for _, b := range j.batches {
			for _, c := range b.Commands {
				if planted.Contains(c, []byte("poison")) {
					panic("a planted bug")
				}
			}
		}
	`
	original, err := filepath.Abs("../../internal/state/executor/job.go")
	must(t, err)
	source, err := os.ReadFile(original)
	must(t, err)
	dir := t.TempDir()
	changed, overlay, binary := filepath.Join(dir, "job.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tallyhouse")
	plant := strings.NewReplacer(applies, applies+planted, "import (", `import (planted "bytes"`)
	must(t, os.WriteFile(changed, []byte(plant.Replace(string(source))), 0o600))
	text, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	must(t, os.WriteFile(overlay, text, 0o600))
	if out, err := run("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", binary, "../../cmd/tallyhouse"); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// halt returns a cluster that has lost its majority to that bug.
func halt(t *testing.T, buggy string) machines {
	config := small(t, 3)
	config.Binary, config.Dir = buggy, t.TempDir()
	c, err := local.Start(localtest.Context(t), config) // localtest allows no panic
	must(t, err)
	t.Cleanup(c.Close)
	setForGood(t, c.Replicas[0], "300", c.Replicas...)
	if reply := send(t, c.Replicas[0], "SET", "poison", "1"); reply.Err() == nil {
		t.Fatal("it has answered from a state that was half applied:", reply)
	}
	eventually(t, "most have halted", func() bool {
		said, _ := run(buggy, "status", "--http", c.List(local.HTTP))
		return strings.Count(said, "cannot be applied") >= 2
	})
	for _, p := range c.Replicas {
		if reply := send(t, p, "GET", "budget"); reply.Err() == nil || !p.Running() {
			t.Fatalf("%s should stay up, and answer nothing: %v", p.Name, reply)
		}
	}
	must(t, c.Stop())
	return machines{c, t}
}

func TestTheRunbookForAHaltedCluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	buggy := buildWithABug(t)
	t.Run("with a mended release", func(t *testing.T) {
		t.Parallel()
		m := halt(t, buggy)
		for _, p := range m.Replicas {
			p.Binary = localtest.PlainBinary(t)
		}
		must(t, m.Start(localtest.Context(t)))
		for _, p := range m.Replicas {
			requireValue(t, p, "budget", "300")
			requireValue(t, p, "poison", "1")
		}
	})
	t.Run("without one", func(t *testing.T) {
		t.Parallel()
		m := halt(t, buggy)
		var newest newestFile
		for _, p := range m.Replicas {
			salvage := "tallyhouse backup /var/tmp/last.backup --salvage /var/lib/tallyhouse "
			said, _ := m.run(p, salvage)
			newest.consider(lastBackupOn(p), m.mustRun(p, salvage+regexp.MustCompile(`--skip \S+`).FindString(said)))
		}
		m.runEverywhere(stepsWith(t, "tallyhouse restore "), newest.path)
		for _, p := range m.Replicas {
			requireValue(t, p, "budget", "300")
			if keys := send(t, p, "SCAN", 0, "COUNT", 1000); !strings.Contains(keys.String(), "budget") || strings.Contains(keys.String(), "poison") {
				t.Error(keys)
			}
		}
	})
}
