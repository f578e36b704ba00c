package quota

import (
	"sync/atomic"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// keyspace is the records in memory: keys, holds, TH.ONCE ids and claims. It says what
// they hold at the agreed clock, and how much room they take. It runs no command.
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

func newKeyspace(config Config) keyspace {
	records := table.New(config.table())
	return keyspace{
		config: config, fixed: config.fixedFootprint(), limits: config.limits(), table: records, format: format.Supported.Newest,
		deadlines: deadlineTrees{nodePool: nodePool{table: records}}, census: census{config: config, table: records},
		expiries: expiries{byTick: map[int64]*[]table.Position{}}, outlook: newOutlook(config, records), planSum: new(atomic.Uint64),
		advances: newAdvances(),
	}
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
