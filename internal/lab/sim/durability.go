package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

// The promise checked here: at every moment, whichever minority of the disks is
// then lost for good, the rest recover every acknowledged command. A disk that was
// wiped, damaged or rolled back is part of that minority until its Join.
//
// A run can lose disks for good only once, and would seldom do so at the worst
// moment. So it also rehearses: it copies the disks of a bare majority, cuts their
// power, and has the copies recover in a world of their own. The run itself
// notices nothing, and draws the same random numbers as it would without.

const (
	// firstRehearsalGap is the longest wait for a run's first rehearsal. Each wait is
	// longer than the last, so that a long run costs only a few.
	firstRehearsalGap   = 2 * time.Second
	rehearsalGapGrowth  = 3
	longestRehearsalGap = time.Minute
	// rehearsalOdds is the chance of one more at any rare path that a replica takes.
	rehearsalOdds = 0.002
)

// rehearsals decides when a world rehearses a loss.
type rehearsals struct {
	// rand is nil in a world that never does.
	rand    *rand.Rand
	at, gap time.Duration
	// hollowed has just given up its state. Every majority that includes it is tried.
	hollowed *machine
	// instead, if set, is the rehearsal of a world that has several groups.
	instead func()
}

func newRehearsals(rng *rand.Rand) rehearsals {
	r := rehearsals{rand: rng, gap: firstRehearsalGap}
	r.at = time.Duration(rng.Int64N(int64(r.gap)))
	return r
}

// note hears of a rare path that a machine has taken.
func (r *rehearsals) note(m *machine, path string) {
	switch {
	case path == "installed a snapshot":
		m.hollow = false
	case path == "gave up its only copy" && !m.hollow:
		m.hollow, r.hollowed = true, m
	}
	r.hurry(rehearsalOdds)
}

// hurry has a rehearsal follow at once, with some chance.
func (r *rehearsals) hurry(odds float64) {
	if r.rand != nil && r.rand.Float64() < odds {
		r.at = 0
	}
}

// rehearseIfDue runs between two events.
func (w *world) rehearseIfDue() {
	r := &w.rehearsals
	if r.rand == nil {
		return
	}
	if m := r.hollowed; m != nil && r.instead == nil {
		r.hollowed = nil
		for _, survivors := range w.soundMajorities() {
			if slices.Contains(survivors, m) {
				w.reached["rehearsed a loss beside a hollow replica"]++
				w.rehearse(survivors)
			}
		}
	}
	if w.now >= r.at {
		r.gap = min(r.gap*rehearsalGapGrowth, longestRehearsalGap)
		r.at = w.now + time.Duration(r.rand.Int64N(int64(r.gap)))
		if r.instead != nil {
			r.instead()
		} else if w.circles != nil {
			w.rehearseInPool()
		} else if choices := w.soundMajorities(); len(choices) > 0 {
			w.rehearse(pick(r.rand, choices...))
		}
	}
}

// sound reports that nothing has harmed the machine's disk since its last Join.
func (m *machine) sound() bool {
	joined := m.process != nil && m.process.node.Status().CatchUp == nil
	return !m.damaged || joined && !m.rivalled && !m.rotten
}

// soundMajorities lists the bare majorities that the promise covers.
func (w *world) soundMajorities() (all [][]*machine) {
	sound := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.sound() })
	for set := range 1 << len(sound) {
		var members []*machine
		for i, m := range sound {
			if set>>i&1 != 0 {
				members = append(members, m)
			}
		}
		if len(members) == w.replicas/2+1 {
			all = append(all, members)
		}
	}
	return all
}

// rehearse requires copies of the survivors' disks to recover without the others.
func (w *world) rehearse(survivors []*machine) {
	w.reached["rehearsed the loss of a minority"]++
	if w.rehearseStart(survivors, false); w.strictStart && w.replicas > 1 {
		w.rehearseStart(survivors, true)
	}
}

func (w *world) rehearseStart(survivors []*machine, strict bool) {
	after := w.aftermath()
	var ids []int
	var copies []*machine
	for _, m := range survivors {
		c := after.machines[m.id]
		c.disk, c.logBytes, c.spoiled, c.rivalled = m.disk.Clone(), m.logBytes, m.spoiled, m.rivalled
		c.disk.GarbleOnCrash(c.sectorBytes)
		c.disk.Crash(after.rand)
		c.loseMarker()
		ids, copies = append(ids, m.id), append(copies, c)
	}
	after.tracef("a rehearsal, with copies of the disks %v", ids)
	if after.strictStart = strict; strict {
		after.rehearseStrictly(copies)
	}
	after.heal(copies)
	after.requireRecovery(copies)
	if after.finish(); after.err != nil {
		w.failf("had only the disks %v survived, then %w", ids, after.err)
	}
	w.tracef("the rehearsal is over")
}

// aftermath returns a world that knows all that has been learned and answered in
// this one. It has a calm network, and no machine runs or has a disk.
func (w *world) aftermath() *world {
	s := w.shape
	// A strict start waits for more than a majority, until the operator lifts it.
	s.strictStart, s.loss, s.duplication = false, 0, 0
	if w.mayBeTooLow { // the operator does as the replica's error says
		s.maxDiskBytes = w.formerDiskBytes
	}
	after := &world{
		shape: s, rand: w.rehearsals.rand, now: w.now, scheduled: w.scheduled, requests: slices.Clip(w.requests),
		formerDiskBytes: w.formerDiskBytes, reached: map[string]int{}, trace: w.trace, scripted: w.scripted, leeway: w.leeway,
	}
	after.oracle = w.oracle.copyFor(after)
	for id := range s.replicas {
		after.links = append(after.links, make([]link, s.replicas))
		after.machines = append(after.machines, &machine{w: after, id: id, disk: disktest.NewMemory()})
	}
	return after
}

// copyFor leaves out the learners whose era has ended, since whoever ends it again is compared with that.
func (o *oracle) copyFor(w *world) *oracle {
	byLane := map[paxos.LaneID][]*proposal{}
	for lane, commands := range o.byLane {
		byLane[lane] = slices.Clone(commands)
	}
	return &oracle{
		w: w, submitted: maps.Clone(o.submitted), appliedAt: maps.Clone(o.appliedAt), attempts: maps.Clone(o.attempts),
		acknowledged: o.acknowledged, commands: maps.Clone(o.commands), eras: maps.Clone(o.eras),
		digests: maps.Clone(o.digests), captures: maps.Clone(o.captures), origins: maps.Clone(o.origins), reigns: slices.Clone(o.reigns),
		times: o.times.clone(), byLane: byLane,
		learners: slices.DeleteFunc(slices.Clone(o.learners), func(l *learner) bool { return o.eras[l.eraStart] != nil }),
	}
}

// requireRecovery has the survivors write and read. Their Joins end the era in which
// the loss struck, so the oracle then sees whether they lack anything that any
// replica had learned, and the judge whether they contradict any reply.
func (w *world) requireRecovery(survivors []*machine) {
	w.requireAnswers(survivors)
	for _, key := range slices.Concat(plainKeys, richKeys) {
		w.insist(pick(w.rand, survivors...), func() spoken { return get(key) })
	}
	w.readHashes(survivors)
}
