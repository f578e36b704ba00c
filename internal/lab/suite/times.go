package main

import (
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

const timesPath = "internal/lab/suite/times.txt"

// times holds what each job took when it was last recorded, by its name. They only shape
// the queue: a test that they lack, or that they are wrong about, runs all the same.
type times map[string]cost

// of also finds a test that has moved to another package. It gives the zero cost for a job that is new.
func (t times) of(name string) (found cost) {
	if c, ok := t[name]; ok || !strings.Contains(name, " Test") {
		return c
	}
	_, test, _ := strings.Cut(name, " ")
	for other, c := range t {
		if _, otherTest, _ := strings.Cut(other, " "); otherTest == test && c.wall > found.wall {
			found = c
		}
	}
	return found
}

// A cost is time on the clock and on processors.
type cost struct {
	wall, cpu time.Duration
	cores     int
}

// newJob is the estimate for a job without a record: high enough that a long one does not start last.
const newJob = time.Minute

// on estimates how long the job takes on so many cores.
func (c cost) on(cores int) time.Duration {
	if c.cores == 0 {
		return newJob
	}
	busy := min(c.wall, c.cpu/time.Duration(c.cores))
	return c.wall - busy + busy*time.Duration(c.cores)/time.Duration(cores)
}

const timesHeader = "# Seconds on the clock, seconds on processors, cores, job. After a whole run, copy out/suite/times.txt here.\n"

func readTimes(file string) (times, error) {
	text, err := os.ReadFile(file)
	known := times{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), timesHeader)) {
		var wall, cpu time.Duration
		var cores int
		if _, err := fmt.Sscan(line, &wall, &cpu, &cores); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", file, line, err)
		}
		known[strings.Join(strings.Fields(line)[3:], " ")] = cost{wall * time.Second, cpu * time.Second, cores}
	}
	return known, err
}

func (t times) write(file string) error {
	text := []byte(timesHeader)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		text = fmt.Appendf(text, "%4.0f %4.0f %d %s\n", t[name].wall.Seconds(), t[name].cpu.Seconds(), t[name].cores, name)
	}
	return os.WriteFile(file, text, 0o644)
}

// measured holds the jobs that ran, and the long tests among those that shared a job. A job that failed may have ended early, and keeps its record.
func (t times) measured(results []result) times {
	fresh := times{}
	for _, r := range results {
		if len(r.failures()) == 0 {
			fresh[r.name] = r.cost
		} else if old, ok := t[r.name]; ok {
			fresh[r.name] = old
		}
		for _, test := range r.tests {
			if took := r.took(test); len(r.tests) > 1 && took >= longTest {
				fresh[r.name+" "+test] = cost{took, took, 1}
			}
		}
	}
	return fresh
}

// took includes a test's parallel subtests, which package testing leaves out.
func (r result) took(test string) time.Duration {
	var parts time.Duration
	for name, v := range r.verdicts {
		if path.Dir(name) == test {
			parts += v.took
		}
	}
	return max(parts, r.verdicts[test].took)
}
