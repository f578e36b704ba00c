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

func TestPlansAndIDsInSplits(t *testing.T) {
	t.Parallel()
	seeds := 32
	if testing.Short() {
		seeds = 8
	}
	result := Campaign(RunPlans, 1, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -plans -trace -seed N", err)
	}
	for _, path := range []string{"changed a plan in several groups", "used a forgotten id again"} {
		if result.Reached[path] == 0 {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}

// A child's checkpoint could otherwise be confirmed only while all its members run.
func TestAFollowerThatHasFetchedItsStateBecomesAWitness(t *testing.T) {
	err := withFollower(t, plainShape(3), func(w *world, _ *machine) {
		w.saveCheckpoint()
		if w.healFollowers(); w.reached["installed a snapshot"] != 1 || w.reached["became a witness"] != 1 {
			t.Errorf("the paths: %v", w.reached)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

// In this seed small deltas come much faster than a merge would go by their size.
func TestManySmallDeltasKeepTheCatalogInItsRoom(t *testing.T) {
	t.Parallel()
	for _, err := range Campaign(RunSplits, 211, 1, 1).Failures {
		t.Error(err)
	}
}
