package durable

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The test runs itself under strace, since nothing else shows a sync.
func TestEachNameIsSyncedAfterWhatItLeadsTo(t *testing.T) {
	if dir := os.Getenv("DURABLE_DIR"); dir != "" {
		if err := MkdirAll(dir+"/a/b", 0o700); err != nil {
			t.Fatal(err)
		}
		if err := WriteFile(dir+"/a/b/file", []byte("whole"), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	longtest.Mark(t)
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skipf("strace does not work here: %v", err)
	}
	dir, _ := filepath.EvalSymlinks(t.TempDir())
	cmd := exec.Command("strace", "-f", "-y", "-e", "trace=fsync,/^rename", os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), "DURABLE_DIR="+dir)
	out, err := cmd.CombinedOutput()
	var calls []string
	for _, call := range regexp.MustCompile(`(rename)\w*\(|fsync\(\d+<([^>]*?)(?:-\d+)?>`).FindAllStringSubmatch(string(out), -1) {
		calls = append(calls, call[1]+strings.Replace(call[2], dir, ".", 1))
	}
	if got, want := strings.Join(calls, " "), ". ./a ./a/b/file.partial rename ./a/b"; err != nil || got != want {
		t.Errorf("the syncs were %q, and should be %q (%v):\n%s", got, want, err, out)
	}
	left, _ := os.ReadDir(dir + "/a/b")
	if contents, _ := os.ReadFile(dir + "/a/b/file"); string(contents) != "whole" || len(left) != 1 {
		t.Errorf("the file holds %q, among %v", contents, left)
	}
}
