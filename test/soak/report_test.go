package main

import (
	"errors"
	"testing"
)

func TestTheJudgesTellALeakFromAWarmUp(t *testing.T) {
	for name, c := range map[string]struct {
		at            func(second float64) sample
		level, within bool
	}{
		"a warm-up":           {func(s float64) sample { return sample{ResidentMiB: min(s, 100)} }, true, true},
		"a goroutine a fault": {func(s float64) sample { return sample{Goroutines: 50 + s/30} }, false, true},
		"a slow leak":         {func(s float64) sample { return sample{ResidentMiB: 100 + s/120} }, false, true},
		"too much disk":       {func(float64) sample { return sample{DiskMiB: float64(*diskMiB) + 0.1} }, true, false},
		"a peak of memory":    {func(float64) sample { return sample{PeakResidentMiB: float64(*memoryMiB) + 0.1} }, true, false},
	} {
		p := make(series, 3600)
		for i := range p {
			p[i] = c.at(float64(i))
			p[i].Process = "replica-0"
		}
		if level, within := p.checkLevel([]series{p}), p.checkBounds(); (level == nil) != c.level || (within == nil) != c.within {
			t.Errorf("%s: level: %v; bounds: %v", name, level, within)
		}
	}
}

// The first replica is restarted as the second quarter begins, and the other is warm at 120 MiB.
func TestARestartedReplicaMayWarmUpButNotLeak(t *testing.T) {
	for name, c := range map[string]struct {
		restarted, steady sample // in the second half
		level             bool
	}{
		"it warms up":          {sample{ResidentMiB: 120, Goroutines: 50}, sample{ResidentMiB: 120}, true},
		"it leaks memory":      {sample{ResidentMiB: 133, Goroutines: 50}, sample{ResidentMiB: 120}, false},
		"it leaks goroutines":  {sample{ResidentMiB: 100, Goroutines: 56}, sample{ResidentMiB: 120}, false},
		"the steady one leaks": {sample{ResidentMiB: 100, Goroutines: 50}, sample{ResidentMiB: 133}, false},
	} {
		restarted, steady := make(series, 1000), make(series, 1000)
		for i := range 1000 {
			restarted[i], steady[i] = sample{ResidentMiB: 100, Goroutines: 50}, sample{ResidentMiB: 120, Goroutines: 60}
			if i >= 500 {
				restarted[i], steady[i] = c.restarted, c.steady
			}
			restarted[i].Process, restarted[i].Checkpoints = "replica-0", float64(i%250)
			steady[i].Process, steady[i].Checkpoints = "replica-1", float64(i)
		}
		all := []series{restarted, steady}
		if err := errors.Join(restarted.checkLevel(all), steady.checkLevel(all)); (err == nil) != c.level {
			t.Errorf("%s: %v", name, err)
		}
	}
}
