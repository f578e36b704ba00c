package capacity

import "github.com/tallyhouse/tallyhouse/internal/state/account"

const (
	// MostLanes bounds Config.Lanes.
	MostLanes = 32
	// Lanes may take one part in lanesShare of MaxMemoryBytes, beside it.
	lanesShare = 22

	mostAccountEntryBytes = account.MaxNameBytes + max(account.MaxCustomerValueBytes, account.MaxStatementsBytes, account.MaxRefusalsBytes)
)

// LanesBytes is the most that so many lanes take apart from their records, whatever the sizes of those. It is no part
// of any Footprint, so lanes leave the records all their room.
func (c Config) LanesBytes(lanes int) int64 {
	beside := int64(c.Chunks)*64 + 768<<10 // a sweep map, a copy of the tiers, and working space
	return int64(lanes) * (c.Table().BranchBytes(lanes, mostAccountEntryBytes) + beside)
}

// MostLanesBytes is what the LanesBytes of a replica may be.
func (c Config) MostLanesBytes() int64 { return c.MaxMemoryBytes / lanesShare }

// LanesThatFit is how many stay within MostLanesBytes, as any fewer do.
func (c Config) LanesThatFit() int {
	lanes := 0
	for lanes < MostLanes && c.LanesBytes(lanes+1) <= c.MostLanesBytes() {
		lanes++
	}
	return lanes
}

// Crew lends a machine its threads. Only whoever applies commands calls it, and no result depends on what it does.
type Crew interface {
	// Pays reports whether about so many commands on accounts are worth a Run. If not, they run one by one.
	Pays(commands int) bool
	// Run calls work once for each lane whose load is not zero, and returns when all those calls have. They may come
	// in any order, on any threads, and overlap. A load is about the lane's number of commands. work never panics.
	Run(loads []int, work func(lane int))
}

// SerialCrew is a Crew of the caller alone, for the simulator and for tests.
type SerialCrew struct {
	// Least is the fewest commands that pay.
	Least int
}

// Pays implements Crew.
func (c SerialCrew) Pays(commands int) bool { return commands >= c.Least }

// Run implements Crew.
func (SerialCrew) Run(loads []int, work func(lane int)) {
	for lane, load := range loads {
		if load != 0 {
			work(lane)
		}
	}
}
