//go:build linux

package main

import (
	"math"
	"testing"

	"github.com/google/pprof/profile"
)

func TestAQuantileLiesInsideItsBucket(t *testing.T) {
	w := waits{1: 50, 2: 50, 4: 100, math.Inf(+1): 100}
	for q, want := range map[float64]float64{.25: .5, .5: 1, .75: 3} {
		if got := w.quantile(q); got != want {
			t.Errorf("quantile %v is %v, not %v", q, got, want)
		}
	}
	if got := (waits{1: 0, math.Inf(+1): 0}).quantile(.5); !math.IsNaN(got) {
		t.Errorf("no waits have a median of %v", got)
	}
}

func TestASampleBelongsToTheFirstPartOnItsStack(t *testing.T) {
	p := new(profile.Profile)
	add := func(count int64, stack ...string) {
		sample := &profile.Sample{Value: []int64{count}}
		for _, name := range stack {
			f := &profile.Function{Name: name}
			p.Function, sample.Location = append(p.Function, f), append(sample.Location, &profile.Location{Line: []profile.Line{{Function: f}}})
		}
		p.Sample = append(p.Sample, sample)
	}
	add(1, "syscall.Syscall", "storage/wal.(*Log).Write")
	add(2, "syscall.Syscall", "serving/front/resp.(*conn).write")
	add(1, "main.main")
	want := map[string]float64{"log": .25, "sockets": .5, "other": .25}
	for i, share := range shares(p) {
		if share != want[parts[i].name] {
			t.Errorf("%s has %v", parts[i].name, share)
		}
	}
}
