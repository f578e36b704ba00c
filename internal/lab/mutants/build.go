package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
)

// A build is the product with some files replaced. It links each package's tests when they are first needed.
type build struct {
	root, scratch, overlay string
	cache                  buildCache
	// programs holds the linking of each package's tests, by its folder.
	programs sync.Map
}

// newBuild begins with a copy of what compiled holds, or uses the user's own cache if it is given that.
// sources go by their paths in the module. The caller removes the build, also after an error.
func newBuild(root string, compiled buildCache, sources map[string]string) (b *build, err error) {
	b = &build{root: root}
	if b.scratch, err = os.MkdirTemp("", "mutant"); err != nil {
		return b, err
	}
	if compiled != usersCache {
		b.cache = buildCache(filepath.Join(b.scratch, "cache"))
		if err = compiled.copyTo(b.cache); err != nil {
			return b, err
		}
	}
	b.overlay, err = writeOverlay(root, b.scratch, sources)
	return b, err
}

func (b *build) remove() { os.RemoveAll(b.scratch) }

func writeOverlay(root, scratch string, sources map[string]string) (path string, err error) {
	replace := map[string]string{}
	for name, source := range sources {
		planted := filepath.Join(scratch, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(planted, []byte(source), 0o600); err != nil {
			return "", err
		}
		replace[filepath.Join(root, name)] = planted
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

func byPath(sources map[*file]string) map[string]string {
	paths := map[string]string{}
	for f, source := range sources {
		paths[f.path] = source
	}
	return paths
}

// program returns the test program of the package in a folder.
func (b *build) program(dir string) (path string, err error) {
	link, _ := b.programs.LoadOrStore(dir, sync.OnceValues(func() (string, error) {
		path := filepath.Join(b.scratch, strings.ReplaceAll(dir, "/", "-")+".test")
		return path, b.cache.compile(b.root, "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", b.overlay, "-o", path, "./"+dir)
	}))
	return link.(func() (string, error))()
}

// A variant is a build, and which of its switches is on, if any.
type variant struct {
	*build
	bug int
}

// test runs those tests of a package that match a pattern, until one fails.
func (v variant) test(dir, pattern string, flags ...string) (output string, passed bool) {
	program, err := v.program(dir)
	if err != nil {
		return err.Error(), false
	}
	timeout, env := "10m", append(v.cache.environment(), fmt.Sprint(switchVariable, "=", v.bug))
	switch dir {
	case simDir: // on one core, so that seeds run in order, and with as much garbage as every core can afford at once
		timeout, env = "30m", append(env, "GOMAXPROCS=1", "GOGC=800", "GOMEMLIMIT=600MiB")
	case outsideDir: // it builds a store of its own, and gives a wrecked one many minutes to recover
		timeout, env = "30m", append(env, fmt.Sprintf("GOFLAGS=%s '-overlay=%s'", os.Getenv("GOFLAGS"), v.overlay))
	}
	cmd := exec.Command(program, append(flags, "-test.run", pattern, "-test.failfast", "-test.timeout", timeout)...)
	cmd.Dir, cmd.Env = filepath.Join(v.root, dir), env
	out, err := cmd.CombinedOutput()
	return string(out), err == nil
}
