package check

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
)

type result uint8

const (
	found result = iota
	impossible
	gaveUp
)

// search looks for an order depth first, as Wing and Gong do, with Lowe's
// memory of dead ends. Four rules keep it narrow without losing any order:
//
//   - Only the command that returned first, the due one, must be placed now.
//     Commands that share no key with it, even through others, can wait.
//   - A command whose reply fits is placed for good, if it changed nothing or
//     can fit nowhere else.
//   - Of two ways to reach one state, that which used up a subset of the
//     other's lost commands can do whatever the other can.
//   - Lost commands with the same words are twins, and run in the order of their
//     calls. Any order can be relabelled so, since neither has a reply to fit
//     and a key's time never goes back. What counts is then how many ran, and
//     not which.
//
// These rules, narrow, the schedule and the views only leave choices out.
// Whatever is placed goes through the model, so a mistake in them could fail a
// right recording, but not pass a wrong one.
type search struct {
	*group
	state []entry
	done  []bool
	// pending is the answered commands not yet placed, by return. answered and
	// lost are the commands not yet placed on each key, by call.
	pending        *link
	answered, lost []*link
	links          [][]*link
	// visit numbers the calls of candidates, which marks what it has reached.
	visit                        int
	visitedCommands, visitedKeys []int

	path []move
	// hash covers the state and the answered commands placed.
	hash     uint64
	used     *lostUse
	deadEnds map[uint64][]*lostUse

	// views, if any, has a view or nil for each key.
	views []*view
	// backlog is the jobs not yet placed, if the group has a schedule.
	backlog backlog
	// maxRun limits the lost commands placed in a row.
	maxRun     int
	incomplete bool
	// steps counts the work since placed last reached a new high, which is deepest.
	steps, placed, deepest int
	mostSteps              int
	stuck                  Finding
}

// move is one placed command. choice is where its alternatives resume.
type move struct {
	command *command
	before  state
	choice  choice
	run     int
}

type choice struct {
	candidate, outcome int
	final              bool
	// plain says that the candidates had been narrowed.
	plain bool
}

// lostUse is a list of the lost commands placed, newest first.
type lostUse struct {
	command *command
	earlier *lostUse
	// sketch has a bit for each command of the list, though some share one. It
	// shows at a glance that most lists are not part of another.
	sketch uint64
	// undone is set once the search has backed out of it. Until then, it and
	// all the earlier ones are still placed.
	undone bool
}

func (u *lostUse) bits() uint64 {
	if u == nil {
		return 0
	}
	return u.sketch
}

// search looks for an order, and if it gives up on several keys, looks again
// with a view of each. That is too slow to start with, and is trusted only to
// find an order.
func (g *group) search(report *Report) (result, Finding) {
	if g.prepareSearch(); len(g.commands) > smallGroup && g.searchByDates() {
		return found, Finding{}
	}
	r, s := g.deepen(false)
	if r == gaveUp && len(g.keys) > 1 {
		if second, viewed := g.deepen(true); second == found {
			r, s = found, viewed
		}
	}
	if r == gaveUp && g.schedule != nil {
		if violation := g.schedule.refute(); violation != nil {
			return impossible, *violation
		}
	}
	if r == gaveUp {
		s.stuck.Why = "the search gave up, having got as far as " + s.stuck.Why
	} else {
		s.stuck.Why = "no order explains " + s.stuck.Why
		report.Steps = max(report.Steps, s.mostSteps)
	}
	return r, s.stuck
}

// deepen tries short runs of lost commands first: nearly every recording needs
// no more, and the long ones are where the time goes.
func (g *group) deepen(withViews bool) (r result, s *search) {
	runs := []int{1, 2, 3, 5, math.MaxInt}
	if g.rails != nil && !slices.Contains(g.rails, nil) {
		runs = []int{math.MaxInt} // Rails do the same job better.
	}
	for _, maxRun := range runs {
		patience := g.options.Patience
		if maxRun < math.MaxInt {
			patience /= 4
		}
		if s = newSearch(g, maxRun); withViews {
			s.views = newViews(g)
		}
		if r = s.run(patience); r != gaveUp {
			break
		}
	}
	return r, s
}

// prepareSearch finds the schedule, the plain commands and the twins.
func (g *group) prepareSearch() {
	g.schedule = newSchedule(g)
	latest := map[string]*command{}
	for _, c := range g.commands {
		if c.plain = plainPosting(c); c.lost {
			words := c.words()
			c.twin, latest[words] = latest[words], c
		}
	}
}

func newSearch(g *group, maxRun int) *search {
	s := &search{
		group: g, maxRun: maxRun, deepest: -1, pending: newRing(),
		state: make([]entry, len(g.keys)), done: make([]bool, len(g.commands)), links: make([][]*link, len(g.commands)),
		visitedCommands: make([]int, len(g.commands)), visitedKeys: make([]int, len(g.keys)),
	}
	for range g.keys {
		s.answered, s.lost = append(s.answered, newRing()), append(s.lost, newRing())
	}
	if g.schedule != nil {
		s.backlog = g.schedule.fullBacklog()
	}
	byReturn := make([]*command, 0, len(g.commands))
	for _, c := range slices.SortedStableFunc(slices.Values(g.commands), byCall) { // dates may have moved the calls
		rings := s.lost
		if !c.lost {
			rings, byReturn = s.answered, append(byReturn, c)
		}
		for _, slot := range c.slots {
			s.links[c.index] = append(s.links[c.index], rings[slot].push(c))
		}
	}
	slices.SortStableFunc(byReturn, func(a, b *command) int { return cmp.Compare(a.ret, b.ret) })
	for _, c := range byReturn {
		s.links[c.index] = append(s.links[c.index], s.pending.push(c))
	}
	return s
}

func (s *search) run(patience int) result {
	var from choice
	for s.pending.next != s.pending {
		s.mostSteps = max(s.mostSteps, s.steps)
		if s.placed > s.deepest {
			s.deepest, s.steps, s.stuck = s.placed, 0, Finding{}
		}
		if s.steps > patience && s.stuck.Why != "" || s.options.stopped() {
			return gaveUp
		}
		if s.descend(from) {
			from = choice{}
			continue
		}
		if s.stuck.Why == "" {
			s.stuck = s.explain()
		}
		if len(s.path) == 0 && s.incomplete {
			return gaveUp
		} else if len(s.path) == 0 {
			return impossible
		}
		from = s.retreat()
	}
	return found
}

// descend is advance with a memory of dead ends.
func (s *search) descend(from choice) bool {
	if from == (choice{}) && s.isDeadEnd() {
		return false
	}
	advanced := s.advance(from)
	if !advanced {
		s.noteDeadEnd()
	}
	return advanced
}

// advance places one more command, trying the choices from the given one on.
func (s *search) advance(from choice) bool {
	if from.final {
		return false
	}
	due := s.pending.next.command
	fresh := from == choice{}
	if fresh && s.placeForGood(due) {
		return true
	}
	candidates := s.candidates(due)
	if fresh && slices.ContainsFunc(candidates[1:], s.placeForGood) {
		return true
	}
	candidates, plain := s.narrow(candidates)
	s.sortByDeadline(candidates)
	for i := from.candidate; i < len(candidates); i, from.outcome = i+1, 0 {
		c := candidates[i]
		if c.pinned {
			continue // It has been tried for good.
		} else if c.twin != nil && !s.done[c.twin.index] {
			continue // Its twin stands for it.
		} else if c.lost && s.lostRun() >= s.maxRun {
			s.incomplete = true
			break
		}
		before, outcomes := s.try(c, due)
		for j := from.outcome; j < len(outcomes); j++ {
			if c.lost && outcomes[j].equal(before) {
				continue
			}
			s.place(c, before, outcomes[j], choice{candidate: i, outcome: j + 1, plain: plain})
			if !s.behindSchedule() && !s.hopeless(c) {
				return true
			}
			s.retreat()
		}
	}
	return false
}

func (s *search) placeForGood(c *command) bool {
	if c.lost || !c.pinned && !c.inert() {
		return false
	}
	before, outcomes := s.try(c, c)
	i := slices.IndexFunc(outcomes, func(after state) bool { return c.pinned || after.equal(before) })
	if i >= 0 {
		s.place(c, before, outcomes[i], choice{final: true})
	}
	return i >= 0
}

// candidates lists the due command, then the answered and then the lost
// commands that could go before it and make a difference to it.
func (s *search) candidates(due *command) []*command {
	out, lost := []*command{due}, []*command(nil)
	s.visit++
	s.visitedCommands[due.index] = s.visit
	slots := s.unvisited(nil, due)
	for i := 0; i < len(slots); i++ {
		for _, ring := range [...]*link{s.answered[slots[i]], s.lost[slots[i]]} {
			for l := ring.next; l != ring && l.command.call <= due.ret; l = l.next {
				c := l.command
				if s.visitedCommands[c.index] == s.visit {
					continue
				}
				s.visitedCommands[c.index], slots = s.visit, s.unvisited(slots, c)
				if c.lost {
					lost = append(lost, c)
				} else {
					out = append(out, c)
				}
			}
		}
	}
	// A lost command most likely ran soon after it was sent, or never.
	slices.SortStableFunc(lost, func(a, b *command) int { return cmp.Compare(b.call, a.call) })
	s.steps += (len(out) + len(lost)) / 16
	return append(out, lost...)
}

// unvisited appends those keys of c that this visit has not reached before.
func (s *search) unvisited(slots []int32, c *command) []int32 {
	for _, slot := range c.slots {
		if s.visitedKeys[slot] != s.visit {
			s.visitedKeys[slot], slots = s.visit, append(slots, slot)
		}
	}
	return slots
}

func (s *search) try(c, due *command) (before state, outcomes []state) {
	s.steps++
	if slices.ContainsFunc(c.after, func(earlier *command) bool { return !s.done[earlier.index] }) {
		return nil, nil
	}
	before = make(state, len(c.slots))
	for i, slot := range c.slots {
		before[i] = s.state[slot]
	}
	latest := c.ret
	if c.lost {
		latest = due.ret
	}
	outcomes, complete := c.step(before, s.now(c, latest))
	s.incomplete = s.incomplete || !complete
	return before, slices.DeleteFunc(outcomes, func(after state) bool { return !s.onRails(c, before, after, s.done) })
}

func (s *search) lostRun() int {
	if len(s.path) == 0 {
		return 0
	}
	return s.path[len(s.path)-1].run
}

func (s *search) place(c *command, before, after state, next choice) {
	m := move{command: c, before: before, choice: next}
	if c.lost {
		m.run, s.used = s.lostRun()+1, &lostUse{command: c, earlier: s.used, sketch: s.used.bits() | 1<<(c.index%64)}
	} else {
		s.placed++
	}
	s.path = append(s.path, m)
	s.flip(c, after)
	s.follow(c, before, after)
	for _, l := range s.links[c.index] {
		l.remove()
	}
}

func (s *search) retreat() choice {
	m := s.path[len(s.path)-1]
	s.path = s.path[:len(s.path)-1]
	if m.command.lost {
		s.used.undone = true
		s.used = s.used.earlier
	} else {
		s.placed--
	}
	s.flip(m.command, m.before)
	s.unfollow(m.command)
	for _, l := range s.links[m.command.index] {
		l.restore()
	}
	return m.choice
}

// flip toggles whether c is placed, and gives its keys new entries.
func (s *search) flip(c *command, entries state) {
	s.done[c.index] = !s.done[c.index]
	if !c.lost {
		s.hash ^= maphash.Comparable(hashSeed, c.index)
	}
	s.flipJob(c)
	for i, slot := range c.slots {
		for _, e := range [...]entry{s.state[slot], entries[i]} {
			s.hash ^= maphash.Comparable(hashSeed, [2]uint64{uint64(slot), e.hash()})
		}
		s.state[slot] = entries[i]
	}
}

func (s *search) isDeadEnd() bool {
	return slices.ContainsFunc(s.deadEnds[s.hash], func(u *lostUse) bool {
		if u.bits()&^s.used.bits() != 0 {
			return false
		}
		for u != nil && u.undone && s.done[u.command.index] {
			u = u.earlier
			s.steps++
		}
		return u == nil || !u.undone
	})
}

func (s *search) noteDeadEnd() {
	if s.deadEnds == nil {
		s.deadEnds = map[uint64][]*lostUse{}
	}
	s.deadEnds[s.hash] = append(s.deadEnds[s.hash], s.used)
}

// explain describes the present dead end: the last few commands placed, the
// one that is due, and some that overlap it.
func (s *search) explain() Finding {
	due := s.pending.next.command
	f := Finding{Key: due.keys[0], Why: due.op.String()}
	for _, m := range s.path[max(0, len(s.path)-6):] {
		f.Ops = append(f.Ops, "placed: "+m.command.op.String())
	}
	candidates := s.candidates(due)
	for _, c := range candidates[:min(len(candidates), 12)] {
		f.Ops = append(f.Ops, "open:   "+c.op.String())
	}
	return f
}
