package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/driver"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The least bounds that a replica accepts. Hostile runs share them out as a real
// replica does, since the largest command does not shrink with a tiny store.
const (
	leastDiskBytes   = 16 << 20
	leastMemoryBytes = 160 << 20
)

// edgeUser owns the sessions of the polite clients.
const edgeUser = "edge"

// ordeal is what a hostile run does in place of an ordinary storm.
type ordeal struct {
	// deadline replaces the replicas' default, unless it is zero.
	deadline time.Duration
	name     string
	// tiny ordeals keep the shape's own bounds, and so cost little.
	tiny bool
	// newest ordeals never begin in an earlier format.
	newest bool
	play   func(*storm)
}

var ordeals = listOrdeals()

func listOrdeals() (all []ordeal) {
	for _, attack := range hostile.Attacks {
		all = append(all, siegeBy(attack))
	}
	return append(all,
		ordeal{name: "thin links", play: (*storm).catchUpThinly},
		ordeal{name: "bounds raised and lowered", play: (*storm).changeBounds},
		ordeal{name: "failing syncs", tiny: true, play: (*storm).failSyncs},
		ordeal{name: "ordinary faults", tiny: true, play: func(s *storm) { s.rage(500 * ms) }},
	)
}

func siegeBy(attack hostile.Attack) ordeal {
	return ordeal{name: attack.Name, play: func(s *storm) { s.besiege(attack) }}
}

// RunHostile is Run with hostile clients, thin links, changing bounds or failing
// syncs, which seeds take in turn. The polite clients also send EXPIRE, DEL and
// MULTI, and none of their commands on a key that exists may get OOM.
func RunHostile(seed uint64, trace io.Writer) Result {
	return ordeals[seed%uint64(len(ordeals))].run(seed, rand.New(rand.NewPCG(seed, 1)), trace)
}

// RunHostileAccounts is RunHostile with the attack on accounts in every seed.
func RunHostileAccounts(seed uint64, trace io.Writer) Result {
	o := siegeBy(hostile.OnAccounts)
	o.newest = true
	return o.run(seed, rand.New(rand.NewPCG(seed, 1)), trace)
}

func (o ordeal) run(seed uint64, rng *rand.Rand, trace io.Writer) Result {
	s := randomShape(rng)
	if !o.tiny {
		s = s.withRealBounds(rng)
	}
	w := newWorld(s, rng, trace)
	// As in production. Edges that left their sessions much sooner would use up
	// their own share of a tiny store, with no hostile client's help.
	w.sessionLife = s.sessionHorizon / 2
	w.deadline = cmp.Or(o.deadline, w.deadline)
	w.tracef("%s", o.name)
	run := w.runSeed
	if o.newest {
		run = w.run
	}
	return run(seed, func() {
		for _, m := range w.machines {
			m.start()
		}
		for _, key := range plainKeys {
			w.insist(w.machines[0], func() spoken { return incrBy(key, int64(len(w.requests)+1)) })
		}
		clients := newClients(w)
		for _, e := range clients.edges {
			e.cluster.SetUser(edgeUser)
		}
		clients.command = w.randomErrand
		o.play(&storm{world: w, clients: clients, copies: make([]*disktest.Memory, w.replicas)})
		clients.stopped = true
		w.healMajority()
		w.healAll()
		w.requireNewEdgeServed("newcomer")
		w.requireNewEdgeServed(edgeUser)
		w.requireNoOOM()
		w.finish()
	})
}

// withRealBounds keeps the network's and the disks' accidents. Frequent barriers
// spare the oracle, whose work is quadratic in the commands between two.
func (s shape) withRealBounds(rng *rand.Rand) shape {
	s.replicas, s.maxDiskBytes = pick(rng, 3, 3, 5), leastDiskBytes
	s.checkpointBytes, s.barrierEvery = 0, pick(rng, 30*ms, 100*ms)
	s.sessionHorizon, s.strictStart = command.DefaultSessionHorizon, false
	s.loss = min(s.loss, 0.01)
	return s
}

func (s shape) realBounds() bounds.Bounds {
	config := driver.Config{Peers: make([]string, s.replicas), MaxDiskBytes: s.maxDiskBytes, MaxMemoryBytes: max(s.maxMemoryBytes, leastMemoryBytes)}
	b, err := config.Bounds()
	if err != nil {
		panic(err)
	}
	b.Machine.OffHeap = false // a killed process unmaps nothing
	return b
}

// randomErrand is randomCommand, with EXPIRE, DEL and MULTI on the rich keys.
func (w *world) randomErrand() spoken {
	if w.chance(0.7) {
		return w.randomCommand()
	}
	key, other := pick(w.rand, richKeys...), pick(w.rand, richKeys...)
	n, life := int64(len(w.requests)+1), 1+w.rand.Int64N(60)
	expire := say(command.Op{Kind: command.KindExpire, Key: []byte(key), TTLMs: life}, "PEXPIRE", key, life)
	del := say(command.Op{Kind: command.KindDel, Key: []byte(key)}, "DEL", key)
	return pick(w.rand, expire, del, multi(incrBy(key, n), expire), multi(get(key), del, incrBy(other, n)))
}

func multi(parts ...spoken) spoken {
	cmd := command.AppendGroup(nil, command.KindMulti, len(parts))
	var args [][]string
	for _, part := range parts {
		args, cmd = append(args, part.args), append(cmd, part.command...)
	}
	return spoken{check.Transaction(args...), cmd}
}

// requireNewEdgeServed needs room for a new session. That is harder to find for
// a user who has some already.
func (w *world) requireNewEdgeServed(user string) {
	e := w.newWitness(user)
	var r *request
	if !w.runUntil(recoveryLimit, func() bool {
		if r == nil || r.reply != nil && !r.ran() && w.now > r.answeredAt+heartbeat {
			s := incrBy(plainKeys[0], int64(len(w.requests)+1))
			r = e.dial().send(s.args, s.command)
		}
		return r.ran() || r.reply.Code() == command.CodeOOM
	}) {
		w.failf("a new edge of the user %s is not served; its last reply was %v:%s", user, r.reply, w.describe())
	}
}

// requireNoOOM looks at the plain keys, which are made first and never end.
func (w *world) requireNoOOM() {
	for tag, r := range w.requests {
		if r.reply.Code() == command.CodeOOM && slices.Contains(plainKeys, r.args[1]) {
			w.failf("request %d, %v, is on a key that exists, and got %v", tag, r.args, r.reply)
		}
		if r.ran() && slices.Contains([]string{"PEXPIRE", "DEL", "EXEC"}, r.args[0]) {
			w.reached["judged "+r.args[0]]++
		}
	}
}

// failSyncs has disks fail as Linux's may: the process exits, and the next one
// reads bytes that will never be durable. Then the power goes.
func (s *storm) failSyncs() {
	s.syncsFail = true
	for _, m := range s.machines {
		m.disk.AbandonOnFailedSync()
	}
	for range 12 {
		s.clients.burst()
		s.runFor(s.upTo(3*s.delay + s.jitter + s.diskTime))
		s.reached["faults"]++
		pick(s.rand, (*storm).failDisk, (*storm).failDisk, (*storm).failDisk, (*storm).blackOut)(s, s.victim())
		s.runFor(s.upTo(100 * ms))
	}
	s.blackOut(nil)
	s.over = true
}

// changeBounds raises --max-disk, uses the room, gives it back and lowers the bound
// again. A folder has two checkpoints' time in which to shrink.
func (s *storm) changeBounds() {
	b := s.newBallast()
	b.fill()
	s.restartWith(pick[int64](s.rand, 16, 64) * leastDiskBytes)
	if b.add(spareBatches) {
		s.failf("a raised bound has no room for new keys")
	}
	b.remove(3 * spareBatches)
	b.churn(pick(s.rand, leastDiskBytes/4, leastDiskBytes))
	s.saveCheckpoint()

	if s.chance(0.3) {
		s.restartWith(2 * leastDiskBytes)
		s.saveCheckpoint()
	}
	s.restartWith(leastDiskBytes)
	s.saveCheckpoint()
	s.saveCheckpoint()
	var measure func()
	measure = func() {
		for _, m := range s.machines {
			if bytes := m.disk.Bytes(); bytes > leastDiskBytes {
				s.failf("replica %d has %d bytes of files, after its bound was lowered to %d", m.id, bytes, leastDiskBytes)
			}
		}
		s.after(ms, measure)
	}
	measure()
	b.fill()
	b.churn(leastDiskBytes / 4)
	s.reach("lowered its bounds")
	s.over = true
}

// restartWith changes the bound of one replica at a time, or of all in a power cut.
func (s *storm) restartWith(maxDiskBytes int64) {
	s.tracef("--max-disk becomes %d", maxDiskBytes)
	s.formerDiskBytes, s.maxDiskBytes = max(s.formerDiskBytes, s.maxDiskBytes), maxDiskBytes
	for group := range slices.Chunk(s.machines, pick(s.rand, 1, s.replicas)) {
		for _, m := range group {
			m.crash()
			s.tellLost(m)
		}
		s.runFor(s.upTo(20 * ms))
		s.heal(group)
		s.requireAnswers(group)
	}
}

// saveCheckpoint returns once every replica has saved one that was not begun yet.
func (w *world) saveCheckpoint() {
	var after uint64
	for _, m := range w.machines {
		if m.process != nil {
			after = max(after, m.process.node.Status().Base)
		}
	}
	if !w.runUntil(recoveryLimit, func() bool {
		var behind *process
		for _, m := range w.machines {
			if !m.ready() || m.process.node.Status().CheckpointActive {
				return false
			}
			if m.process.node.Status().CheckpointID <= after {
				behind = m.process
			}
		}
		if behind != nil {
			behind.do(func() { behind.node.WantCheckpoint() })
			w.runFor(heartbeat)
		}
		return behind == nil
	}) {
		w.failf("not every replica saves a checkpoint:%s", w.describe())
	}
}
