package faults

import "time"

func rollBack(r *round) {
	putBack := r.keepCopy(r.cast()[0])
	r.observeFor(0)
	r.outlast(r.random.IntN(3))
	putBack()
}

// forget lets three replicas acknowledge writes alone, then takes two of them
// away and the third's memory of it. If that one votes, the writes are lost.
func forget(r *round, c []int, lose func()) {
	r.observe()
	r.kill(setOf(c[1], c[2]))
	lose()
	r.heal()
	expectNoVote(r, c[0])
}

// expectNoVote gives the replica time to lose patience, and then a restart in
// which to forget that its disk is bad.
func expectNoVote(r *round, id int) {
	r.now.barred |= setOf(id)
	r.start(setOf(id))
	r.observeFor(max(r.Hold, 700*time.Millisecond))
	r.crash(setOf(id))
	r.start(setOf(id))
	r.observeFor(max(r.Hold, 700*time.Millisecond))
}

func emptyDiskDoesNotVote(r *round) {
	c := threeAlone(r)
	forget(r, c, func() { r.wipe(setOf(c[0])) })
}

// strictStartDoesNotVote is the one rollback that nobody is there to notice: the
// copy is newer than all that the two who are cut off have heard.
func strictStartDoesNotVote(r *round) {
	c := threeAlone(r)
	r.observeFor(0)
	putBack := r.keepCopy(c[0])
	forget(r, c, func() {
		putBack()
		r.loseMarkers(setOf(c[0]))
	})
}

// staleDiskDoesNotVote leaves two replicas running that know better.
func staleDiskDoesNotVote(r *round) {
	c := r.cast()
	putBack := r.keepCopy(c[0])
	r.observeFor(0)
	r.observeFor(max(r.Hold, 500*time.Millisecond))
	r.kill(setOf(c[1], c[2]))
	putBack()
	r.loseMarkers(setOf(c[0])) // so that it is the others who must tell
	expectNoVote(r, c[0])
}

// interruptCatchUp starves an empty replica's links, so that it is still
// fetching when one of those that it fetches from dies.
func interruptCatchUp(r *round, coordinator bool) {
	c := r.random.Perm(replicas)
	learner, others := setOf(c[0]), c[1:]
	r.wipe(learner)
	r.network.starve(learner)
	r.start(learner)
	r.observeFor(150*time.Millisecond + r.upTo(300*time.Millisecond))
	victim := "a donor"
	if coordinator && r.coordinatorFirst(others) {
		victim = "the coordinator"
	}
	if r.admin.info(r.ctx, r.processes[c[0]].Addr)["role"] == "catching_up" {
		r.tally.Reached[victim+" died during a catch-up"]++
	}
	r.kill(setOf(others[0]))
	if r.oneIn(3) {
		r.crash(learner)
		r.start(learner)
	}
	r.network.starve(0)
	r.now.doubtful = 0 // three others vote, so it must finish without the victim
	r.observe()
}

func failingWrites(r *round) {
	id := r.cast()[0]
	r.failWrites(id)
	if !r.await(func() bool { return !r.processes[id].Running() }) {
		r.broken("a replica that cannot write exits: %d runs on", id)
	}
	r.observe()
}

// crashAfterRebuild relies on a rebuilt disk from the moment that its replica
// answers, as an operator would.
func crashAfterRebuild(r *round) {
	c := r.cast()
	rebuild(r, c[0])
	r.crash(allReplicas)
	r.start(setOf(c[:majority]...))
	r.observe()
}

func rebuild(r *round, id int) {
	r.wipe(setOf(id))
	since := time.Now()
	r.start(setOf(id))
	if !r.await(func() bool { return r.witnesses.acknowledging(since).has(id) }) {
		r.broken("an empty disk catches up: %d has not", id)
	}
	r.now.doubtful = 0
}

func slowDisk(r *round) {
	for _, id := range r.some(2).ids() {
		r.slowDown(id)
	}
	r.outlast(3)
}

// hungBesideBridge leaves the coordinator in touch with a majority that cannot
// store anything, while the far side of the bridge is one that can.
func hungBesideBridge(r *round) {
	c := r.random.Perm(replicas)
	r.coordinatorFirst(c)
	r.cut("bridge", between(setOf(c[0], c[1]), setOf(c[3], c[4])))
	r.observeFor(r.Hold / 4)
	r.hang(setOf(c[r.random.IntN(2)]))
	r.observe()
}

// fullDisk may also make the replica rebuild there, since one that is running
// has most of its files already.
func fullDisk(r *round) {
	id := r.cast()[0]
	if r.oneIn(2) {
		r.wipe(setOf(id))
	}
	r.fill(id, r.random.Int64N(1<<20))
	r.start(setOf(id))
	r.observe()
	if !r.processes[id].Running() {
		r.tally.Reached["an exit on a full disk"]++
	}
}
