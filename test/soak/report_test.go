package main

import "testing"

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
		if level, within := p.checkLevel(), p.checkBounds(); (level == nil) != c.level || (within == nil) != c.within {
			t.Errorf("%s: level: %v; bounds: %v", name, level, within)
		}
	}
}
