package driver

import (
	"github.com/tallyhouse/tallyhouse/internal/process/thread"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// journal/10101 has the figures behind these numbers.
const (
	// lanesForEachThread lets a thread that is done take work from one that is not.
	lanesForEachThread = 3
	// MostApplyThreads bounds Config.ApplyThreads.
	MostApplyThreads = capacity.MostLanes / lanesForEachThread
	// leastDivided commands on accounts pay for waking the helpers. Smaller jobs come only while the executor keeps up.
	leastDivided = 96
)

// DefaultApplyThreads is for a process that may run so many threads at once, on as many cores.
func DefaultApplyThreads(threads int) int {
	const most = 3
	spareCores := max(threads-LeastThreads, 0)
	return min(1+spareCores/2, most)
}

// Division says how commands on accounts are divided among threads.
type Division struct {
	Lanes int
	// LeastCommands is the smallest job that is.
	LeastCommands int
}

// divideWhatPays has fewer lanes, or none, in a small memory.
func divideWhatPays(threads int, machine capacity.Config) Division {
	return Division{Lanes: min(lanesForEachThread*threads, machine.LanesThatFit()), LeastCommands: leastDivided}
}

// crew runs the lanes of a Server's machines, of which only one at a time applies commands.
type crew struct {
	*thread.Crew
	Division
	threads int
}

func startCrew(c Config, machine capacity.Config) crew {
	division := c.System.Divide(c.ApplyThreads, machine)
	threads := max(min(c.ApplyThreads, division.Lanes), 1)
	if threads == 1 { // to which lanes are only a cost
		division.Lanes = 0
	}
	return crew{thread.StartCrew(threads), division, threads}
}

// Pays implements capacity.Crew.
func (c crew) Pays(commands int) bool { return commands >= c.LeastCommands }
