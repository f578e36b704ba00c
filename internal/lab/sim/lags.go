package sim

import "time"

const (
	// lagTrialShare of the seeds end with another cluster, whose time falls behind its clocks in every way.
	lagTrialShare = 0.02
	// mostGain is what time may gain at once, by delays and by what replicas need not concede.
	mostGain = 100 * ms
)

// lagTrial holds a cluster to one rule: its time never passes faster than true time, give or take 1%.
// Only most calendars moving while no machine stays up may break that, so nothing here does so.
type lagTrial struct {
	*world
	// mostLead is how far the cluster's time could be ahead at leadAt, given all that has been seen of it.
	mostLead, leadAt time.Duration
	frozen           []*machine
	probes           []probe
}

// tryLags runs such a cluster, and reports as this one.
func (w *world) tryLags() {
	s := plainShape(pick(w.rand, 3, 5, 5, 7))
	s.strictStart = false
	trial := w.newTrial(s)
	trial.reached = w.reached
	trial.tracef("a new cluster, whose time will lag: %+v", trial.shape)
	if (&lagTrial{world: trial}).run(); trial.err != nil {
		w.failf("in the cluster whose time lagged, %w", trial.err)
	}
}

func (t *lagTrial) run() {
	// Catching up with clocks that are ahead may take time beyond true time, but only as the rule allows.
	t.leap, t.clockError = time.Hour, time.Hour
	t.healAll()
	for range 5 {
		pick(t.rand, t.setAnyClocks, t.restartAll, t.rebootAll, t.rebootAMinority, t.rebootAllButOne, t.rebootInTurn, t.freezeSome)()
		if t.chance(0.6) {
			t.serve(t.leaveOnly(t.replicas/2 + 1))
		}
		t.serve(t.machines)
		t.checkProbes(t.machines[0])
	}
	t.finish()
}

// serve has some machines answer, and checks their time.
func (t *lagTrial) serve(machines []*machine) {
	thawed := t.thaw(machines)
	if t.heal(machines); thawed {
		t.runFor(1300 * ms) // until then, the time that checkLead reads is not one that it would give to a key
	}
	t.requireAnswers(machines)
	t.checkLead(machines)
	t.runFor(t.upTo(pick(t.rand, 100*ms, 3*time.Second)))
	t.checkLead(machines)
}

func (t *lagTrial) checkLead(machines []*machine) {
	if t.err != nil {
		return
	}
	t.mostLead, t.leadAt = t.mostLead+(t.now-t.leadAt)/100, t.now
	for _, m := range machines {
		if !m.process.node.KeepsTime() {
			continue
		}
		lead := time.Duration(m.process.node.Stamp() - t.trueTime())
		t.tracef("replica %d leads by %v", m.id, lead)
		if lead > t.mostLead+mostGain {
			t.failf("replica %d's time has gained %v, so keys end early by that", m.id, lead-t.mostLead)
		}
		if t.mostLead = min(t.mostLead, lead); lead < -time.Second {
			t.reach("served while its time lagged")
		}
	}
}

// leaveOnly stops or cuts off all but so many machines.
func (t *lagTrial) leaveOnly(count int) (left []*machine) {
	for _, id := range t.rand.Perm(t.replicas) {
		switch m := t.machines[id]; {
		case len(left) < count:
			left = append(left, m)
		case t.chance(0.5):
			m.kill()
		default:
			t.isolate(id)
		}
	}
	return left
}

func (t *lagTrial) isolate(id int) {
	t.eachLink(func(from, to int) { t.links[from][to].cut = t.links[from][to].cut || from == id || to == id })
}

func (t *lagTrial) setClock(m *machine) {
	m.skew = pick[time.Duration](t.rand, 0, 1, -1) * t.upTo(pick(t.rand, 5*time.Second, 3*time.Hour))
	t.tracef("set clock %d to %v", m.id, m.skew)
}

// setAnyClocks leaves the replicas time to notice.
func (t *lagTrial) setAnyClocks() {
	for _, m := range t.machines {
		if t.chance(0.8) {
			t.setClock(m)
		}
	}
	t.runFor(500 * ms)
}

// restartAll sets any clocks while no process runs.
func (t *lagTrial) restartAll() {
	for _, m := range t.machines {
		m.kill()
		t.setClock(m)
	}
	t.runFor(t.upTo(time.Minute))
	t.serve(t.machines)
}

// rebootAll sets a minority of the clocks meanwhile.
func (t *lagTrial) rebootAll() {
	t.runFor(500 * ms)
	for i, id := range t.rand.Perm(t.replicas) {
		if t.machines[id].crash(); i < t.replicas/2 {
			t.setClock(t.machines[id])
		}
	}
	t.runFor(t.upTo(time.Minute))
}

// rebootAMinority sets its clocks, while the others have no majority or no process.
func (t *lagTrial) rebootAMinority() {
	t.runFor(500 * ms)
	for i, id := range t.rand.Perm(t.replicas) {
		switch m := t.machines[id]; {
		case i < t.replicas/2:
			m.crash()
			t.setClock(m)
		case t.chance(0.5):
			m.kill()
		default:
			t.isolate(id)
		}
	}
	t.runFor(t.upTo(10 * time.Second))
}

// rebootAllButOne sets any clocks meanwhile. The machine that stays up may lose its process.
func (t *lagTrial) rebootAllButOne() {
	t.serve(t.machines)
	t.runFor(1500 * ms)
	for i, id := range t.rand.Perm(t.replicas) {
		m := t.machines[id]
		if i > 0 {
			m.crash()
		} else if t.chance(0.5) {
			m.kill()
		}
		t.setClock(m)
	}
	t.runFor(t.upTo(10 * time.Second))
	t.serve(t.machines)
}

// rebootInTurn may set every clock, and replace every disk.
func (t *lagTrial) rebootInTurn() {
	t.runFor(500 * ms)
	for _, m := range t.machines {
		pick(t.rand, m.crash, m.crash, m.wipe)()
		t.setClock(m)
		t.heal(t.machines)
		t.requireAnswers(t.machines)
		t.runFor(200 * ms)
	}
}
