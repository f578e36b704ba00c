package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
)

// Upgrade plays half of the given faults while processes go back and forth between an
// earlier release and the one under test. It then crashes replicas during the activation
// of the newer format, and plays the other half.
func Upgrade(faults []Scenario) Scenario {
	return Scenario{"upgrade", func(r *round) {
		defer r.makeDebts()()
		old, newest := r.format(), int(format.Supported.Newest)
		var drawn []Scenario
		for _, i := range r.random.Perm(len(faults)) {
			drawn = append(drawn, faults[i])
		}
		before, after := drawn[:len(drawn)/2], drawn[len(drawn)/2:]
		for _, s := range before {
			r.play(Scenario{s.Name + ", among two releases", func(r *round) { mixReleases(r); s.play(r) }})
		}
		r.compareStates()
		r.play(Scenario{"activation", func(r *round) { activate(r, old, newest) }})
		for _, s := range after {
			r.play(Scenario{s.Name + ", after activation", s.play})
			r.expectFormat(newest)
		}
	}}
}

// mixReleases restarts a few replicas. The others change releases whenever a fault ends them.
func mixReleases(r *round) {
	for _, p := range r.processes {
		p.Binary = []string{r.PreviousBinary, r.Binary}[r.random.IntN(2)]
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

// debtOn overdraws a key that expires. In format 10 it loses its expiry, and from format 11 on that is parked.
func debtOn(key string) [][]string {
	return [][]string{{"SET", key, "0", "PX", "86400000"}, {"TH.SPEND", key, "1", "PLAN", "upgrade"}}
}

// makeDebts keeps commands in flight whose meaning depends on the format. A replica
// that took one in another format than the rest would have another digest.
func (r *round) makeDebts() (stop func()) {
	r.read("TH.PLAN", "SET", "upgrade", "OVERDRAFT", "1000000")
	ctx, cancel := context.WithCancel(r.ctx)
	var sending sync.WaitGroup
	for _, p := range r.processes {
		sending.Go(func() {
			for i := 0; ctx.Err() == nil; time.Sleep(witnessPace) {
				var debts [][]string
				for range 6 { // a key is not used again until a checkpoint has had time to show it
					debts, i = append(debts, debtOn(fmt.Sprint("upgrade:", p.Name, ":", i%300))...), i+1
				}
				r.ask(p, debts)
			}
		})
	}
	return func() { cancel(); sending.Wait() }
}

// activate does as the runbook says: it runs the command again until it succeeds. But
// each try is met by a fault, and success by a crash of everything.
func activate(r *round, old, format int) {
	for _, p := range r.cluster.Replicas {
		p.Binary = r.Binary
	}
	last := 1 + r.random.IntN(replicas-1) // the command asks the first
	r.processes[last].Binary = r.PreviousBinary
	r.crash(allReplicas)
	r.start(allReplicas)
	r.awaitVoters()
	if out, err := r.runActivate(format); err == nil {
		r.broken("activation needs every replica: beside an old one, it said %q", out)
	}
	r.expectFormat(old)
	r.expectMeaningsOf(old)
	r.processes[last].Binary = r.Binary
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
		out, err := r.runActivate(format)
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
	r.expectMeaningsOf(format)
	r.tally.Reached["a format was activated"]++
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

func (r *round) runActivate(format int) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	args := []string{"activate", strconv.Itoa(format), "--http", strings.Join(r.cluster.HTTPAddrs(), ",")}
	out, err := exec.CommandContext(ctx, r.Binary, append(args, r.adminFlags()...)...).CombinedOutput()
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

// expectMeaningsOf asks the state machine itself which meaning it has.
func (r *round) expectMeaningsOf(inForce int) {
	key := "upgrade:" + rand.Text()
	for _, words := range debtOn(key) {
		r.read(words...)
	}
	r.read("TH.SPEND", key, "1000000", "PLAN", "upgrade", "REFUND")
	if lifeMs := number(r.read("PTTL", key)[0]); r.going() && (lifeMs > 0) != (inForce >= int(format.Eleven)) {
		r.broken("commands have the meaning of the format in force: in %d, a key whose debt was refunded has the PTTL %d", inForce, lifeMs)
	}
}
