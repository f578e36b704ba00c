package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// checks are the targets of the Makefile that belong to the suite, with the cores that each can keep busy.
var checks = []struct {
	target string
	cores  int
	// neededBy is the folder of the tests that use what it makes.
	neededBy string
}{
	{target: "mutants", cores: 10},
	{target: "test-release", cores: 4, neededBy: "deploy"},
	{target: "lint-systems", cores: 3},
	{target: "lint-modules", cores: 2},
	{target: "lint-languages", cores: 1},
	{target: "kubernetes", cores: 1},
	{target: "spec-quick", cores: 2},
}

// A kind of test says what its jobs get.
type kind struct {
	name  string
	cores int
	// parallel is how many tests or subtests run at once on those cores.
	parallel int
}

var (
	// These keep one goroutine busy, or share out work that nobody times.
	computing = kind{name: "computing", cores: 1, parallel: 1}
	inProcess = kind{name: "in one process", cores: 2, parallel: 4}
	clusters  = kind{name: "clusters", cores: 3, parallel: 1}
	// These add load, a crowd of clients, or up to a dozen processes. The store rightly refuses
	// requests when it falls behind, and a change of voters or a split unless all keep up at once.
	largeClusters = kind{name: "large clusters", cores: 4, parallel: 1}
)

// kind is that of a job with one of the program's tests, or with several.
func (p *program) kind(tests int) kind {
	switch {
	case p.startsClusters && within(p.dir, "examples", "packages", "test/faults", "test/groups", "test/outside", "test/rejoin", "test/standby"):
		return largeClusters
	case p.startsClusters:
		return clusters
	case !p.race || tests == 1 && within(p.dir, "internal/state", "internal/lab/check", "internal/lab/mutants", "internal/lab/sim",
		"internal/replication", "internal/serving/admit", "internal/serving/session"):
		return computing
	default:
		return inProcess
	}
}

const (
	// A test that takes longTest runs by itself, and no longer with the rest of its package.
	longTest = 10 * time.Second
	// A job gets another core for each workPerCore of processor time, up to mostCores.
	workPerCore = 6 * time.Minute
	mostCores   = 8

	// quickExit keeps the race detector from sleeping for a second before a process ends.
	quickExit = "GORACE=atexit_sleep_ms=0"
)

// plan returns the jobs, longest first.
func plan(programs []*program, chosen choice, known times) (jobs []*job, err error) {
	for _, p := range programs {
		if p.err != nil {
			jobs = append(jobs, &job{name: p.name(), group: "broken", dir: p.dir, cores: 1, estimate: time.Hour, broken: p.err})
			continue
		}
		tests := slices.DeleteFunc(p.testsBeside(programs), func(test string) bool { return !chosen.hasTest(p.dir, test) })
		jobs = append(jobs, p.cut(tests, known)...)
	}
	for _, c := range checks {
		j := &job{name: c.target, group: "checks", cores: c.cores, args: []string{"make", "--no-print-directory", c.target}}
		j.estimate = known.of(j.name).on(j.cores)
		wanted := chosen.hasCheck(c.target)
		for _, user := range jobs {
			if user.dir != "" && user.dir == c.neededBy {
				user.after, wanted = j, true
			}
		}
		if wanted {
			jobs = append(jobs, j)
		}
	}
	if len(jobs) == 0 {
		return nil, errors.New("no test or check has such a name")
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(b.estimate, a.estimate) })
	return jobs, nil
}

// testsBeside leaves out the tests of clusters that also run with the race detector, since they start the same processes.
func (p *program) testsBeside(programs []*program) []string {
	tests := slices.Clone(p.tests)
	for _, other := range programs {
		if other.dir == p.dir && other.race && !p.race && p.startsClusters {
			tests = slices.DeleteFunc(tests, func(test string) bool { return slices.Contains(other.tests, test) })
		}
	}
	return tests
}

// cut puts each test in exactly one job. Short tests of one process stay together, so that the race detector sees them side by side.
func (p *program) cut(tests []string, known times) (jobs []*job) {
	var rest []string
	for _, test := range tests {
		if name := p.name() + " " + test; p.startsClusters || !p.race || p.cores[test] > 0 || known.of(name).wall >= longTest {
			jobs = append(jobs, p.job(name, []string{test}, known.of(name)))
		} else {
			rest = append(rest, test)
		}
	}
	if len(rest) > 0 {
		jobs = append(jobs, p.job(p.name(), rest, known.of(p.name())))
	}
	return jobs
}

func (p *program) job(name string, tests []string, last cost) *job {
	k := p.kind(len(tests))
	cores := max(k.cores, min(int(math.Ceil(float64(last.cpu)/float64(workPerCore))), mostCores))
	parallel := k.parallel * cores / k.cores
	if asked := p.cores[tests[0]]; asked > 0 {
		cores, parallel = asked, 1
	}
	j := &job{name: name, group: k.name, dir: p.dir, tests: tests, cores: cores, estimate: last.on(cores), threaded: true}
	j.args = []string{p.path, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=30m", fmt.Sprint("-test.parallel=", parallel), "-test.run=^(" + strings.Join(tests, "|") + ")$"}
	j.env = []string{quickExit, localtest.PrebuiltVariable + "=" + filepath.Dir(p.path)}
	if k == computing && !p.race { // the simulator otherwise spends much of its time collecting garbage
		j.threaded, j.env = false, append(j.env, "GOGC=400", fmt.Sprint("GOMEMLIMIT=", 2*cores, "GiB"))
	}
	return j
}
