package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// What a record counts for in memory, beyond its name and its contents.
//
// These prices are part of the format. A logged command can rely on a record having paid so much
// (claim.Conditions), so a price that fell by one byte would undo an acknowledged command in a replay.
// They are therefore literals: a record may get smaller than its price, and never larger.
const (
	KeyMemoryBytes        = 62
	HoldMemoryBytes       = 159
	DeadlineMemoryBytes   = 96 // of a hold, on top of that
	OnceMemoryBytes       = 107
	slidingMemoryBytes    = 212 // on top of its key
	BudgetDrawMemoryBytes = 140
)

// Each price covers what is really taken, or this does not compile.
const (
	_ = uint(KeyMemoryBytes - (table.SmallRecordOverheadBytes + record.MaxValueBytes + table.IndexBytesPerRecord))
	_ = uint(HoldMemoryBytes - (table.LargeRecordOverheadBytes + record.HoldBytes + record.HoldSetBytes + table.IndexBytesPerRecord + entry.FilterBytesPerHoldSet))
	_ = uint(OnceMemoryBytes - (table.LargeRecordOverheadBytes + record.RememberedBytes + table.IndexBytesPerRecord))
	_ = uint(slidingMemoryBytes - (record.SlidingDataBytes + table.LargeRecordOverheadBytes - table.SmallRecordOverheadBytes))
	_ = uint(record.PartReplyBytes - (2 + 4*11))
)

// largeRecordPrice is for a record with an opaque value, whose name and value have so many bytes.
// It is rounded up to a class of sizes, and then to its part of a page.
func largeRecordPrice(entryBytes int) int {
	const header, longValue, pageBytes, usableBytes = 8, 4096, 64 << 10, 64<<10 - 8
	roundUp := func(n, step int) int { return (n + step - 1) / step * step }
	bytes := header + entryBytes
	if entryBytes > longValue {
		bytes += 4
	}
	perPage := 1
	switch {
	case bytes <= 576:
		perPage = usableBytes / roundUp(bytes, 4)
	case bytes <= 4032:
		perPage = usableBytes / roundUp(bytes, 64)
	default:
		for _, n := range [...]int{2, 3, 4, 6, 8, 12} {
			if bytes <= usableBytes/n&^3 {
				perPage = n
			}
		}
	}
	return (pageBytes + perPage - 1) / perPage
}
