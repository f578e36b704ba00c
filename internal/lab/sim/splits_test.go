//go:build !race

package sim

import "testing"

func TestSplitSeeds(t *testing.T) {
	t.Parallel()
	seeds, paths := 160, []string{"took the step release", "took the step undo", "gave a child an empty disk"}
	if testing.Short() {
		seeds, paths = 12, paths[:1]
	}
	result := Campaign(RunSplits, 1, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -splits -trace -seed N", err)
	}
	for _, path := range paths {
		if result.Reached[path] == 0 {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}
