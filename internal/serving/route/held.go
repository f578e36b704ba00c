package route

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A command for a doubted group waits until the plans that it names have been levelled, the doubt has ended, or its
// deadline has come. Behind it wait only those later commands of its source that share a key or an id with it.

var replyPlansCompared = command.AppendError(nil, command.CodeTryAgain, "the plans of its group are still being compared; the command did not run")

// heldBack is a source's commands that wait, oldest first.
type heldBack struct {
	queue []heldCommand
	// keys has all that they touch.
	keys map[string]bool
}

// heldCommand is a submission of one command.
type heldCommand struct {
	submission
	keys []string
	// awaits has the plans that have yet to be levelled for it in that doubt. lacking are the groups that the others could not be given to.
	doubt   *doubt
	awaits  []need
	lacking []*Group
}

func (h *heldBack) add(c heldCommand) {
	if h.keys == nil {
		h.keys = map[string]bool{}
	}
	for _, key := range c.keys {
		h.keys[key] = true
	}
	h.queue = append(h.queue, c)
}

func (h *heldBack) hasAny(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return h.keys[key] })
}

// keysOf leaves out a key's database, since a script declares its ids among its keys.
func keysOf(cmd command.Command) (keys []string) {
	for _, touch := range cmd.Touches(nil) {
		name := touch.Key
		if !touch.Once {
			_, name = command.SplitKey(name)
		}
		keys = append(keys, string(name))
	}
	return keys
}

// holdBack takes the commands that must wait, and returns the others.
func (r *Router) holdBack(now time.Duration, s *Source, commands submit.Pack, terms submit.Terms) submit.Pack {
	r.reviewPlans()
	if r.doubt == nil && len(s.held.queue) == 0 {
		return commands
	}
	terms.Refused = 0 // the others report those
	return commands.Rewritten(func(tag uint64, cmd []byte) []byte {
		awaits := r.doubtedPlans(now, cmd)
		if len(awaits) == 0 && (len(s.held.queue) == 0 || !s.held.hasAny(keysOf(cmd))) {
			return cmd
		}
		if len(s.held.queue) == 0 {
			r.holders = append(r.holders, s)
		}
		s.held.add(heldCommand{submission: submission{s, submit.Pack(nil).Append(tag, cmd), terms, now}, keys: keysOf(cmd), doubt: r.doubt, awaits: awaits})
		return nil
	})
}

// doubtedPlans returns those that a command must wait for, and sees to it that they are being levelled.
func (r *Router) doubtedPlans(now time.Duration, cmd command.Command) (needs []need) {
	if r.doubt == nil || !r.ordersPlans() || r.view.Map == nil {
		return nil
	}
	var n need
	var hasAllTiers bool // for all that can be told
	switch g := r.ownerOf(cmd); {
	case g == nil:
		if !slices.ContainsFunc(r.inUse, func(g *Group) bool { return !g.hasNoOldPlans() }) {
			return nil
		}
	case g.plans.sound, !g.serves():
		return nil
	case g.plans.original:
		n.original = g
		hasAllTiers = r.PlanDifferences() == nil
		if hasAllTiers && !slices.ContainsFunc(r.inUse, func(g *Group) bool { return !g.serves() }) {
			return nil
		}
	}
	for op := range cmd.Ops() {
		for plan := range op.Plans {
			n.name = string(plan)
			if !(hasAllTiers && n.name == command.AllTiers) && now >= r.doubt.metUntil[n] && !slices.Contains(needs, n) {
				needs = append(needs, n)
				r.meetNeed(now, n)
			}
		}
	}
	return needs
}

// ownerOf returns nil for a command that belongs to no one group.
func (r *Router) ownerOf(cmd command.Command) *Group {
	if owner := r.view.ownerOf(cmd); owner >= 0 {
		return r.groups[owner]
	}
	return nil
}

// noteLevelled tells the held commands what has become of a plan.
func (r *Router) noteLevelled(n need, lacking []*Group) {
	for _, s := range r.holders {
		for i := range s.held.queue {
			c := &s.held.queue[i]
			if at := slices.Index(c.awaits, n); at >= 0 {
				c.awaits = slices.Delete(c.awaits, at, at+1)
				c.lacking = append(c.lacking, lacking...)
			}
		}
	}
	r.heldDueAt = 0
}

// tendHeld lets go of the commands whose wait has ended, and returns when to call it again.
func (r *Router) tendHeld(now time.Duration) (next time.Duration) {
	if len(r.holders) > 0 && now >= r.heldDueAt {
		r.heldDueAt = now + admit.SweepEvery
		for _, s := range r.holders {
			r.release(now, s)
		}
		r.holders = slices.DeleteFunc(r.holders, func(s *Source) bool { return len(s.held.queue) == 0 })
	}
	if len(r.holders) == 0 {
		return never
	}
	return r.heldDueAt
}

func (r *Router) release(now time.Duration, s *Source) {
	queue := s.held.queue
	s.held = heldBack{}
	if s.closed {
		return
	}
	for _, c := range queue {
		tag, cmd, _, _ := c.commands.Next()
		if c.doubt != r.doubt || r.view.Map == nil { // what it has waited for proves nothing now, or is no longer needed
			c.doubt = r.doubt
			c.awaits = r.doubtedPlans(now, cmd)
			c.lacking = nil
		}
		switch {
		case r.isLate(now, &c) && s.spread[tag] == nil: // one that is on its way to a child has run in the parent
			s.answer(tag, replyPlansCompared)
		case len(c.awaits) > 0 || s.held.hasAny(c.keys):
			s.held.add(c)
		case slices.Contains(c.lacking, r.ownerOf(cmd)):
			s.answer(tag, replyPlansDiffer)
		default:
			r.divide(now, s, c.commands, c.terms.After(now-c.at))
		}
	}
}

func (r *Router) isLate(now time.Duration, c *heldCommand) bool {
	if c.terms.Patient && c.terms.Timeout == 0 {
		return false
	}
	return now-c.terms.ArrivedAt(c.at) > admit.MayWait(cmp.Or(c.terms.Timeout, r.groups[0].client.Timeout()))
}
