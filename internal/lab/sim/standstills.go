package sim

import (
	"slices"
	"time"
)

// These trials are for faults that do harm only if they go on for much longer than a storm does.

const (
	failedStartsTrialShare    = 0.002
	failedStarts              = 250
	slowCoordinatorTrialShare = 0.005
)

// followWith follows a run with another cluster, which reports as this world.
func (w *world) followWith(s shape, what string, acts func(*world)) {
	trial := w.newTrial(s)
	trial.reached, trial.rehearsals = w.reached, newRehearsals(w.rehearsals.rand)
	trial.tracef("a new cluster, %s: %+v", what, trial.shape)
	trial.heal(trial.machines)
	trial.requireAnswers(trial.machines)
	acts(trial)
	trial.healAll()
	if trial.finish(); trial.err != nil {
		w.failf("in the cluster %s, %w", what, trial.err)
	}
}

func (w *world) tryFailedStarts() {
	s := randomShape(w.rand)
	s.replicas, s.logBytes, s.loss = pick(w.rand, 1, 3, 3, 5), 32<<10, 0
	w.followWith(s, "with a crash loop", (*world).failManyStarts)
}

// failManyStarts ends some replicas again and again at the same stage of their start, often while the others need them.
func (w *world) failManyStarts() {
	var running []*machine
	down := pick(w.rand, 0, w.replicas/2, w.replicas/2)
	for i, id := range w.rand.Perm(w.replicas) {
		if i < down {
			w.machines[id].kill()
		} else {
			running = append(running, w.machines[id])
		}
	}
	loopers := running[:pick(w.rand, 1, 1, 1+w.rand.IntN(len(running)))]
	if w.replicas > 1 && w.chance(0.3) {
		w.links[running[len(running)-1].id][loopers[0].id].cut = true
	}
	end := (*machine).kill
	if !w.strictStart && w.chance(0.5) {
		end = (*machine).crash
	}
	// A Join, a promise and an acceptance all follow within a few steps of getting an incarnation.
	step := w.delay + w.jitter/2 + w.diskTime/2
	delay := pick(w.rand, 0, w.upTo(2*step), w.upTo(8*step), w.upTo(2*w.electionTimeout))
	for range failedStarts {
		for _, m := range loopers {
			end(m)
			m.start()
		}
		if !w.awaitIncarnation(loopers[0]) {
			return
		}
		w.runFor(delay)
		w.reach("failed to start in a loop")
	}
}

// awaitIncarnation looks more often than runUntil does, so that the next steps have not been taken yet.
func (w *world) awaitIncarnation(m *machine) bool {
	for end := w.now + time.Second; w.err == nil && w.now < end; w.runFor(ms / 4) {
		if m.process != nil && m.process.node.Status().Incarnation > 0 {
			return true
		}
	}
	return false
}

func (w *world) trySlowCoordinator() {
	s := randomShape(w.rand)
	s.replicas, s.loss = pick(w.rand, 3, 5, 5, 7), 0
	w.followWith(s, "whose coordinator's links grew slow", (*world).slowTheCoordinator)
}

// slowTheCoordinator lets the queues on its links grow so gently that it is never silent.
// The others are a sound majority, and must answer in much less than a trip through those queues.
func (w *world) slowTheCoordinator() {
	const longest, growth = 2 * time.Second, 2 * ms
	if !w.runUntil(time.Second, func() bool { return w.coordinator() != nil }) {
		return
	}
	c, ways := w.coordinator(), 1+w.rand.IntN(3)
	for slow := growth; slow <= longest; slow += growth {
		w.eachLink(func(from, to int) {
			if ways&1 != 0 && from == c.id || ways&2 != 0 && to == c.id {
				w.links[from][to].slow = slow
			}
		})
		w.runFor(2 * growth)
	}
	others := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == c })
	w.collideAt(others)
	w.runFor(longest)
	began := w.now
	if w.collideAt(others); w.now-began > longest*3/4 {
		w.failf("a sound majority took %v to answer:%s", w.now-began, w.describe())
	}
	w.reach("went on without a slow coordinator")
}

// collideAt has two of the machines write one key at once, which takes a coordinator, and then once more.
func (w *world) collideAt(machines []*machine) {
	if m := machines[0]; m.ready() {
		s := incrBy(plainKeys[0], int64(len(w.requests)+1))
		w.dial(m).send(s.args, s.command)
	}
	w.requireAnswers(machines[:2])
}
