package faults

import (
	"context"
	"slices"
	"sync"
	"time"
)

// OutageScenarios need a round with Books.
func OutageScenarios() []Scenario {
	return []Scenario{{"patient callers in an outage", patientCallers}}
}

// patientCallers strands commands in replicas that cannot reach each other, until the store itself gives
// up on them. The usual clerks have left by then, so only these hear what it says of a command that may yet run.
func patientCallers(r *round) {
	const tries = 5
	for try := 0; try < tries && r.going() && !strandCalls(r); try++ {
	}
}

// strandCalls reports whether a gRPC call was left in doubt.
func strandCalls(r *round) (inDoubt bool) {
	const callers, pace = 8, time.Millisecond
	ctx, stop := context.WithCancel(r.ctx)
	var working sync.WaitGroup
	var envoys []*clerk
	for range callers {
		envoy := r.books.hire(ctx, job{"a patient gRPC call", (*clerk).callAsEnvoy, pace, nil}, timeout)
		envoys = append(envoys, envoy)
		working.Go(envoy.work)
		working.Go(r.books.hire(ctx, job{"a patient HTTP request", (*clerk).post, pace, nil}, timeout).work)
	}
	r.observe()
	r.fault("every link is cut", "")
	r.network.setCut(between(allReplicas, allReplicas), false)
	time.Sleep(r.Hold)
	stop()
	working.Wait()
	r.heal()
	r.observe()
	return slices.ContainsFunc(envoys, func(c *clerk) bool { return len(c.marks) > 1 })
}
