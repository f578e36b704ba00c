package sim

import (
	"strconv"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const (
	// clockTrialShare of the seeds end with a second cluster, whose clocks go
	// back. It is apart from the first, whose time is held to true time.
	clockTrialShare = 0.1
	// clocksReadAnew is how long replicas may take to believe a clock that was set back.
	clocksReadAnew = 2500 * ms
)

// besideClocks are the faults that strike while clocks are being set.
var besideClocks = []func(*storm, *machine){
	(*storm).cutLinks, (*storm).slowLinks, (*storm).split, (*storm).pause, (*storm).restart,
	(*storm).blackOut, (*storm).wipe, (*storm).checkpoint,
}

// tryClocks sets clocks back in a new cluster, and reports as this one.
func (w *world) tryClocks() {
	trial := w.newTrial(randomShape(w.rand))
	trial.reached = w.reached
	// As in production. The room here is for some ten sessions, so edges that
	// left theirs much sooner would lock each other out, whatever the clocks did.
	trial.sessionLife = trial.sessionHorizon / 2
	trial.tracef("a new cluster, whose clocks will go back: %+v", trial.shape)
	trial.setClocksBack()
	if trial.err != nil {
		w.failf("in the cluster whose clocks went back, %w", trial.err)
	}
}

func (w *world) setClocksBack() {
	// Time cannot be asked to run on before any has been agreed, as a checkpoint does.
	w.healAll()
	// It has a session from before the clocks are set.
	through := w.newWitness("old")
	w.insistThrough(through, incrBy(plainKeys[1], int64(len(w.requests)+1)))
	clients := newClients(w)
	s := &storm{world: w, clients: clients, copies: make([]*disktest.Memory, w.replicas)}

	wrong := w.rand.Perm(w.replicas)[:1+w.rand.IntN(w.replicas)]
	if len(wrong) > w.replicas/2 {
		w.reach("set a majority's clocks back")
	} else {
		w.reach("set a minority's clocks back")
	}
	back := -w.upTo(pick(w.rand, 5*time.Second, 3*time.Hour))
	if w.chance(0.5) {
		w.reach("corrected clocks that had jumped forward")
		w.leap, back = -back, 0
		if w.chance(0.7) {
			s.rebootWithClocks(wrong, w.leap)
		} else {
			s.setClocks(wrong, w.leap)
		}
	}
	w.clockError = max(w.leap, -back)
	s.setClocks(wrong, back)
	s.over, clients.stopped, w.loss = true, true, 0
	w.healAll()

	w.requireTimeToRun(w.keepSome(), through)
	w.healAll()
	w.finish()
}

// setClocks sets them one by one, among other faults.
func (s *storm) setClocks(ids []int, skew time.Duration) {
	for _, id := range ids {
		s.tracef("set clock %d to %v", id, skew)
		s.machines[id].skew = skew
		s.clients.burst()
		s.runFor(s.upTo(pick(s.rand, 5*ms, 200*ms)))
		if s.chance(0.5) {
			pick(s.rand, besideClocks...)(s, s.victim())
		}
	}
	s.runFor(s.upTo(500 * ms))
}

// rebootWithClocks sets them while their machines are off. If none stays up, time goes with most of them.
func (s *storm) rebootWithClocks(ids []int, skew time.Duration) {
	for _, id := range ids {
		s.tracef("reboot %d with its clock at %v", id, skew)
		m := s.machines[id]
		m.crash()
		m.skew = skew
		m.start()
	}
	s.clients.burst()
	s.runFor(s.upTo(time.Second))
}

// keepSome may cut the power, after which only a majority returns.
func (w *world) keepSome() []*machine {
	if w.strictStart || w.chance(0.5) {
		return w.machines
	}
	var kept []*machine
	for _, id := range w.rand.Perm(w.replicas) {
		if w.machines[id].crash(); len(kept) <= w.replicas/2 {
			kept = append(kept, w.machines[id])
		}
	}
	w.heal(kept)
	w.requireAnswers(kept)
	return kept
}

// requireTimeToRun has an edge, and a new one, write a key for each replica.
// Each replica must see its key expire, and its time pass at about the true rate.
func (w *world) requireTimeToRun(machines []*machine, old *edge) {
	const life, tolerance = 500 * ms, 50 * ms
	w.runFor(clocksReadAnew)
	fresh := w.newWitness("new")
	for _, m := range machines {
		key := "t" + strconv.Itoa(m.id)
		w.insistThrough(old, incrBy(plainKeys[1], int64(len(w.requests)+1)))
		set := command.Op{Kind: command.KindSet, Key: []byte(key), N: 1, TTLMs: life.Milliseconds()}
		w.insistThrough(fresh, say(set, "PSETEX", key, set.TTLMs, set.N))
	}
	if w.err != nil {
		return
	}
	var before []command.Time
	for _, m := range machines {
		before = append(before, m.process.node.Stamp())
	}
	w.runFor(2 * life)
	for i, m := range machines {
		if passed := time.Duration(m.process.node.Stamp() - before[i]); (passed - 2*life).Abs() > tolerance {
			w.failf("in %v, replica %d's time moved by %v", 2*life, m.id, passed)
		}
	}
	for _, m := range machines {
		w.insist(m, func() spoken { return get("t" + strconv.Itoa(m.id)) })
		if r := w.requests[len(w.requests)-1]; w.err == nil && r.reply.String() != "nil" {
			w.failf("at replica %d, a key has outlived twice its time", m.id)
		}
	}
}

// newWitness returns an edge whose writes must succeed. It is a user of its own,
// since here a few sessions of the other edges may be all of their user's share.
func (w *world) newWitness(user string) *edge {
	e := w.newEdge()
	e.loss = 0
	e.cluster.SetUser(user)
	return e
}

// insistThrough allows an edge a few tries, since its session may have ended. It
// allows no refusal for lack of room, which would mean that the edge churns through sessions.
func (w *world) insistThrough(e *edge, s spoken) {
	var r *request
	for range 3 {
		r = e.dial().send(s.args, s.command)
		if w.runUntil(recoveryLimit, func() bool { return r.reply != nil }); r.ran() {
			return
		}
		if r.reply.Code() == command.CodeOOM || r.reply.IsCrowded() {
			break
		}
	}
	w.failf("%v through an edge gets %v:%s", s.args, r.reply, w.describe())
}
