package quota

import (
	"bytes"
	"flag"
	"slices"
	"testing"
)

var seeds = flag.Int("seeds", 12_000, "how many random cases the property tests try")

// busyReplica sweeps, captures lazily, gives up, and restarts from its snapshots, all at random.
type busyReplica struct {
	*Machine
	t      *testing.T
	w      *world
	wanted [][]byte // what the capture in progress must find; nil if there is none
	chunks [][]byte
	chunk  []byte
	since  []event // its barrier

	restarts, kept int
}

func (r *busyReplica) begin(wanted [][]byte) {
	r.BeginCapture()
	r.wanted, r.chunks, r.chunk, r.since = wanted, nil, nil, nil
}

func (r *busyReplica) doChores() {
	for r.w.IntN(3) == 0 {
		r.Sweep()
	}
	switch chance := r.w.IntN(100); {
	case r.wanted == nil:
	case chance == 0:
		r.AbortCapture()
		r.wanted = nil
	case chance < 25:
		r.kept += int(oneIf(r.KeptBytes() > 0))
		var done bool
		if r.chunk, done = r.CaptureStep(r.chunk); done {
			r.chunks, r.chunk = append(r.chunks, r.chunk), nil
		}
		if len(r.chunks) == len(r.wanted) {
			r.finish()
		}
	}
}

func (r *busyReplica) finish() {
	if !slices.Equal(digests(r.t, r.chunks), digests(r.t, r.wanted)) {
		r.t.Fatalf("captured %v\nbut the state at the barrier was %v", entries(r.chunks), entries(r.wanted))
	}
	if r.wanted = nil; r.KeptBytes() != 0 {
		r.t.Fatalf("%d bytes are still kept after the capture", r.KeptBytes())
	}
	if r.w.IntN(3) == 0 {
		r.restarts++
		r.Machine = restore(r.t, worldConfig, r.chunks)
		for _, e := range r.since {
			e.applyTo(r.Machine)
		}
	}
}

func TestCleanupIsInvisible(t *testing.T) {
	t.Parallel()
	restarts, kept := 0, 0
	for seed := range uint64(*seeds / 40) {
		w := newWorld(seed)
		still, busy := NewMachine(worldConfig), &busyReplica{Machine: NewMachine(worldConfig), t: t, w: w}
		for range 400 {
			e := w.event()
			if want, got := e.applyTo(still), e.applyTo(busy.Machine); !bytes.Equal(want, got) {
				t.Fatalf("seed %d: %v gave %v, and %v on a replica that never cleans up", seed, e.command, got, want)
			}
			if busy.since = append(busy.since, e); e.command == nil && busy.wanted == nil {
				busy.begin(snapshot(still))
			}
			busy.doChores()
		}
		restarts, kept = restarts+busy.restarts, kept+busy.kept
	}
	if restarts == 0 || kept == 0 {
		t.Errorf("%d restarts, and %d steps with old values kept", restarts, kept)
	}
}

func TestSweepingReclaimsEverything(t *testing.T) {
	for seed := range uint64(100) {
		w, m := newWorld(seed), NewMachine(worldConfig)
		empty := m.Footprint()
		for range 200 {
			w.event().applyTo(m)
		}
		apply(m, parse("mdel a b c d"), w.stamp())
		m.Barrier(at(w.nowMs + 1<<62/int64(millisecond)))
		sweepAll(m)
		if m.Sessions() != 0 || m.Keys() != 0 || m.Footprint() != empty {
			t.Fatalf("seed %d: %d sessions and %d keys remain, taking %+v", seed, m.Sessions(), m.Keys(), m.Footprint())
		}
	}
}
