package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"time"
)

// A job is one command: some tests of a package, or a check.
type job struct {
	name, group string
	// dir is the package's folder. It and tests are empty for a check.
	dir   string
	tests []string

	args, env []string
	cores     int
	// threaded gives its processes as many threads as they would choose on the whole machine.
	threaded bool
	estimate time.Duration
	// after must end first, if it is not nil.
	after *job
	// broken makes it fail at once, if it is not nil.
	broken error
}

const (
	logSuffix = ".log"
	// mostThreads is all that the store uses by default, however many cores it has.
	mostThreads = 8
	// An interrupted job has timeToClean to thaw and unmount its volumes.
	timeToClean = 20 * time.Second
)

// run keeps the job and all that it starts on its own cores, and leaves its output in a folder.
func (j *job) run(ctx context.Context, own []int, machine int, logs string) result {
	if j.broken != nil {
		return result{job: j, err: j.broken}
	}
	r := result{job: j, log: filepath.Join(logs, fileName(j.name)+logSuffix)}
	log, err := os.Create(r.log)
	if err != nil {
		r.err = err
		return r
	}
	defer log.Close()

	threads := len(own)
	if j.threaded {
		threads = min(machine, mostThreads)
	}
	cmd := exec.CommandContext(ctx, j.args[0], j.args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = append(append(cmd.Environ(), j.env...), fmt.Sprint("GOMAXPROCS=", threads))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel, cmd.WaitDelay = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }, timeToClean

	began := time.Now()
	if r.err = runOn(own, cmd); cmd.ProcessState != nil {
		r.cost = cost{time.Since(began), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), len(own)}
	}
	text, err := os.ReadFile(r.log)
	r.verdicts, r.err = readVerdicts(string(text)), cmp.Or(r.err, err)
	return r
}

// runOn ends the calling goroutine's thread with that goroutine, since a child gets its cores from the thread.
func runOn(cores []int, cmd *exec.Cmd) error {
	runtime.LockOSThread()
	if err := pinThread(cores); err != nil {
		return err
	}
	return cmd.Run()
}

// A result is how a job ended.
type result struct {
	*job
	cost
	err error
	log string
	// verdicts are those of tests and subtests, by their names.
	verdicts map[string]verdict
}

var errNotStarted = errors.New("it was not started")

type verdict struct {
	word string // PASS, FAIL or SKIP
	took time.Duration
}

// With -test.v=test2json, package testing begins its own lines with frameMark.
const frameMark = "\x16"

var verdictLine = regexp.MustCompile(frameMark + `--- (PASS|FAIL|SKIP): (\S+) \((\S+)\)`)

func readVerdicts(output string) map[string]verdict {
	verdicts := map[string]verdict{}
	for _, found := range verdictLine.FindAllStringSubmatch(output, -1) {
		took, _ := time.ParseDuration(found[3])
		verdicts[found[2]] = verdict{found[1], took}
	}
	return verdicts
}

// failures names each of the job's tests that failed or gave no verdict. If the job failed without such a test, it names the job.
func (r result) failures() (names []string) {
	for _, test := range r.tests {
		if word := r.verdicts[test].word; word != "PASS" && word != "SKIP" {
			names = append(names, r.dir+" "+test)
		}
	}
	switch {
	case r.err == nil || len(names) > 0:
		return names
	case len(r.tests) == 1:
		return []string{r.dir + " " + r.tests[0]}
	default:
		return []string{cmp.Or(r.dir, r.name)}
	}
}

func (r result) String() string {
	word := "ok"
	if len(r.failures()) > 0 {
		word = "FAIL"
	}
	return fmt.Sprintf("%-4s %6.1f s, %6.1f s of work on %d cores  %s", word, r.wall.Seconds(), r.cpu.Seconds(), r.cost.cores, r.name)
}
