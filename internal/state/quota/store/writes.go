package store

import (
	"hash/crc32"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/changes"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// WriteSum adds up every value that a machine has written to a key, as of the end of an era.
// Writes to one key come in one order everywhere, so between two barriers every machine's sum grows by the
// same amount. Blind adds are left out, since the values that they pass through depend on their order.
//
// It is only a hint that a checkpoint is worth taking. A client that steers it gains nothing.
type WriteSum struct{ Era, Sum uint64 }

type writeSums struct {
	// Ordered means that the running command is a write.
	Ordered   bool
	Sum       uint64
	AtBarrier WriteSum
}

// sumWrite leaves out a key's times, and whether it has holds. Those also
// depend on what has been swept, which each replica does when it likes.
func (s *Store) sumWrite(key *table.Key, v *record.Value) {
	sum := s.BalanceWithHolds(v).Lo + uint64(v.Amount)
	if len(v.Data) > 0 {
		sum += uint64(crc32.Checksum(v.Data, changes.Castagnoli))
	}
	hash := uint64(key.Position())
	if s.Format < format.Eight {
		hash = formerWriteHash(key)
	}
	s.Writes.Sum += (hash<<1 | 1) * sum // which is odd, so that a difference in the value always makes one in the sum
}

// formerWriteHash is what stands for a key in the WriteSum of format 7.
func formerWriteHash(key *table.Key) uint64 {
	return uint64(crc32.Checksum(key.Name, changes.Castagnoli))
}
