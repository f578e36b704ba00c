package quota

import "github.com/tallyhouse/tallyhouse/internal/state/table"

// What a record counts for in memory, beyond its name and its contents.
//
// These prices are part of the format. A logged command can rely on a record having paid so much
// (claim.Conditions), so a price that fell by one byte would undo an acknowledged command in a replay.
// They are therefore literals: a record may get smaller than its price, and never larger.
const (
	keyMemoryBytes        = 62
	holdMemoryBytes       = 159
	deadlineMemoryBytes   = 96 // of a hold, on top of that
	onceMemoryBytes       = 107
	slidingMemoryBytes    = 212 // on top of its key
	budgetDrawMemoryBytes = 140
)

// The longest replies. They set the prices of ids, and so are a part of the format too.
const (
	opReplyBytes    = 58           // also covers five integers, and a 128-bit number
	partReplyBytes  = 46           // of a check in TH.ALL, or a key in MGET
	groupReplyBytes = opReplyBytes // beyond its parts
)

// Each price covers what is really taken, or this does not compile.
const (
	_ = uint(keyMemoryBytes - (table.SmallRecordOverheadBytes + maxValueBytes + table.IndexBytesPerRecord))
	_ = uint(holdMemoryBytes - (table.LargeRecordOverheadBytes + holdBytes + holdSetBytes + table.IndexBytesPerRecord + filterBytesPerHoldSet))
	_ = uint(onceMemoryBytes - (table.LargeRecordOverheadBytes + rememberedBytes + table.IndexBytesPerRecord))
	_ = uint(slidingMemoryBytes - (slidingDataBytes + table.LargeRecordOverheadBytes - table.SmallRecordOverheadBytes))
	_ = uint(partReplyBytes - (2 + 4*11))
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
