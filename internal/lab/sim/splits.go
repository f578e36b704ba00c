package sim

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/base/tracelog"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// This file splits a cluster once or twice, while gateways and Go clients go on through edges. Each split has an accident
// aimed at one of its steps. Each group has an oracle, and the judge holds the whole store to one history. No slot may ever have two
// owners. In the end every key must be served, and only its owner may keep it. Without an accident, no request may fail.

// RunSplits is Run for splits.
func RunSplits(seed uint64, trace io.Writer) Result { return runSplits(seed, trace, false, false) }

// RunPlans is RunSplits with admins at work, who also change the voters.
func RunPlans(seed uint64, trace io.Writer) Result { return runSplits(seed, trace, true, false) }

func runSplits(seed uint64, trace io.Writer, withAdmins, withAccounts bool) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	shape, calm := randomShape(rng), seed%4 == 0
	shape.replicas, shape.logBytes = pick(rng, 1, 3, 3, 3, 5), max(shape.logBytes, 64<<10)
	shape.moreCatalogBytes = 6 << 10 // its covers have slots of their real size
	if calm {
		shape.loss, shape.deadline, shape.sessionHorizon, shape.changesBytes = 0, time.Second, time.Hour, 1<<20
		shape.keysBytes, shape.stateBytes, shape.logBytes, shape.checkpointBytes = 1<<20, 2<<20, 1<<20, 0
	}
	if withAdmins { // their edges need sessions too
		shape.keysBytes, shape.stateBytes = 1<<20, 2<<20
	}
	if withAccounts {
		shape = shape.withRoomForAccounts()
	}
	s := &splits{changes: newChanges(shape, rng, trace), calm: calm}
	split := s.splitAmidBadDisks
	if withAdmins {
		split = s.split
	}
	return s.run(seed, func() {
		s.rehearsals.instead, s.children, s.groups = func() {}, map[uint64]*oracle{}, [][]*machine{s.machines}
		s.settle()
		if withAccounts {
			s.openAccounts(s.dialAVoter)
		}
		s.startClients()
		if withAdmins {
			s.admins = s.startAdmins()
		}
		keys, spare := slices.Concat(plainKeys, []string{richPrefix}), s.followers
		rng.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
		for rounds := 1 + rng.IntN(2); rounds > 0 && len(spare) > 0 && s.err == nil; rounds-- {
			if withAdmins && s.chance(0.4) {
				spare = s.changeVoters(0, spare)
			}
			if s.err != nil {
				return
			}
			given, size := 1+rng.IntN(min(len(keys), 2)), pick(rng, 1, 3, 3, 3)
			if size > len(spare) {
				size = 1
			}
			split(keys[:given], spare[:size])
			keys, spare = keys[given:], spare[size:]
		}
		if last := len(s.groups) - 1; withAdmins && s.chance(0.4) {
			pick(rng, func() { s.changeVoters(0, spare) }, func() { s.changeVoters(last, nil) })()
		}
		s.conclude()
	})
}

// richPrefix keeps the keys together that commands use together.
const richPrefix = "r"

type splits struct {
	*changes
	calm   bool
	edges  []*storeEdge
	admins *admins
	// groups has the voters of each, and the parent first.
	groups [][]*machine
	// version is that of the last step that was taken.
	version uint64
}

func (s *splits) startClients() {
	for range 2 {
		loss := pick(s.rand, 0, 0.05, 0.3)
		if s.calm {
			loss, s.sessionLife = 0, time.Hour
		}
		s.edges = append(s.edges, s.newStoreEdge(loss))
	}
	s.runFor(100 * ms)
	s.clients = &clients{world: s.world, conns: make([]*conn, 8), command: s.randomCommand, connect: func() *conn {
		if s.chance(0.3) {
			return s.dialAsGoClient(s.edges)
		}
		return pick(s.rand, s.edges...).dial()
	}}
	var again func()
	again = func() {
		s.clients.burst()
		s.checkOwners()
		s.after(s.upTo(80*ms), again)
	}
	again()
}

func (s *splits) startEdge() *storeEdge {
	e := s.newStoreEdgeOf("", 0, s.listOfNewEdges())
	if s.admins != nil {
		s.admins.equip(e)
	}
	return e
}

// checkOwners allows only for the word of a parent's replica that has yet to pass the barrier. The judge shows that it serves nothing by it.
func (s *splits) checkOwners() {
	claims := []slot.Claim{{}} // for the groups that are down
	for _, m := range s.all {
		if o := m.slots(); o != nil && !slices.ContainsFunc(claims[1:], func(c slot.Claim) bool { return c.Ownership.Born == o.Born }) {
			claims = append(claims, slot.Claim{Who: address(m.id), Heard: true, Cluster: m.process.node.Name().Cluster, Ownership: o})
		}
	}
	if _, err := slot.NewMap(claims); err != nil {
		s.failf("%w", err)
	}
}

// slots is nil unless the machine serves.
func (m *machine) slots() *slot.Ownership {
	if !m.ready() || !m.process.votes() {
		return nil
	}
	return m.process.node.Ownership()
}

var splitSteps = []string{
	"proposed to count", "became counted", "proposed to try", "became tried", "proposed to plan", "became planned",
	"proposed to cede", "proposed to cede", "became ceded", "became ceded", tracelog.Founded, tracelog.Founded, "was seeded", "proposed to release", "became settled",
}

func (s *splits) split(keys []string, child []*machine) {
	store := slot.Store{Prefixes: []string{richPrefix}}
	step := replica.SplitStep{Prefixes: store.Prefixes, Followers: addressesOf(child), Slots: slot.SetOf(func(at slot.Slot) bool {
		return slices.ContainsFunc(keys, func(key string) bool { return store.OfKey([]byte(key)) == at })
	})}
	for _, m := range child {
		m.givenAway = true
	}
	s.aimAtSplit(child)
	verbs := []slot.Verb{slot.VerbCount, slot.VerbTry, slot.VerbPlan}
	if len(s.groups) > 1 {
		verbs = verbs[2:]
	}
	if s.chance(0.2) {
		verbs = slices.Concat(verbs[:1+s.rand.IntN(len(verbs))], []slot.Verb{slot.VerbUndo}, verbs)
	}
	for _, step.Verb = range append(verbs, slot.VerbCede) {
		s.take(step, nil)
		s.runFor(s.upTo(200 * ms))
	}
	s.awaitChild(step, child)
	if s.groups = append(s.groups, child); len(child) > 1 && !s.calm && s.chance(0.3) {
		s.replaceMember(pick(s.rand, child...), child)
	}
	s.tidy(child)
	childsVersion := s.version
	step.Verb = slot.VerbRelease
	s.take(step, nil)
	s.mendAll()
	s.takeIn(child, &childsVersion, replica.SplitStep{Verb: slot.VerbConfirm}, nil)
	s.tidy(s.groups[0])
}

func (s *splits) aimAtSplit(child []*machine) {
	accident := pick(s.rand, s.cutPower, s.blackOut, s.blackOut, s.tearWrite, s.pauseOne, s.partition, s.holdAnEdge,
		func(*machine) { s.cutPowerOf(child) }, func(*machine) { s.cutPowerOf(child) }, func(*machine) { s.cutPowerOf(s.groups[0]) })
	if s.calm {
		accident = func(*machine) {}
	}
	s.aim(pick(s.rand, splitSteps...), accident)
	aimed := s.trap
	s.trap = func(m *machine, path string) {
		if aimed(m, path); slices.Contains(splitSteps, path) {
			s.after(0, s.clients.burst)
			s.rehearsals.hurry(0.03)
		}
	}
}

// cutPowerOf may last for longer than the others keep their history.
func (s *splits) cutPowerOf(group []*machine) {
	outage := pick(s.rand, 100*ms, 3*time.Second, 10*time.Second)
	for _, m := range group {
		m.crash()
		s.soon(outage, m.start)
	}
}

func (s *splits) holdAnEdge(*machine) {
	s.edges[0].ways[0].heldUntil = s.now + s.upTo(time.Second)
}

// drive has one serving machine of a group after another work on something, as the split command does.
func (s *splits) drive(failure string, group []*machine, begin func() func(*replica.Node) bool, needless func() bool) {
	var p *process
	var advance func(*replica.Node) bool
	var done bool
	var until time.Duration
	s.awaitFollowers(failure, recoveryLimit/2, func() bool {
		if m := pick(s.rand, group...); (p == nil || p.dead || s.now > until) && m.ready() && m.process.votes() {
			p, advance, until = m.process, begin(), s.now+timeouts.SplitMuster
		}
		if p != nil && !p.dead && !p.paused {
			p.do(func() { done = advance(p.node) })
		}
		s.runFor(timeouts.LookEvery)
		return done || needless != nil && needless()
	})
}

// awaitFollowers lets the clients rest after a while. With the tiniest logs, seven followers
// can outrun their donors, and a split then rightly waits until the load lets up.
func (s *splits) awaitFollowers(failure string, restAfter time.Duration, condition func() bool) {
	began := s.now
	defer func() { s.clients.stopped = false }()
	s.await(failure, func() bool {
		s.clients.stopped = s.now > began+restAfter
		return condition()
	})
}

func (s *splits) take(step replica.SplitStep, needless func() bool) {
	s.takeIn(s.groups[0], &s.version, step, needless)
}

// takeIn takes a step in a group that has some version, and updates that.
func (s *splits) takeIn(group []*machine, version *uint64, step replica.SplitStep, needless func() bool) {
	step.From, step.Version = *version, uint64(s.trueTime())
	s.drive("the step "+string(step.Verb)+" is not taken", group, func() func(*replica.Node) bool {
		a := &replica.Amendment{SplitStep: step}
		return func(n *replica.Node) bool {
			switch err := a.Advance(n); {
			case errors.Is(err, replica.ErrNoStep):
				s.failf("%w", err)
			case err != nil:
				s.tracef("the step %s waits: %v", step.Verb, err)
			default:
				s.reach("took the step " + string(step.Verb))
				*version = step.Version
			}
			return *version == step.Version
		}
	}, needless)
}

func (s *splits) mendAll() {
	s.runUntil(recoveryLimit, func() bool { return s.pending == 0 })
	for _, m := range s.all {
		m.disk.FailAfter(1 << 30)
		m.start()
	}
}

// awaitChild keeps asking to replace the child, which must be granted only if that can never serve.
func (s *splits) awaitChild(step replica.SplitStep, child []*machine) {
	serves := func() bool {
		return slices.ContainsFunc(child, func(m *machine) bool {
			return m.slots() != nil && m.process.learner.eraStart > m.process.learner.bornAt
		})
	}
	hasMissed := func(m *machine) bool {
		return m.ready() && !m.process.votes() && m.process.node.Ownership().VersionOrZero() == s.version
	}
	s.mendAll()
	for step.Verb = slot.VerbReplace; !serves() && s.err == nil; {
		s.take(step, func() bool {
			if others := slices.DeleteFunc(slices.Clone(child), hasMissed); 2*len(others) < len(child) {
				for _, m := range others {
					if m.process != nil && m.process.votes() {
						s.reach("emptied the folder of a child that had no majority")
						m.wipe()
						if m.id < s.replicas || s.mostAreGivenAway(addressesOf(s.machines)) { // its flags are a first voter's, or lead to another group
							m.follows = addressesOf(s.groups[0])
						}
						m.start()
					}
				}
			}
			for _, m := range child { // as the runbook says when one is lost, and the rest have rebooted
				m.attended = m.attended || slices.ContainsFunc(child, hasMissed)
			}
			return serves()
		})
	}
	s.await("the child's members do not all serve", func() bool {
		for _, m := range child {
			if hasMissed(m) {
				s.replaceMember(m, child)
			}
		}
		return !slices.ContainsFunc(child, func(m *machine) bool { return m.slots() == nil })
	})
	s.version = child[0].slots().VersionOrZero() // a child may serve before the step that replaced its predecessor is seen to be taken
}

func (s *splits) replaceMember(m *machine, child []*machine) {
	s.reach("gave a child an empty disk")
	m.wipe()
	m.follows = addressesOf(child)
	for _, other := range child {
		other.attended = other != m
	}
	m.start()
}

func (s *splits) tidy(group []*machine) {
	s.drive("a group saves no checkpoint", group, func() func(*replica.Node) bool { return new(replica.Tidying).Advance }, nil)
}

func (s *splits) conclude() {
	s.trap = nil
	s.mendAll()
	s.clients.stopped, s.loss = true, 0
	s.await("not every machine is ready", func() bool { return !slices.ContainsFunc(s.all, func(m *machine) bool { return !m.ready() }) })
	s.runFor(time.Second)
	for _, r := range s.requests {
		if s.calm && !r.ran() {
			s.failf("without any accident, %v got %v", r.args, r.reply)
		}
	}
	fresh := s.startEdge().dial()
	for _, key := range slices.Concat(plainKeys, richKeys) {
		var r *request
		s.await("nobody serves "+key, func() bool {
			if r == nil || r.reply != nil && !r.ran() && s.now > r.answeredAt+heartbeat {
				r = fresh.send(get(key).args, get(key).command)
			}
			return r.ran()
		})
	}
	s.billing.settleOr(func() *conn { return fresh }, s.dialOwnerOf)
	most := len(plainKeys) + len(richKeys) + 1
	if s.admins != nil {
		s.admins.conclude()
		most += s.admins.listers.mostKeysSince(s.now)
	}
	s.await("keys are kept twice", func() bool { return s.keysKept() <= most })
	for _, m := range s.followers {
		m.kill()
	}
	for _, name := range slices.Sorted(maps.Keys(s.children)) {
		s.children[name].checkUnfinished()
	}
	s.finish()
}

// dialOwnerOf connects to a voter of the group that serves a key.
func (s *splits) dialOwnerOf(key string) *conn {
	m := pick(s.rand, pick(s.rand, s.groups...)...)
	if o := m.slots(); o == nil || !o.Owns(o.OfKey([]byte(key))) {
		return nil
	}
	return s.dial(m)
}

func (s *splits) keysKept() (keys int) {
	for _, group := range s.groups {
		keys += int(group[0].process.node.Status().Keys)
	}
	return keys
}
