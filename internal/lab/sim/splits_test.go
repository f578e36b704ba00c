//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestSplitSeeds(t *testing.T) {
	t.Parallel()
	seeds, paths := 160, []string{"took the step release", "took the step undo", "gave a child an empty disk",
		"put back a disk from before a split", "rehearsed the loss of a minority of each group"}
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
	for _, path := range []string{
		"changed a plan in several groups", "used a forgotten id again", "flushed several groups", "changed a group's voters", "started an edge beside a silent successor",
	} {
		if result.Reached[path] == 0 {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}

func TestSeedsOfPlansThatHaveFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1659, 10249, 10674, 10951, 20601, 40489} {
		for _, err := range RunPlans(seed, nil).Failures {
			t.Error(err)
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

func TestAParentRemembersThatASplitHasYetToBeConcluded(t *testing.T) {
	shape := plainShape(3)
	shape.moreCatalogBytes = 6 << 10
	s := &splits{changes: newChanges(shape, rand.New(rand.NewPCG(1, 0)), nil), calm: true}
	result := s.run(1, func() {
		s.rehearsals, s.children, s.groups, s.clients = rehearsals{}, map[uint64]*oracle{}, [][]*machine{s.machines}, new(clients)
		s.settle()
		step := replica.SplitStep{Slots: slot.Set{slot.Part(1, 2)}, Followers: addressesOf(s.followers[:1]), KeepMembers: true}
		for _, step.Verb = range []slot.Verb{slot.VerbCount, slot.VerbTry, slot.VerbPlan, slot.VerbCede, slot.VerbRelease} {
			s.take(step, nil)
		}
		s.runFor(100 * ms)
		if n := s.machines[0].process.node; !n.Ownership().Unconcluded() {
			t.Errorf("in format %d the slots are %+v", n.Format(), n.Ownership())
		}
	})
	for _, err := range result.Failures {
		t.Error(err)
	}
}
