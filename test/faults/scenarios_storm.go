package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
)

// StormScenarios overload the cluster while its replicas fail.
func StormScenarios() []Scenario {
	return []Scenario{
		{"a storm that names its deadline", func(r *round) { storm(r, true) }},
		{"a storm that names no deadline", func(r *round) { storm(r, false) }},
		{"loaders", loaders},
	}
}

// storm requires a second in which its own gateways are answered again, within patience
// of its end. They stay on their connections, and go on retrying.
func storm(r *round, declare bool) {
	const lasts = 1500 * time.Millisecond
	addresses := r.cluster.Addrs()
	if r.oneIn(2) {
		addresses = []string{r.processes[edge].Addr}
	}
	r.fault("storm", fmt.Sprint("at ", addresses, ", naming a deadline: ", declare))
	f := newFleet(r.tenant, fmt.Sprint("storm", r.tally.Faults["storm"], ":"), declare)
	r.insist(r.processes[0], f.funding())
	stop := f.start(r.ctx, addresses)
	time.Sleep(r.Hold)

	f.storming.Store(true)
	time.AfterFunc(lasts, func() { f.storming.Store(false) })
	time.Sleep(r.upTo(lasts / 2))
	troubleMinority(r)
	time.Sleep(r.Hold)
	r.mend()
	r.await(func() bool { return !f.storming.Load() })

	ended := time.Now()
	time.Sleep(gatewayGivesUp) // so that no answer to the storm itself is counted
	if !r.await(func() bool {
		asked, inTime := f.asked.Load(), f.inTime.Load()
		time.Sleep(time.Second)
		asked, inTime = f.asked.Load()-asked, f.inTime.Load()-inTime
		r.note("after the storm, %d of %d requests were answered in time", inTime, asked)
		return asked > 0 && inTime >= asked*9/10
	}) {
		r.broken("an overload ends with its cause: in no second of the next %v were nine in ten answered within %v", timeout, gatewayGivesUp)
	}
	r.note("the storm's end took %v", time.Since(ended)-time.Second)
	r.tally.LongestWait = max(r.tally.LongestWait, time.Since(ended)-time.Second)
	stop()

	spent := int64(0)
	for keys := range slices.Chunk(f.keys, floodBatch) {
		for _, balance := range r.read(append([]string{"MGET"}, keys...)...) {
			spent += fleetBudget - number(balance)
		}
	}
	least, most := f.granted.Load(), f.sent.Load()-f.refused.Load()
	if r.going() && (spent < least || spent > most) {
		r.broken("a command that is refused charges nothing, and any other at most once: %d were charged, and not from %d to %d", spent, least, most)
	}
	r.note("the gateways asked for %d and sent %d, of which %d were granted and %d refused", f.asked.Load(), f.sent.Load(), least, f.refused.Load())
	if f.sent.Load() > f.asked.Load() {
		r.tally.Reached["a storm brought retries"]++
	}
}

// SheddingScenarios ask who is refused, and not only whether service returns.
func SheddingScenarios() []Scenario {
	return []Scenario{{"a storm is noticed", noticedStorm}, {"a deadline outlasts an outage", patientDeadline}}
}

// noticedStorm lasts until the edge says that it sheds load. Its deadlines alone would end it
// too, but only after the edge had kept every command waiting for as long as it could.
func noticedStorm(r *round) {
	front := r.processes[edge]
	r.fault("storm", "until it is noticed")
	f := newFleet(r.tenant, "noticed:", true)
	r.insist(r.processes[0], f.funding())
	defer f.start(r.ctx, []string{front.Addr})()
	time.Sleep(r.Hold)
	f.storming.Store(true)
	// On a starved machine the storm may be too weak, or the edge too slow to say anything. Then there is no verdict.
	const leastDenials = 10
	denials := 0
	noticed := r.await(func() bool {
		sent, refused := f.sent.Load(), f.refused.Load()
		time.Sleep(gatewayGivesUp / 2)
		says := r.admin.info(r.ctx, front.Addr)["overloaded"]
		sent, refused = f.sent.Load()-sent, f.refused.Load()-refused
		r.note("the edge refused %d of %d, and says overloaded:%s", refused, sent, says)
		if says == "0" && refused > sent/10 {
			denials++
		}
		return says == "1"
	})
	if !noticed && denials >= leastDenials {
		r.broken("an overload is noticed: in %v the edge never said so, though %d times it was refusing over a tenth", timeout, denials)
	}
}

// patientDeadline names a deadline that is far beyond the default, to a replica that has no majority.
// It does so as the admin, since a user who has just been overloaded may wait for less.
func patientDeadline(r *round) {
	const deadline, outage = 6 * timeout, 2 * time.Second
	c := r.cast()
	left := r.processes[c[0]]
	conn, err := r.admin.dial(r.ctx, left.Addr)
	if r.must(err); err != nil {
		return
	}
	defer conn.Close()
	r.kill(setOf(c[1:]...))
	if !r.await(func() bool { return r.admin.info(r.ctx, left.Addr)["not_ready_reason"] == "no_majority" }) {
		r.broken("a process says why it is not ready: %s does not miss its majority", left.Name)
	}
	replies, _ := exchange(conn, outage, [][]string{{"TH.DEADLINE", fmt.Sprint(deadline.Milliseconds())}, {"TH.DEBIT", tenantKey(0), "1"}})
	if len(replies) == 2 {
		r.broken("a stall fails only those whose deadlines pass: with one of %v, a command got %q within %v", deadline, replies[1], outage)
	}
}

func troubleMinority(r *round) {
	troubles := []func(){func() { r.crash(r.some(2)) }, func() { r.pause(r.some(2)) }, func() { partition(r) }, func() { r.wipe(r.some(1)) }}
	troubles[r.random.IntN(len(troubles))]()
}

// loaders declare their patience, and send deep pipelines through the edge while a minority fails. They may be slowed, but not refused.
func loaders(r *round) {
	const connections, depth = 16, 5000
	r.fault("loaders", "")
	pipeline := append([][]string{{"TH.DEADLINE", "0"}}, debits(depth)...)
	ctx, stop := context.WithCancel(r.ctx)
	var loading sync.WaitGroup
	for range connections {
		loading.Go(func() {
			for ctx.Err() == nil && r.going() {
				replies := r.ask(r.processes[edge], pipeline)
				if i := slices.IndexFunc(replies, func(reply string) bool { return strings.HasPrefix(reply, "-TRYAGAIN") }); i >= 0 {
					r.broken("a patient pipeline is never refused: command %d got %q", i, replies[i])
				}
			}
		})
	}
	time.Sleep(r.upTo(r.Hold))
	troubleMinority(r)
	time.Sleep(r.Hold)
	r.mend()
	stop()
	loading.Wait()
}
