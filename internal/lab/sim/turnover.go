package sim

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// turnoverTrialShare of the seeds end with another cluster, in which keys, holds, ids
// and sessions are born and end as fast as the store takes them. A replay or a
// catch-up then applies many times what the store can hold, in no time at all.
const turnoverTrialShare = 0.02

// withTurnover gives a shape a log and changes that are large beside its keys.
// Either of the keys' two bounds may be the tighter.
func (s shape) withTurnover(memoryIsTighter bool) shape {
	s.keysBytes, s.stateBytes, s.changesBytes, s.logBytes = 32<<10, 1<<20, 256<<10, 1<<20
	if memoryIsTighter {
		s.keysMemoryBytes = s.keysBytes
	}
	s.chunks, s.checkpointBytes, s.cleanupPace = 16, 0, 64<<20
	s.barrierEvery, s.sessionHorizon = 30*ms, 300*ms
	return s
}

var turnoverFaults = []func(*storm, *machine){
	(*storm).restart, (*storm).blackOut, (*storm).stallSnapshots, (*storm).isolate, (*storm).checkpoint,
}

// Each of turnoverMixes is tried beside lasting keys of each of lastingFullnesses.
var (
	turnoverMixes = [][]birth{
		{(*turnover).windows}, {(*turnover).holds}, {(*turnover).ids},
		{(*turnover).windows, (*turnover).holds, (*turnover).ids, (*turnover).session},
	}
	lastingFullnesses = []float64{0, 0.5, 0.9}
)

// tryTurnover runs such a cluster, and reports as this one.
func (w *world) tryTurnover(births []birth, lasting float64) {
	s := randomShape(w.rand).withTurnover(w.chance(0.5))
	s.replicas, s.strictStart, s.loss = pick(w.rand, 3, 3, 5), false, min(s.loss, 0.01)
	trial := w.newTrial(s)
	trial.reached = w.reached
	trial.tracef("a new cluster, whose keys are short-lived: %+v", trial.shape)
	if trial.returnToATurnover(births, lasting); trial.err != nil {
		w.failf("in the cluster of short-lived keys, %w", trial.err)
	}
}

// returnToATurnover has one replica catch up, and then all replay their logs. As in any
// run, every Apply is held to the bounds, and every start must succeed. In the end the room must come back.
func (w *world) returnToATurnover(births []birth, lasting float64) {
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	t := &turnover{world: w, births: births}
	for w.fullness() < lasting && w.err == nil {
		w.runRaw(t.group(func(name []byte) command.Command { return command.Op{Kind: command.KindSet, Key: name}.Append(nil) }))
	}
	lastingFullness := w.fullness()
	for _, m := range w.machines {
		t.send(m.id)
	}
	absent := pick(w.rand, w.machines...)
	absent.crash()
	w.runFor(w.upTo(time.Second))
	absent.start()
	w.runFor(w.upTo(300 * ms))

	clients := newClients(w)
	(&storm{world: w, clients: clients}).rageWith(turnoverFaults, 300*ms)
	clients.stopped, t.stopped = true, true
	for _, m := range w.machines {
		m.kill()
	}
	w.healMajority()
	w.healAll()
	const politeFullness = 0.1 // the other clients' few keys, and a sparser index
	if !w.runUntil(recoveryLimit, func() bool { return w.fullness() < lastingFullness+politeFullness }) {
		w.failf("the fullness stays at %.2f, and was %.2f before the turnover", w.fullness(), lastingFullness)
	}
	w.finish()
	w.reach("started again after a turnover of keys")
}

// turnover is the clients that make the short-lived records.
type turnover struct {
	*world
	births  []birth
	names   uint64
	stopped bool
}

// birth makes a command that adds something, which ends within a few barriers.
type birth func(*turnover) command.Command

// send keeps a replica busy until the turnover is stopped.
func (t *turnover) send(id int) {
	if !t.stopped {
		t.submitRaw(t.machines[id], []command.Command{pick(t.rand, t.births...)(t)}, func([]command.Reply) {
			t.after(t.upTo(ms), func() { t.send(id) })
		})
	}
}

// group is as large as one proposer may have in flight in so small a store.
func (t *turnover) group(part func(name []byte) command.Command) command.Command {
	const parts = 4
	cmd := command.AppendGroup(nil, command.KindMulti, parts)
	for range parts {
		cmd = append(cmd, part(t.newName())...)
	}
	return cmd
}

func (t *turnover) newName() []byte {
	t.names++
	return fmt.Appendf(nil, "t%d", t.names)
}

func (t *turnover) lifeMs() int64 { return 1 + t.rand.Int64N(40) }

func (t *turnover) windows() command.Command {
	return t.group(func(name []byte) command.Command {
		return command.Op{Kind: command.KindWindow, Key: name, N: 1, Limit: 1, PeriodMs: t.lifeMs()}.Append(nil)
	})
}

func (t *turnover) holds() command.Command {
	return command.Op{Kind: command.KindReserve, Key: []byte("pool"), Hold: t.newName(), TTLMs: t.lifeMs()}.Append(nil)
}

func (t *turnover) ids() command.Command {
	name := t.newName()
	return command.Op{Kind: command.KindDel, Key: name}.Append(command.AppendOnce(nil, name, t.lifeMs()))
}

func (t *turnover) session() command.Command {
	cmd := command.Op{Kind: command.KindDel, Key: t.newName()}.Append(nil)
	return command.AppendNumbered(nil, cmd, command.OwnerOf("turnover").NewSessionID(t.trueTime(), t.names), 1, 0)
}
