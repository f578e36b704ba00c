package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// needsUpgrade reports that a command without a number must stay out of the log, since an earlier release could not read it.
func needsUpgrade(c command.Command, inForce format.Number) bool {
	return inForce < format.Eight && c.NeedsFormat8() || inForce < format.Nine && (c.CopiesPlan() || c.Lapses())
}
