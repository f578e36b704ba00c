// Package ledger keeps what a round has found, by the promises' numbers in docs/internals/promises.md.
package ledger

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"
)

var origin = time.Now()

// Now is the one clock by which requests and faults are dated. It never goes back.
func Now() time.Duration { return time.Since(origin) }

// Calendar gives the time of day for a reading of Now.
func Calendar(at time.Duration) time.Time { return origin.Add(at) }

// A Ledger is safe for concurrent use.
type Ledger struct {
	mu       sync.Mutex
	out      io.Writer
	episode  string
	checks   map[int]int
	failures map[int][]string
	counts   map[string]int
}

// New returns a ledger that tells out of each episode, and of each promise's first failure.
func New(out io.Writer) *Ledger {
	return &Ledger{out: out, episode: "start", checks: map[int]int{}, failures: map[int][]string{}, counts: map[string]int{}}
}

// Begin names the episode under which failures are filed from now on.
func (l *Ledger) Begin(episode string, details ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.episode = episode
	fmt.Fprintf(l.out, "%7.1fs %s %s", Now().Seconds(), time.Now().UTC().Format("15:04:05.000"), fmt.Sprintln(append([]any{episode}, details...)...))
}

// Promises are those that one check speaks for.
type Promises struct {
	ledger  *Ledger
	numbers []int
}

// Of chooses promises by number.
func (l *Ledger) Of(numbers ...int) Promises { return Promises{ledger: l, numbers: numbers} }

// Expect records one check, and returns ok. The text says what went wrong if it is false.
func (p Promises) Expect(ok bool, format string, args ...any) bool {
	l := p.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range p.numbers {
		l.checks[n]++
		if ok {
			continue
		}
		failure := fmt.Sprintf("%.1fs, %s: %s", Now().Seconds(), l.episode, fmt.Sprintf(format, args...))
		if len(l.failures[n]) == 0 {
			fmt.Fprintf(l.out, "         broke P%d at %.800s\n", n, failure)
		}
		l.failures[n] = append(l.failures[n], failure)
	}
	return ok
}

// Held records a check that passed.
func (p Promises) Held() { p.Expect(true, "") }

// Count adds to a figure that shows how much the round has tried.
func (l *Ledger) Count(what string, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.counts[what] += n
}

// Counted returns such a figure.
func (l *Ledger) Counted(what string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.counts[what]
}

// Checks says how often a promise was put to the test.
func (l *Ledger) Checks(promise int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.checks[promise]
}

// Broken lists the promises that failed a check.
func (l *Ledger) Broken() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.failures))
}

// Report writes the figures, and a verdict for each promise that was checked with at most so many of its failures.
func (l *Ledger) Report(w io.Writer, failures int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, what := range slices.Sorted(maps.Keys(l.counts)) {
		fmt.Fprintf(w, "%10d %s\n", l.counts[what], what)
	}
	for _, n := range slices.Sorted(maps.Keys(l.checks)) {
		failed := l.failures[n]
		if len(failed) == 0 {
			fmt.Fprintf(w, "P%-3d held in %d checks\n", n, l.checks[n])
			continue
		}
		fmt.Fprintf(w, "P%-3d BROKEN in %d of %d checks\n", n, len(failed), l.checks[n])
		for _, failure := range failed[:min(failures, len(failed))] {
			fmt.Fprintf(w, "       %s\n", failure)
		}
	}
}
