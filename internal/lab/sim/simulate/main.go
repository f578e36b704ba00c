// Simulate runs the simulator on one seed or on many.
package main

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/sim"
)

func main() {
	seed := flag.Uint64("seed", 1, "the first seed")
	seeds := flag.Int("seeds", 1, "how many seeds to run")
	failures := flag.Int("failures", 1, "stop after this many failures")
	// This is off because it prints every step; turn it on to follow a seed that has failed. There is no gain to measure, and
	// no journal entry.
	trace := flag.Bool("trace", false, "narrate the first seed, and run no other")
	// Each of the next few reaches faults or commands that plain seeds seldom do. They are off because a run is of one kind;
	// turn each on after a change to what it names, as the "make sim-" targets do. Their gain was not measured; journal/29
	// says how we know what the simulator catches.
	hostile := flag.Bool("hostile", false, "run the seeds with hostile clients, thin links, changing bounds and failing syncs")
	losses := flag.Bool("losses", false, "run the seeds with a full store, power cuts, and disks that are lost for good")
	scripts := flag.Bool("scripts", false, "run the seeds whose clients send scripts and use hashes")
	watches := flag.Bool("watches", false, "run the seeds with scripts, and clients who take turns under a WATCH")
	claims := flag.Bool("claims", false, "run the seeds in which a tenant at its limit makes and removes keys, while commands are stranded")
	tenants := flag.Bool("tenants", false, "run the seeds in which tenants take their shares of a full store")
	followers := flag.Bool("followers", false, "run the seeds in which the cluster has followers")
	members := flag.Bool("members", false, "run the seeds in which the voters are changed, by operators and by spares")
	splits := flag.Bool("splits", false, "run the seeds in which the cluster is split")
	accounts := flag.Bool("accounts", false, "send commands on accounts, through storms, a full store, changes of voters and splits; with -hostile, a flood of calls")
	plans := flag.Bool("plans", false, "run the seeds in which admins change plans and forget ids during splits")
	strict := flag.Bool("strict", false, "run the plain seeds with every start strict, as by default")
	old := flag.Bool("old", false, "run plain seeds that all begin in an earlier format")
	recovery := flag.Bool("recovery", false, "run the seeds in which a cluster of format 7 or 8 is recovered and activated")
	// This shows that nothing breaks when hashes collide. It is off because seeds that fill a store cannot run so; turn it on
	// after a change to what is hashed. The entry journal/bugs/491 has what it found.
	collide := flag.Bool("collide", false, "leave hashes only four bits; seeds that fill a store cannot run so")
	flag.Parse()
	if *collide {
		keyed.Weaken()
	}
	debug.SetGCPercent(1000) // the live heap is mostly tiny
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) << 29) // so that a large one is not let grow tenfold
	}

	run := sim.Run
	if *hostile {
		if run = sim.RunHostile; *accounts {
			run = sim.RunHostileAccounts
		}
		debug.SetGCPercent(100) // and these hold full stores
	} else if *strict {
		run = sim.RunStrict
	} else if *old {
		run = sim.RunOld
	} else if *recovery {
		run = sim.RunRecovery
	} else if *followers {
		run = sim.RunFollowers
	} else if *members {
		run = sim.RunMembers
	} else if *splits {
		run = sim.RunSplits
	} else if *plans {
		run = sim.RunPlans
	} else if *accounts {
		run = sim.RunAccounts
	} else if *losses {
		run = sim.RunLosses
		debug.SetGCPercent(100)
	} else if *scripts {
		run = sim.RunScripts
	} else if *watches {
		run = sim.RunWatches
	} else if *claims {
		run = sim.RunClaims
	} else if *tenants {
		run = sim.RunTenants
		debug.SetGCPercent(100)
	}

	start := time.Now()
	var result sim.Result
	if *trace {
		result = run(*seed, os.Stdout)
	} else {
		result = sim.Campaign(run, *seed, *seeds, *failures)
	}
	for _, path := range slices.Sorted(maps.Keys(result.Reached)) {
		fmt.Printf("%12d  %s\n", result.Reached[path], path)
	}
	fmt.Printf("the hardest recording took %d steps of the %d at which the search gives up\n", result.SearchSteps, check.DefaultPatience)
	for _, err := range result.Failures {
		fmt.Println("FAIL", err)
	}
	fmt.Printf("%d seeds from %d, %d failed, in %v\n", result.Seeds, *seed, len(result.Failures), time.Since(start).Round(time.Second/10))
	if len(result.Failures) > 0 {
		os.Exit(1)
	}
}
