// Mutants tests the tests. It plants one bug at a time in the product, and
// requires the simulator, or a named test, to catch it:
//
//	go run ./internal/lab/mutants               # all of them
//	go run ./internal/lab/mutants -only quorum
//	go run ./internal/lab/mutants -since HEAD~3 # those whose patch, code or tests have changed
//	go run ./internal/lab/mutants -remember     # only search for seeds, and note them in the patches
//	go run ./internal/lab/mutants -update       # quote today's code in every patch
//
// A bug is a small patch in bugs/. It is found by the shape of the code that it
// quotes, so it survives the renaming of anything, and code that moves to
// another file. The compiler gets the patched files as an overlay. So the
// product has neither hooks nor marks, and no file is touched.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These are folders of the module.
const (
	labDir     = "internal/lab/"
	luaDir     = "third_party/gopher-lua" // without its parser, whose line directives hide where its names are
	simDir     = labDir + "sim"
	storiesDir = simDir + "/testdata"
	bugsDir    = labDir + "mutants/bugs"
	outsideDir = "test/outside"
	storeDir   = "cmd/tallyhouse"
)

var (
	only  = flag.String("only", "", "plant only the bugs whose names match this pattern")
	since = flag.String("since", "", "plant only the bugs whose patch, code or tests have changed since this `commit`")
	seeds = flag.Int("seeds", 0, "try this many seeds instead of each bug's own bound")
	// The next two are off because they write to the patches. Turn the first on when the run has grown slow, and the second
	// when code around a planted bug has moved. journal/1441 has what a search costs.
	remember = flag.Bool("remember", false, "run no named tests, and note in the patches which seeds caught the bugs, to be tried first next time")
	updating = flag.Bool("update", false, "plant nothing, and rewrite the patches from today's code")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL", err)
		os.Exit(1)
	}
}

func run() error {
	p, err := loadProduct()
	if err != nil {
		return err
	}
	topics, err := loadTopics(p.root)
	if err != nil {
		return err
	}
	if *updating {
		return update(p, topics)
	}
	homes, err := findTests(p.root)
	if err != nil {
		return err
	}
	bugs, err := choose(p, topics, homes)
	if err != nil {
		return err
	}
	if len(bugs) == 0 {
		fmt.Println("no bug needs to be planted")
		return nil
	}
	err = tryAll(p, homes, bugs)
	for _, t := range topics {
		if *remember {
			err = errors.Join(err, t.save())
		}
	}
	return err
}

// choose returns the bugs that the flags ask for.
func choose(p *product, topics []topic, homes testHomes) ([]*bug, error) {
	pattern, err := regexp.Compile(*only)
	if err != nil {
		return nil, err
	}
	bugs := slices.DeleteFunc(allBugs(topics), func(b *bug) bool { return !pattern.MatchString(b.name) })
	if len(bugs) == 0 {
		return nil, fmt.Errorf("no bug's name matches %q", *only)
	}
	if *since != "" {
		changed, err := changesSince(p.root, *since, topics)
		if err != nil {
			return nil, err
		}
		bugs = slices.DeleteFunc(bugs, func(b *bug) bool { return !changed.touch(b, p, homes) })
	}
	return slices.DeleteFunc(bugs, func(b *bug) bool { return *remember && b.seeds == 0 }), nil
}

func tryAll(p *product, homes testHomes, bugs []*bug) error {
	t := &trials{product: p, homes: homes, cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
	dir, err := os.MkdirTemp("", "sound")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	err = t.prepare(bugs, dir)
	defer t.shared.remove()
	if err != nil {
		return err
	}
	// Those that may take longest begin first: real clusters, then searches, then simulated clusters.
	length := func(b *bug) int {
		dirs := homes.packages(b)
		if slices.Contains(dirs, outsideDir) {
			return math.MaxInt32
		} else if slices.Contains(dirs, simDir) {
			return 1 + b.seeds
		}
		return 0
	}
	slices.SortStableFunc(bugs, func(a, b *bug) int { return length(b) - length(a) })
	var survived atomic.Int64
	var running sync.WaitGroup
	for _, b := range bugs {
		t.cores <- struct{}{}
		running.Go(func() {
			defer func() { <-t.cores }()
			start := time.Now()
			verdict, err := t.try(b)
			if err != nil {
				survived.Add(1)
				verdict += fmt.Sprintf("\n    FAIL %q: %v", b.name, err)
			}
			fmt.Printf("%-60s %3.0fs  %s\n", b.name, time.Since(start).Seconds(), verdict)
		})
	}
	if running.Wait(); survived.Load() > 0 {
		return fmt.Errorf("%d of %d planted bugs were not caught as their patches say", survived.Load(), len(bugs))
	}
	fmt.Printf("all %d planted bugs were caught\n", len(bugs))
	return nil
}
