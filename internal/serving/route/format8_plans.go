package route

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Before format 9 a change of a plan goes to each group by itself, so two at once can leave the groups apart. The one that
// ends last then finds that in a look at them all. So if every change was acknowledged, the groups are alike.

var replyCrossed = command.AppendError(nil, command.CodeUnknown, "the plan was changed twice at once, or a group did not answer, so the groups may have different versions; send it again")

// unorderedChange returns what must follow the groups' replies to such a change, and nil for any other command.
func (r *Router) unorderedChange(s *Source, tag uint64, cmd command.Command) func(command.Reply) {
	op, _ := cmd.Op()
	if !op.ChangesPlan() || len(r.inUse) == 1 || r.ordersPlans() {
		return nil
	}
	look := command.GetPlan(slices.Clone(op.Key))
	return r.later(func(now time.Duration, reply command.Reply) {
		if reply.Code() != 0 {
			s.answer(tag, reply)
			return
		}
		r.askEach(now, r.inUse, look, func(_ time.Duration, plans []command.Reply) {
			if slices.ContainsFunc(plans, func(plan command.Reply) bool { return plan.Code() != 0 || !bytes.Equal(plan, plans[0]) }) {
				reply = replyCrossed
			}
			s.answer(tag, reply)
		})
	})
}
