package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// mayWrapInFormat7 is stricter than the machine: in a draft, TH.ONCE shows no string, however short.
func (d *Draft) mayWrapInFormat7(once command.Command) bool { return !d.copiesOpaque(once) }
