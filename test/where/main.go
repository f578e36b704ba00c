//go:build linux

// Where says where the time goes in replicas and edges that are running on this machine under some load:
//
//	where -for 10s PID@HTTP-ADDRESS...
//
// It prints two tables, with a row for each process. The first has how long commands stayed in it, and what they
// waited for. The second has what its cores did. It uses only /proc, /metrics and a CPU profile, so it suits any release.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	length   = flag.Duration("for", 10*time.Second, "how long to watch, in whole seconds")
	profiles = flag.String("profiles", "", "a `folder` in which to keep the CPU profiles")
)

func main() {
	flag.Parse()
	if err := run(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "where:", err)
		os.Exit(1)
	}
}

func run(targets []string) error {
	if len(targets) == 0 || *length < time.Second {
		return errors.New("name at least one PID@HTTP-ADDRESS, and a second or more")
	}
	hostBefore, err := readHost()
	if err != nil {
		return err
	}
	watched := make([]observation, len(targets))
	group, ctx := errgroup.WithContext(context.Background())
	for i, target := range targets {
		pid, address, ok := strings.Cut(target, "@")
		if !ok {
			return fmt.Errorf("%q is not PID@HTTP-ADDRESS", target)
		}
		group.Go(func() (err error) {
			watched[i], err = process{pid, address}.observe(ctx, length.Truncate(time.Second))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	host, err := readHost()
	if err != nil {
		return err
	}
	printWaits(watched)
	printCores(watched)
	all := host.all - hostBefore.all
	fmt.Printf("The machine was %.0f%% busy, and its host withheld %.1f%%.\n", 100*(host.busy-hostBefore.busy)/all, 100*(host.stolen-hostBefore.stolen)/all)
	return nil
}
