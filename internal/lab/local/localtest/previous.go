package localtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The release before this one, from which a cluster must be upgradable with no stop.
const (
	PreviousVersion = "v0.1.0"
	previousCommit  = "81f52bb8"
)

// Source is a folder with the source of another release.
type Source struct{ Dir string }

// PreviousSource takes the release before this one from git's history. Without that history the test skips, except in CI.
func PreviousSource(t testing.TB) Source {
	t.Helper()
	longtest.Need(t, "git", "apt-get install git")
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	source, archive := Source{t.TempDir()}, filepath.Join(t.TempDir(), "source.tar")
	if err == nil {
		err = exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "-o", archive, previousCommit).Run()
	}
	if err != nil {
		giveUp := t.Skipf
		if os.Getenv("CI") == "true" {
			giveUp = t.Fatalf
		}
		giveUp("%s is built from commit %s, which git does not find here (%v): use a full clone, or run git fetch --unshallow", PreviousVersion, previousCommit, err)
	}
	if out, err := exec.Command("tar", "-xf", archive, "-C", source.Dir).CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", PreviousVersion, err, out)
	}
	return source
}

// Build returns the executable of one of the source's packages, which calls itself PreviousVersion.
func (s Source) Build(t testing.TB, pkg string, flags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), filepath.Base(pkg))
	// With -trimpath, Go's cache serves the next build, though that is in another folder.
	always := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-X main.version=" + PreviousVersion, "-o", path}
	cmd := exec.Command("go", slices.Concat(always, flags, []string{pkg})...)
	cmd.Dir = s.Dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building %s of %s: %v\n%s", pkg, PreviousVersion, err, out)
	}
	return path
}
