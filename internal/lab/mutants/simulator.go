package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// A simulator is package sim's test program, built with some files replaced.
type simulator struct{ root, scratch, overlay string }

func (s simulator) program() string { return filepath.Join(s.scratch, "sim.test") }

func (s simulator) cache() buildCache { return buildCache(filepath.Join(s.scratch, "cache")) }

func (s simulator) remove() { os.RemoveAll(s.scratch) }

// build builds a simulator, from what sound has compiled already. The caller removes it, also after an error.
func build(root string, sound buildCache, sources map[*file]string) (s simulator, err error) {
	s.root = root
	if s.scratch, err = os.MkdirTemp("", "mutant"); err != nil {
		return s, err
	}
	if err = sound.copyTo(s.cache()); err != nil {
		return s, err
	}
	if s.overlay, err = s.writeOverlay(sources); err != nil {
		return s, err
	}
	if out, ok := s.goTest(simDir, "-c", "-ldflags=-s -w", "-o", s.program()); !ok {
		return s, fmt.Errorf("it does not build:\n%s", out)
	}
	return s, nil
}

func (s simulator) writeOverlay(sources map[*file]string) (path string, err error) {
	replace := map[string]string{}
	for f, source := range sources {
		planted := filepath.Join(s.scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(planted, []byte(source), 0o600); err != nil {
			return "", err
		}
		replace[filepath.Join(s.root, f.path)] = planted
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(s.scratch, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

// goTest runs go test on any package, with the same files replaced.
func (s simulator) goTest(dir string, flags ...string) (output string, passed bool) {
	cmd := exec.Command("go", append([]string{"test", "./" + dir, "-vet=off", "-overlay", s.overlay}, flags...)...)
	cmd.Dir, cmd.Env = s.root, s.cache().environment()
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

// testFromOutside runs a test of the check from outside. That builds a store of its own, which
// only the environment can give the overlay, and of which Go's cache of results knows nothing.
func (s simulator) testFromOutside(pattern string) (output string, passed bool) {
	cmd := exec.Command("go", "test", "./"+outsideDir, "-vet=off", "-count=1", "-run", pattern)
	cmd.Dir, cmd.Env = s.root, append(s.cache().environment(), fmt.Sprintf("GOFLAGS=%s '-overlay=%s'", os.Getenv("GOFLAGS"), s.overlay))
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}

// test runs some of the simulator's tests on one core, so that seeds run in order.
func (s simulator) test(pattern string, flags ...string) (output string, passed bool) {
	cmd := exec.Command(s.program(), append(flags, "-test.run", pattern, "-test.timeout", "30m")...)
	cmd.Dir, cmd.Env = filepath.Join(s.root, simDir), append(s.cache().environment(), "GOMAXPROCS=1", "GOGC=800")
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}
