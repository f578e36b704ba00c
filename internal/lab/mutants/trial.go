package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

const (
	// lossSeeds bounds the seeds of TestLossSeeds, as a bug's own bound does those of TestSeeds.
	lossSeeds = 400
	// seedsPerRun is how many seeds one process tries: some seconds' work.
	seedsPerRun = 50
)

// trials is what the trials of all bugs share.
type trials struct {
	*product
	sound    simulator  // without any bug
	compiled buildCache // the same, for each bug to begin with
	homes    testHomes
	// controls holds the run of each test without a bug, by its name.
	controls sync.Map
	// cores holds one token for each core that is in use.
	cores chan struct{}
}

// try plants a bug, and requires everything that it names to catch it. The
// caller holds a core.
func (t *trials) try(b *bug) (verdict string, err error) {
	found, err := t.locate(b)
	if err != nil {
		return "", err
	}
	s, err := build(t.root, t.compiled, found.sources())
	defer s.remove()
	if err != nil {
		return "", err
	}
	for _, name := range b.tests {
		if out, passed := t.test(s, name, lossSeeds); passed || !strings.Contains(out, "--- FAIL") {
			err = errors.Join(err, fmt.Errorf("%s did not catch it: %.300s", name, out))
		} else {
			err = errors.Join(err, t.passesWithoutBugs(name))
		}
	}
	if b.seeds == 0 {
		return "only by " + strings.Join(b.tests, ", "), err
	}
	var first failure
	bound := cmp.Or(*seeds, b.seeds)
	if b.lastSeed > 0 && b.lastSeed <= bound {
		first, _ = s.runSeeds(b.lastSeed, 1)
	}
	if first.seed == 0 {
		first = t.searchSeeds(s, bound)
	}
	if first.seed == 0 {
		return "", errors.Join(err, fmt.Errorf("none of %d seeds caught it: %.300s", bound, first.reason))
	}
	if b.lastSeed = 0; first.seed > seedsPerRun {
		b.lastSeed = first.seed
	}
	if f, passed := t.sound.runSeeds(first.seed, 1); !passed {
		err = errors.Join(err, fmt.Errorf("that seed fails with no bug planted too: %.300s", f.reason))
	}
	return fmt.Sprintf("seed %5d  %.70s", first.seed, first.reason), err
}

// passesWithoutBugs runs a test on the sound product, once for all bugs. A test
// that always fails has caught nothing.
func (t *trials) passesWithoutBugs(name string) error {
	run, _ := t.controls.LoadOrStore(name, sync.OnceValue(func() error {
		if out, passed := t.test(t.sound, name, 1); !passed {
			return fmt.Errorf("%s fails with no bug planted too: %.300s", name, out)
		}
		return nil
	}))
	return run.(func() error)()
}

func (t *trials) test(s simulator, name string, lossSeeds int) (output string, passed bool) {
	switch dir, err := t.homes.of(name); {
	case err != nil:
		return err.Error(), false
	case dir == storiesDir:
		return s.test("^TestStories$/^" + name + "$")
	case dir == outsideDir:
		return s.testFromOutside("^" + name + "$")
	case dir != simDir:
		return s.goTest(dir, "-run", "^"+name+"$")
	case name == "TestLossSeeds":
		return s.test("^"+name+"$", fmt.Sprint("-seeds=", lossSeeds))
	}
	return s.test("^" + name + "$")
}

// A failure is a seed that failed. Seed 0 is a run that failed in some other way, or none.
type failure struct {
	seed   int
	reason string
}

var failedSeed = regexp.MustCompile(`seed (\d+): at \S+ (.*)`)

// runSeeds runs seeds in order, until one fails.
func (s simulator) runSeeds(first, count int) (f failure, passed bool) {
	f.reason, passed = s.test("^TestSeeds$", fmt.Sprint("-seed=", first), fmt.Sprint("-seeds=", count))
	if found := failedSeed.FindStringSubmatch(f.reason); found != nil {
		f.seed, _ = strconv.Atoi(found[1])
		f.reason = found[2]
	}
	return f, passed
}

// searchSeeds finds the lowest seed that fails. Some bugs take thousands, so
// it also uses every core that no other bug needs any more.
func (t *trials) searchSeeds(s simulator, seeds int) (first failure) {
	var (
		next    atomic.Int64
		mu      sync.Mutex
		helpers sync.WaitGroup
	)
	runNext := func() (more bool) {
		from := int(next.Add(seedsPerRun)) - seedsPerRun
		if from >= seeds {
			return false
		}
		f, passed := s.runSeeds(from+1, min(seedsPerRun, seeds-from))
		if passed {
			return true
		}
		next.Store(int64(seeds))
		mu.Lock()
		defer mu.Unlock()
		if first.seed == 0 || f.seed != 0 && f.seed < first.seed {
			first = f
		}
		return false
	}
	for runNext() {
		for next.Load() < int64(seeds) && t.takeIdleCore() {
			helpers.Go(func() {
				for runNext() {
				}
				<-t.cores
			})
		}
	}
	helpers.Wait()
	return first
}

func (t *trials) takeIdleCore() bool {
	select {
	case t.cores <- struct{}{}:
		return true
	default:
		return false
	}
}

// testHomes lists the folders that hold a test or story of each name, so that
// a bug need not say where its tests are.
type testHomes map[string][]string

var testFunction = regexp.MustCompile(`(?m)^func (Test\w+)\(`)

func findTests(root string) (testHomes, error) {
	homes := testHomes{}
	return homes, errors.Join(homes.add(root, "internal"), homes.add(root, outsideDir))
}

func (h testHomes) add(root, tree string) error {
	return fs.WalkDir(os.DirFS(root), tree, func(name string, _ fs.DirEntry, err error) error {
		if story, ok := strings.CutSuffix(path.Base(name), ".txt"); ok && path.Dir(name) == storiesDir {
			h[story] = []string{storiesDir}
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := os.ReadFile(filepath.Join(root, name))
		for _, found := range testFunction.FindAllStringSubmatch(string(source), -1) {
			h[found[1]] = append(h[found[1]], path.Dir(name))
		}
		return err
	})
}

// packages lists the folders whose tests these bugs run.
func (h testHomes) packages(bugs []*bug) []string {
	dirs := []string{simDir}
	for _, b := range bugs {
		for _, name := range b.tests {
			dirs = append(dirs, h[name]...)
		}
	}
	if slices.Contains(dirs, outsideDir) {
		dirs = append(dirs, storeDir)
	}
	slices.Sort(dirs)
	return slices.DeleteFunc(slices.Compact(dirs), func(dir string) bool { return dir == storiesDir })
}

func (h testHomes) of(name string) (dir string, err error) {
	if len(h[name]) != 1 {
		return "", fmt.Errorf("there are %d tests or stories named %s, not one: %v", len(h[name]), name, h[name])
	}
	return h[name][0], nil
}
