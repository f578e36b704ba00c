// Suite runs the long tests and checks, for `make test-all`, on all the cores that it may use:
//
//	go run ./internal/lab/suite                           # everything
//	go run ./internal/lab/suite test/groups lint-systems  # the packages under a folder, and a check
//	go run ./internal/lab/suite -run Split test/groups    # some of their tests
//	go run ./internal/lab/suite -failed                   # what failed last time
//
// It compiles each package's tests once, and cuts them into jobs (plan.go). The jobs wait in one queue,
// longest first, and each runs on cores that no other job shares (queue.go). So a test that judges
// timing never waits for a compiler or the simulator.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

var (
	pattern    = flag.String("run", "", "run only the tests whose names match this `regexp`, and no check")
	onlyFailed = flag.Bool("failed", false, "run only what failed in the last run")
	outDir     = flag.String("out", "out/suite", "the `folder` for each job's output, and the times")
	forecast   = flag.Int("forecast", 0, "run nothing, and say how long the jobs should take on so many `cores`")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx); err != nil {
		if !errors.Is(err, errFailures) {
			fmt.Fprintln(os.Stderr, "FAIL", err)
		}
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	known, err := readTimes(timesPath)
	if err != nil {
		return fmt.Errorf("%w (run this from the root of the repository)", err)
	}
	cores, err := allowedCores()
	if err != nil {
		return err
	}
	chosen, err := choose()
	if err != nil {
		return err
	}
	binaries, err := os.MkdirTemp("", "suite")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaries)

	began := time.Now()
	programs, err := compile(ctx, binaries, chosen)
	if err != nil {
		return err
	}
	compiling := time.Since(began)
	jobs, err := plan(programs, chosen, known)
	if err != nil {
		return err
	}
	fmt.Printf("compiled %d packages' tests in %.0f s; %d jobs for %d cores\n", len(programs), compiling.Seconds(), len(jobs), len(cores))
	if *forecast > 0 {
		fmt.Printf("they should take %.0f s on %d cores\n", predict(jobs, *forecast).Seconds(), *forecast)
		return nil
	}
	return runAndReport(ctx, jobs, cores, known)
}

func runAndReport(ctx context.Context, jobs []*job, cores []int, known times) error {
	if err := clearLogs(*outDir); err != nil {
		return err
	}
	began := time.Now()
	results := runAll(ctx, jobs, cores, func(j *job, own []int) result {
		r := j.run(ctx, own, len(cores), *outDir)
		fmt.Printf("%5.0f s  %s\n", time.Since(began).Seconds(), r)
		return r
	})
	saved := errors.Join(known.measured(results).write(filepath.Join(*outDir, "times.txt")), saveFailed(failedPath(), results))
	return cmp.Or(report(os.Stdout, results, time.Since(began)), saved)
}

func failedPath() string { return filepath.Join(*outDir, "failed.txt") }

// choose reads the command line.
func choose() (c choice, err error) {
	c.names = flag.Args()
	if *pattern != "" {
		if c.tests, err = regexp.Compile(*pattern); err != nil {
			return c, err
		}
	}
	if *onlyFailed {
		c.failed, err = readFailed(failedPath())
	}
	return c, err
}

// clearLogs leaves other files alone, since the user names the folder.
func clearLogs(dir string) error {
	old, err := filepath.Glob(filepath.Join(dir, "*"+logSuffix))
	for _, path := range old {
		err = errors.Join(err, os.Remove(path))
	}
	return errors.Join(err, os.MkdirAll(dir, 0o755))
}
