//go:build !race

package sim

import (
	"cmp"
	"testing"
)

func TestAccountsAddUp(t *testing.T) {
	t.Parallel()
	seeds := 60
	if testing.Short() {
		seeds = 5
	}
	result := Campaign(RunAccounts, *firstSeed, cmp.Or(*seedCount, seeds), 5)
	for _, err := range result.Failures {
		t.Errorf("%v\nreplay it with: go run ./internal/lab/sim/simulate -accounts -trace -seed N", err)
	}
	for _, path := range []string{"audited accounts", "lost the reply to a command on an account", "had no room for an account", "took the step cede", "changed its voters", "ran a lane ahead"} {
		if result.Reached[path] == 0 && !testing.Short() {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}
