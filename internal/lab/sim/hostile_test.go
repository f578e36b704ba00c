//go:build !race

package sim

import (
	"reflect"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// TestHostileSeeds takes each ordeal once, and the tiny ones many times.
func TestHostileSeeds(t *testing.T) {
	longtest.Mark(t)
	for i, o := range ordeals {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			seeds, reached := 1, map[string]int{}
			if o.tiny {
				seeds = 40
			}
			for turn := range seeds {
				result := RunHostile(uint64(i+turn*len(ordeals)), nil)
				for _, err := range result.Failures {
					t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -hostile -trace -seed N", err)
				}
				for path, n := range result.Reached {
					reached[path] += n
				}
			}
			for _, path := range pathsOf(o) {
				if reached[path] == 0 {
					t.Errorf("no replica %s, so this proves nothing about that", path)
				}
			}
		})
	}
}

func TestAFloodOfCalls(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	result := RunHostileAccounts(1, nil)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -hostile -accounts -trace -seed N", err)
	}
	for _, path := range []string{"ran a hostile command", "gave a hostile command OOM", "installed a snapshot"} {
		if result.Reached[path] == 0 {
			t.Errorf("no replica %s, so this proves nothing about that", path)
		}
	}
}

func pathsOf(o ordeal) []string {
	switch o.name {
	case "ordinary faults":
		return []string{"judged PEXPIRE", "judged DEL", "judged EXEC"}
	case "failing syncs":
		return []string{"exited after its disk failed"}
	case "thin links":
		return []string{"installed a snapshot", "caught up over a thin link"}
	case "bounds raised and lowered":
		return []string{"lowered its bounds"}
	}
	return []string{"ran a hostile command", "was full after an attack", "installed a snapshot"}
}

func TestLargeCommandSeeds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	result := Campaign(RunLargeCommands, 1, 4, 1)
	for _, err := range result.Failures {
		t.Error(err)
	}
	if result.Reached["took a large command into a share"] == 0 {
		t.Error("no large command was taken amid the faults")
	}
}

func TestClaimSeeds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	result := Campaign(RunClaims, 1, 4, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -claims -trace -seed N", err)
	}
	for _, path := range []string{"applied a list of claims", "refused a tenant at its limit"} {
		if result.Reached[path] == 0 {
			t.Errorf("no replica %s, so this proves nothing about that", path)
		}
	}
}

func TestTenantSeeds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	result := Campaign(RunTenants, 1, 3, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -tenants -trace -seed N", err)
	}
	for _, path := range []string{"told a tenant to slow down", "set a command aside to look up its keys", "installed a snapshot"} {
		if result.Reached[path] == 0 {
			t.Errorf("no replica %s, so this proves nothing about that", path)
		}
	}
}

func TestAHostileSeedRepeats(t *testing.T) {
	longtest.Mark(t)
	const seed = 2
	if first, second := RunHostile(seed, nil), RunHostile(seed, nil); !reflect.DeepEqual(first.Reached, second.Reached) {
		t.Errorf("one run reached %v, and the next %v", first.Reached, second.Reached)
	}
}
