// The race detector makes these ten times slower, and a cluster here is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"cmp"
	"flag"
	"os"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds and TestLossSeeds")
	seedCount = flag.Int("seeds", 0, "how many seeds each of them runs, without asking which paths they reach")
)

// everydayPaths are those that even a short campaign must take.
var everydayPaths = []string{
	"activated a format",
	"adopted an unchosen tail",
	"applied a second copy of a numbered command",
	"asked for a vote log again",
	"closed a lane that had unplaced batches",
	"corrected clocks that had jumped forward",
	"filled a gap in a lane",
	"found its disk damaged",
	"heard a replica of another cluster",
	"installed a snapshot",
	"learned by the fast path",
	"lost a reply to an edge",
	"lost power in the middle of disk work",
	"read a peer's log",
	"rehearsed the loss of a minority",
	"replaced an accepted tail",
	"ran a bare majority with wrong clocks in it",
	"saved a checkpoint",
	"saw itself superseded",
	"sent a command again as a write",
	"set a majority's clocks back",
	"set a minority's clocks back",
	"stranded a try beyond its id's life",
	"voted from disk",
	"was wrongly told that a bare majority was left",
}

// rarePaths take a longer one.
var rarePaths = []string{
	"covered single commands beyond the frontier",
	"discarded a superseded promise",
	"found its disk replaced",
	"found its disk stale",
	"let a Join overtake a command",
	"asked for the changes to a chunk",
	"cut during a replay",
	"merged without the others",
	"gave up its only copy",
	"made a delta wait for a merge",
	"repaired its disk from memory",
	"scrubbed every chunk",
	"resumed a transfer",
	"served while its time lagged",
	"was formatted for a founder again",
	"was rolled back unseen",
	"had an old disk in a cold start",
	"heard of a lost disk by a detour",
	"was answered by a detour",
	"came back after its copy had run elsewhere",
	"was vouched for",
	"was told that it is superseded",
}

func TestSeeds(t *testing.T) {
	seeds, paths := 300, everydayPaths
	if *seedCount > 0 {
		seeds, paths = *seedCount, nil
	} else if testing.Short() {
		seeds, paths = 100, nil
	} else if os.Getenv("CI") == "true" {
		seeds, paths = 3000, append(paths, rarePaths...)
	}
	result := Campaign(Run, *firstSeed, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -trace -seed N", err)
	}
	for _, path := range paths {
		if result.Reached[path] == 0 {
			t.Errorf("in %d seeds no replica %s, so they prove nothing about that", seeds, path)
		}
	}
}

func TestSeedsInEarlierFormats(t *testing.T) {
	longtest.Mark(t)
	seeds := 75
	if os.Getenv("CI") == "true" {
		seeds = 750
	}
	for _, err := range Campaign(RunOld, *firstSeed, cmp.Or(*seedCount, seeds), 1).Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -old -trace -seed N", err)
	}
}

func TestRecoveriesFromOldFormats(t *testing.T) {
	seeds := 100
	if testing.Short() {
		seeds = 20
	} else if os.Getenv("CI") == "true" {
		seeds = 1000
	}
	result := Campaign(RunRecovery, *firstSeed, cmp.Or(*seedCount, seeds), 1)
	for _, err := range result.Failures {
		t.Errorf("%v\nreplay it: go run ./internal/lab/sim/simulate -recovery -trace -seed N", err)
	}
	for _, path := range []string{"refused a command in an old format", "activated a format", "learned by the fast path", "voted from disk"} {
		if *seedCount == 0 && result.Reached[path] == 0 {
			t.Errorf("no replica %s, so the seeds prove nothing about that", path)
		}
	}
}

func TestStrictSeeds(t *testing.T) {
	longtest.Mark(t)
	result := Campaign(RunStrict, *firstSeed, cmp.Or(*seedCount, 100), 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -strict -trace -seed N", err)
	}
	if *seedCount == 0 && result.Reached["was vouched for"] == 0 {
		t.Error("no replica doubted its disk, so the seeds prove nothing about that")
	}
}

func TestLossSeeds(t *testing.T) {
	longtest.Mark(t)
	seeds := 12
	if *seedCount > 0 {
		seeds = *seedCount
	} else if os.Getenv("CI") == "true" {
		seeds = 100
	}
	result := Campaign(RunLosses, *firstSeed, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -losses -trace -seed N", err)
	}
	if *seedCount == 0 && result.Reached["rehearsed a loss beside a hollow replica"] == 0 {
		t.Errorf("in %d seeds no sound replica gave up its state, so they prove nothing about that", seeds)
	}
}

func TestScriptSeeds(t *testing.T) {
	seeds := 100
	if *seedCount > 0 {
		seeds = *seedCount
	} else if os.Getenv("CI") == "true" && !testing.Short() {
		seeds = 500
	}
	result := Campaign(RunScripts, *firstSeed, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -scripts -trace -seed N", err)
	}
	for _, path := range []string{"passed a command to the runner", "ran a command again", "learned a script's undeclared keys", "installed a snapshot", "scrubbed every chunk"} {
		if *seedCount == 0 && result.Reached[path] == 0 {
			t.Errorf("in %d seeds no replica %s, so they prove nothing about that", seeds, path)
		}
	}
}
