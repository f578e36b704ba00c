package check

import (
	"hash/maphash"
	"math"
	"slices"
)

// view is a search of one key of a group, as if the others did not exist. It
// follows the group's search move for move, and looks ahead from there.
//
// A bad choice on one key may show only much later, and the group's search then
// tries every choice on every other key before it gets back to it. The view sees
// the trouble at once, for the cost of that one key's choices.
type view struct {
	*search
	// parts has, for each command on the key, what it does to that key alone.
	parts map[*command]*command
	// lostHash covers the lost commands that the group's search has placed.
	lostHash uint64
	hopeful  map[uint64]bool
}

// A view looks this many replies ahead, and for this many steps at most.
const viewHorizon, viewSteps = 100, 5000

// newViews has a view for each key, or nil if its commands cannot be split.
func newViews(g *group) []*view {
	byKey := make([][]*command, len(g.keys))
	for _, c := range g.commands {
		for _, slot := range c.slots {
			byKey[slot] = append(byKey[slot], c)
		}
	}
	views := make([]*view, len(g.keys))
	for slot, commands := range byKey {
		views[slot] = newView(g, int32(slot), commands)
	}
	return views
}

func newView(g *group, slot int32, commands []*command) *view {
	v := &view{parts: map[*command]*command{}, hopeful: map[uint64]bool{}}
	alone := &group{options: g.options}
	for _, c := range commands {
		part := c.partOn(int32(slices.Index(c.slots, slot)))
		if part == nil {
			return nil
		}
		v.parts[c], alone.commands = part, append(alone.commands, part)
	}
	alone.link()
	alone.prepareSearch()
	v.search = newSearch(alone, math.MaxInt)
	return v
}

// partOn is the command without its other keys. It is nil if the reply does not
// say what happened to each, or if the key is a TH.ONCE id.
func (c *command) partOn(key int32) *command {
	whole := c.clauses[0]
	if len(c.clauses) > 1 || whole.joint != nil || len(c.keys) > 1 && (whole.form == formCount || whole.reply.failed()) {
		return nil
	}
	own := clause{form: whole.form, reply: whole.reply}
	for _, a := range whole.actions {
		if a.verb == verbSpend {
			return nil
		}
		if a.key == key {
			a.key = 0
			own.actions = append(own.actions, a)
		} else if a.verb == verbReserve {
			own.reservesElsewhere = true
		}
	}
	if len(own.actions) == 0 {
		return nil
	}
	part := &command{op: c.op, keys: c.keys[key : key+1], clauses: []clause{own}, call: c.call, ret: c.ret, lost: c.lost, conn: c.conn}
	if c.onceMs > 0 {
		// It may be a repeat, and then it did not run.
		part.lost, part.ret, part.conn = true, never, 0
	}
	return part
}

// follow repeats a move of the group's search in the views of its keys.
func (s *search) follow(c *command, before, after state) {
	s.eachView(c, func(v *view, key int) {
		v.place(v.parts[c], before[key:key+1], after[key:key+1], choice{})
		v.flipLost(v.parts[c])
	})
}

// unfollow takes it back.
func (s *search) unfollow(c *command) {
	s.eachView(c, func(v *view, _ int) {
		v.retreat()
		v.flipLost(v.parts[c])
	})
}

// hopeless reports that some key of the command just placed has no future, even
// by itself.
func (s *search) hopeless(c *command) (hopeless bool) {
	s.eachView(c, func(v *view, _ int) {
		position := v.hash ^ v.lostHash
		hopeful, known := v.hopeful[position]
		if !known && !hopeless {
			hopeful = v.lookAhead()
			v.hopeful[position], s.steps = hopeful, s.steps+v.steps
		}
		hopeless = hopeless || !hopeful
	})
	return hopeless
}

func (s *search) eachView(c *command, visit func(v *view, key int)) {
	for key, slot := range c.slots {
		if s.views != nil && s.views[slot] != nil {
			visit(s.views[slot], key)
		}
	}
}

func (v *view) flipLost(part *command) {
	if part.lost {
		v.lostHash ^= maphash.Comparable(hashSeed, part.index)
	}
}

// lookAhead is false if every way on from here ends before the horizon.
func (v *view) lookAhead() bool {
	start, horizon := len(v.path), v.placed+viewHorizon
	var from choice
	for v.steps = 0; v.pending.next != v.pending && v.placed < horizon && v.steps < viewSteps; {
		switch {
		case v.descend(from):
			from = choice{}
		case len(v.path) == start:
			return false
		default:
			from = v.retreat()
		}
	}
	for len(v.path) > start {
		v.retreat()
	}
	return true
}
