// Package longtest marks the tests that `make test` leaves to `make test-all`.
// The first passes -short to go test, and these tests then skip.
package longtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Mark is the first line of a test that takes more than about three seconds of
// processor time, or that would fail on a busy machine.
func Mark(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("left to make test-all")
	}
}

// Need marks a test that needs more than Go, and returns the path of what it needs: a program,
// or a file if the name has a slash. If that is missing, the test skips and shows the remedy.
// With CI=true it fails instead, since everything should have been installed.
func Need(t testing.TB, name, remedy string) string {
	t.Helper()
	Mark(t)
	path, err := find(name)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%s is missing: %s", name, remedy)
	} else if err != nil {
		t.Skipf("%s is missing: %s", name, remedy)
	}
	return path
}

func find(name string) (path string, err error) {
	if !strings.Contains(name, "/") {
		return exec.LookPath(name)
	}
	if _, err := os.Stat(name); err != nil {
		return "", err
	}
	return filepath.Abs(name)
}
