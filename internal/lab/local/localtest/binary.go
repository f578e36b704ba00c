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

// Binary returns a tallyhouse built from the source under test, with the flags
// that only tests use, and with the race detector if the test has it.
func Binary(t testing.TB) string {
	t.Helper()
	if hasRaceDetector() {
		return built(t, buildWithRace)
	}
	return PlainBinary(t)
}

// PlainBinary never has the race detector, which multiplies a process's memory.
func PlainBinary(t testing.TB) string {
	t.Helper()
	return built(t, buildPlain)
}

var (
	buildWithRace = sync.OnceValues(func() (string, error) { return build(true) })
	buildPlain    = sync.OnceValues(func() (string, error) { return build(false) })
)

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// PrebuiltVariable may name a folder that Prebuild has filled. Tests then build nothing.
const PrebuiltVariable = "PREBUILT_STORES"

// Prebuild puts what Binary or PlainBinary would return in a folder. It must run in the root of the repository.
func Prebuild(dir string, race bool) error {
	return compile(".", filepath.Join(dir, binaryName(race)), race)
}

func binaryName(race bool) string { return fmt.Sprint("tallyhouse-test-race-", race) }

// build leaves the executable in bin/, where the tests of all packages share
// it: the first to take the lock links it, and the rest find it up to date.
func build(race bool) (string, error) {
	if dir := os.Getenv(PrebuiltVariable); dir != "" {
		return filepath.Join(dir, binaryName(race)), nil
	}
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	dependOnSources(root)

	path := filepath.Join(root, "bin", binaryName(race))
	unlock, err := lock(path + ".lock")
	if err != nil {
		return "", err
	}
	defer unlock()
	return path, compile(root, path, race)
}

func compile(root, path string, race bool) error {
	cmd := exec.Command("go", "build", fmt.Sprint("-race=", race), "-tags=testhooks", "-buildvcs=false", "-o", path, "./cmd/tallyhouse")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building tallyhouse: %w\n%s", err, out)
	}
	return nil
}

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
