package quota

import (
	"hash/crc32"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// WriteSum adds up every value that a machine has written to a key, as of the end of an era.
// Writes to one key come in one order everywhere, so between two barriers every machine's sum grows by the
// same amount. Blind adds are left out, since the values that they pass through depend on their order.
//
// It is only a hint that a checkpoint is worth taking. A client that steers it gains nothing.
type WriteSum struct{ Era, Sum uint64 }

type writeSums struct {
	// ordered means that the running command is a write.
	ordered   bool
	sum       uint64
	atBarrier WriteSum
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// sumWrite leaves out a key's times, and whether it has holds. Those also
// depend on what has been swept, which each replica does when it likes.
func (rec *keyspace) sumWrite(key *table.Key, v *value) {
	if v.kind == EntryNothing {
		return
	}
	sum := rec.balanceWithHolds(v).lo + uint64(v.amount)
	if len(v.data) > 0 {
		sum += uint64(crc32.Checksum(v.data, castagnoli))
	}
	rec.addToWriteSum(key, sum)
}

// addToWriteSum multiplies by an odd number, so that a difference in the value always makes one in the sum.
func (rec *keyspace) addToWriteSum(key *table.Key, value uint64) {
	if !rec.writes.ordered {
		return
	}
	hash := uint64(key.Position())
	if rec.format < format.Eight {
		hash = formerWriteHash(key)
	}
	rec.writes.sum += (hash<<1 | 1) * value
}
