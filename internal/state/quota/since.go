package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// A close must give back only what its own hold took. So a limit on which a joint hold draws keeps a time, since, from
// which it has lost no grant sooner than its present rate or period implies. A limit that is deleted and made again has
// none, or a later one. It moves on when a bucket is slowed down, or a sliding window gets another period.

// sinceBytes fit in what any window counts for. A bucket counts them on top.
const sinceBytes = 8

var sinceFootprint = Footprint{sinceBytes, sinceBytes}

// hasGrantsOf reports whether a limit has had a grant of that time ever since.
func (v *value) hasGrantsOf(at command.Time) bool { return v.since != 0 && v.since <= at }

func (v *value) isDatedBucket() bool { return v.since != 0 && v.kind == EntryBucket }

// isDatedBucket is the same for an encoded value.
func isDatedBucket(b []byte) bool { return b[0]&(tagKindMask|tagSince) == byte(EntryBucket)|tagSince }

// mayDateBucket reports that a check of an open hold meets a bucket that was made since, and has not paid for that.
func (ks *finder) mayDateBucket(op *command.Op, key *table.Key) bool {
	b := ks.table.Get(key)
	return op.Kind == command.KindTake && !op.Flags.Any(command.FlagActual) && !ks.rules.holdsInBalance && b != nil && !isDatedBucket(b)
}

// countDatedBucket counts the room of a bucket's since that comes or goes.
func (cs *census) countDatedBucket(key *table.Key, sign int64) {
	cs.datedBuckets += sign
	cs.countForTenant(spaceKeys, key.Position(), key.Name, sinceFootprint.times(sign))
}
