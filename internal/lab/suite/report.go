package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

var errFailures = errors.New("some jobs failed")

// report prints all the output of each failed job, the times, and what was skipped or failed.
// Its last line counts checks, and tests without their subtests.
func report(w io.Writer, results []result, took time.Duration) error {
	slices.SortFunc(results, func(a, b result) int { return cmp.Compare(a.name, b.name) })
	var failed []string
	for _, r := range results {
		if names := r.failures(); len(names) > 0 {
			failed = append(failed, names...)
			printOutput(w, r)
		}
	}
	printTimes(w, results, took)
	passed, skipped := 0, 0
	for _, r := range results {
		for _, test := range slices.Sorted(maps.Keys(r.verdicts)) {
			if r.verdicts[test].word == "SKIP" {
				fmt.Fprintln(w, "SKIP", r.dir, test)
			}
		}
		passed, skipped = passed+r.count("PASS"), skipped+r.count("SKIP")
		if len(r.tests) == 0 && r.err == nil {
			passed++
		}
	}
	for _, name := range failed {
		fmt.Fprintln(w, "FAIL", name)
	}
	if len(failed) > 0 {
		fmt.Fprintln(w, "To run only these again: make test-all ARGS=-failed")
	}
	fmt.Fprintf(w, "%d passed, %d failed, %d skipped\n", passed, len(failed), skipped)
	if len(failed) > 0 {
		return errFailures
	}
	return nil
}

func (r result) count(word string) (n int) {
	for _, test := range r.tests {
		if r.verdicts[test].word == word {
			n++
		}
	}
	return n
}

func printOutput(w io.Writer, r result) {
	if errors.Is(r.err, errNotStarted) {
		return
	}
	text, _ := os.ReadFile(r.log) // if that fails, r.err says so
	fmt.Fprintf(w, "\n===== %s: %v\n%s", r.name, cmp.Or(r.err, errors.New("a test did not run")), strings.ReplaceAll(string(text), frameMark, ""))
}

// printTimes has a row for each kind of job, and for each of the longest jobs.
func printTimes(w io.Writer, results []result, took time.Duration) {
	const longest = 15
	groups := map[string][]result{}
	for _, r := range results {
		groups[r.group] = append(groups[r.group], r)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name string, these ...result) {
		var wall, held, cpu time.Duration
		for _, r := range these {
			wall, held, cpu = wall+r.wall, held+r.wall*time.Duration(r.cost.cores), cpu+r.cpu
		}
		fmt.Fprintf(table, "%d\t%.1f\t%.1f\t%.1f\t  %s\n", len(these), wall.Minutes(), held.Minutes(), cpu.Minutes(), name)
	}
	fmt.Fprintln(table, "\njobs\tminutes\tcore-minutes held\tand used\t")
	byTime := slices.SortedFunc(slices.Values(results), func(a, b result) int { return cmp.Compare(b.wall, a.wall) })
	for _, r := range byTime[:min(longest, len(byTime))] {
		row(r.name, r)
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		row("all "+group, groups[group]...)
	}
	row(fmt.Sprintf("all jobs, which ended after %.0f s", took.Seconds()), results...)
	table.Flush()
	fmt.Fprintln(w)
}
