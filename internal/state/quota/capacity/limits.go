package capacity

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Limits sets Config.UnsettledBytes aside, and shares out the rest of each bound in thirty-seconds:
//
//	29  keys, holds and TH.ONCE ids
//	 1  what they can pass that by, in quarters: for opaque values that grow, for small
//	    ones that do, for renewals, and for commands in flight
//	 2  client sessions, so that a new client can use old keys in a full store
//
// Under a small bound the last two get more, to have room for the largest commands.
// An [Admission] enforces all of them. A key counts as the largest that its value
// could become, so that commands on existing keys never need room. An opaque
// value counts on top of that, so a commit that makes one larger does. Nothing new
// can take the room for that, and a few large values cannot take it from all the small ones.
type Limits struct {
	// From each of these on one more need is refused, beginning with new records.
	Records, LargeGrowth, SmallGrowth, Renewals price.Footprint
	InFlight                                    price.Footprint
	// Sessions leaves out the memory of their spare logs.
	Sessions       price.Footprint
	SpareLogsBytes int64
}

func (c Config) Bounds() price.Footprint {
	const unbounded = 1 << 50
	return price.Footprint{MemoryBytes: cmp.Or(c.MaxMemoryBytes, unbounded), SnapshotBytes: cmp.Or(c.MaxSnapshotBytes, unbounded)}
}

// Room is what the bounds leave for records and sessions. Replicas with different bounds can compare it.
func (c Config) Room() price.Footprint {
	return c.Bounds().Minus(price.Footprint{MemoryBytes: c.UnsettledBytes, SnapshotBytes: c.UnsettledBytes}).Minus(c.FixedFootprint())
}

func (c Config) Limits() Limits { return c.LimitsWithin(c.Room()) }

func (c Config) LimitsWithin(room price.Footprint) Limits {
	bound := room.Plus(c.FixedFootprint())
	// A part is raised to leastBytes, as far as that is no more than one in mostOneIn.
	part := func(oneIn, leastBytes, mostOneIn int64) price.Footprint {
		return bound.Over(oneIn).AtLeast(bound.Over(mostOneIn).AtMost(price.Footprint{MemoryBytes: leastBytes, SnapshotBytes: leastBytes}))
	}
	margin, inFlight, sessions := part(32, 2<<20, 8), part(128, 512<<10, 16), part(16, 1<<20, 8)
	records, step, spare := bound.Minus(margin).Minus(sessions), margin.Minus(inFlight).Over(3), sessions.MemoryBytes/8
	return Limits{
		Records: records, LargeGrowth: records.Plus(step), SmallGrowth: records.Plus(step.Times(2)),
		Renewals: records.Plus(step.Times(3)), InFlight: inFlight,
		Sessions: sessions.Minus(price.Footprint{MemoryBytes: spare}), SpareLogsBytes: spare,
	}
}

// MaxFootprint is the most that a machine holds between calls: the bounds, and what
// has ended and is not swept yet. A proposer counts its own garbage before it admits
// a command, but cannot count that of the others who will apply it.
func (c Config) MaxFootprint() price.Footprint {
	bounds := c.Bounds()
	return bounds.Plus(bounds.Over(ShortestLap))
}

// MostRecords is their part of MaxFootprint, less a little for the commands in hand.
func (c Config) MostRecords() price.Footprint {
	l := c.Limits()
	return l.Renewals.Plus(l.InFlight).Plus(l.Records.Over(ShortestLap))
}

func (c Config) FixedFootprint() price.Footprint {
	return price.Footprint{MemoryBytes: c.Table().FixedBytes(), SnapshotBytes: 0}
}

// Capacity is how many counters fit, with keys of the given length.
func (c Config) Capacity(keyBytes int) int64 {
	room, each := c.Limits().Records.Minus(c.FixedFootprint()), price.Named(price.KeyMemoryBytes, entry.KeyEntryBytes, keyBytes)
	return max(min(room.MemoryBytes/each.MemoryBytes, room.SnapshotBytes/each.SnapshotBytes), 0)
}
