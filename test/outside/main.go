// Outside checks the promises of docs/internals/promises.md as a user could. It runs five replicas and two edges
// as processes, records what its own clients send and get back while those fail, and judges the record.
// See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/episodes"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/load"
)

func main() {
	r := round{load: load.Config{Thorough: true}}
	flag.Uint64Var(&r.seed, "seed", 1, "fixes the faults, but not the load or the timing")
	flag.DurationVar(&r.length, "for", 0, "play episodes for at least this long (default: each once)")
	flag.StringVar(&r.cluster.Binary, "binary", "bin/tallyhouse-hooks", "the store, built with -tags testhooks")
	flag.StringVar(&r.cluster.OtherRelease, "other-release", "", "the release after -binary; each restart of a process picks one of the two")
	flag.IntVar(&r.cluster.Port, "port", 7400, "the first of 120 ports, on a loopback address of the round's own")
	flag.Int64Var(&r.cluster.MaxDisk, "max-disk", 32, "in MiB")
	flag.Int64Var(&r.cluster.MaxMemory, "max-memory", 256, "in MiB")
	// This also checks the promises on users, tenants and TLS. It is off so that the default settings are checked; "make
	// outside" runs both. The gain was not measured (journal/430).
	flag.BoolVar(&r.cluster.Secure, "secure", false, "with users, tenants and TLS")
	// This checks the promises on groups. It is off because it plays none of the episodes; "make outside" runs both.
	// There is no gain to measure (journal/bugs/3710).
	flag.BoolVar(&r.withGroups, "groups", false, "split the cluster twice, in place of the episodes")
	flag.DurationVar(&r.cluster.Patience, "patience", 10*time.Second, "how long a process that must answer may go without")
	flag.BoolVar(&r.load.Timed, "timed", true, "also judge when things happen, which needs about five calm cores")
	flag.DurationVar(&r.load.Tolerance, "tolerance", 100*time.Millisecond, "how far the cluster's time may be from true")
	flag.DurationVar(&r.load.Full, "full", 20*time.Second, "how long in each minute the store is filled")
	flag.DurationVar(&r.load.Rest, "rest", 2*time.Millisecond, "between a client's requests")
	flags := flag.String("flags", "--checkpoint-every=2MiB --scrub-every=10s", "more flags for the replicas")
	chosen := flag.String("episodes", "", "a regular expression that chooses them by name")
	saved := flag.String("judge", "", "only judge this saved group again")
	flag.Parse()
	r.cluster.Flags, r.episodes = strings.Fields(*flags), choose(*chosen, r.cluster.Secure)

	var err error
	if *saved != "" {
		err = judgeAgain(*saved, r.load.Tolerance)
	} else {
		err = run(r)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func choose(pattern string, secure bool) []episodes.Episode {
	names := regexp.MustCompile(pattern)
	return slices.DeleteFunc(episodes.All(secure), func(e episodes.Episode) bool { return !names.MatchString(e.Name) })
}

func run(r round) error {
	if len(r.episodes) == 0 {
		return errors.New("no episode has such a name")
	}
	dir, err := os.MkdirTemp("", "outside")
	if err != nil {
		return err
	}
	l := ledger.New(os.Stdout)
	if err := r.play(dir, l); err != nil {
		return err
	}
	l.Report(os.Stdout, 3)
	if broken := l.Broken(); len(broken) > 0 {
		return fmt.Errorf("BROKEN: promises %v. The logs, the folders and the unexplained groups are in %s", broken, dir)
	}
	if undecided := l.Counted("groups undecided"); undecided > 0 {
		return fmt.Errorf("UNDECIDED: the search gave up on %d groups, which are in %s", undecided, dir)
	}
	fmt.Println("the round has passed")
	return os.RemoveAll(dir)
}

func judgeAgain(file string, tolerance time.Duration) error {
	record, err := load.ReadRecord(file)
	if err != nil {
		return err
	}
	if finding := history.Judge(record, tolerance, history.Utmost); finding.Verdict != history.Held {
		return fmt.Errorf("%s: %s", finding.Verdict, finding.Why)
	}
	fmt.Println(history.Held)
	return nil
}
