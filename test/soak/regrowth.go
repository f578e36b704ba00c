package main

import (
	"slices"
	"strconv"
	"strings"
)

// A state's file keeps the size of its busiest moment, which is a catch-up, until the folder is wiped. So a healthy
// folder can be small in the second quarter and large in the last, by one step. All other growth counts as for any replica.

// settleMs is how long a replica that is back may still be saving what it has fetched.
const settleMs = 5000

// absence is one fault of a replica.
type absence struct {
	wiped        bool
	fromMs, toMs int64
}

func absencesOf(process, marks string) (all []absence) {
	for line := range strings.Lines(marks) {
		seconds, event, _ := strings.Cut(strings.TrimSpace(line), " ")
		at, _ := strconv.ParseFloat(seconds, 64)
		switch what, struck := strings.CutSuffix(event, ": "+process); {
		case !struck:
		case what != "back":
			all = append(all, absence{wiped: what == "wipe", fromMs: int64(at * 1000)})
		case len(all) > 0:
			all[len(all)-1].toMs = int64(at*1000) + settleMs
		}
	}
	return all
}

// withoutRegrowth takes one step off the folder's size in each of its lives after a wipe: the largest that came in a catch-up.
// It takes off nothing below the level of the second quarter, or above the largest size that any folder had in the first half.
func (p series) withoutRegrowth(all []series, marks string) series {
	level, _ := p.secondAndLastQuarter(disk)
	var ceiling float64
	for _, other := range all {
		ceiling = max(ceiling, other[:len(other)/2].peak(disk.of))
	}
	absences, left := absencesOf(p.name(), marks), slices.Clone(p)
	var now absence
	var hasBeenWiped bool
	var before, step float64
	for i, s := range p {
		for ; len(absences) > 0 && absences[0].fromMs <= s.UnixMs; absences = absences[1:] {
			if now, before = absences[0], max(level, p[max(i-1, 0)].DiskMiB); now.wiped {
				hasBeenWiped, step = true, 0
			}
		}
		if hasBeenWiped && !now.wiped && s.UnixMs <= now.toMs {
			step = max(step, s.DiskMiB-before)
		}
		if i >= len(p)/2 && s.DiskMiB <= ceiling {
			left[i].DiskMiB -= step
		}
	}
	return left
}
