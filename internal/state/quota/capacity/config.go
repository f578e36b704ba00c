package capacity

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func (c Config) ClaimsChunk(proposer int) int { return proposer % c.Chunks }

// A saved state is a set of entries, each a name and a value, with their
// lengths before them. A name begins with its space. A later entry replaces an
// earlier one of the same name, and one with no value removes it.
//
// No entry changes merely because time passes or a replica sweeps; it can only
// end. So a state can be brought up to date from files alone (see [Filter]).
//
// Entries are spread over chunks by a secret hash, so that no chunk grows with
// what one client does. Keys, ids and sessions fill the first half of the
// chunks. Holds, pages and outcomes, which count only while their key or session
// says so, fill the second half, and so are always read after their owners.
// A tombstone has the name of its hold, and so its chunk, but has no owner.

// SavedChunks is how many chunks a saved state has.
func (c Config) SavedChunks() int { return 2 * c.Chunks }

func (c Config) EventsChunk(name []byte) int { return int(events.Spread(name) % uint32(c.Chunks)) }

// The feed begins with Config.FeedBytes, since its size must be the same on every replica and their bounds need not be.
// Once it is half full, the coordinator proposes one part in FeedPart of the room that all have. That counts among the records.
const FeedPart, MostFeedBytes = 128, 64 << 20

// The longest lives unless an operator says otherwise. They outlast any retry and
// any job, and let a store that was filled with ids or holds come free by itself.
const (
	DefaultMaxIDLife   = 7 * 24 * time.Hour
	DefaultMaxHoldLife = 7 * 24 * time.Hour
)

// Config shapes a Machine.
type Config struct {
	// Chunks is a power of two up to 2^15, the same on every replica. A saved
	// state has twice as many: see SavedChunks.
	Chunks int
	// The bounds that an Admission defends. Zero means none.
	MaxMemoryBytes, MaxSnapshotBytes int64
	// UnsettledBytes of each bound is kept for commands that one proposer has admitted
	// and another has yet to apply, however long that takes. The proposers must keep
	// the GrowthBytes of their unsettled commands within it, taken together.
	UnsettledBytes int64
	// SessionHorizon is how long an idle client session lasts. It must be the
	// same on every replica. Zero means DefaultSessionHorizon.
	SessionHorizon time.Duration
	// MaxIDLife and MaxHoldLife are the longest ttl that an Admission takes. Zero means any.
	MaxIDLife, MaxHoldLife time.Duration
	// FeedBytes is the least size of the feed of events, which is not within those bounds. It must be
	// the same on every replica. With zero, no events are recorded.
	FeedBytes int64
	// OffHeap keeps the keys in mapped memory. Use it for all but tiny machines.
	OffHeap bool
	// Usage, if set, counts the verdicts of the commands whose replies are asked for.
	Usage *usage.Meter
	// Lanes is how many parts the accounts are divided into, by their customers, up to MostLanes. With zero they lie among
	// the keys. No reply, saved state or bound depends on it.
	Lanes int
	// Crew, if set, runs the lanes side by side.
	Crew Crew
}

func (c Config) Table() table.Config {
	const spare = 24 // of the 62 bytes by which a price rounds an id or a hold up, unless it is long
	return table.Config{
		Chunks: c.Chunks, OffHeap: c.OffHeap, ExpectedBytes: c.MaxMemoryBytes,
		SpareBytes: [table.Spaces]int64{record.SpaceHolds: spare, record.SpaceOnce: spare, record.SpaceAccounts: price.AccountSpareBytes},
	}
}

// An opaque value is a string, hash, list, set or sorted set, as bytes that only a runner
// understands. Only a commit writes one.
//
// Every bound counts on a short command having a short reply, and saving little. So
// an ordinary command may replace or delete an opaque value, or describe it. One that
// would have to copy it does nothing, and answers that it needs a runner.

// MaxValueBytes is less in a machine on the heap, whose table has small pages.
func (c Config) MaxValueBytes() int {
	if c.OffHeap {
		return command.MaxValueBytes
	}
	return 3 << 10
}

// SmallValueBytes is 4 KiB in a replica, which holds a limiter's log of a hundred requests.
func (c Config) SmallValueBytes() int { return c.MaxValueBytes() / 12 }

// ShortestLap is the part of its limit by which a full store grows in one lap, as
// one in so many. It is both the most that garbage can add to the bounds, and the
// most records that a new one pays for visiting.
const ShortestLap = 64
