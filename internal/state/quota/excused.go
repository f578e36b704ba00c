package quota

// A machine's Footprint has two parts that the proposers may not have weighed against these bounds.
// They count when something new is admitted, but are no reason to refuse a state that exists.

// LapseListFootprint is what open holds take so that their lapses can be reported. Version 0.1 filled stores without counting that.
func (m *Machine) LapseListFootprint() Footprint { return Footprint{MemoryBytes: m.openHolds.bytes()} }

// FeedFootprint is the room that the feed of events has been granted. It is cut once the coordinator hears of a voter with smaller bounds.
func (m *Machine) FeedFootprint() Footprint { return m.grownFeed() }

// Without takes parts off.
func (f Footprint) Without(parts ...Footprint) Footprint {
	for _, part := range parts {
		f = f.minus(part)
	}
	return f
}
