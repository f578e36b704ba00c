package check

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// group is a set of keys that no command links to any other, with its commands.
type group struct {
	keys []string
	// commands are in the order of their calls.
	commands []*command
	options  Options
	// rails, if laid, has a rail or nil for each key.
	rails []*rail
	// schedule is nil unless the group is one bucket.
	schedule *schedule
}

// partition parses the ops and yields them group by group. A key's ops are
// parsed for good only when its turn comes, because parsed ops are large.
func partition(ops []Op, report *Report) iter.Seq2[string, []*command] {
	sets, ids, plans := disjointSets{}, map[string]int32{}, indexPlans(ops)
	first := make([]int32, len(ops))
	for i := range ops {
		first[i] = -1
		for _, key := range keysToJudge(&ops[i], plans, report) {
			id, known := ids[key]
			if !known {
				id = sets.add()
				ids[key] = id
			}
			if first[i] < 0 {
				first[i] = id
			}
			sets.join(first[i], id)
		}
	}
	members := make([][]*Op, len(sets))
	for i, id := range first {
		if id >= 0 {
			root := sets.find(id)
			members[root] = append(members[root], &ops[i])
		}
	}
	return func(yield func(string, []*command) bool) {
		for _, ops := range members {
			commands := make([]*command, len(ops))
			for i, op := range ops {
				commands[i], _ = parseCommand(op, parseReply(op.Reply), plans)
			}
			if len(ops) > 0 && !yield(commands[0].keys[0], commands) {
				return
			}
		}
	}
}

// keysToJudge counts the op, and names its keys unless it tells us nothing.
func keysToJudge(op *Op, plans *planIndex, report *Report) []string {
	r := reply{}
	if op.Reply != "" && op.Reply[0] == replyError {
		if r = parseReply(op.Reply); r.rejected() {
			report.Rejected++
			return nil
		}
	}
	lost := op.Reply == "" || op.Reply[0] == replyError && r.lost()
	report.Lost += bit(lost)
	c, err := parseCommand(op, r, plans)
	switch {
	case err != nil:
		report.doubt(Finding{Why: err.Error(), Ops: []string{op.String()}})
		return nil
	case !lost && op.Return < op.Call:
		report.doubt(Finding{Key: c.keys[0], Why: "answered before it was sent", Ops: []string{op.String()}})
		return nil
	case lost && c.inert():
		return nil
	}
	return c.keys
}

// disjointSets is union-find.
type disjointSets []int32

func (d *disjointSets) add() int32 {
	*d = append(*d, int32(len(*d)))
	return int32(len(*d) - 1)
}

func (d disjointSets) find(x int32) int32 {
	for d[x] != x {
		d[x] = d[d[x]]
		x = d[x]
	}
	return x
}

func (d disjointSets) join(a, b int32) {
	a, b = d.find(a), d.find(b)
	d[max(a, b)] = min(a, b)
}

func byCall(a, b *command) int { return cmp.Compare(a.call, b.call) }

// newGroup returns nil if it has already found the group wrong.
func newGroup(name string, commands []*command, options Options, report *Report) *group {
	slices.SortStableFunc(commands, byCall)
	commands, clash := collapseRepeats(commands, options)
	if clash != nil {
		report.violate(Finding{Key: name, Why: "one TH.ONCE id got two different replies", Ops: describe(clash...)})
		return nil
	}
	slices.SortStableFunc(commands, byCall)
	readReceipts(commands, options)
	markMixedRates(commands)
	markReusedHolds(commands)
	markFormat8(commands)
	markFormat10(commands)
	g := &group{commands: commands, options: options}
	g.link()
	return g
}

// link numbers the commands and keys, and notes each connection's order.
func (g *group) link() {
	type connKey struct {
		conn uint64
		slot int32
	}
	slots, last := map[string]int32{}, map[connKey]*command{}
	for i, c := range g.commands {
		c.index = i
		for _, key := range c.keys {
			slot, known := slots[key]
			if !known {
				slot, g.keys = int32(len(g.keys)), append(g.keys, key)
				slots[key] = slot
			}
			c.slots = append(c.slots, slot)
			if c.conn == 0 || strings.HasPrefix(key, planKeyPrefix) { // to share a plan is not to share a key
				continue
			}
			if before := last[connKey{c.conn, slot}]; before != nil && before.ret >= c.call {
				c.after = append(c.after, before)
			}
			last[connKey{c.conn, slot}] = c
		}
	}
}

// now is when the store's clock may have run c, given that it had by the time latest.
func (g *group) now(c *command, latest int64) span {
	tolerance := float64(g.options.Tolerance)
	return span{(float64(c.call) - tolerance) / 1e6, (float64(latest) + tolerance) / 1e6}
}

// actions yields each action of the group with its command and its key's slot.
func (g *group) actions(visit func(c *command, a *action, slot int32)) {
	for _, c := range g.commands {
		for _, a := range c.actions {
			visit(c, a, c.slots[a.key])
		}
	}
}

func (g *group) unreadKeys() (n int64) {
	type times struct{ added, seen int64 }
	keys := make([]times, len(g.keys))
	g.actions(func(c *command, a *action, slot int32) {
		switch k := &keys[slot]; {
		case c.lost:
		case a.verb == verbAdd:
			k.added = max(k.added, c.ret)
		default:
			k.seen = c.call
		}
	})
	for _, k := range keys {
		n += bit(k.added > k.seen)
	}
	return n
}

func describe(commands ...*command) (lines []string) {
	for _, c := range commands {
		lines = append(lines, c.op.String())
	}
	return lines
}
