package entry

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// SiftTombstones appends the tombstones among some entries to dst, and moves all else to the front of entries.
func SiftTombstones(dst, entries []byte) (tombstones, others []byte) {
	var e Entry
	for others = entries[:0]; len(entries) > 0; {
		name, value, rest := Cut(entries)
		whole := entries[:len(entries)-len(rest)]
		if name != nil && table.Space(name[0]) == record.SpaceHolds && e.Decode(name, value) && e.Kind == record.KindTombstone {
			dst = append(dst, whole...)
		} else {
			others = append(others, whole...)
		}
		entries = rest
	}
	return dst, others
}
