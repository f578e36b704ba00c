package envoy

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A rule in shadow mode refuses nobody, so the feed must not tell of its refusals. The store raises no event for a look.
// So its hits are a TH.ALL of a charge that always has room, and a look that refuses if the count is then beyond the limit.

// isQuiet leaves out budgets, for which no charge always has room, and reports, which the feed tells of under any rule.
func (c *check) isQuiet() bool {
	return c.Rule.Shadow && c.hits > 0 && !c.refund && !c.looking && kinds[c.Rule.Algorithm].IsLimit() && !c.isReport()
}

func (c *check) quietly() command.Command {
	own := c.op()
	charge := withCapacity(own, mostCapacity(c.Rule))
	return allOf(append([]command.Op{charge, plainOp(c.Rule, c.Key, 0)}, c.mirrorsOf(own)...)...)
}

// recordQuietly takes the reply to that. The look has the verdict, unless the hits were too many for any bucket.
func (c *check) recordQuietly(reply command.Reply, now time.Time) {
	_, parts, err := ask.ReadAll(reply, 1+c.countReplies())
	if c.err = err; err == nil {
		c.record(parts[1], parts[2:], now)
		charge, err := ask.ReadVerdict(parts[0])
		c.over = c.over || c.err == nil && err == nil && !charge.Granted
	}
}
