package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// This file changes a cluster's voters, round after round, while clients go on. Each round aims one accident at one step
// of the change. The oracle and the judge hold all epochs to one history. After each round the newest voters must
// all answer, every other machine must follow them, and they must do without those. seats.go has further checks.

// poolMachines lets three voters move to five others.
const poolMachines = 8

// RunMembers is Run for changes of members. Every start is strict, since disks are put back unseen.
func RunMembers(seed uint64, trace io.Writer) Result { return runMembers(seed, trace, false) }

func runMembers(seed uint64, trace io.Writer, withAccounts bool) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.replicas, s.logBytes = pick(rng, 1, 3, 3, 3, 5, 5), max(s.logBytes, 64<<10)
	if withAccounts {
		s = s.withRoomForAccounts()
	}
	c := newChanges(s, rng, trace)
	return c.run(seed, func() {
		c.circles = map[uint64][]*machine{0: c.machines}
		round := c.changeAmidAccident
		if s.replicas > 1 && c.chance(0.25) {
			c.spareAfter, round = time.Second, c.loseVotersForGood
		}
		if c.settle(); withAccounts {
			c.openAccounts(c.dialAVoter)
		}
		c.clients = newClients(c.world)
		for rounds := 1 + rng.IntN(3); rounds > 0 && c.err == nil; rounds-- {
			round()
		}
		if c.conclude(); c.err == nil && c.chance(0.2) {
			c.tryYoungCluster()
		}
	})
}

// changes is a world with a pool of machines.
type changes struct {
	*world
	all     []*machine
	clients *clients
	// pending counts the accidents that have yet to be undone.
	pending int
}

func newChanges(s shape, rng *rand.Rand, trace io.Writer) *changes {
	s.pool, s.strictStart, s.recentTerms = poolMachines, true, paxos.RecentTerms
	c := &changes{world: newWorld(s, rng, trace)}
	for len(c.links) < s.pool {
		c.addFollower().knowsOneVoter = c.chance(0.5)
	}
	c.all = slices.Concat(c.machines, c.followers)
	return c
}

// settle mends all, and requires the voters to answer and the rest to follow.
func (c *changes) settle() {
	c.trap = nil
	c.runUntil(recoveryLimit, func() bool { return c.pending == 0 })
	for _, m := range c.all {
		m.disk.FailAfter(1 << 30)
		m.start()
	}
	loss := c.loss
	c.loss = 0
	c.awaitPlaces()
	c.requireAnswers(c.voters())
	c.loss = loss
	maps.DeleteFunc(c.circles, func(key uint64, _ []*machine) bool { return key != c.roster.Key() })
}

// awaitPlaces lets the clients rest only if they have overloaded the voters all along, and nothing is amiss but that
// followers are behind. Those are no quicker than the voters, so they can make up a lag only then: see the known issues.
func (c *changes) awaitPlaces() {
	const quarters, restLimit = 4, time.Second
	allInPlace := func() bool { return !slices.ContainsFunc(c.all, c.isOutOfPlace) }
	overloaded := c.clients != nil
	for range quarters {
		sent, withheld := len(c.requests), c.withheld
		if c.runUntil(recoveryLimit/quarters, allInPlace) {
			return
		}
		overloaded = overloaded && 10*(c.withheld-withheld) > len(c.requests)-sent
	}
	isAmiss := func(m *machine) bool { return c.isOutOfPlace(m) && !c.followsCloseBehind(m) }
	if overloaded && !slices.ContainsFunc(c.all, isAmiss) {
		c.reach(restedForFollowers)
		c.clients.resting = true
		defer func() { c.clients.resting = false }()
		if c.runUntil(restLimit, allInPlace) {
			return
		}
	}
	c.failf("not every machine takes its place%s", describeSeats(c.all))
}

const restedForFollowers = "let followers catch up with overloaded voters"

// followsCloseBehind reports a follower that has the state, knows the voters, and lacks only the last of the history.
func (c *changes) followsCloseBehind(m *machine) bool {
	const mostSteps = 200
	p := m.process
	if p == nil || slices.Contains(c.voters(), m) || p.node.NotReady() != health.Behind {
		return false
	}
	s := p.node.Status().CatchUp
	return s != nil && s.Stage == "history" && s.Done+mostSteps >= s.Total && p.ties.Voters.Epoch == c.roster.Epoch && p.ties.Planned.Epoch == 0
}

func (c *changes) isOutOfPlace(m *machine) bool {
	return !m.ready() || m.process.ties.Voters.Epoch != c.roster.Epoch || m.process.ties.Planned.Epoch != 0
}

func (c *changes) await(failure string, condition func() bool) {
	if !c.runUntil(recoveryLimit, condition) {
		c.failf("%s%s", failure, describeSeats(c.all))
	}
}

func describeSeats(machines []*machine) (text string) {
	for _, m := range machines {
		if m.process != nil {
			s := m.process.node.Status()
			text += fmt.Sprintf("\n  %d: %s %d of epoch %d, %q, base %d, %+v", m.id, s.Role, s.ID, s.Epoch, s.NotReady, s.Base, s.CatchUp)
		}
	}
	return text
}

func (c *changes) dialAVoter() *conn { return c.dial(pick(c.rand, c.voters()...)) }

func (c *changes) conclude() {
	c.clients.stopped = true
	c.billing.settle(c.dialAVoter)
	for _, key := range slices.Concat(plainKeys, richKeys) {
		c.insist(pick(c.rand, c.voters()...), func() spoken { return get(key) })
	}
	for _, m := range c.followers {
		m.kill()
	}
	c.finish()
}

// operation is a request for a change, as an operator sees it.
type operation struct {
	ended   bool
	outcome error
}

// set asks a machine for a change, as driver.Server does.
func (c *changes) set(through *machine, patience time.Duration, machines ...int) *operation {
	var addresses []string
	for _, id := range machines {
		addresses = append(addresses, address(id))
	}
	o, p, change, until := &operation{outcome: shared.ErrLoading}, through.process, must(members.NewChange(addresses)), c.now+patience
	var advance func()
	advance = func() {
		if o.ended = p == nil || p.dead || c.now > until || o.outcome == nil || errors.Is(o.outcome, members.ErrUnchanged); !o.ended {
			p.do(func() { o.outcome = change.Advance(p.node.Members()) })
			c.after(timeouts.LookEvery, advance)
		}
	}
	advance()
	return o
}

func (c *changes) setAtRandom() *operation {
	return c.set(pick(c.rand, c.voters()...), 2*time.Second, c.rand.Perm(c.pool)[:pick(c.rand, 1, 3, 3, 3, 3, 5, 5, 7)]...)
}

// steps are the paths that a change takes, in their order.
var steps = []string{"changed its plan", "proposed a Stop", "passed a Stop", "was seeded", "proposed a batch again after a Stop", "heard of later voters"}

// aim has an accident follow one of the next times that some machine takes a step. Commands are in flight at every step.
func (c *changes) aim(step string, accident func(*machine)) {
	skipped := pick(c.rand, 0, 0, c.rand.IntN(4))
	c.trap = func(m *machine, path string) {
		if slices.Contains(steps, path) {
			c.after(0, c.clients.burst)
			c.rehearsals.hurry(0.03)
		}
		if path != step {
			return
		}
		if skipped--; skipped == -1 {
			c.reach("had an accident when it " + step)
			c.soon(pick(c.rand, 0, c.diskTime, 4*(c.delay+c.jitter+c.diskTime)), func() { accident(m) })
		}
	}
}

// soon holds the end of the round up until it has acted.
func (c *changes) soon(within time.Duration, act func()) {
	c.pending++
	c.after(c.upTo(within), func() {
		c.pending--
		act()
	})
}

func (c *changes) later(undo func()) { c.soon(pick(c.rand, 10*ms, 300*ms, 3*time.Second), undo) }

func (c *changes) cutPower(m *machine) {
	pick(c.rand, m.crash, m.crash, m.kill)()
	c.later(m.start)
}

func (c *changes) restart(m *machine) {
	m.kill()
	c.later(m.start)
}

func (c *changes) blackOut(*machine) {
	share := pick(c.rand, 0.5, 1)
	for _, m := range c.all {
		if c.chance(share) {
			c.cutPower(m)
		}
	}
}

func (c *changes) tearWrite(m *machine) { m.disk.FailAfter(1 + c.rand.IntN(6)) }

func (c *changes) pauseOne(*machine) {
	if p := pick(c.rand, c.all...).process; p != nil {
		p.paused = true
		c.later(p.resume)
	}
}

func (c *changes) partition(m *machine) {
	side, harm := pick(c.rand, c.rand.Uint(), 1<<m.id), pick(c.rand, cut, func(l *link) { l.held = true })
	for from := range c.pool {
		for to := range c.pool {
			if side>>from&1 != side>>to&1 {
				harm(&c.links[from][to])
				c.later(func() { c.mend(from, to) })
			}
		}
	}
}

func (c *changes) aimAtRandom() {
	c.aim(pick(c.rand, steps...), pick(c.rand, c.cutPower, c.blackOut, c.blackOut, c.tearWrite, c.pauseOne, c.partition, func(*machine) {}))
}

// changeAmidAccident may have two operators at work. Afterwards one disk may go back to before the change, or be lost.
func (c *changes) changeAmidAccident() {
	from, before, copies := c.roster.Epoch, c.voters(), map[*machine]*disktest.Memory{}
	for _, m := range c.all {
		copies[m] = m.disk.Clone()
	}
	c.aimAtRandom()
	operations := []*operation{c.setAtRandom()}
	if c.chance(0.4) {
		c.runFor(pick(c.rand, 0, c.upTo(3*heartbeat)))
		c.reach("was asked for two changes at once")
		operations = append(operations, c.setAtRandom())
	}
	for _, o := range operations {
		if c.runUntil(recoveryLimit, func() bool { return o.ended }); o.outcome == nil {
			c.reach("changed its voters")
		}
	}
	c.settle()
	c.checkDuties()
	c.checkLoneVoter()
	// A lone voter's disk is a majority, and may have been one between two changes.
	isMinority := min(len(before), len(c.voters())) > 1 && c.roster.Epoch <= from+1
	if m := pick(c.rand, slices.Concat(before, c.voters())...); isMinority && c.chance(0.4) {
		c.putBack(m, copies[m])
		c.settle()
	}
	c.updateFlags()
	if m := pick(c.rand, slices.Concat(before, c.voters())...); !slices.Equal(c.voters(), []*machine{m}) && c.chance(0.4) {
		c.putBack(m, disktest.NewMemory())
		c.settle()
	}
	if len(c.voters()) > 1 && c.chance(0.4) {
		c.forgetBesideAMinority(pick(c.rand, c.voters()...))
	}
	if c.chance(0.3) {
		c.doWithoutTheRetired()
	}
}

// putBack lets that machine start first, and the others one by one.
func (c *changes) putBack(m *machine, old *disktest.Memory) {
	c.reach("put back a disk from before a change")
	c.blackOut(m)
	m.crash()
	old.Crash(c.rand)
	m.disk, m.damaged, m.spoiled = old, true, true
	m.start()
}

func (c *changes) doWithoutTheRetired() {
	for _, m := range c.all {
		m.crash()
	}
	for _, m := range c.voters() {
		m.start()
	}
	c.requireAnswers(c.voters())
	c.settle()
}

// loseVotersForGood requires spares to take their places. The dead then come back after all, and must follow.
func (c *changes) loseVotersForGood() {
	voters := slices.Clone(c.voters())
	c.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	dead, everybody := voters[:1+c.rand.IntN(len(voters)/2)], c.all
	isDead := func(m *machine) bool { return slices.Contains(dead, m) }
	c.all, c.loss = slices.DeleteFunc(slices.Clone(c.all), isDead), min(c.loss, 0.01)
	// A reboot in a bare majority would wait for the dead, so that is left for when the Stop is chosen.
	c.aim(pick(c.rand, steps...), pick(c.rand, c.pauseOne, c.partition, c.restart, func(*machine) {}))
	for _, m := range dead {
		m.crash()
		c.runFor(pick(c.rand, 0, c.upTo(c.spareAfter)))
	}
	c.await("no spare takes a dead voter's place", func() bool { return !slices.ContainsFunc(c.voters(), isDead) })
	if c.reach("replaced dead voters by spares"); c.chance(0.5) {
		c.blackOut(nil)
	}
	c.all = everybody
	c.settle()
}
