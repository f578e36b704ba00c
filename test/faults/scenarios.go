package faults

import (
	"fmt"
	"runtime"
	"time"
)

// Scenario is a short story of faults. The round mends whatever it leaves
// broken, and then demands answers from every process.
//
// Every scenario stays inside the promises: it leaves three disks as they were,
// and rolls one back only where the documents say that this is noticed.
type Scenario struct {
	Name string
	play func(*round)
}

// Scenarios lists those that can be played here, and names the others.
func Scenarios(volumes bool) (playable []Scenario, skipped []string) {
	add := func(possible bool, scenarios ...Scenario) {
		for _, s := range scenarios {
			if possible {
				playable = append(playable, s)
			} else {
				skipped = append(skipped, s.Name)
			}
		}
	}
	add(true,
		Scenario{"kill a minority", func(r *round) { r.kill(r.some(2)); r.observe() }},
		Scenario{"crash a majority", func(r *round) { r.crash(setOf(r.cast()[:majority]...)); r.observe() }},
		Scenario{"crash everything", laxly(crashEverything)},
		Scenario{"crash the only holders", laxly(crashOnlyHolders)},
		Scenario{"crash during a checkpoint", crashDuringCheckpoint},
		Scenario{"crash while starting", crashWhileStarting},
		Scenario{"kill the edge", func(r *round) { r.kill(setOf(edge)); r.observeFor(0) }},
		Scenario{"rolling restart", rollingRestart},
		Scenario{"pause", func(r *round) { r.pause(r.some(majority)); r.observe() }},
		Scenario{"partition", func(r *round) { partition(r); r.observe() }},
		Scenario{"one-way partition", func(r *round) { oneWayPartition(r); r.observe() }},
		Scenario{"bridge", func(r *round) { bridge(r); r.observe() }},
		Scenario{"broken link", func(r *round) { brokenLink(r); r.observe() }},
		Scenario{"flapping link", flappingLink},
		Scenario{"long absence", longAbsence},
		Scenario{"wipe", func(r *round) { r.wipe(r.some(2)) }},
		Scenario{"roll back", rollBack},
		Scenario{"flip bits", func(r *round) { r.flipBits(r.some(2)) }},
		Scenario{"an empty disk does not vote", laxly(emptyDiskDoesNotVote)},
		Scenario{"a stale disk does not vote", laxly(staleDiskDoesNotVote)},
		Scenario{"a strict start does not vote", strictStartDoesNotVote},
		Scenario{"kill a donor", func(r *round) { interruptCatchUp(r, false) }},
		Scenario{"kill the coordinator in a catch-up", func(r *round) { interruptCatchUp(r, true) }},
		Scenario{"wild clock", wildClock},
		Scenario{"two fast clocks", twoFastClocks},
		Scenario{"flood of keys", floodOfKeys},
		Scenario{"stampede", stampede},
		Scenario{"pile-up", laxly(pileUp)},
	)
	add(runtime.GOOS == "linux",
		Scenario{"failing writes", failingWrites},
		Scenario{"crash in a delta", func(r *round) { crashInSaving(r, aDelta) }},
		Scenario{"crash in a merge", func(r *round) { crashInSaving(r, aMerge) }},
		Scenario{"crash in an install", crashInInstall},
	)
	add(volumes,
		Scenario{"power cut", func(r *round) { r.crash(r.some(2)); r.observeFor(r.upTo(r.Hold)) }},
		Scenario{"power cut just after a rebuild", laxly(crashAfterRebuild)},
		Scenario{"slow disk", slowDisk},
		Scenario{"hung disk", func(r *round) { r.hang(r.some(majority)); r.observe() }},
		Scenario{"hung disk beside a bridge", hungBesideBridge},
		Scenario{"full disk", fullDisk},
	)
	return playable, skipped
}

// crashEverything brings back a bare majority first.
func crashEverything(r *round) {
	r.crash(allReplicas)
	r.start(setOf(r.random.Perm(replicas)[:majority]...))
	r.observe()
}

// crashOnlyHolders leaves the latest writes on just one of the running replicas,
// and there only if they were synced before they were acknowledged.
func crashOnlyHolders(r *round) {
	c := threeAlone(r)
	r.observe()
	r.crash(setOf(c[:3]...))
	r.network.setCut(r.now.cut, true) // nothing that is on its way may arrive
	r.heal()
	r.start(setOf(c[r.random.IntN(3)]))
	r.observe()
}

func crashDuringCheckpoint(r *round) {
	victims := r.some(replicas)
	address := r.processes[victims.ids()[0]].Addr
	for deadline := time.Now().Add(3 * r.Hold); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		if r.admin.info(r.ctx, address)["checkpoint_active"] == "1" {
			r.tally.Reached["a crash during a checkpoint"]++
			break
		}
	}
	r.crash(victims)
}

func crashWhileStarting(r *round) {
	victims := r.some(replicas)
	for range 3 {
		r.crash(victims)
		r.start(victims)
		time.Sleep(r.upTo(400 * time.Millisecond))
	}
}

func rollingRestart(r *round) {
	for _, id := range r.cast()[:3] {
		r.stop(setOf(id))
		r.start(setOf(id))
		r.observeFor(0)
	}
}

func partition(r *round) {
	few := r.some(2)
	r.cut("partition", between(few, allReplicas&^few))
}

// threeAlone cuts the first three of its cast off from the rest.
func threeAlone(r *round) []int {
	c := r.cast()
	r.cut("partition", between(setOf(c[:3]...), setOf(c[3:]...)))
	return c
}

func oneWayPartition(r *round) {
	from := r.some(2)
	if r.oneIn(2) {
		from = allReplicas &^ from
	}
	r.cut("one-way partition", oneWay(from, allReplicas&^from))
}

// bridge leaves two pairs that reach each other only through the fifth replica.
func bridge(r *round) {
	c := r.cast()
	r.cut("bridge", between(setOf(c[0], c[1]), setOf(c[3], c[4])))
}

func brokenLink(r *round) {
	c := r.cast()
	r.cut("broken link", between(setOf(c[0]), setOf(c[1])))
}

// flappingLink comes and goes at about the pace of elections.
func flappingLink(r *round) {
	c := r.cast()
	cut, resets := between(setOf(c[0]), setOf(c[1:2+r.random.IntN(4)]...)), r.oneIn(2)
	r.fault("flapping link", cut)
	r.now.unsteady = cut
	r.alternate(r.upTo(300*time.Millisecond), r.upTo(300*time.Millisecond), func(on bool) {
		if on {
			r.network.setCut(cut, resets)
		} else {
			r.network.setCut(links{}, false)
		}
	})
	r.observeFor(2 * r.Hold)
}

// longAbsence tempts the others to keep history for a replica, and it to hoard its own.
func longAbsence(r *round) {
	absences := []func(){func() { r.kill(r.some(2)) }, func() { r.pause(r.some(2)) }, func() { partition(r) }, func() { oneWayPartition(r) }}
	absences[r.random.IntN(len(absences))]()
	r.outlast(5)
}

func wildClock(r *round) {
	id := r.cast()[0]
	r.jumpClock(id)
	r.observe()
	if r.oneIn(2) {
		r.kill(setOf(id))
		r.start(setOf(id))
	} else {
		r.jumpClock(id)
	}
	r.observe()
}

// twoFastClocks makes the two a majority of those that run, and of the first to start.
func twoFastClocks(r *round) {
	c := r.cast()
	fast, right, absent := setOf(c[:2]...), setOf(c[2]), setOf(c[3:]...)
	offset := clockSteps[r.random.IntN(len(clockSteps))]
	r.fault("two clocks jump", fmt.Sprint(fast, " to ", offset))
	r.setClocks(fast, offset)
	r.undo = append(r.undo, func() { r.setClocks(fast, 0) })
	r.kill(fast)
	r.start(fast)
	r.observe()
	r.kill(allReplicas)
	r.start(fast | right)
	r.observeFor(2 * clockSettles)
	r.start(absent)
	r.observe()
}

// pileUp heaps faults on each other, and lifts some, in no order. Only one disk
// is wiped, and one clock is wrong.
func pileUp(r *round) { pileUpWith(r, r.crash) }

func pileUpWith(r *round, stop func(set)) {
	c := r.cast()
	running := func() set { return r.some(2) &^ r.now.down }
	acts := []func(){
		func() { stop(r.some(2)) },
		func() { victims := r.some(2); stop(victims); r.start(victims) },
		func() { r.start(r.now.down) },
		func() {
			if victims := running(); victims != 0 {
				r.pause(victims)
			}
		},
		func() { r.note("resume"); r.resume(r.now.paused) },
		func() { partition(r) }, func() { oneWayPartition(r) }, func() { bridge(r) }, func() { brokenLink(r) },
		func() { r.note("heal"); r.heal() },
		func() { r.wipe(setOf(c[0])); r.start(setOf(c[0])) },
		func() { r.jumpClock(c[1]) },
	}
	if r.Volumes {
		acts = append(acts, func() { r.hang(r.some(1)) })
	}
	for range 8 {
		acts[r.random.IntN(len(acts))]()
		if hold := r.upTo(r.Hold / 2); r.oneIn(3) {
			time.Sleep(hold / 4)
		} else {
			r.observeFor(hold)
		}
	}
}
