package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// Before format 10, a long transaction leaves tombstones for unknown holds only if its claim.Conditions say so.
// Version 0.3 logged it without that where they had no room. This version refuses it there, and otherwise always says so.

// A transaction with settles is long beyond any of these.
const ManySettles, manyParts, manyBytes = 128, command.MaxOps / 3, command.MaxCommandBytes / 4

// LeavesNamesOpen reports whether a command's settles of unknown holds leave no tombstones, unless its conditions have ClosesNames.
func (r rules) LeavesNamesOpen(p command.Parts) bool {
	if p[0].Kind != command.KindMulti || !r.longTransactionsLeaveNamesOpen {
		return false
	}
	var settles int64
	for i := range p {
		settles += record.OneIf(p[i].Kind == command.KindSettle)
	}
	return settles > ManySettles || settles > 0 && (len(p) > manyParts || len(p[0].Bytes) > manyBytes)
}
