package upgrade

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
)

// A load runs every job through every edge, and through a Go program of each release.
// Any error or wrong reply fails the test.
type load struct {
	t        *testing.T
	gateways map[*local.Process]*gateway
	workers  []*worker
	stopping atomic.Bool
	running  sync.WaitGroup

	// activating is set before the activation that succeeds, and activated after it.
	activating, activated atomic.Bool

	requests atomic.Int64
	// The workers share two counters. adds counts what went to the one, and
	// results holds what the increments of the other have returned.
	adds    atomic.Int64
	results sync.Map
}

// A worker does one job by one route, with one command at a time.
type worker struct {
	*load
	route
	// name is in each key that the worker has to itself.
	name  string
	steps atomic.Int64
	// audit checks all that the worker has been told, when the load has stopped.
	audit func()
}

// pause leaves a crowded machine time for the restarts.
const pause = 5 * time.Millisecond

func startLoad(c cluster, previous, this release) *load {
	l := &load{t: c.t, gateways: map[*local.Process]*gateway{}}
	routes := map[string]route{}
	for _, p := range c.Edges {
		l.gateways[p] = newGateway(c.t, p)
		routes[p.Name] = l.gateways[p]
	}
	for _, r := range []release{previous, this} {
		routes["go-"+r.version] = startGoProgram(c, r)
	}
	c.t.Cleanup(l.stop)
	for _, via := range slices.Sorted(maps.Keys(routes)) {
		for name, job := range jobs {
			if _, isGo := routes[via].(goProgram); !isGo || !onlyOverRESP[name] {
				l.start(&worker{load: l, route: routes[via], name: name + ":" + via}, job)
			}
		}
	}
	l.awaitAnswers()
	return l
}

func (l *load) start(w *worker, j job) {
	l.workers = append(l.workers, w)
	l.running.Go(func() {
		var step func(int64)
		step, w.audit = j(w)
		for ; l.going(); time.Sleep(pause) {
			step(w.steps.Load() + 1)
			w.steps.Add(1)
		}
	})
}

func (l *load) going() bool { return !l.stopping.Load() && !l.t.Failed() }

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// audit requires that the cluster has all that it has acknowledged, and nothing more.
func (l *load) audit() {
	var audits sync.WaitGroup
	for _, w := range l.workers {
		audits.Go(w.audit)
	}
	audits.Wait()
}

// awaitRoutes is for after an outage, when a client may take half a second to dial again.
// It reads a key that the audit does not, so that the audit still judges the first read of each.
func (l *load) awaitRoutes() {
	l.t.Helper()
	for _, w := range l.workers {
		eventually(l.t, func() error {
			_, err := w.try("TH.DEBIT reconnected 0")
			return err
		})
	}
}

// awaitAnswers waits until every worker has taken some more steps.
func (l *load) awaitAnswers() {
	l.t.Helper()
	var before []int64
	for _, w := range l.workers {
		before = append(before, w.steps.Load())
	}
	for i, w := range l.workers {
		eventually(l.t, func() error {
			if l.t.Failed() {
				l.t.FailNow()
			}
			if w.steps.Load() < before[i]+5 {
				return fmt.Errorf("%s gets no answers", w.name)
			}
			return nil
		})
	}
}

// without takes an edge out of the load balancer while something is done to it.
func (l *load) without(edge *local.Process, act func()) {
	g := l.gateways[edge]
	g.inService.Lock()
	defer g.inService.Unlock()
	act()
	g.client = connect(l.t, edge)
}

// try sends a command, whose words are parted by spaces.
func (w *worker) try(format string, args ...any) ([]int64, error) {
	w.requests.Add(1)
	return w.do(strings.Fields(fmt.Sprintf(format, args...)))
}

// run is try for a command that must not fail.
func (w *worker) run(format string, args ...any) []int64 {
	reply, err := w.try(format, args...)
	if err != nil {
		w.t.Errorf("%s: %s failed: %v", w.name, fmt.Sprintf(format, args...), err)
	}
	return reply
}

// expect is run for a command whose reply must begin with some numbers.
func (w *worker) expect(want []int64, format string, args ...any) {
	if got := w.run(format, args...); !slices.Equal(got[:min(len(got), len(want))], want) {
		w.t.Errorf("%s: %s gave %v, and should begin with %v", w.name, fmt.Sprintf(format, args...), got, want)
	}
}
