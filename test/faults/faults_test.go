package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

var (
	// This plays long rounds of faults. It is off because "make faults" takes some hours on ten cores; turn it on before a
	// release. The entry journal/83 has what the rounds found.
	long     = flag.Bool("long", false, "run TestLong, which the flags below describe")
	seed     = flag.Uint64("seed", 1, "the first round's seed; each later round takes the next")
	clusters = flag.Int("clusters", 3, "rounds to play at once; each keeps about three cores busy")
	rounds   = flag.Int("rounds", 0, "stop after so many rounds, whatever the counts")
	faults   = flag.Int("faults", 1000, "go on until so many faults")
	commands = flag.Int64("commands", 100e6, "and so many answered commands")
	rate     = flag.Float64("rate", 50_000, "commands a second to each cluster")
	hold     = flag.Duration("hold", time.Second, "about how long a fault lasts")
	only     = flag.String("only", "", "play only the scenarios that match this `regexp`")
	kind     = flag.String("kind", "faults", "the scenarios to draw from: faults, hostile, mixed (both), calls, roomy, large, clocks, shares, starts, storms, upgrade or upkeep")
	repeat   = flag.Int("repeat", 1, "times to play each scenario in a round")

	// Each of the next four brings more of the store under the faults. They are off so that the plain rounds keep their rate;
	// turn each on after a change to what it names, as the "make faults-" targets do. Their gain was not measured; journal/115
	// has rounds with them.
	scripts     = flag.Bool("scripts", false, "add scripts and hashes to the load")
	withBooks   = flag.Bool("books", false, "add clerks to the load, who use every front end and name deadlines")
	withBackups = flag.Bool("backups", false, "with -books, take backups throughout")
	withTLS     = flag.Bool("tls", false, "use TLS on every port")
	volumes     = flag.Bool("volumes", true, "give each replica a file system of its own, if that is possible here")
	// This tests the threads that a release would choose. It is off so that several clusters fit on one machine; turn it on
	// where there are cores to spare. The gain was not measured; journal/83 has such rounds.
	defaultThreads = flag.Bool("default-threads", false, "let each process choose its threads, and not hold it to two")
)

// TestShort plays every scenario that needs no root, once.
func TestShort(t *testing.T) {
	scenarios, skipped := Scenarios(false)
	t.Logf("left to \"make faults\" as root on Linux: %s", strings.Join(skipped, ", "))
	tally := play(t, t.Context(), Config{Binary: binary(t), Seed: 1, Scenarios: scenarios, Rate: 6000, Hold: 200 * time.Millisecond})
	t.Log(tally.Summary())
	if !t.Failed() && (tally.Compared == 0 || tally.Reached["a minority was watched"] == 0 || tally.Reached["a replica had run lanes"] == 0) {
		t.Errorf("the round was too tame to show anything:\n%v", tally)
	}
}

// TestScripts plays a few of them with scripts and hashes in the load.
func TestScripts(t *testing.T) {
	scenarios := named("kill a minority", "crash everything", "pause", "one-way partition", "wipe")
	tally := play(t, t.Context(), Config{Binary: binary(t), Seed: 1, Scenarios: scenarios, Rate: 3000, Hold: 200 * time.Millisecond, Scripts: true})
	t.Log(tally.Summary())
	if !t.Failed() && (tally.Reached["EVAL took effect"] == 0 || tally.Reached["HINCRBY took effect"] == 0) {
		t.Errorf("the round was too tame to show anything:\n%v", tally)
	}
}

// TestStarts plays the cold starts that the default flags must get right.
func TestStarts(t *testing.T) {
	tally := play(t, t.Context(), Config{Binary: binary(t), Seed: 1, Scenarios: StartScenarios(), Rate: 2000, Hold: 200 * time.Millisecond})
	t.Log(tally.Summary())
}

func TestGarbledSectors(t *testing.T) {
	tally := play(t, t.Context(), Config{Binary: binary(t), Seed: 1, Scenarios: SectorScenarios(), Rate: 2000, Hold: 200 * time.Millisecond})
	t.Log(tally.Summary())
}

// named picks among the scenarios that need no root.
func named(names ...string) []Scenario {
	scenarios, _ := Scenarios(false)
	return slices.DeleteFunc(scenarios, func(s Scenario) bool { return !slices.Contains(names, s.Name) })
}

func TestLong(t *testing.T) {
	if !*long {
		t.Skip(`it takes many minutes: run "make faults"`)
	}
	// An interrupted run must still thaw and unmount its volumes.
	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config, total, begun := longConfig(t), NewTally(), 0
	var mu sync.Mutex
	next := func(done *Tally) (Config, bool) {
		mu.Lock()
		defer mu.Unlock()
		total.Add(done)
		config.Seed, begun = *seed+uint64(begun), begun+1
		wanted := begun <= *rounds || *rounds == 0 && !t.Failed() && (total.FaultCount() < *faults || total.Answered < *commands)
		return config, wanted && ctx.Err() == nil
	}
	var players sync.WaitGroup
	for range *clusters {
		players.Go(func() {
			for config, wanted := next(NewTally()); wanted; {
				tally := play(t, ctx, config)
				fmt.Printf("seed %d: %s\n", config.Seed, tally.Summary())
				config, wanted = next(tally)
			}
		})
	}
	players.Wait()
	fmt.Printf("\n%v\n", total)
}

func longConfig(t *testing.T) Config {
	obstacle := errors.New("-volumes=false")
	if *volumes {
		obstacle = CanMount()
	}
	scenarios, skipped := Scenarios(obstacle == nil)
	if obstacle != nil {
		fmt.Printf("SKIPPED (%v): %s. Crashes are kills, which keep unsynced writes.\n", obstacle, strings.Join(skipped, ", "))
	}
	scenarios = ofKind(t, scenarios)
	wanted := regexp.MustCompile(*only)
	scenarios = slices.DeleteFunc(scenarios, func(s Scenario) bool { return !wanted.MatchString(s.Name) })
	if len(scenarios) == 0 {
		t.Fatalf("no scenario matches %q", *only)
	}
	scenarios = slices.Repeat(scenarios, *repeat)
	var previous string
	if *kind == "upgrade" {
		previous, scenarios = previousBinary(t, localtest.Previous()), []Scenario{Upgrade(scenarios)}
	}
	return Config{
		Binary: binary(t), PreviousBinary: previous, Scenarios: scenarios, Rate: *rate, Hold: *hold,
		Volumes: obstacle == nil, DefaultThreads: *defaultThreads,
		Hostile: !slices.Contains([]string{"faults", "starts", "upgrade", "large"}, *kind), Large: *kind == "large",
		Timeless: *kind == "clocks", Shares: *kind == "shares",
		Scripts: *scripts, Books: *withBooks, Backups: *withBackups, TLS: *withTLS || *kind == "upkeep",
	}
}

func ofKind(t *testing.T, faults []Scenario) []Scenario {
	switch *kind {
	case "faults", "upgrade":
		return faults
	case "large":
		return LargeScenarios(faults)
	case "shares":
		return ShareScenarios(faults)
	case "starts":
		return append(StartScenarios(), SectorScenarios()...)
	case "storms":
		return StormScenarios()
	case "upkeep":
		return UpkeepScenarios()
	case "clocks":
		return ClockScenarios()
	case "calls":
		return CallScenarios()
	case "roomy":
		return RoomyScenarios()
	case "hostile":
		faults = nil
	case "mixed":
		// It fills the store with the same keys as the hostile scenarios, and deletes them all.
		faults = slices.DeleteFunc(faults, func(s Scenario) bool { return s.Name == "flood of keys" })
	default:
		t.Fatalf("there is no -kind %q", *kind)
	}
	hostile, skipped := HostileScenarios()
	if len(skipped) > 0 {
		fmt.Printf("SKIPPED: %s.\n", strings.Join(skipped, ", "))
	}
	return append(faults, hostile...)
}

// play keeps the folder of a round that fails.
func play(t *testing.T, ctx context.Context, config Config) *Tally {
	var err error
	if config.Dir, err = os.MkdirTemp("", fmt.Sprintf("faults-%d-", config.Seed)); err != nil {
		t.Error(err)
		return NewTally()
	}
	tally, err := Run(ctx, config)
	if err != nil {
		tally.Broken = append(tally.Broken, fmt.Sprint("the round could not be judged: ", err))
	}
	if len(tally.Broken) > 0 {
		t.Errorf("seed %d, evidence in %s:\n%s", config.Seed, config.Dir, strings.Join(tally.Broken, "\n"))
	} else {
		os.RemoveAll(config.Dir)
	}
	return tally
}

// binary builds the store as it is released, but for the flag that moves its clock.
// The race detector's own memory would be counted against the bound.
func binary(t *testing.T) string {
	longtest.Mark(t)
	if path := os.Getenv("FAULTS_BINARY"); path != "" {
		return path
	}
	return localtest.PlainBinary(t)
}
