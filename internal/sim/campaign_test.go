package sim

import (
	"flag"
	"os"
	"strings"
	"testing"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestSeeds")
	seedCount = flag.Int("seeds", 0, "how many seeds TestSeeds runs, without asking which paths they reach")
	narrate   = flag.Bool("narrate", false, "narrate the stories")
)

// everydayPaths are those that even a short campaign must take.
var everydayPaths = []string{
	"adopted an unchosen tail",
	"applied a second copy of a numbered command",
	"asked for a stream again",
	"closed a lane that had unplaced batches",
	"filled a gap in a lane",
	"found its disk damaged",
	"installed a snapshot",
	"learned by the fast path",
	"lost a reply to an edge",
	"lost power in the middle of disk work",
	"read a peer's log",
	"replaced an accepted tail",
	"saved a checkpoint",
	"saw itself superseded",
	"sent a command again as a write",
	"voted from disk",
}

// rarePaths take a longer one.
var rarePaths = []string{
	"covered single commands beyond the frontier",
	"discarded a superseded promise",
	"found its disk stale",
	"let a Join overtake a command",
	"outlived the checkpoint that it was fetching",
	"resumed a transfer",
}

func TestSeeds(t *testing.T) {
	seeds, paths := 60, everydayPaths
	if *seedCount > 0 {
		seeds, paths = *seedCount, nil
	} else if os.Getenv("CI") == "true" {
		seeds, paths = 600, append(paths, rarePaths...)
	}
	result := Campaign(*firstSeed, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/sim/simulate -trace -seed N", err)
	}
	for _, path := range paths {
		if result.Reached[path] == 0 {
			t.Errorf("in %d seeds no replica %s, so they prove nothing about that", seeds, path)
		}
	}
}

func TestASeedTellsTheSameStoryTwice(t *testing.T) {
	t.Parallel()
	told := map[string]bool{}
	for seed := range uint64(4) {
		var first, second strings.Builder
		Run(seed, &first)
		Run(seed, &second)
		for a, b := first.String(), second.String(); a != b; {
			var lineA, lineB string
			lineA, a, _ = strings.Cut(a, "\n")
			if lineB, b, _ = strings.Cut(b, "\n"); lineA != lineB {
				t.Fatalf("seed %d first differs at\n%s\n%s", seed, lineA, lineB)
			}
		}
		if told[first.String()] {
			t.Errorf("seed %d tells the story of an earlier one", seed)
		}
		told[first.String()] = true
	}
}
