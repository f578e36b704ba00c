package faults

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/hostile"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// HostileScenarios lists those that can be played here, and names the others. Each
// is played in a full store, and ends with the tenant being served everywhere.
func HostileScenarios() (playable []Scenario, skipped []string) {
	for _, attack := range hostile.Attacks {
		playable = append(playable, Scenario{attack.Name, inFullStore(func(r *round) { besiege(r, attack) })})
	}
	playable = append(playable,
		Scenario{"thin link", inFullStore(thinLink)},
		Scenario{"slow links", inFullStore(slowLinks)},
		Scenario{"bounds raised and lowered", inFullStore(changeBounds)},
	)
	if err := canFailSyncs(); err != nil {
		return playable, []string{fmt.Sprintf("failing syncs (%v)", err)}
	}
	return append(playable, Scenario{"failing syncs", inFullStore(failingSyncs)}), nil
}

// CallScenarios attack accounts. The levels that they leave last for hours, so these need a round of their own.
func CallScenarios() []Scenario {
	return []Scenario{{hostile.OnAccounts.Name, inFullStore(floodWithCalls)}}
}

// floodWithCalls asks the store how many ran. Those of the clients that read no reply may have taken all the room.
func floodWithCalls(r *round) {
	besiege(r, hostile.OnAccounts)
	var requests int64 // the total, which is the greatest of that name
	fields := r.read("TH.ACCOUNT", "GET", hostile.Customer)
	for i, name := range fields[:len(fields)-1] {
		if name == "requests" {
			requests = max(requests, number(fields[i+1]))
		}
	}
	r.tally.Reached["a hostile call was granted"] += int(requests)
}

// RoomyScenarios give the replicas their default bounds, under which one client can
// store far more than any frame or chunk may hold. The bounds stay raised, so these
// need a round of their own.
func RoomyScenarios() (scenarios []Scenario) {
	for _, attack := range hostile.Attacks {
		if attack.Commands > 0 && !attack.Fills {
			u := loners[len(scenarios)]
			scenarios = append(scenarios, Scenario{attack.Name + ", from one client", func(r *round) { besiegeAlone(r, attack, u) }})
		}
	}
	return scenarios
}

// ClockScenarios put most of the clocks wrong, so they need a Timeless round.
func ClockScenarios() []Scenario {
	return []Scenario{
		{"clocks go back", inFullStore(clocksGoBack)},
		{"clocks go back in a power cut", inFullStore(clocksGoBackWhileDown)},
		{"clocks are corrected", inFullStore(clocksAreCorrected)},
	}
}

func (r *round) shapeLine(id, bytesPerSecond int, delay time.Duration) {
	r.network.Line(id).Shape(bytesPerSecond, delay)
	r.undo = append(r.undo, func() { r.network.Line(id).Shape(0, 0) })
}

// thinLink has an empty replica catch up over a line that carries the load with
// only a little to spare. It may take three times what the spare part would need.
func thinLink(r *round) {
	const spareBytesPerSecond, snapshotBytes = 512 << 10, maxDiskBytes / 3
	id := r.cast()[0]
	r.checkpoint()
	r.shapeLine(id, 0, 0)
	began := time.Now()
	r.observeFor(500 * time.Millisecond)
	loadBytesPerSecond := int(float64(r.network.Line(id).Carried()) / time.Since(began).Seconds())

	r.wipe(setOf(id))
	r.fault("thin link", fmt.Sprint(id, ", with a load of ", loadBytesPerSecond, " bytes a second"))
	r.shapeLine(id, loadBytesPerSecond+spareBytesPerSecond, 5*time.Millisecond)
	began = time.Now()
	r.start(setOf(id))
	for limit := timeout + 3*snapshotBytes/spareBytesPerSecond*time.Second; r.going() && !r.witnesses.serving(began).has(id); r.observeFor(0) {
		if time.Since(began) > limit {
			r.describeReplicas()
			r.broken("an empty disk catches up: %d has not after %v, in which its link carried %d bytes", id, limit, r.network.Line(id).Carried())
		}
	}
	r.note("it took %v, and %d bytes", time.Since(began), r.network.Line(id).Carried())
}

// slowLinks puts a few replicas, or all, far away. One of them then needs a snapshot.
func slowLinks(r *round) {
	far, delay := r.some(replicas), 10*time.Millisecond+r.upTo(50*time.Millisecond)
	r.fault("slow links", fmt.Sprint(far, " by ", delay))
	for _, id := range far.ids() {
		r.shapeLine(id, 0, delay)
	}
	r.observe()
	victim := setOf(far.ids()[0])
	r.wipe(victim)
	r.start(victim)
	r.now.doubtful = 0
	r.expectTenantServed()
}

var raisedBounds = bounds{64 * maxDiskBytes, 2 * maxMemoryBytes}

// changeBounds raises the bounds, uses the room, gives it back and lowers them
// again. A folder has two checkpoints' time in which to shrink. The volumes grow
// by as much as the bound does, for that long.
func changeBounds(r *round) {
	r.fault("raised bounds", raisedBounds)
	for _, v := range r.volumes {
		r.must(v.enlarge())
	}
	r.restartWith(raisedBounds, raisedBounds)
	for batch := r.ballast; batch < r.ballast+spareBatches && r.going(); batch++ {
		if r.floodWith(r.processes[r.random.IntN(replicas)].Addr, batch, "SET", "1") {
			r.broken("a raised bound has room for new keys: SET got OOM")
		}
	}
	r.ballast += spareBatches
	r.makeRoom(3 * spareBatches)
	r.writeHistory(2 * maxDiskBytes)
	r.checkpoint()

	r.fault("lowered bounds", leastBounds)
	r.restartWith(leastBounds, bounds{raisedBounds.diskBytes, maxMemoryBytes})
	r.checkpoint()
	r.checkpoint()
	for _, p := range r.cluster.Replicas {
		if !r.await(func() bool { return p.DiskBytes() <= maxDiskBytes }) {
			r.broken("files stay within a lowered --max-disk: %s still has %d bytes", p.Name, p.DiskBytes())
		}
		r.monitor.allow(p.Name, leastBounds)
	}
	for _, v := range r.volumes {
		r.must(v.shrink())
	}
	r.fillStore()
	r.writeHistory(maxDiskBytes / 2)
}

// restartWith changes the bounds of one replica at a time, or of all in a crash.
// The monitor then holds them to what is allowed.
func (r *round) restartWith(b, allowed bounds) {
	groups := []set{allReplicas}
	if r.oneIn(2) {
		groups = nil
		for _, id := range r.cast() {
			groups = append(groups, setOf(id))
		}
	}
	for _, group := range groups {
		r.crash(group)
		for _, id := range group.ids() {
			p := r.processes[id]
			copy(p.Flags[slices.Index(p.Flags, "--max-disk"):], b.flags())
			r.monitor.allow(p.Name, allowed)
		}
		r.start(group)
		r.observeFor(0)
	}
}

// writeHistory puts about so many bytes through the log, and adds no key.
func (r *round) writeHistory(bytes int) {
	const commandBytes = floodBatch * floodKeyBytes
	deletion := append([]string{"DEL"}, floodKeys(floodBatches+1)...)
	r.together(allReplicas, func(_ int, p *local.Process) {
		for range bytes / commandBytes / replicas {
			r.insist(p, [][]string{deletion})
		}
	})
}

// failingSyncs takes the syncs from one of a bare majority. Nothing may then be
// acknowledged. It comes back with what it never synced, and later loses power.
func failingSyncs(r *round) {
	c := threeAlone(r)
	r.observeFor(0)
	victim := setOf(c[0])
	r.fault("failing syncs", c[0])
	r.mayExit |= victim
	stop, err := failSyncs(r.processes[c[0]].PID())
	if r.must(err); err != nil {
		return
	}
	defer stop()
	r.now.barred |= victim
	r.observeFor(r.Hold)
	if !r.await(func() bool { return !r.processes[c[0]].Running() }) {
		r.broken("a replica that cannot sync exits: %d runs on", c[0])
	}
	r.end(victim)
	r.start(victim)
	r.now.barred, r.mayExit = 0, 0
	r.observe()
	r.crash(setOf(c[:majority]...))
}

var clockSteps = []time.Duration{3 * time.Second, time.Hour, 400 * 24 * time.Hour}

// stepClocks sets a majority of the clocks, or more, wrong by the same amount.
func (r *round) stepClocks(sign time.Duration) (wrong set) {
	wrong = setOf(r.cast()[:majority+r.random.IntN(replicas-majority+1)]...)
	offset := sign * clockSteps[r.random.IntN(len(clockSteps))]
	r.fault("most clocks jump", fmt.Sprint(wrong, " to ", offset))
	r.setClocks(wrong, offset)
	r.undo = append(r.undo, func() { r.setClocks(wrong, 0) })
	return wrong
}

func (r *round) setClocks(who set, offset time.Duration) {
	for _, id := range who.ids() {
		r.setClock(id, offset)
	}
}

// clockSettles is long enough for replicas to notice a jump and to agree on a time.
const clockSettles = 1500 * time.Millisecond

func clocksGoBack(r *round) {
	r.stepClocks(-1)
	r.observeFor(clockSettles)
	r.expectTimePasses()
}

// clocksGoBackWhileDown leaves no process that remembers the right time.
func clocksGoBackWhileDown(r *round) {
	r.turnStrictStartOff()
	r.crash(allReplicas)
	r.start(r.stepClocks(-1))
	r.observeFor(clockSettles)
	r.start(allReplicas)
	r.expectTimePasses()
}

// clocksAreCorrected goes back too: from a jump forward that the cluster has followed.
func clocksAreCorrected(r *round) {
	r.crash(allReplicas) // only a jump during a reboot is believed
	wrong := r.stepClocks(+1)
	r.start(allReplicas)
	r.observeFor(clockSettles)
	r.note("the clocks are corrected")
	r.setClocks(wrong, 0)
	r.observeFor(clockSettles)
	r.expectTimePasses()
}

// expectTimePasses requires writes through a new edge, and windows that end.
func (r *round) expectTimePasses() {
	r.kill(setOf(edge))
	r.start(setOf(edge))
	r.expectTenantServed()
	r.makeRoom(spareBatches)
	grants, last := 0, ""
	take := [][]string{{"TH.WINDOW", fmt.Sprint("tenant:window:", r.random.Uint64()), "1", "1", "50"}}
	if !r.await(func() bool {
		if last = r.ask(r.processes[edge], take)[0]; strings.HasPrefix(last, "*4\r\n:1\r\n") {
			grants++
		}
		return grants == 3
	}) {
		r.broken("windows end whatever the clocks say: one of 50 ms granted %d in %v, and then said %q", grants, timeout, last)
	}
}
