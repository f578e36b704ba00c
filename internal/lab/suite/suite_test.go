package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestEveryTestIsInExactlyOneJob(t *testing.T) {
	programs := []*program{
		{dir: "state", race: true, tests: []string{"TestA", "TestLong", "TestB", "TestCalm"}, cores: map[string]int{"TestCalm": 6}},
		{dir: "sim", race: true, tests: []string{"TestC"}},
		{dir: "sim", tests: []string{"TestC", "TestSeeds"}},
		{dir: "rounds", race: true, startsClusters: true, tests: []string{"TestD", "TestE"}},
		{dir: "rounds", startsClusters: true, tests: []string{"TestD", "TestE", "TestHostile"}},
	}
	known := times{
		"moved -race TestLong": {2 * time.Minute, 2 * time.Minute, 2},
		"state -race":          {time.Second, time.Second, 2},
		"state -race TestGone": {time.Hour, time.Hour, 2},
		"sim TestSeeds":        {20 * time.Minute, 20 * time.Minute, 1},
	}
	jobs, err := plan(programs, choice{tests: regexp.MustCompile("")}, known)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, j := range jobs {
		got = append(got, fmt.Sprint(j.name, j.tests, j.cores))
	}
	want := []string{
		"sim TestSeeds[TestSeeds] 4", "state -race TestLong[TestLong] 2", "state -race TestCalm[TestCalm] 6", "sim -race[TestC] 2", "sim TestC[TestC] 1",
		"rounds -race TestD[TestD] 3", "rounds -race TestE[TestE] 3", "rounds TestHostile[TestHostile] 3", "state -race[TestA TestB] 2",
	}
	if !slices.Equal(got, want) {
		t.Errorf("got  %q\nwant %q", got, want)
	}
}

func TestNoTwoJobsShareACore(t *testing.T) {
	for _, size := range []int{1, 2, 7, 32} {
		var jobs []*job
		for i := range 200 {
			jobs = append(jobs, &job{cores: 1 + i*i%8})
		}
		jobs[0].after = jobs[150]
		cores := make([]int, size)
		for i := range cores {
			cores[i] = i
		}
		var holders, ended sync.Map
		results := runAll(t.Context(), jobs, cores, func(j *job, own []int) result {
			if _, done := ended.Load(j.after); j.after != nil && !done {
				t.Error("a job began before the one that it needs had ended")
			}
			if len(own) != min(j.cores, size) {
				t.Errorf("a job that asked for %d of %d cores got %v", j.cores, size, own)
			}
			for _, core := range own {
				if _, taken := holders.LoadOrStore(core, j); taken {
					t.Errorf("core %d has two jobs", core)
				}
				defer holders.Delete(core)
			}
			runtime.Gosched()
			if _, twice := ended.LoadOrStore(j, true); twice {
				t.Error("a job ran twice")
			}
			return result{job: j}
		})
		if len(results) != len(jobs) || slices.ContainsFunc(results, func(r result) bool { return r.err != nil }) {
			t.Errorf("on %d cores, not all jobs ran", size)
		}
	}
}

// runScripts runs a job for each script, which should give verdicts on TestA and TestB.
func runScripts(ctx context.Context, t *testing.T, scripts ...string) []result {
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	var jobs []*job
	for i, script := range scripts {
		jobs = append(jobs, &job{name: fmt.Sprint("job ", i), dir: ".", tests: []string{"TestA", "TestB"}, cores: 1, args: []string{"sh", "-c", script}})
	}
	logs := t.TempDir()
	return runAll(ctx, jobs, cores, func(j *job, own []int) result { return j.run(ctx, own, len(cores), logs) })
}

func says(word, test string) string {
	return fmt.Sprintf("echo '%s--- %s: %s (0.01s)';", frameMark, word, test)
}

func TestAJobPassesOnlyIfEachOfItsTestsSaysSo(t *testing.T) {
	a := says("PASS", "TestA")
	for script, ending := range map[string]string{
		a + says("PASS", "TestB"):                  "2 passed, 0 failed, 0 skipped",
		a + says("SKIP", "TestB"):                  "1 passed, 0 failed, 1 skipped",
		a + says("FAIL", "TestB") + "exit 1":       "1 passed, 1 failed, 0 skipped",
		a + says("PASS", "TestB") + "exit 66":      "2 passed, 1 failed, 0 skipped",
		a + says("PASS", "TestB/part"):             "1 passed, 1 failed, 0 skipped",
		a + "echo '--- PASS: TestB (0.01s)'":       "1 passed, 1 failed, 0 skipped",
		"echo 'testing: warning: no tests to run'": "0 passed, 2 failed, 0 skipped",
	} {
		var out strings.Builder
		err := report(&out, runScripts(t.Context(), t, "echo the whole story;"+script), time.Second)
		failed := !strings.Contains(ending, " 0 failed")
		if !strings.HasSuffix(out.String(), "\n"+ending+"\n") || errors.Is(err, errFailures) != failed || strings.Contains(out.String(), "the whole story") != failed {
			t.Errorf("%q: %v\n%s", script, err, &out)
		}
	}
}

func TestAPackageThatDoesNotCompileFails(t *testing.T) {
	jobs, err := plan([]*program{{dir: "one", err: errors.New("undefined: x")}}, choice{names: []string{"one"}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	err = report(&out, []result{jobs[0].run(t.Context(), nil, 1, t.TempDir())}, 0)
	if err == nil || !strings.Contains(out.String(), "undefined: x") || !strings.Contains(out.String(), "\nFAIL one\n") {
		t.Errorf("%v\n%s", err, &out)
	}
}

func TestAnInterruptedRunFails(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	var out strings.Builder
	if report(&out, runScripts(ctx, t, says("PASS", "TestA")+says("PASS", "TestB")), 0) == nil {
		t.Error(&out)
	}
}

func TestAJobsChildrenStayOnItsCore(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this needs Linux")
	}
	log, _ := os.ReadFile(runScripts(t.Context(), t, "cat /proc/self/status | grep Cpus_allowed_list")[0].log)
	if !regexp.MustCompile(`:\s+\d+\n$`).Match(log) {
		t.Errorf("%s", log)
	}
}

func TestWhatFailedCanRunAgain(t *testing.T) {
	path, crash := filepath.Join(t.TempDir(), "failed"), errors.New("exit status 1")
	passes := map[string]verdict{"TestA": {word: "PASS"}, "TestB": {word: "PASS"}}
	err := saveFailed(path, []result{
		{job: &job{name: "mutants"}, err: crash},
		{job: &job{dir: "one", tests: []string{"TestA", "TestC"}}, verdicts: passes},
		{job: &job{dir: "two", tests: []string{"TestA", "TestB"}}, verdicts: passes, err: crash},
	})
	var c choice
	if err == nil {
		c.failed, err = readFailed(path)
	}
	if err != nil {
		t.Fatal(err)
	}
	got := []bool{c.hasCheck("mutants"), c.hasCheck("kubernetes"), c.hasPackage("one"), c.hasPackage("on"), c.hasTest("one", "TestC"), c.hasTest("one", "TestA"), c.hasTest("two", "TestA")}
	if want := []bool{true, false, true, false, true, false, true}; !slices.Equal(got, want) {
		t.Errorf("%q chooses %v, not %v", c.failed, got, want)
	}
}

func TestTheRecordedTimesCanBeRead(t *testing.T) {
	known, err := readTimes(filepath.Base(timesPath))
	if err != nil || known["mutants"].wall < time.Minute {
		t.Fatalf("%v, %v", known["mutants"], err)
	}
}
