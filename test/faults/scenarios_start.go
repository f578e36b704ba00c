package faults

import (
	"context"
	"time"
)

// StartScenarios are about who may vote straight after a start, with the default flags.
func StartScenarios() []Scenario {
	return []Scenario{
		{"kill everything", killEverything},
		{"crash everything, then the rest return", func(r *round) { strictCrashEverything(r, startTheRest) }},
		{"crash everything, then two return empty", func(r *round) { strictCrashEverything(r, startTheRestEmpty) }},
		{"crash everything, then vouch", func(r *round) { strictCrashEverything(r, vouch) }},
		{"crash the only holders, then the rest return", func(r *round) { strictCrashOnlyHolders(r, startTheRest) }},
		{"crash the only holders, then vouch", func(r *round) { strictCrashOnlyHolders(r, vouch) }},
		{"crash just after a rebuild, strictly", strictCrashAfterRebuild},
		{"an empty disk does not vote, strictly", emptyDiskDoesNotVote},
		{"a stale disk does not vote, strictly", staleDiskDoesNotVote},
		{"a pile-up with kills", func(r *round) { pileUpWith(r, r.kill) }},
		{"an old disk after a kill", func(r *round) { oldDiskInAColdStart(r, r.kill) }},
		{"an old disk after a power cut", func(r *round) { oldDiskInAColdStart(r, r.crash) }},
		{"two old disks after a power cut", twoOldDisks},
		{"crash everything, and a link breaks", coldStartWithABrokenLink},
	}
}

// laxly is for a scenario in which a bare majority must go on by itself after a power cut.
func laxly(play func(*round)) func(*round) {
	return func(r *round) {
		r.turnStrictStartOff()
		play(r)
	}
}

func (r *round) turnStrictStartOff() { r.addFlags(allReplicas, "--strict-start=false") }

// killEverything leaves the markers, so a bare majority needs no help.
func killEverything(r *round) {
	r.kill(allReplicas)
	r.start(setOf(r.cast()[:majority]...))
	r.observe()
}

// coldStartWithABrokenLink needs the votes of the two that cannot reach each other.
func coldStartWithABrokenLink(r *round) {
	r.crash(allReplicas)
	brokenLink(r)
	r.start(allReplicas)
	r.observe()
}

func strictCrashEverything(r *round, goOn func(*round, set)) {
	r.crash(allReplicas)
	returnUnverified(r, setOf(r.cast()[:majority]...), goOn)
}

func strictCrashOnlyHolders(r *round, goOn func(*round, set)) {
	c := threeAlone(r)
	r.observe()
	r.crash(setOf(c[:3]...))
	r.network.setCut(r.now.cut, true) // nothing that is on its way may arrive
	r.heal()
	returnUnverified(r, setOf(c[0]), goOn)
}

func strictCrashAfterRebuild(r *round) {
	c := r.cast()
	rebuild(r, c[0])
	r.crash(allReplicas)
	returnUnverified(r, setOf(c[:majority]...), []func(*round, set){startTheRest, vouch}[r.random.IntN(2)])
}

// returnUnverified completes a bare majority with rebooted replicas. It must not answer until it is helped, and then must.
func returnUnverified(r *round, who set, goOn func(*round, set)) {
	r.now.barred = who
	r.start(who)
	r.observeFor(max(r.Hold, 700*time.Millisecond))
	r.now.barred = 0
	goOn(r, who)
	r.observe()
}

// startTheRest starts one more first. That must change nothing, since two of the four could be old.
func startTheRest(r *round, who set) {
	fourth := setOf((r.now.down & allReplicas).ids()[0])
	r.now.barred = who | fourth
	r.start(fourth)
	r.observeFor(max(r.Hold, 700*time.Millisecond))
	r.now.barred = 0
	r.start(r.now.down & allReplicas)
}

// startTheRestEmpty must not be enough, since one of the three could be old.
func startTheRestEmpty(r *round, who set) {
	rest := r.now.down & allReplicas
	r.wipe(rest)
	r.now.barred = allReplicas
	r.start(rest)
	r.observeFor(max(r.Hold, 700*time.Millisecond))
	r.now.barred = 0
	vouch(r, who)
}

func vouch(r *round, who set) {
	r.note("vouch for %v", who)
	for _, id := range who.ids() {
		p := r.processes[id]
		var err error
		r.await(func() bool {
			ctx, cancel := context.WithTimeout(r.ctx, timeout)
			defer cancel()
			_, err = p.Client.Vouch(ctx, p.HTTP) // it may still be loading
			return err == nil
		})
		r.must(err)
	}
}

// oldDiskInAColdStart brings an old disk together with the two replicas that missed what it has forgotten.
func oldDiskInAColdStart(r *round, stop func(set)) {
	c := r.cast()
	r.kill(setOf(c[3:]...))
	r.observeFor(0)
	putBack := r.keepCopy(c[0])
	r.observe()
	stop(setOf(c[:3]...))
	putBack()
	r.now.barred |= setOf(c[0])
	r.start(setOf(c[0], c[3], c[4]))
	r.observeFor(max(r.Hold, time.Second))
}

// twoOldDisks makes four of which none has the last writes.
func twoOldDisks(r *round) {
	c := r.cast()
	r.kill(setOf(c[3:]...))
	r.observeFor(0)
	r.kill(setOf(c[0], c[1])) // or the later copy would show the earlier to be old
	putBackFirst, putBackSecond := r.keepCopy(c[0]), r.keepCopy(c[1])
	r.observe()
	r.crash(setOf(c[:3]...))
	putBackFirst()
	putBackSecond()
	r.now.barred |= setOf(c[0], c[1])
	r.start(allReplicas &^ setOf(c[2]))
	r.observeFor(max(r.Hold, time.Second))
	// The fifth may show both to be old. The other three are then a bare majority, which needs an operator.
	r.now.doubtful, r.now.barred = allReplicas, 0
	r.start(setOf(c[2]))
	r.observeFor(r.Hold)
	vouch(r, setOf(c[2:]...))
	r.now.doubtful = 0
	r.observe()
}
