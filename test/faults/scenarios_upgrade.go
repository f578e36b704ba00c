package faults

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// The next release of test/upgrade adds twice as much to this key, once its format is in force.
const doubledKey = "doubled"

// Upgrade plays half of the given faults while processes go back and forth between the
// release under test and the next one. It then crashes replicas during the activation of
// the next format, and plays the other half.
func Upgrade(nextBinary string, faults []Scenario) Scenario {
	return Scenario{"upgrade", func(r *round) {
		defer r.addToDoubled()()
		old := r.format()
		var drawn []Scenario
		for _, i := range r.random.Perm(len(faults)) {
			drawn = append(drawn, faults[i])
		}
		before, after := drawn[:len(drawn)/2], drawn[len(drawn)/2:]
		for _, s := range before {
			r.play(Scenario{s.Name + ", among two releases", func(r *round) { mixReleases(r, nextBinary); s.play(r) }})
		}
		r.compareStates()
		r.play(Scenario{"activation", func(r *round) { activate(r, nextBinary, old+1) }})
		for _, s := range after {
			r.play(Scenario{s.Name + ", after activation", s.play})
			r.expectFormat(old + 1)
		}
	}}
}

// mixReleases restarts a few replicas. The others change releases whenever a fault ends them.
func mixReleases(r *round, nextBinary string) {
	for _, p := range r.processes {
		p.Binary = []string{r.Binary, nextBinary}[r.random.IntN(2)]
	}
	victims := r.some(2)
	r.crash(victims)
	r.start(victims)
	r.observeFor(0)
	var formats []string
	for _, p := range r.cluster.Replicas {
		formats = append(formats, r.admin.info(r.ctx, p.Addr)["newest_format"])
	}
	if formats = slices.DeleteFunc(formats, func(f string) bool { return f == "" }); len(slices.Compact(formats)) > 1 {
		r.tally.Reached["two releases ran together"]++
	}
}

// addToDoubled keeps commands in flight whose meaning depends on the format. A replica
// that took one in another format than the rest would have another digest.
func (r *round) addToDoubled() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var adding sync.WaitGroup
	for _, p := range r.processes {
		adding.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(witnessPace) {
				r.ask(p, slices.Repeat([][]string{{"TH.ADD", doubledKey, "1"}}, 10))
			}
		})
	}
	return func() { cancel(); adding.Wait() }
}

// activate does as the runbook says: it runs the command again until it succeeds. But
// each try is met by a fault, and success by a crash of everything.
func activate(r *round, nextBinary string, format int) {
	for _, p := range r.cluster.Replicas {
		p.Binary = nextBinary
	}
	last := 1 + r.random.IntN(replicas-1) // the command asks the first
	r.processes[last].Binary = r.Binary
	r.crash(allReplicas)
	r.start(allReplicas)
	r.awaitVoters()
	if out, err := r.runActivate(nextBinary, format); err == nil {
		r.broken("activation needs every replica: beside an old one, it said %q", out)
	}
	r.expectFormat(format - 1)
	r.processes[last].Binary = nextBinary
	r.crash(setOf(last))

	const faultyTries = 6
	for try := 0; r.going(); try++ {
		r.mend()
		r.awaitVoters()
		struck := make(chan bool)
		go func() {
			defer close(struck)
			if try < faultyTries {
				strikeActivation(r)
			}
		}()
		out, err := r.runActivate(nextBinary, format)
		<-struck
		if r.note("activate: %v %s", err, out); err == nil {
			break
		}
		if r.tally.Reached["a fault spoiled an activation"]++; try == 2*faultyTries {
			r.broken("a sound cluster can be upgraded: activate said %q", out)
		}
	}

	// What was acknowledged must be on a majority's disks. Then an empty replica must learn of it.
	c := r.random.Perm(replicas)
	r.turnStrictStartOff()
	r.crash(allReplicas)
	r.network.setCut(r.now.cut, true) // nothing that is on its way may arrive
	r.heal()
	r.start(setOf(c[:majority]...))
	r.observe()
	r.expectFormatAt(setOf(c[:majority]...), format)
	r.start(allReplicas)
	r.compareStates()
	r.wipe(setOf(c[majority]))
	r.mend()
	r.expectFormat(format)
	r.expectAddsDoubled()
	r.compareStates()
}

// compareStates does not wait for the load to bring about a checkpoint.
func (r *round) compareStates() {
	r.observeFor(0)
	r.checkpoint()
	for id, p := range r.cluster.Replicas {
		r.monitor.compareOnce(r.ctx, id, p)
	}
}

// strikeActivation comes within about the time that the command takes.
func strikeActivation(r *round) {
	victims, few, how := r.some(replicas), r.some(2), r.random.IntN(3)
	time.Sleep(r.upTo(60 * time.Millisecond))
	if how == 0 {
		r.cut("partition", between(few, allReplicas&^few))
		time.Sleep(r.upTo(r.Hold))
	}
	r.crash(victims)
}

func (r *round) runActivate(binary string, format int) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	args := []string{"activate", strconv.Itoa(format), "--http", strings.Join(r.cluster.HTTPAddrs(), ",")}
	out, err := exec.CommandContext(ctx, binary, append(args, r.adminFlags()...)...).CombinedOutput()
	return string(out), err
}

func (r *round) awaitVoters() {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	if _, err := r.processes[0].Client.AwaitHealthy(ctx, r.cluster.HTTPAddrs()); err != nil && r.going() {
		r.describeReplicas()
		r.broken("a sound replica votes again: %v", err)
	}
}

// format is the one in force at the first replica.
func (r *round) format() (format int) {
	r.await(func() bool {
		format, _ = strconv.Atoi(r.admin.info(r.ctx, r.processes[0].Addr)["format"])
		return format > 0
	})
	return format
}

func (r *round) expectFormat(format int) { r.expectFormatAt(allReplicas, format) }

func (r *round) expectFormatAt(who set, format int) {
	for _, id := range who.ids() {
		var found string
		if !r.await(func() bool {
			found = r.admin.info(r.ctx, r.processes[id].Addr)["format"]
			return found == fmt.Sprint(format)
		}) {
			r.broken("a format is in force just when it has been activated: replica %d has %q, not %d", id, found, format)
		}
	}
}

// expectAddsDoubled asks the state machine itself. The amount is far more than all others add meanwhile.
func (r *round) expectAddsDoubled() {
	const amount = 1 << 40
	before := number(r.read("GET", doubledKey)[0])
	r.read("TH.ONCE", "doubled:once", "600000", "TH.ADD", doubledKey, fmt.Sprint(amount))
	if gain := number(r.read("GET", doubledKey)[0]) - before; r.going() && gain/amount != 2 {
		r.broken("commands have the meaning of the format in force: an add of %d gave %d", amount, gain)
	}
	r.tally.Reached["a format was activated"]++
}
