package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Before format 10, a long transaction leaves tombstones for unknown holds only if its claim.Conditions say so.
// Version 0.3 logged it without that where they had no room. This version refuses it there, and otherwise always says so.

// A transaction with settles is long beyond any of these.
const manySettles, manyParts, manyBytes = 128, command.MaxOps / 3, command.MaxCommandBytes / 4

// leavesNamesOpen reports whether a command's settles of unknown holds leave no tombstones, unless its conditions have ClosesNames.
func (r rules) leavesNamesOpen(p command.Parts) bool {
	if p[0].Kind != command.KindMulti || !r.longTransactionsLeaveNamesOpen {
		return false
	}
	var settles int64
	for i := range p {
		settles += oneIf(p[i].Kind == command.KindSettle)
	}
	return settles > manySettles || settles > 0 && (len(p) > manyParts || len(p[0].Bytes) > manyBytes)
}

// withClosedNames sets ClosesNames in the conditions of a command for the log, which may have none yet.
func withClosedNames(c command.Command) command.Command {
	var conditions claim.Conditions
	if c.Kind() == command.KindConditional {
		conditions, c = claim.Unwrap(c)
	}
	conditions.ClosesNames = true
	return conditions.Wrap(nil, c)
}
