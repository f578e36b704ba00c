// The race detector would watch only the suite, and slow its attackers until they
// do little harm. `make test-all` runs these without it.

//go:build !race

package faults

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// TestHostile plays each hostile scenario once, in one store.
func TestHostile(t *testing.T) {
	scenarios, skipped := HostileScenarios()
	if len(skipped) > 0 {
		t.Run("skipped", func(t *testing.T) { t.Skip(strings.Join(skipped, ", ")) })
	}
	playShort(t, Config{Scenarios: scenarios, Hostile: true},
		"a hostile command ran", "the store was full after an attack", "EXPIRE took effect", "DEL took effect", "MULTI took effect")
}

func TestAFloodOfCalls(t *testing.T) {
	playShort(t, Config{Scenarios: CallScenarios(), Hostile: true}, "a hostile call was granted", "a hostile command got OOM")
}

func TestClocksGoBack(t *testing.T) {
	playShort(t, Config{Scenarios: ClockScenarios(), Hostile: true, Timeless: true}, "DEL took effect", "MULTI took effect")
}

// TestEveryFrontEnd has clerks work over TLS while replicas and the edge fail.
func TestEveryFrontEnd(t *testing.T) {
	scenarios := named("kill a minority", "crash everything", "crash the only holders", "kill the edge", "pause", "partition", "wipe")
	playShort(t, Config{Scenarios: scenarios, Hostile: true, Books: true, TLS: true},
		"a transfer by script ran", "a transfer by MULTI ran", "a script that fails ran", "a pipeline with a deadline did not run",
		"an HTTP request ran", "an Idempotency-Key ran", "a gRPC call ran", "a Go client's call ran")
}

func TestEveryFrontEndInAnOutage(t *testing.T) {
	playShort(t, Config{Scenarios: OutageScenarios(), Books: true}, "a patient gRPC call may have run")
}

func TestBackups(t *testing.T) {
	scenarios := named("kill a minority", "crash everything", "partition", "long absence", "wipe")
	playShort(t, Config{Scenarios: scenarios, Books: true, Backups: true}, "a backup was taken")
}

func TestShares(t *testing.T) {
	playShort(t, Config{Scenarios: ShareScenarios(named("crash everything", "partition", "wipe")), Hostile: true, Shares: true},
		"a tenant was refused for its share", "a tenant took its share of a full store")
}

func TestSharesThatLieUnused(t *testing.T) {
	playShort(t, Config{Scenarios: UnusedShareScenarios(), Hostile: true, Shares: true}, "a tenant took its share of a full store")
}

func TestStorms(t *testing.T) {
	playShort(t, Config{Scenarios: StormScenarios(), Hostile: true}, "a storm brought retries")
}

func TestStormsAreShedByTheRules(t *testing.T) {
	playShort(t, Config{Scenarios: SheddingScenarios(), Hostile: true})
}

func TestUpgrade(t *testing.T) {
	upgrade := Upgrade(named("crash everything", "kill a donor", "partition", "wipe"))
	for _, earlier := range localtest.Releases {
		t.Run(earlier.Version, func(t *testing.T) {
			playShort(t, Config{Scenarios: []Scenario{upgrade}, PreviousBinary: previousBinary(t, earlier)}, "a format was activated")
		})
	}
}

func playShort(t *testing.T, config Config, mustReach ...string) {
	config.Binary, config.Seed, config.Rate, config.Hold = binary(t), 1, 2000, 200*time.Millisecond
	tally := play(t, t.Context(), config)
	t.Log(tally.Summary())
	for _, state := range mustReach {
		if !t.Failed() && tally.Reached[state] == 0 {
			t.Errorf("the round was too tame, for never %s:\n%v", state, tally)
		}
	}
}
