package quota

import (
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// keyspace is the records in memory: keys, holds, TH.ONCE ids and claims. It says what they hold
// at the agreed clock and how much room they take, and lists their changes. It runs no command.
type keyspace struct {
	config   Config
	fixed    Footprint // the config's
	limits   limits
	hashKeys hashKeys
	table    *table.Table
	clock    command.Time // the agreed clock: the highest stamp of any barrier
	format   format.Number
	rules    rules // the format's
	claims   claimBoard
	feed     *events.Feed // nil without Config.FeedBytes
	place    place

	// changes lists what commands have changed, for a checkpoint.
	changes changeLog
	writes  writeSums

	// Derived, and different from replica to replica.
	deadlines             deadlineTrees
	advances              advances
	removedKeys           int64 // records of EntryNothing
	expiries              expiries
	dropped               []droppedPages // oldest first
	pagesPut              int            // since the sweeper last kept pace
	openHolds, jointHolds endings        // if there is a feed
	outlook               outlook
	planSum               *atomic.Uint64 // chunks are loaded side by side
	census

	// Scratch space.
	plan              plan
	partKey, partHold table.Key
	planKey           planKey
	holdName          []byte
	descents          descents
	encoded           []byte
}

// newKeyspace returns an empty one, in the newest format.
func newKeyspace(config Config) *keyspace {
	records := table.New(config.table())
	ks := &keyspace{
		config: config, fixed: config.fixedFootprint(), limits: config.limits(), table: records, format: format.Supported.Newest,
		deadlines: deadlineTrees{nodePool: nodePool{table: records}}, census: census{config: config, table: records},
		expiries: expiries{byTick: map[int64]*[]table.Position{}}, outlook: newOutlook(config, records), planSum: new(atomic.Uint64),
		advances: newAdvances(), changes: newChangeLog(config.OffHeap),
	}
	if config.FeedBytes > 0 {
		ks.feed = events.NewFeed(config.FeedBytes)
	}
	return ks
}

// discard deletes the record of a hold or an id.
func (ks *keyspace) discard(space table.Space, key *table.Key) {
	if space == spaceHolds {
		ks.unlistHold(key)
	} else {
		ks.replaceID(key, remembered{})
	}
	ks.table.Delete(key)
}

// setFormat says which format is in force from now on.
func (ks *keyspace) setFormat(f format.Number) {
	ks.format, ks.rules = f, rulesOf(f)
	if ks.feed != nil {
		ks.feed.InFormat8, ks.feed.AlertsShareRoom = ks.rules.hasEventsOfFormat8, ks.rules.alertsShareRoom
	}
}

// follow empties a draft's store, and puts it where another stands.
func (ks *keyspace) follow(from *keyspace) {
	ks.table.Clear()
	ks.changes.recycle(ks.changes.take(nil, 0))
	ks.deadlines = deadlineTrees{nodePool: nodePool{table: ks.table}}
	clear(ks.advances.roots)
	clear(ks.advances.counters)
	ks.setHashKeys(&from.hashKeys)
	ks.setFormat(from.format)
	ks.clock, ks.place.kept = from.clock, from.place.kept
}

// free gives its memory back.
func (ks *keyspace) free() { ks.table.Close() }
