package quota

import (
	"cmp"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// limits sets Config.UnsettledBytes aside, and shares out the rest of each bound in thirty-seconds:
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
type limits struct {
	// From each of these on one more need is refused, beginning with new records.
	records, largeGrowth, smallGrowth, renewals Footprint
	inFlight                                    Footprint
	// sessions leaves out the memory of their spare logs.
	sessions       Footprint
	spareLogsBytes int64
}

func (c Config) bounds() Footprint {
	const unbounded = 1 << 50
	return Footprint{cmp.Or(c.MaxMemoryBytes, unbounded), cmp.Or(c.MaxSnapshotBytes, unbounded)}
}

// Room is what the bounds leave for records and sessions. Replicas with different bounds can compare it.
func (c Config) Room() Footprint {
	return c.bounds().minus(Footprint{c.UnsettledBytes, c.UnsettledBytes}).minus(c.fixedFootprint())
}

func (c Config) limits() limits { return c.limitsWithin(c.Room()) }

func (c Config) limitsWithin(room Footprint) limits {
	bound := room.plus(c.fixedFootprint())
	// A part is raised to leastBytes, as far as that is no more than one in mostOneIn.
	part := func(oneIn, leastBytes, mostOneIn int64) Footprint {
		return bound.over(oneIn).atLeast(bound.over(mostOneIn).AtMost(Footprint{leastBytes, leastBytes}))
	}
	margin, inFlight, sessions := part(32, 2<<20, 8), part(128, 512<<10, 16), part(16, 1<<20, 8)
	records, step, spare := bound.minus(margin).minus(sessions), margin.minus(inFlight).over(3), sessions.MemoryBytes/8
	return limits{
		records: records, largeGrowth: records.plus(step), smallGrowth: records.plus(step.times(2)),
		renewals: records.plus(step.times(3)), inFlight: inFlight,
		sessions: sessions.minus(Footprint{MemoryBytes: spare}), spareLogsBytes: spare,
	}
}

const sessionMemoryBytes = 224 + filterBytesPerSession

// Footprint is an upper bound on what some state takes.
type Footprint struct{ MemoryBytes, SnapshotBytes int64 }

func (f Footprint) plus(g Footprint) Footprint {
	return Footprint{f.MemoryBytes + g.MemoryBytes, f.SnapshotBytes + g.SnapshotBytes}
}

func (f Footprint) minus(g Footprint) Footprint { return f.plus(g.times(-1)) }

func (f Footprint) times(n int64) Footprint { return Footprint{f.MemoryBytes * n, f.SnapshotBytes * n} }

func (f Footprint) over(n int64) Footprint { return Footprint{f.MemoryBytes / n, f.SnapshotBytes / n} }

func (f Footprint) atLeast(g Footprint) Footprint {
	return Footprint{max(f.MemoryBytes, g.MemoryBytes), max(f.SnapshotBytes, g.SnapshotBytes)}
}

// AtMost takes the smaller of each kind.
func (f Footprint) AtMost(g Footprint) Footprint {
	return Footprint{min(f.MemoryBytes, g.MemoryBytes), min(f.SnapshotBytes, g.SnapshotBytes)}
}

func (f Footprint) within(limit Footprint) bool {
	return f.MemoryBytes <= limit.MemoryBytes && f.SnapshotBytes <= limit.SnapshotBytes
}

func (f Footprint) below(limit Footprint) bool { return f.plus(Footprint{1, 1}).within(limit) }

// partOf is the larger part that f takes of either limit.
func (f Footprint) partOf(limit Footprint) float64 {
	return max(float64(f.MemoryBytes)/float64(limit.MemoryBytes), float64(f.SnapshotBytes)/float64(limit.SnapshotBytes))
}

// Footprint bounds the machine's memory, apart from its Changes, and the size of its chunks together.
func (m *Machine) Footprint() Footprint { return m.recordsFootprint().plus(m.sessions.Footprint) }

// FootprintWithFullSessions is what the Footprint can become while no new record is taken.
func (m *Machine) FootprintWithFullSessions() Footprint {
	return m.recordsFootprint().plus(m.sessions.Footprint.atLeast(m.limits.sessions))
}

// MaxFootprint is the most that a machine holds between calls: the bounds, and what
// has ended and is not swept yet. A proposer counts its own garbage before it admits
// a command, but cannot count that of the others who will apply it.
func (c Config) MaxFootprint() Footprint {
	bounds := c.bounds()
	return bounds.plus(bounds.over(shortestLap))
}

// mostRecords is their part of MaxFootprint, less a little for the commands in hand.
func (c Config) mostRecords() Footprint {
	l := c.limits()
	return l.renewals.plus(l.inFlight).plus(l.records.over(shortestLap))
}

func (c Config) fixedFootprint() Footprint {
	return Footprint{c.table().FixedBytes(), 0}
}

func (ks *keyspace) recordsFootprint() Footprint {
	keys, holds, ids := ks.table.Usage(spaceKeys), ks.table.Usage(spaceHolds), ks.table.Usage(spaceOnce)
	contents := keys.NameBytes + holds.NameBytes + ids.NameBytes + ids.ValueBytes - ids.Records*rememberedBytes
	sparseIndex := ks.table.IndexBytes() - (keys.Records+holds.Records+ids.Records)*table.IndexBytesPerRecord
	f := ks.fixed.plus(ks.opaque).plus(turnoverFootprint.times(ks.turnovers)).plus(slidingFootprint.times(ks.slidings)).plus(ks.claims.Footprint).plus(ks.grownFeed())
	f = f.plus(budgetDrawFootprint.times(ks.budgetDraws)).plus(sinceFootprint.times(ks.datedBuckets))
	f.MemoryBytes += contents + keys.Records*keyMemoryBytes + holds.Records*holdMemoryBytes + ids.Records*onceMemoryBytes +
		max(sparseIndex, 0) + ks.unpaidNodeBytes() + ks.openHolds.bytes()
	f.MemoryBytes += ks.openHolds.sparseBytes() + ks.jointHolds.sparseBytes()
	f.SnapshotBytes += contents + keys.Records*keyEntryBytes + holds.Records*holdEntryBytes + ids.Records*onceEntryBytes
	return f
}

// Fullness is next to zero when the machine is empty, and one when new keys are refused.
func (ks *keyspace) Fullness() float64 { return ks.recordsFootprint().partOf(ks.limits.records) }

// Capacity is how many counters fit, with keys of the given length.
func (c Config) Capacity(keyBytes int) int64 {
	room, each := c.limits().records.minus(c.fixedFootprint()), named(keyMemoryBytes, keyEntryBytes, keyBytes)
	return max(min(room.MemoryBytes/each.MemoryBytes, room.SnapshotBytes/each.SnapshotBytes), 0)
}
