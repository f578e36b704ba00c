//go:build linux

package main

import (
	"regexp"
	"slices"

	"github.com/google/pprof/profile"
)

// part is something that cores do. A sample belongs to the first part that names any function on its stack.
type part struct {
	name      string
	functions *regexp.Regexp
}

var parts = []part{
	{"collector", regexp.MustCompile(`^runtime\.(gcBgMarkWorker|gcAssistAlloc|bgsweep|bgscavenge)`)},
	{"executor", regexp.MustCompile(`executor\.\(\*job\)\.run`)},
	{"its helpers", regexp.MustCompile(`thread\.\(\*Crew\)\.takeParts`)},
	{"cleanup", regexp.MustCompile(`thread\.\(\*Background\)|storage/checkpoint|replication/catchup`)},
	{"log", regexp.MustCompile(`storage/(wal|disk|marker)`)},
	{"sleep and wake", regexp.MustCompile(`^runtime\.(schedule|sysmon|futex|exitsyscall|wakep)|poll\.(await|pause|peek|bell)|poll\.\(\*set\)\.poll|thread\.\(\*bell\)`)},
	{"sockets", regexp.MustCompile(`[sS]yscall`)},
	{"protocol", regexp.MustCompile(`replication/(paxos|peer|replica/frames)`)},
	{"request path", regexp.MustCompile(`serving/|replica/propose`)},
	{"other", regexp.MustCompile(``)},
}

// shares returns each part's share of a profile.
func shares(p *profile.Profile) []float64 {
	result := make([]float64, len(parts))
	partOfFunction := map[*profile.Function]int{}
	for _, f := range p.Function {
		partOfFunction[f] = slices.IndexFunc(parts, func(p part) bool { return p.functions.MatchString(f.Name) })
	}
	var total float64
	for _, sample := range p.Sample {
		at := len(parts) - 1
		for _, location := range sample.Location {
			for _, line := range location.Line {
				at = min(at, partOfFunction[line.Function])
			}
		}
		result[at] += float64(sample.Value[0])
		total += float64(sample.Value[0])
	}
	for i := range result {
		result[i] /= max(total, 1)
	}
	return result
}
