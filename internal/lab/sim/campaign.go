package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Result is the outcome of one seed, or of many.
type Result struct {
	Seeds int
	// Reached counts how often each rare path was taken.
	Reached map[string]int
	// SearchSteps is the most patience that the judge's search needed.
	SearchSteps int
	// Failures says which seeds failed, and why.
	Failures []error
}

// Run simulates one seed, and narrates it to trace if that is not nil.
func Run(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	w := newWorld(randomShape(rng), rng, trace)
	return w.runSeed(seed, w.weatherStorm)
}

// RunStrict is Run with the default flags, in which every start is strict. Run has most of its starts
// lax, since a fourth replica hides mistakes that a bare majority would show.
func RunStrict(seed uint64, trace io.Writer) Result {
	rng := rand.New(rand.NewPCG(seed, 0))
	s := randomShape(rng)
	s.strictStart = true
	w := newWorld(s, rng, trace)
	return w.runSeed(seed, w.weatherStorm)
}

func (w *world) run(seed uint64, acts func()) (result Result) {
	w.tracef("%+v", w.shape)
	w.rehearsals = newRehearsals(rand.New(rand.NewPCG(seed, 2)))
	defer func() {
		if p := recover(); p != nil {
			w.failf("panic: %v\n%s", p, debug.Stack())
		}
		w.reached["requests"] = len(w.requests)
		if result = (Result{Seeds: 1, Reached: w.reached, SearchSteps: w.searchSteps}); w.err != nil {
			result.Failures = []error{fmt.Errorf("seed %d: %w", seed, w.err)}
		}
	}()
	acts()
	return result
}

func (w *world) weatherStorm() {
	rng := w.rand
	for _, m := range w.machines {
		m.skew = w.upTo(4*ms) - 2*ms
		m.start()
	}
	if w.chance(0.9) {
		w.runUntil(time.Second, w.machines[0].ready)
	}
	clients := newClients(w)
	s := &storm{world: w, clients: clients}
	if w.replicas >= 5 && w.chance(0.2) {
		s.focusOn(pick(rng, intricateFaults...), 4)
	} else {
		s.rage(pick(rng, 200*ms, 500*ms, 1200*ms))
	}
	clients.stopped = true
	w.healMajority()
	w.healAll()
	w.finish()
	if w.err == nil && w.chance(clockTrialShare) {
		w.tryClocks()
	}
	if w.err == nil && w.chance(crowdedTrialShare) {
		w.tryCrowded()
	}
	if w.err == nil && w.chance(turnoverTrialShare) {
		w.tryTurnover(pick(rng, turnoverMixes...), pick(rng, lastingFullnesses...))
	}
	if w.err == nil && w.strictStart {
		w.tryRollbacks()
	}
	if w.err == nil && w.chance(abstentionTrialShare) {
		w.tryAbstentions()
	}
	if w.err == nil && w.chance(strandedTrialShare) {
		w.tryStranded()
	}
	if w.err == nil && w.chance(minorityTrialShare) {
		w.tryWrongMinority()
	}
	if w.err == nil && w.chance(failedStartsTrialShare) {
		w.tryFailedStarts()
	}
	if w.err == nil && w.chance(slowCoordinatorTrialShare) {
		w.trySlowCoordinator()
	}
	if w.err == nil && w.chance(lagTrialShare) {
		w.tryLags()
	}
	if w.err == nil && w.chance(strandedHoldsTrialShare) {
		w.tryStrandedHolds()
	}
	if w.err == nil && w.chance(meteringTrialShare) {
		w.tryMetering()
	}
	if w.err == nil && w.chance(spendingTrialShare) {
		w.trySpending()
	}
}

// finish makes the checks that need the whole run.
func (w *world) finish() {
	for _, m := range w.machines {
		if m.kill(); m.staleUnnoticed {
			w.failf("replica %d never noticed that its disk had been rolled back", m.id)
		}
	}
	if w.oracle.checkUnfinished(); w.err == nil {
		w.judge()
	}
}

// Campaign runs count seeds from first on, on every core, with Run, RunHostile or RunLosses.
// It gives up after maxFailures.
func Campaign(run func(seed uint64, trace io.Writer) Result, first uint64, count, maxFailures int) Result {
	total := Result{Reached: map[string]int{}}
	var next atomic.Int64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(count); i = next.Add(1) - 1 {
				r := run(first+uint64(i), nil)
				mu.Lock()
				total.Seeds++
				total.SearchSteps = max(total.SearchSteps, r.SearchSteps)
				for path, n := range r.Reached {
					total.Reached[path] += n
				}
				if total.Failures = append(total.Failures, r.Failures...); len(total.Failures) >= maxFailures {
					next.Store(int64(count))
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	if rests := total.Reached[restedForFollowers]; rests > 1+total.Seeds/100 {
		total.Failures = append(total.Failures, fmt.Errorf("in %d of %d runs the voters were overloaded for good, which should be rare", rests, total.Seeds))
	}
	return total
}

// clients sends bursts of commands that collide, straight to the replicas and
// through edges.
type clients struct {
	*world
	conns   []*conn
	edges   []*edge
	stopped bool
	// While they are resting they send nothing.
	resting bool
	// command draws the next one.
	command func() spoken
	// connect, if set, makes all the connections.
	connect func() *conn
}

func newClients(w *world) *clients {
	c := &clients{world: w, conns: make([]*conn, 8), command: w.randomCommand}
	for range pick(w.rand, 0, 0, 1, 2) {
		c.edges = append(c.edges, w.newEdge())
	}
	gap := pick(w.rand, 15*ms, 40*ms, 150*ms)
	var again func()
	again = func() {
		if c.burst(); !c.stopped {
			w.after(w.upTo(2*gap), again)
		}
	}
	again()
	return c
}

func (c *clients) burst() {
	for range 1 + c.rand.IntN(5) {
		c.after(c.upTo(2*c.delay+c.jitter), func() {
			switch conn, s := c.conn(), c.command(); {
			case conn == nil || c.stopped || c.resting:
			case c.crowded(s):
				c.withheld++
			default:
				if conn.send(s.args, s.command); conn.direct == nil && c.chance(0.3) {
					c.pipeline(conn)
				}
			}
		})
	}
}

// crowded keeps few commands open on a key while nothing is being answered,
// because judging them takes time exponential in their number.
func (c *clients) crowded(s spoken) bool {
	const mostOpen = 7
	open := 0
	for _, r := range c.requests[max(0, len(c.requests)-100):] {
		unanswered := r.reply == nil && !r.conn.broken || r.lost() && c.now < r.sentAt+500*ms
		if unanswered && keyGroup(r.args) == keyGroup(s.args) {
			open++
		}
	}
	return open >= mostOpen
}

func (c *clients) conn() *conn {
	i := c.rand.IntN(len(c.conns))
	switch {
	case c.conns[i] != nil && !c.conns[i].broken:
	case c.connect != nil:
		c.conns[i] = c.connect()
	case i/2 < len(c.edges):
		c.conns[i] = c.edges[i/2].dial()
	default:
		c.conns[i] = c.dial(c.addressee(i % c.reachable()))
	}
	return c.conns[i]
}

// recoveryLimit is far more than any recovery should take.
const recoveryLimit = 20 * time.Second

// healMajority connects some majority with intact disks, and nobody else. Each
// of its replicas must then answer, once an operator has vouched for any that doubt their disks.
func (w *world) healMajority() {
	w.loss = 0
	for _, z := range w.zombies {
		z.kill()
	}
	var chosen []*machine
	for _, id := range w.rand.Perm(w.replicas) {
		if m := w.machines[id]; !m.damaged && len(chosen) <= w.replicas/2 {
			chosen = append(chosen, m)
		}
	}
	w.giveFirstTime(chosen)
	for _, m := range chosen {
		m.attended = w.strictStart
	}
	w.heal(chosen)
	w.requireAnswers(chosen)
}

func (w *world) heal(chosen []*machine) {
	w.tracef("heal %d machines", len(chosen))
	w.eachLink(func(from, to int) {
		if slices.Contains(chosen, w.machines[from]) && slices.Contains(chosen, w.machines[to]) {
			w.mend(from, to)
		}
	})
	for _, m := range chosen {
		if m.start(); m.process != nil {
			m.process.resume()
		}
	}
}

// requireAnswers has each machine run a write that collides with the others'.
func (w *world) requireAnswers(machines []*machine) {
	for _, m := range machines {
		w.insist(m, func() spoken { return incrBy(plainKeys[0], int64(len(w.requests)+1)) })
	}
}

// insist sends a command until it has run.
func (w *world) insist(m *machine, command func() spoken) {
	var r *request
	ran := w.runUntil(recoveryLimit, func() bool {
		if r != nil && r.ran() {
			return true
		}
		if (r == nil || r.conn.broken || r.reply != nil && w.now > r.answeredAt+heartbeat) && m.ready() {
			s := command()
			r = w.dial(m).send(s.args, s.command)
		}
		return false
	})
	if !ran {
		w.failf("replica %d of a healed majority does not answer:%s", m.id, w.describe())
	}
}

// healAll requires every replica to rejoin, and all to save one checkpoint.
func (w *world) healAll() {
	// The runbook has the survivor of two processes with one id restarted.
	for _, m := range w.machines {
		if m.rivalled {
			m.kill()
		}
	}
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	for _, key := range slices.Concat(plainKeys, richKeys) {
		w.insist(pick(w.rand, w.machines...), func() spoken { return get(key) })
	}
	w.readHashes(w.machines)
	// A replica may be busy with an earlier checkpoint, so ask until all agree.
	var after uint64
	for _, m := range w.machines {
		if m.process != nil {
			after = max(after, m.process.node.Status().Base)
		}
	}
	agreed := w.runUntil(recoveryLimit+w.idleMergesTake, func() bool {
		var ids []uint64
		for _, m := range w.machines {
			if !m.ready() || m.process.node.Status().CheckpointActive {
				return false
			}
			ids = append(ids, m.process.node.Status().CheckpointID)
		}
		if slices.Min(ids) > after && slices.Min(ids) == slices.Max(ids) {
			return true
		}
		p := w.machines[0].process
		p.do(func() { p.node.WantCheckpoint() })
		w.runFor(heartbeat)
		return false
	})
	if !agreed {
		w.failf("the replicas save no common checkpoint:%s", w.describe())
	}
}

func (w *world) describe() (text string) {
	for _, m := range w.machines {
		if m.process == nil {
			text += fmt.Sprintf("\n  %d: down", m.id)
			continue
		}
		s := m.process.node.Status()
		text += fmt.Sprintf("\n  %d: %s ready=%v coordinator=%v damaged=%v base=%d checkpoint=%d active=%v unsaved=%d/%d %+v %v",
			m.id, s.Role, s.Ready, s.Coordinator, m.damaged, s.Base, s.CheckpointID, s.CheckpointActive, s.UnsavedLogBytes, s.MaxUnsavedLogBytes, s.CatchUp, s.Peers)
	}
	return text
}
