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

// Admit reports whether a proposer may take the command: false if it would
// need new room, and there is none.
func (m *Machine) Admit(c Command) bool {
	if c.Kind() == KindNumbered && !m.admitNumber(c) {
		return false
	}
	return m.Fullness() < 1 || !m.needsRoom(c)
}

// Greedy reports whether Admit refuses the command because its session holds
// too many unacknowledged replies. That is overload, and passes by itself.
func (m *Machine) Greedy(c Command) bool {
	n, _, numbered := c.Numbering()
	return numbered && m.sessions.byID[n.Session] != nil && !m.admitNumber(c)
}

// admitNumber turns away new sessions and greedy ones first, and then all. But
// acknowledgements ride on commands, so one that acknowledges everything before
// it must get through, if it stores no more than it frees or than one ordinary reply.
func (m *Machine) admitNumber(c Command) bool {
	fullness := m.config.share(m.sessions.footprint()) * sessionsShare
	if fullness < 0.75 { // the rest of their memory is for spare logs
		return true
	}
	n, inner, _ := c.Numbering()
	s := m.sessions.byID[n.Session]
	if s == nil {
		return false
	}
	greedy := m.config.share(Footprint{s.liveBytes, s.liveBytes})*sessionsShare > 1.0/16
	if fullness < 1 && !greedy {
		return true
	}
	return n.Acked+1 == n.Number && (inner.Kind().IsOp() || int64(maxReplyBytes(inner)) <= s.liveBytes)
}

func (m *Machine) needsRoom(c Command) bool {
	var key table.Key
	for r := c.body(); !r.done(); {
		switch kind := r.kind(); {
		case kind == KindOnce:
			id, _ := r.once()
			m.table.Hash(&key, spaceOnce, id)
			if decodeRemembered(m.table.Get(&key)).deadline <= max(m.clock, m.stamp) {
				return true
			}
			r.onceBody() // a repeat runs nothing
		case kind.IsGroup():
			r.group()
		default:
			var op Op
			if m.nextOp(&r, &op, &key); op.mayCreate() && !m.hasRecords(&op, &key) {
				return true
			}
		}
	}
	return false
}

// hasRecords looks for the key even if it finds the hold, whose record may outlive its key's.
func (m *Machine) hasRecords(op *Op, key *table.Key) bool {
	if op.Kind == KindReserve {
		if hold := m.holdKey(op.Key, op.Hold); m.table.Get(&hold) == nil {
			return false
		}
	}
	return m.table.Get(key) != nil
}

// mayCreate reports whether the op can make a record where there was none.
func (op *Op) mayCreate() bool {
	switch op.Kind {
	case KindAdd, KindIncrBy, KindSetNX, KindReserve:
		return true
	case KindSet:
		return !op.Flags.any(FlagXX)
	case KindTake, KindWindow, KindThrottle:
		return op.spent() > 0
	case KindDebit:
		return op.N > 0 && op.Flags != 0
	}
	return false
}

// MaxGrowthBytes bounds what a command can add to either part of the Footprint.
func MaxGrowthBytes(c Command) int {
	r := c.body()
	if r.mode() == ModeRead {
		return 0
	}
	growth := len(c) + keyMemoryBytes
	if kind := r.kind(); !kind.IsOp() || kind == KindReserve {
		growth = compoundGrowthBytes(c)
	}
	if c.Kind() == KindNumbered {
		growth += sessionMemoryBytes + pageBytes + pageLogBytes + 2*maxReplyBytes(r.rest())
	}
	return growth
}

func compoundGrowthBytes(c Command) int {
	growth, ids := 2*len(c), 0 // a hold repeats its key's name
	for r := c.body(); !r.done(); {
		switch kind := r.kind(); {
		case kind == KindOnce:
			r.once()
			ids++
		case kind.IsGroup():
			r.group()
		default:
			var op Op
			if r.op(&op); op.mayCreate() {
				growth += keyMemoryBytes
			}
			if op.Kind == KindReserve {
				growth += holdMemoryBytes + int(nodeBytes)
			}
		}
	}
	if ids > 0 {
		growth += ids*onceMemoryBytes + maxReplyBytes(c)
	}
	return growth
}

func maxReplyBytes(c Command) int {
	r := c.body()
	if r.kind().IsOp() {
		return opReplyBytes
	}
	bytes := 0
	for !r.done() {
		var op Op
		switch kind := r.kind(); {
		case kind == KindOnce:
			r.once()
		case kind.IsGroup():
			r.group()
			bytes += groupReplyBytes
		default:
			r.op(&op)
			bytes += opReplyBytes
		}
	}
	return bytes
}
