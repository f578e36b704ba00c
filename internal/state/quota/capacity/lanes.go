package capacity

// MostLanes bounds Config.Lanes.
const MostLanes = 32

// LaneBytes is what a lane takes beside its table: a sweep map, a copy of the tiers, and working space.
func (c Config) LaneBytes() int64 { return int64(c.Chunks)*64 + 768<<10 }

// LanesThatFit take no room from the records, since the table's fixed memory has enough to spare for them.
func (c Config) LanesThatFit() int { return min(c.Table().BranchesThatFit(c.LaneBytes()), MostLanes) }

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
