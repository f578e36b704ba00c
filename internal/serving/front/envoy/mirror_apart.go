package envoy

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Where a limit's keys cannot be in one command, the former ones get a refund before the new key, and hits after it.
// That must go one way only, from the newer rule to the older, or a raise that met a hit on its way would count it twice.

func withoutNewer(carries []carry) []carry {
	for i := range carries {
		carries[i].from = slices.DeleteFunc(carries[i].from, func(f rules.Former) bool { return f.IsNewer })
	}
	return carries
}

// onFormers charges or refunds the check's hits under each former key.
func (c carry) onFormers(flags command.Flags) (commands []command.Command) {
	for _, former := range c.from {
		op := unboundedOp(former.Before, former.Key, c.check.hits)
		op.Flags = flags
		commands = append(commands, op.Append(nil))
	}
	return commands
}

// chargeFormersAfter returns what is to follow a call's charges in place of finish. Nothing hangs on its success, since the new counts have the hits.
func (c *charging) chargeFormersAfter(finish func(error)) func(error) {
	return func(err error) {
		var charges []command.Command
		for _, one := range c.carriedApart {
			if err == nil && one.check.wasCharged(refused(c.checks)) {
				charges = append(charges, one.onFormers(command.FlagForce)...)
			}
		}
		c.askAs(c.asEdge(), charges, func([]command.Reply) { finish(err) })
	}
}

func (c *check) wasCharged(callIsRefused bool) bool {
	switch {
	case c.err != nil || c.looking || c.refund || c.hits == 0:
		return false
	case c.Rule.Charge == rules.Always:
		return true
	case c.waitsForOthers():
		return !callIsRefused
	}
	return !c.over
}
