package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// crowdedTrialShare of the seeds end with another cluster, whose store is full of
// keys that do not compress, and that are written again and again. Only there do
// deltas wait for room, and must a replica give up its state to fetch a newer one.
const crowdedTrialShare = 0.02

const (
	crowdKeyBytes  = 200
	crowdBatchKeys = 4
	// crowdBatches of keys nearly fill a crowded store.
	crowdBatches = 150
)

// crowd gives a shape production's proportions between keys, changes and disk, at
// the least size at which blocks and chunks are small beside them.
func (s shape) crowd() shape {
	s.keysBytes, s.stateBytes, s.changesBytes = 200<<10, 256<<10, 16<<10
	s.logBytes, s.chunks, s.checkpointBytes, s.barrierEvery = 128<<10, 128, 0, 30*ms
	return s
}

// crowdFaults strike a crowded cluster.
var crowdFaults = []func(*storm, *machine){
	(*storm).restart, (*storm).failDisk, (*storm).blackOut, (*storm).wipe, (*storm).stallSnapshots,
	(*storm).slowLinks, (*storm).isolate, (*storm).checkpoint, (*storm).rot,
}

// tryCrowded lets replicas of a crowded cluster fall behind and return amid
// faults, and reports as this one.
func (w *world) tryCrowded() {
	s := randomShape(w.rand).crowd()
	s.replicas, s.strictStart, s.loss = pick(w.rand, 3, 3, 5), false, min(s.loss, 0.01)
	trial := w.newTrial(s)
	trial.reached, trial.rehearsals = w.reached, newRehearsals(w.rehearsals.rand)
	// At the least pace only traffic moves a merge. Without any, the one that is under way and the next take minutes.
	trial.idleMergesTake = 2 * time.Duration(s.stateBytes/s.cleanupPace) * time.Second
	trial.tracef("a new cluster, whose store is crowded: %+v", trial.shape)
	if trial.returnToACrowd(); trial.err != nil {
		w.failf("in the crowded cluster, %w", trial.err)
	}
}

// gatherCrowd starts the cluster, fills its store, and sets clients going on it.
func (w *world) gatherCrowd() (*crowd, *storm) {
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	c := w.newCrowd()
	s := &storm{world: w, clients: newClients(w)}
	c.churn(pick(w.rand, 2*ms, 5*ms))
	return c, s
}

func (w *world) returnToACrowd() {
	c, s := w.gatherCrowd()

	absent := w.rand.Perm(w.replicas)[:1+w.rand.IntN(w.replicas/2)]
	for _, id := range absent {
		w.machines[id].crash()
	}
	w.runFor(w.upTo(2 * time.Second))
	for _, id := range absent {
		w.machines[id].start()
		if w.chance(0.5) {
			w.eachLink(func(from, to int) { w.links[from][id].slow = 10 * ms })
		}
	}
	s.rageWith(crowdFaults, time.Second)
	s.clients.stopped, c.stopped = true, true
	w.healMajority()
	w.healAll()
	w.finish()
}

// crowd is the keys that fill a crowded store. Nobody reads them: the digests and the scrub check them.
type crowd struct {
	*world
	stopped bool
}

func (w *world) newCrowd() *crowd {
	c := &crowd{world: w}
	for batch := 0; batch < crowdBatches && w.err == nil; batch++ {
		w.runRaw(c.command(batch))
	}
	return c
}

func (c *crowd) command(batch int) command.Command {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(batch))
	noise, key := rand.NewChaCha8(seed), make([]byte, crowdKeyBytes)
	cmd := command.AppendGroup(nil, command.KindMSet, crowdBatchKeys)
	for range crowdBatchKeys {
		noise.Read(key)
		cmd = command.Op{Kind: command.KindSet, Key: key, N: c.rand.Int64N(1 << 20)}.Append(cmd)
	}
	return cmd
}

// churn writes a batch again and again, until it is stopped.
func (c *crowd) churn(gap time.Duration) {
	if m := pick(c.rand, c.machines...); m.ready() {
		c.submitRaw(m, []command.Command{c.command(c.rand.IntN(crowdBatches))}, func([]command.Reply) {})
	}
	if !c.stopped {
		c.after(gap, func() { c.churn(gap) })
	}
}

// rot flips a bit under a running replica. A start may find that before the scrub
// does, so the disk counts as damaged from now on.
func (s *storm) rot(m *machine) {
	if s.mayDamage(m) {
		s.tracef("rot %d", m.id)
		m.disk.Corrupt(s.rand)
		m.damaged, m.spoiled, m.rotten = true, true, true
	}
}
