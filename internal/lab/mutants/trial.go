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

	"golang.org/x/sync/errgroup"
)

const (
	// lossSeeds bounds the seeds of TestLossSeeds, as a bug's own bound does those of TestSeeds.
	lossSeeds = 400
	// seedsPerRun is how many seeds one process tries: some seconds' work.
	seedsPerRun = 50
	// fewBuilds may leave what they compile in the user's cache, which is quicker than filling a new one.
	fewBuilds = 10
)

// trials is what the trials of all bugs share.
type trials struct {
	*product
	// shared holds every bug that has a switch. With none switched on, it is the sound product.
	shared   *build
	switches map[*bug]int
	compiled buildCache // what each other bug's build begins with
	homes    testHomes
	// controls holds the run of each test without a bug, by its name.
	controls sync.Map
	// cores holds one token for each core that is in use.
	cores chan struct{}
}

// prepare compiles what the trials of these bugs share. If a cache is needed, it goes in scratch.
func (t *trials) prepare(bugs []*bug, scratch string) (err error) {
	var board switchboard
	var apart []*bug
	t.switches = map[*bug]int{}
	for _, b := range bugs {
		// The check from outside gives its processes an environment of their own, which would lack the switch.
		if found, err := t.locate(b); err == nil && !slices.Contains(t.homes.packages(b), outsideDir) {
			t.switches[b] = board.add(found)
		}
		if t.switches[b] == 0 {
			apart = append(apart, b)
		}
	}
	fmt.Printf("%d bugs share one build, and %d need one each\n", len(bugs)-len(apart), len(apart))
	if t.shared, err = newBuild(t.root, usersCache, board.sources()); err != nil {
		return err
	}
	var warming errgroup.Group
	warming.Go(func() error { return usersCache.warm(t.root, t.homes.packages(bugs...), "-overlay", t.shared.overlay) })
	if len(apart) > fewBuilds {
		t.compiled = buildCache(scratch)
		warming.Go(func() error { return t.compiled.warm(t.root, t.homes.packages(apart...)) })
	}
	return warming.Wait()
}

// try plants a bug, and requires everything that it names to catch it. The
// caller holds a core.
func (t *trials) try(b *bug) (verdict string, err error) {
	if number := t.switches[b]; number != 0 {
		return t.catch(b, variant{t.shared, number})
	}
	found, err := t.locate(b)
	if err != nil {
		return "", err
	}
	own, err := newBuild(t.root, t.compiled, byPath(found.sources()))
	defer own.remove()
	if err != nil {
		return "", err
	}
	return t.catch(b, variant{build: own})
}

func (t *trials) catch(b *bug, planted variant) (verdict string, err error) {
	for _, name := range b.tests {
		if *remember {
			break
		}
		if out, passed := t.test(planted, name, lossSeeds); passed || !strings.Contains(out, "--- FAIL") {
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
		first, _ = planted.runSeeds(b.lastSeed, 1)
	}
	if first.seed == 0 {
		first = t.searchSeeds(planted, bound)
	}
	if first.seed == 0 {
		return "", errors.Join(err, fmt.Errorf("none of %d seeds caught it: %.300s", bound, first.reason))
	}
	if b.lastSeed = 0; first.seed > seedsPerRun {
		b.lastSeed = first.seed
	}
	if f, passed := t.sound().runSeeds(first.seed, 1); !passed {
		err = errors.Join(err, fmt.Errorf("that seed fails with no bug planted too: %.300s", f.reason))
	}
	return fmt.Sprintf("seed %5d  %.70s", first.seed, first.reason), err
}

func (t *trials) sound() variant { return variant{build: t.shared} }

// passesWithoutBugs runs a test on the sound product, once for all bugs. A test
// that always fails has caught nothing.
func (t *trials) passesWithoutBugs(name string) error {
	run, begun := t.controls.LoadOrStore(name, sync.OnceValue(func() error {
		if out, passed := t.test(t.sound(), name, 1); !passed {
			return fmt.Errorf("%s fails with no bug planted too: %.300s", name, out)
		}
		return nil
	}))
	if begun { // another trial runs it, perhaps for minutes, so this one lends its core
		<-t.cores
		defer func() { t.cores <- struct{}{} }()
	}
	return run.(func() error)()
}

func (t *trials) test(v variant, name string, lossSeeds int) (output string, passed bool) {
	switch dir, err := t.homes.of(name); {
	case err != nil:
		return err.Error(), false
	case dir == storiesDir:
		return v.test(simDir, "^TestStories$/^"+name+"$")
	case name == "TestLossSeeds":
		return v.test(dir, "^"+name+"$", fmt.Sprint("-seeds=", lossSeeds))
	default:
		return v.test(dir, "^"+name+"$")
	}
}

// A failure is a seed that failed. Seed 0 is a run that failed in some other way, or none.
type failure struct {
	seed   int
	reason string
}

var failedSeed = regexp.MustCompile(`seed (\d+): at \S+ (.*)`)

// runSeeds runs seeds in order, until one fails.
func (v variant) runSeeds(first, count int) (f failure, passed bool) {
	f.reason, passed = v.test(simDir, "^TestSeeds$", fmt.Sprint("-seed=", first), fmt.Sprint("-seeds=", count))
	if found := failedSeed.FindStringSubmatch(f.reason); found != nil {
		f.seed, _ = strconv.Atoi(found[1])
		f.reason = found[2]
	}
	return f, passed
}

// searchSeeds finds the lowest seed that fails. Some bugs take thousands, so
// it also uses every core that no other bug needs any more.
func (t *trials) searchSeeds(v variant, seeds int) (first failure) {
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
		f, passed := v.runSeeds(from+1, min(seedsPerRun, seeds-from))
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

// testHomes lists the files that hold a test or story of each name, so that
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
			h[story] = []string{name}
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := os.ReadFile(filepath.Join(root, name))
		for _, found := range testFunction.FindAllStringSubmatch(string(source), -1) {
			h[found[1]] = append(h[found[1]], name)
		}
		return err
	})
}

// packages lists the folders of the packages that these bugs' trials run.
func (h testHomes) packages(bugs ...*bug) (dirs []string) {
	for _, b := range bugs {
		if b.seeds > 0 {
			dirs = append(dirs, simDir)
		}
		for _, name := range b.tests {
			switch dir, err := h.of(name); {
			case dir == storiesDir:
				dirs = append(dirs, simDir)
			case dir == outsideDir:
				dirs = append(dirs, dir, storeDir)
			case err == nil:
				dirs = append(dirs, dir)
			}
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// of returns the folder of a test or story.
func (h testHomes) of(name string) (dir string, err error) {
	if len(h[name]) != 1 {
		return "", fmt.Errorf("there are %d tests or stories named %s, not one: %v", len(h[name]), name, h[name])
	}
	return path.Dir(h[name][0]), nil
}
