package check

import (
	"cmp"
	"slices"
)

// collapseRepeats rewrites the attempts under each TH.ONCE id as the one plain
// command that they promise to be. That spares the search the ids, and holds a
// lost first attempt to the reply that its repeat got. Ids that may have expired
// between attempts are left to the model. clash is two attempts that disagree.
func collapseRepeats(commands []*command, options Options) (out, clash []*command) {
	var ids []string
	attempts := map[string][]*command{}
	for _, c := range commands {
		if c.onceMs > 0 {
			id := c.keys[len(c.keys)-1]
			if attempts[id] == nil {
				ids = append(ids, id)
			}
			attempts[id] = append(attempts[id], c)
		}
	}
	dropped := map[*command]bool{}
	for _, id := range ids {
		first := attempts[id][0]
		forgotten := first.call + int64(min(first.onceMs, 1e12)*1e6) - 2*int64(options.Tolerance)
		if !collapsible(attempts[id], forgotten) {
			continue
		}
		kept := slices.MinFunc(attempts[id], func(a, b *command) int { return cmp.Compare(a.ret, b.ret) })
		kept.call = first.call
		for _, c := range attempts[id] {
			c.keys, c.onceMs = c.keys[:len(c.keys)-1], 0
			switch {
			case c == kept:
				continue
			case !c.lost && c.op.Reply != kept.op.Reply:
				return nil, []*command{kept, c}
			case c.lost && forgotten <= c.call:
				// It was sent when the id may have ended, so it may run again.
			default:
				dropped[c] = true
			}
			kept.conn = 0 // It may have run through this attempt's connection.
		}
	}
	return slices.DeleteFunc(commands, func(c *command) bool { return dropped[c] }), nil
}

func collapsible(attempts []*command, forgotten int64) bool {
	return len(attempts) == 1 || !slices.ContainsFunc(attempts, func(c *command) bool {
		return !slices.Equal(c.op.Args, attempts[0].op.Args) || !c.lost && c.ret >= forgotten || c.clauses[0].reply.failed()
	})
}
