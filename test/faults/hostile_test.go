// The race detector would watch only the suite, and slow its attackers until they
// do little harm. `make test` runs these without it.

//go:build !race

package faults

import (
	"strings"
	"testing"
	"time"
)

// TestHostile plays each hostile scenario once, in one store.
func TestHostile(t *testing.T) {
	scenarios, skipped := HostileScenarios()
	if len(skipped) > 0 {
		t.Run("skipped", func(t *testing.T) { t.Skip(strings.Join(skipped, ", ")) })
	}
	playShort(t, Config{Scenarios: scenarios},
		"a hostile command ran", "the store was full after an attack", "EXPIRE took effect", "DEL took effect", "MULTI took effect")
}

func TestClocksGoBack(t *testing.T) {
	playShort(t, Config{Scenarios: ClockScenarios(), Timeless: true}, "DEL took effect", "MULTI took effect")
}

func playShort(t *testing.T, config Config, mustReach ...string) {
	config.Binary, config.Seed, config.Hostile, config.Rate, config.Hold = binary(t), 1, true, 2000, 200*time.Millisecond
	tally := play(t, t.Context(), config)
	t.Log(tally.Summary())
	for _, state := range mustReach {
		if !t.Failed() && tally.Reached[state] == 0 {
			t.Errorf("the round was too tame, for never %s:\n%v", state, tally)
		}
	}
}
