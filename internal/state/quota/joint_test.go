package quota

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// jointOf makes a TH.HOLD or a TH.CLOSE of debits, takes and windows.
func jointOf(kind command.Kind, name string, lifeMs int64, checks ...command.Command) command.Command {
	j := command.Joint{Kind: kind, Name: []byte(name), LifeMs: lifeMs}
	c := j.AppendHead(nil, len(checks))
	for _, check := range checks {
		op, _ := check.Op()
		c = j.AppendCheck(c, op)
	}
	return c
}
