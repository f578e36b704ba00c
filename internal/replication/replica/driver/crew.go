package driver

import (
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

const (
	// lanesForEachThread lets a thread that is done take work from one that is not.
	lanesForEachThread = 2
	// MostApplyThreads bounds Config.ApplyThreads.
	MostApplyThreads = capacity.MostLanes / lanesForEachThread
	// LeastDivided is the usual Config.LeastDivided. Smaller jobs come only while the executor keeps up.
	LeastDivided = 64
)

// lanesFor is zero for the executor alone, to which lanes are only a cost.
func lanesFor(applyThreads int) int {
	if applyThreads < 2 {
		return 0
	}
	return lanesForEachThread * applyThreads
}

// crew runs the lanes of a Server's machines, of which only one at a time applies commands.
type crew struct {
	threads *thread.Crew
	least   int
	// commands is the sum of all loads.
	commands atomic.Uint64
}

func startCrew(c Config) *crew {
	return &crew{threads: thread.StartCrew(max(c.ApplyThreads, 1)), least: c.LeastDivided}
}

// Pays implements capacity.Crew.
func (c *crew) Pays(commands int) bool { return commands >= c.least }

// Run implements capacity.Crew.
func (c *crew) Run(loads []int, work func(lane int)) {
	c.threads.Run(loads, work)
	commands := 0
	for _, load := range loads {
		commands += load
	}
	c.commands.Add(uint64(commands))
}
