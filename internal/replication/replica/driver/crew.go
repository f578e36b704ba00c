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

// lanes takes no room from the keys, unless they are forced. It is zero for the executor alone, to which lanes are only a cost.
func (c Config) lanes(machine capacity.Config) int {
	lanes := min(lanesForEachThread*c.ApplyThreads, machine.LanesThatFit())
	if c.ForceLanes {
		lanes = max(lanes, c.ApplyThreads+1)
	}
	if min(lanes, c.ApplyThreads) < 2 {
		return 0
	}
	return lanes
}

// crew runs the lanes of a Server's machines, of which only one at a time applies commands.
type crew struct {
	*thread.Crew
	threads, least int
}

func startCrew(c Config, lanes int) crew {
	threads, least := max(min(c.ApplyThreads, lanes), 1), leastDivided
	if c.ForceLanes {
		least = 1
	}
	return crew{thread.StartCrew(threads), threads, least}
}

// Pays implements capacity.Crew.
func (c crew) Pays(commands int) bool { return commands >= c.least }
