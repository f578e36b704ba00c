package native

import (
	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// guardPlans comes once for each command that has been vetted, just before it is submitted.
func (c *serverConn) guardPlans(cmd command.Command) {
	switch body := cmd.Body(); body.Kind() {
	case command.KindPlan:
		if op, _ := cmd.Op(); op.Flags.Any(command.FlagPlan) {
			c.Audit.Admin(c.caller(), "th.plan", "SET "+string(op.Key))
		} else if !op.Flags.Any(command.FlagGet) {
			c.Audit.Admin(c.caller(), "th.plan", "DEL "+string(op.Key))
		}
	case command.KindCall, command.KindMulti:
		if c.Format != nil && c.Format() >= format.Nine {
			c.user.ConfinePlans(cmd)
		}
	}
}
