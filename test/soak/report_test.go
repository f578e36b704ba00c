package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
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
		if level, within := p.checkLevel(), p.checkBounds(); (level == nil) != c.level || (within == nil) != c.within {
			t.Errorf("%s: level: %v; bounds: %v", name, level, within)
		}
	}
}

// Of three replicas, the first is wiped early on and killed later, the second has had a catch-up early on, and the third is never wiped.
// Each begins with 10.4 MiB, but the second with 11.8.
func TestAWipedFolderMayRegrowButNotLeak(t *testing.T) {
	const marks = `10.000 wipe: replica-0
11.000 back: replica-0
600.000 kill: replica-0
610.000 back: replica-0
650.000 kill: replica-2
660.000 back: replica-2
`
	type growth struct {
		replica, second int
		state, others   float64
	}
	for name, c := range map[string]struct {
		steps []growth
		level bool
	}{
		"a late catch-up":                   {[]growth{{0, 611, 1.39, 0}}, true},
		"the same growth at another time":   {[]growth{{0, 630, 1.39, 0}}, false},
		"just over a tenth at another time": {[]growth{{0, 630, 1.05, 0}}, false},
		"growth beyond any earlier size":    {[]growth{{0, 611, 1.5, 0}}, false},
		"a small catch-up, and then a leak": {[]growth{{0, 611, 0.2, 0}, {0, 630, 1.1, 0}}, false},
		"half a MiB of files left behind":   {[]growth{{0, 611, 0, 0.5}}, false},
		"growth without a wipe":             {[]growth{{2, 661, 1.39, 0}}, false},
	} {
		var all []series
		for id, early := range []float64{10.4, 11.8, 10.4} {
			s := sample{Process: fmt.Sprint("replica-", id), DiskMiB: early, OtherFilesMiB: 4.2}
			p := make(series, 1000)
			for second := range p {
				for _, step := range c.steps {
					if step.replica == id && step.second == second {
						s.DiskMiB, s.OtherFilesMiB = s.DiskMiB+step.state+step.others, s.OtherFilesMiB+step.others
					}
				}
				s.UnixMs = int64(1000 * second)
				p[second] = s
			}
			all = append(all, p)
		}
		var err error
		for _, p := range all {
			err = errors.Join(err, p.withoutRegrowth(all, marks).checkLevel())
		}
		if (err == nil) != c.level {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestALeftFileCountsAmongTheOthers(t *testing.T) {
	dir := t.TempDir()
	for name, bytes := range map[string]int{"log": 30, "state": 100, "left": 5} {
		if err := os.WriteFile(filepath.Join(dir, name), make([]byte, bytes), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if others := bytesBesideLargest(dir); others != 35 {
		t.Errorf("they have %d bytes", others)
	}
}
