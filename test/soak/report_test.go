package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
		if level, within := p.checkLevel(0), p.checkBounds(); (level == nil) != c.level || (within == nil) != c.within {
			t.Errorf("%s: level: %v; bounds: %v", name, level, within)
		}
	}
}

// Of three replicas, the first is wiped now and then, the second has had a catch-up early on, and the third is never wiped.
func TestAWipedFolderMayRegrowButNotLeak(t *testing.T) {
	small, large := sample{DiskMiB: 10.4, OtherFilesMiB: 4.2}, sample{DiskMiB: 11.8, OtherFilesMiB: 4.2}
	for name, c := range map[string]struct {
		late  [3]sample
		level bool
	}{
		"a late catch-up":                 {[3]sample{large, large, small}, true},
		"growth beyond any earlier size":  {[3]sample{{DiskMiB: 11.9, OtherFilesMiB: 4.2}, large, small}, false},
		"half a MiB of files left behind": {[3]sample{{DiskMiB: 10.9, OtherFilesMiB: 4.7}, large, small}, false},
		"growth without a wipe":           {[3]sample{small, large, large}, false},
	} {
		var all []series
		for id, early := range []sample{small, large, small} {
			p := slices.Concat(slices.Repeat(series{early}, 500), slices.Repeat(series{c.late[id]}, 500))
			p[0].Process = fmt.Sprint("replica-", id)
			all = append(all, p)
		}
		var err error
		for _, p := range all {
			err = errors.Join(err, p.checkLevel(p.mayRegrowTo(all, "1.000 wipe: replica-0\n2.000 kill: replica-2\n")))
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
