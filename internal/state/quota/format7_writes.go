package quota

import (
	"hash/crc32"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// formerWriteHash is what stands for a key in the WriteSum of format 7.
func formerWriteHash(key *table.Key) uint64 { return uint64(crc32.Checksum(key.Name, castagnoli)) }
