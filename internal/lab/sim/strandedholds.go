package sim

import (
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// strandedHoldsTrialShare of the seeds end with another cluster, in which the first
// try of each reserve is stranded while a second one is granted and settled.
const strandedHoldsTrialShare = 0.03

// tryStrandedHolds runs such a cluster, and reports as this one. In format 7 a settled hold can open again, so it is founded in the newest.
func (w *world) tryStrandedHolds() {
	s := randomShape(w.rand)
	s.replicas, s.sessionHorizon, s.foundedIn = max(s.replicas, 3), time.Hour, format.Supported.Newest
	s.barrierEvery = max(s.barrierEvery, 200*ms) // these runs are long
	trial := newWorld(s, w.rand, w.trace)
	trial.reached, trial.scripted = w.reached, true
	trial.tracef("a new cluster, in which reserves will be stranded: %+v", trial.shape)
	if trial.strandReserves(); trial.err != nil {
		w.failf("in the cluster of stranded reserves, %w", trial.err)
	}
}

// errand reserves 60 of a budget of 100, and settles for 10. Its reserve may also take 1 from an allowance of 100.
type errand struct {
	budget, allowance string
	reserve, settle   spoken
	takesAllowance    bool
}

func (w *world) newErrand(number int) *errand {
	const hold, hourMs = "job", 3_600_000
	e := &errand{budget: fmt.Sprint("budget", number), allowance: fmt.Sprint("allowance", number)}
	e.reserve = say(command.Op{Kind: command.KindReserve, Key: []byte(e.budget), Hold: []byte(hold), N: 60, TTLMs: hourMs}, "TH.RESERVE", e.budget, hold, 60, hourMs)
	e.settle = say(command.Op{Kind: command.KindSettle, Key: []byte(e.budget), Hold: []byte(hold), N: 10}, "TH.SETTLE", e.budget, hold, 10)
	if e.takesAllowance = w.chance(0.4); e.takesAllowance {
		e.reserve = all(e.reserve, debit(e.allowance, 1))
	}
	if w.chance(0.3) {
		e.reserve.command = eval(check.RelayScript, []string{e.budget, e.allowance}, e.reserve.args...)
	}
	return e
}

func set(key string, n int64) spoken {
	return say(command.Op{Kind: command.KindSet, Key: []byte(key), N: n}, "SET", key, n)
}

// strandReserves sends the first tries to a replica that is cut off or paused, or through an edge whose links hold them.
// The errands are done elsewhere. Then the others may stop too, and the agreed clock with them, for less or more than a try's grace.
func (w *world) strandReserves() {
	w.healAll()
	victim, stuck := pick(w.rand, w.machines...), w.newWitness("stuck")
	elsewhere := w.machines[(victim.id+1)%w.replicas]
	do := func(s spoken) { w.insist(elsewhere, func() spoken { return s }) }
	var errands []*errand
	for number := range 4 {
		e := w.newErrand(number)
		errands = append(errands, e)
		do(set(e.budget, 100))
		do(set(e.allowance, 100))
	}
	served, stopped := w.upTo(pick(w.rand, 100*ms, 6*time.Second, 13*time.Second)), w.upTo(pick(w.rand, ms, 13*time.Second))
	stuck.heldUntil = w.now + served + w.upTo(stopped)
	for _, e := range errands {
		if c := pick(w.rand, w.dial(victim), w.dial(victim), stuck.dial()); c != nil {
			c.send(e.reserve.args, e.reserve.command)
		}
	}
	w.eachLink(func(from, to int) { w.links[from][to].cut = from == victim.id || to == victim.id })
	for _, e := range errands {
		do(e.reserve)
		do(e.settle)
		if w.chance(0.3) { // the counter that had the hold is gone
			do(say(command.Op{Kind: command.KindDel, Key: []byte(e.budget)}, "DEL", e.budget))
			do(set(e.budget, 90))
		}
	}
	w.runFor(served)
	w.stopMajority()
	w.runFor(stopped)
	w.healAll()
	w.runFor(500 * ms)
	for _, e := range errands {
		w.requireDoneOnce(e)
	}
	w.finish()
	w.reach("stranded a reserve until its hold was settled")
}

// stopMajority pauses or kills every replica, or breaks every link.
func (w *world) stopMajority() {
	switch w.rand.IntN(3) {
	case 0:
		w.eachLink(func(from, to int) { w.links[from][to].cut = true })
	case 1:
		for _, m := range w.machines {
			m.kill()
		}
	default:
		for _, m := range w.machines {
			if m.process != nil {
				m.process.paused = true
			}
		}
	}
}

// requireDoneOnce settles again, as a caller may, and requires that the errand has been charged once and holds nothing.
func (w *world) requireDoneOnce(e *errand) {
	want := func(s spoken, reply string) {
		w.insist(pick(w.rand, w.machines...), func() spoken { return s })
		if got := w.requests[len(w.requests)-1].reply.String(); w.err == nil && got != reply {
			w.failf("after the tries of %v, %v gets %s, and not %s", e.reserve.args, s.args, got, reply)
		}
	}
	want(e.settle, "[0 90]")
	if e.takesAllowance {
		want(get(e.allowance), `"99"`)
	}
}
