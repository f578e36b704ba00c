package localtest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// Binary returns a tallyhouse built from the source under test, with the race
// detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build leaves the executable in bin/, where the tests of all packages share
// it: the first to take the lock links it, and the rest find it up to date.
var build = sync.OnceValues(func() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	dependOnSources(root)

	path := filepath.Join(root, "bin", fmt.Sprint("tallyhouse-test-race-", hasRaceDetector()))
	unlock, err := lock(path + ".lock")
	if err != nil {
		return "", err
	}
	defer unlock()

	cmd := exec.Command("go", "build", fmt.Sprint("-race=", hasRaceDetector()), "-buildvcs=false", "-o", path, "./cmd/tallyhouse")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tallyhouse: %w\n%s", err, out)
	}
	return path, nil
})

func hasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// dependOnSources lists the source folders, because go test reuses a passing
// result until something changes that the test imported or opened.
func dependOnSources(root string) {
	for _, dir := range []string{"cmd", "client", "internal"} {
		filepath.WalkDir(filepath.Join(root, dir), func(string, fs.DirEntry, error) error { return nil })
	}
}

func lock(path string) (unlock func() error, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		file.Close()
		return nil, err
	}
	return file.Close, nil
}
