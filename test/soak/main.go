// Soak runs "tallyhouse bench" and a few accounts against a local cluster for a long time, breaks a
// replica now and then, and measures every process from outside. It fails if an
// answer is wrong, a process raises an alarm, a bound is passed, or something that should be level grows.
//
// Arguments after "--" go to bench. It needs Linux, for /proc.
// journal/82-soak-runs.md has the recorded runs.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

var (
	binary     = flag.String("binary", "bin/tallyhouse", "the program to test")
	out        = flag.String("out", "out/soak", "folder for the logs, the samples and the plot")
	replicas   = flag.Int("replicas", 5, "replicas to run")
	diskMiB    = flag.Int("disk", 32, "each replica's --max-disk, in MiB")
	memoryMiB  = flag.Int("memory", 192, "each replica's --max-memory, in MiB")
	serveFlags = flag.String("serve", "--threads 2 --checkpoint-every 1MiB", "more flags for the replicas")
	faultEvery = flag.Duration("fault-every", 30*time.Second, "time between faults; 0 for none")
	// This saves the hour of a new run. It is off because it tests nothing anew; turn it on after a change to the judging or
	// the plots (journal/34).
	reportOnly = flag.Bool("report", false, "run nothing: judge and plot the run that is in -out")
)

const (
	samplesFile = "samples.jsonl"
	marksFile   = "faults.txt"
	resultFile  = "bench.gz"
	plotFile    = "plot.svg"
)

func inOut(name string) string { return filepath.Join(*out, name) }

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	if !*reportOnly {
		if _, err := os.Stat(*out); err == nil {
			log.Fatalf("%s exists: remove it, or choose another -out", *out)
		}
		err = run(ctx)
	}
	if err = errors.Join(err, report()); err != nil {
		log.Fatalf("%v\nThe logs and the folders are in %s", err, *out)
	}
	discardFolders()
}

func run(ctx context.Context) error {
	cluster, err := local.Start(ctx, local.Config{
		Binary: *binary, Dir: *out, Replicas: *replicas, Edges: 1,
		ServeFlags: strings.Fields(fmt.Sprintf("--max-disk %dMiB --max-memory %dMiB %s", *diskMiB, *memoryMiB, *serveFlags)),
		EdgeFlags:  []string{"--threads", "2", "--pace", "2ms"},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	// The first failure ends the run, and so does the end of the load.
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error { return record(ctx, cluster) })
	parts.Go(func() error { return injectFaults(ctx, cluster) })
	parts.Go(func() error { return awaitAlarm(ctx, cluster) })
	parts.Go(func() error { return meterAccounts(ctx, cluster.Edges[0].Addr) })
	parts.Go(func() error { defer finish(); return bench(ctx, cluster) })
	return errors.Join(parts.Wait(), allAlive(cluster))
}

func bench(ctx context.Context, c *local.Cluster) error {
	if err := os.WriteFile(inOut(marksFile), nil, 0o640); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, *binary, slices.Concat([]string{
		"bench", "--quiet", "--workload", "soak", "--tick", "2ms", "--addrs", c.Edges[0].Addr,
		"--watch", strings.Join(c.Addrs(), ","), "--marks", inOut(marksFile), "--out", inOut(resultFile),
	}, flag.Args())...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("bench: %w", err)
	}
	return nil
}

// allAlive finds a process that has ended by itself.
func allAlive(c *local.Cluster) error {
	for _, p := range c.Processes() {
		if !p.Running() {
			return fmt.Errorf("%s has ended:\n%s", p.Name, p.LogTail(10))
		}
	}
	return nil
}

// awaitAlarm looks often, so that the replicas' logs of commands still have the cause, and once more when ctx ends.
func awaitAlarm(ctx context.Context, c *local.Cluster) error {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return c.Alarms()
		case <-ticks:
		}
		if err := c.Alarms(); err != nil {
			return err
		}
	}
}

// discardFolders deletes the replicas' data. The logs stay.
func discardFolders() {
	for id := range *replicas {
		os.RemoveAll(inOut(fmt.Sprint("replica-", id)))
	}
}
