package localtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Release is an earlier one.
type Release struct {
	Version string
	Newest  format.Number
	commit  string
}

// Releases are those from which a cluster must be upgradable with no stop, oldest first.
var Releases = []Release{{"0.4.0", format.Ten, "4ab09ed1"}}

// Previous is the release before this one.
func Previous() Release { return Releases[len(Releases)-1] }

// Version03 is the last release that served format 8, and the first whose edges and Go clients are still taken.
var Version03 = Release{"0.3.0", format.Nine, "dab38e5e"}

// Retired are the releases before those. Their data must open, once all their replicas have been stopped.
var Retired = []Release{{"v0.1.0", format.First, "81f52bb8"}, {"0.2.0", format.Eight, "7a5f177f"}, Version03}

// Commit is any other source, by a name that git knows. It has the formats up to newest.
func Commit(name string, newest format.Number) Release { return Release{name, newest, name} }

// Source is a folder with the source of another release.
type Source struct {
	Release
	Dir string
}

// Source takes the release from git's history. Without that history the test skips, except in CI.
func (r Release) Source(t testing.TB) Source {
	t.Helper()
	longtest.Need(t, "git", "apt-get install git")
	root, err := exec.Command("git", "rev-parse", "--show-toplevel").Output()
	source, archive := Source{r, t.TempDir()}, filepath.Join(t.TempDir(), "source.tar")
	if err == nil {
		err = exec.Command("git", "-C", strings.TrimSpace(string(root)), "archive", "-o", archive, r.commit).Run()
	}
	if err != nil {
		giveUp := t.Skipf
		if os.Getenv("CI") == "true" {
			giveUp = t.Fatalf
		}
		giveUp("%s is built from commit %s, which git does not find here (%v): use a full clone, or run git fetch --unshallow", r.Version, r.commit, err)
	}
	if out, err := exec.Command("tar", "-xf", archive, "-C", source.Dir).CombinedOutput(); err != nil {
		t.Fatalf("unpacking %s: %v\n%s", r.Version, err, out)
	}
	return source
}

// Build returns the executable of one of the source's packages, which gives the release's version.
func (s Source) Build(t testing.TB, pkg string, flags ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), filepath.Base(pkg))
	// With -trimpath, Go's cache serves the next build, though that is in another folder.
	always := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-X main.version=" + s.Version, "-o", path}
	cmd := exec.Command("go", slices.Concat(always, flags, []string{pkg})...)
	cmd.Dir = s.Dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building %s of %s: %v\n%s", pkg, s.Version, err, out)
	}
	return path
}
