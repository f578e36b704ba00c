package quota

import (
	"math"

	"github.com/tallyhouse/tallyhouse/internal/table"
)

// The machine never refuses for lack of room: a refusal that depends on other
// keys would not commute. The proposer asks Admit instead, and each bound is
// shared out in sixteenths:
//
//	14  keys, holds and TH.ONCE ids
//	 1  client sessions, so that a new client can use old keys in a full store
//	 1  commands that were admitted and are not yet applied
//
// A key counts as the largest that its value could become, so that commands on
// existing keys never need room.
const (
	recordsShare  = 14.0 / 16
	sessionsShare = 16 // one part in this many
)

// The most memory that a record takes beyond its name, and its reply if it has one.
const (
	keyMemoryBytes  = table.SmallRecordOverheadBytes + maxValueBytes + table.IndexBytesPerRecord
	holdMemoryBytes = table.LargeRecordOverheadBytes + holdBytes + holdSetBytes + table.IndexBytesPerRecord
	onceMemoryBytes = table.LargeRecordOverheadBytes + rememberedBytes + table.IndexBytesPerRecord

	sessionMemoryBytes = 192
)

// The longest replies.
const (
	opReplyBytes    = 3 + len(textWrongType) // also covers five integers, and a 128-bit number
	partReplyBytes  = 2 + 4*11               // of a check in TH.ALL, or a key in MGET
	groupReplyBytes = opReplyBytes           // beyond its parts
)

// Footprint is an upper bound on what some state takes.
type Footprint struct{ MemoryBytes, SnapshotBytes int64 }

// Footprint bounds the machine's memory, apart from KeptBytes, and the size of its chunks together.
func (m *Machine) Footprint() Footprint {
	records, sessions := m.recordsFootprint(), m.sessions.footprint()
	return Footprint{records.MemoryBytes + sessions.MemoryBytes, records.SnapshotBytes + sessions.SnapshotBytes}
}

func (c Config) fixedFootprint() Footprint {
	return Footprint{c.table().FixedBytes(), int64(c.Chunks) + clockEntryBytes}
}

func (m *Machine) recordsFootprint() Footprint {
	keys, holds, ids := m.table.Usage(spaceKeys), m.table.Usage(spaceHolds), m.table.Usage(spaceOnce)
	contents := keys.NameBytes + holds.NameBytes + ids.NameBytes + ids.ValueBytes - ids.Records*rememberedBytes
	sparseIndex := m.table.IndexBytes() - (keys.Records+holds.Records+ids.Records)*table.IndexBytesPerRecord
	f := m.fixed
	f.MemoryBytes += contents + keys.Records*keyMemoryBytes + holds.Records*holdMemoryBytes + ids.Records*onceMemoryBytes +
		max(sparseIndex, 0) + m.deadlines.bytes()
	f.SnapshotBytes += contents + keys.Records*keyEntryBytes + holds.Records*holdEntryBytes + ids.Records*onceEntryBytes
	return f
}

// footprint counts one ordinary reply more for each session: see admitNumber.
func (all *sessions) footprint() Footprint {
	n := int64(len(all.byID))
	return Footprint{
		MemoryBytes:   n*sessionMemoryBytes + all.pagesBytes,
		SnapshotBytes: n*int64(sessionEntryBytes+outcomeEntryBytes+opReplyBytes) + all.liveBytes,
	}
}

// share is the larger part that f takes of either bound.
func (c *Config) share(f Footprint) (share float64) {
	if c.MaxMemoryBytes > 0 {
		share = float64(f.MemoryBytes) / float64(c.MaxMemoryBytes)
	}
	if c.MaxSnapshotBytes > 0 {
		share = max(share, float64(f.SnapshotBytes)/float64(c.MaxSnapshotBytes))
	}
	return share
}

// Fullness is zero when the machine is empty, and one when Admit refuses new keys.
func (m *Machine) Fullness() float64 { return m.config.share(m.recordsFootprint()) / recordsShare }

// Capacity is how many counters fit, with keys of the given length.
func (c Config) Capacity(keyBytes int) int64 {
	fit := func(bound, fixed int64, each int) int64 {
		if bound <= 0 {
			return math.MaxInt64
		}
		return max(int64(float64(bound)*recordsShare)-fixed, 0) / int64(keyBytes+each)
	}
	fixed := c.fixedFootprint()
	return min(
		fit(c.MaxMemoryBytes, fixed.MemoryBytes, keyMemoryBytes),
		fit(c.MaxSnapshotBytes, fixed.SnapshotBytes, keyEntryBytes))
}
