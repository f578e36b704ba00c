package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAPlantedBugLeavesNothingCompiledBehind(t *testing.T) {
	longtest.Mark(t)
	root, sound, users := t.TempDir(), t.TempDir(), t.TempDir()
	t.Setenv("GOCACHE", users)
	if err := os.CopyFS(root, fstest.MapFS{
		"go.mod":                {Data: []byte("module small\n")},
		simDir + "/sim.go":      {Data: []byte("package sim\nconst quorum = 3\n")},
		simDir + "/sim_test.go": {Data: []byte("package sim\nimport \"testing\"\nfunc TestQuorum(t *testing.T) { if quorum != 3 { t.Fail() } }\n")},
	}); err != nil {
		t.Fatal(err)
	}
	if err := buildCache(sound).warm(root, []string{simDir}); err != nil {
		t.Fatal(err)
	}
	before := countFiles(t, sound)

	s, err := newBuild(root, buildCache(sound), map[string]string{simDir + "/sim.go": "package sim\nconst quorum = 2\n"})
	defer s.remove()
	if err != nil {
		t.Fatal(err)
	}
	if out, passed := (variant{build: s}).test(simDir, "TestQuorum"); passed || !strings.Contains(out, "--- FAIL") {
		t.Fatalf("the bug was not planted: %s", out)
	}
	if added := countFiles(t, string(s.cache)) - before; added <= 0 || added > before/10 {
		t.Errorf("it added %d files to the %d that were compiled already", added, before)
	}
	if left := countFiles(t, users) + countFiles(t, sound) - before; left != 0 {
		t.Errorf("it left %d files in caches that outlast it", left)
	}
}

func countFiles(t *testing.T, dir string) (n int) {
	if err := filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			n++
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return n
}
