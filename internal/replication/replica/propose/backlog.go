package propose

// Backlog says where the commands of a Path are at one moment.
type Backlog struct {
	// Queued commands have not been looked at. Waiting ones wait for a claim or a probe. Unapplied ones are in the Batches that are in flight.
	Queued, Waiting, Unapplied, Batches int
	// CostInFlight counts against the credit.
	CostInFlight int
	// SetAsideBytes is the memory of all that have left the queue and are not proposed, and YieldingBytes the part that yields to scripts.
	SetAsideBytes, YieldingBytes int
	// The later commands of so many sources must stay behind one that is looked up, or behind one that waits.
	BehindLookups, BehindWaiting int
	// LaneLimitBytes is the most that the unsettled batches may add to a peer's keys, or zero for any.
	LaneLimitBytes int
}

// Backlog is for finding out why commands wait. It is too slow for every turn.
func (p *Path) Backlog() Backlog {
	in := p.intake
	b := Backlog{
		Queued: in.queue.Len(), Waiting: len(in.waiting.commands), Batches: len(p.flights.byPosition), CostInFlight: in.queue.InFlight(),
		SetAsideBytes: p.lookups.bytes, YieldingBytes: in.yielding.bytes,
		BehindLookups: len(p.lookups.ahead), BehindWaiting: len(in.waiting.leading), LaneLimitBytes: in.unsettled.mostBytes,
	}
	for _, f := range p.flights.byPosition {
		b.Unapplied += f.unapplied
	}
	return b
}
