package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"golang.org/x/sync/errgroup"
)

// Config describes one generator's part in a run. Spec and Addresses are required.
type Config struct {
	Spec           Spec
	Addresses      []string
	User, Password string
	// TLS is nil for plain TCP. Each certificate must name the host in its address.
	TLS *tls.Config
	// RunID names the keys. Empty picks fresh ones.
	RunID string
	// This is generator Generator of Generators, counting from 0. It takes that
	// share of the rate and the connections, and of the keys to load and read.
	Generator, Generators int
	// Steps are what to do. Zero means load, send and audit.
	Steps Steps
	// Start is when measuring begins. Zero means as soon as possible.
	Start time.Time
	// Warmup is sent before Start, at the first phase's rate, and not measured.
	Warmup time.Duration
	// Depth, if above 0, closes the loop: each connection keeps that many in flight.
	Depth int
	// Threads send the traffic. Zero picks a number to suit the rate.
	Threads int
	// Tick, if set, gathers the requests of so long into one write. Their wait counts.
	Tick time.Duration
	// Rounds has replies read only once in a Tick too. Their wait counts.
	Rounds bool

	// Timeout is how long a connection may owe a reply before it is dropped. Zero means 10 s.
	Timeout time.Duration
	// GiveUp, if set, is when a gateway stops waiting for one request.
	GiveUp time.Duration
	// Declare tells the store of GiveUp, on each connection that sends traffic.
	Declare bool
	// Retries is how often a gateway sends again what was shed, lost or given up.
	Retries int
	// Stay keeps each connection at its first address, whatever happens there.
	Stay bool
	// Backlog, if set, fails a request unsent when its connection owes so many
	// replies. That limits what one fault can lose, and so keeps a record decidable.
	Backlog int

	// Echo says that the server is ServeEcho, so that answers mean nothing.
	Echo bool
	// Watch lists the replicas whose INFO to follow.
	Watch []string
	// Events has a consumer follow the feed meanwhile.
	Events bool
	// Recorder, if set, gets every command and reply. The caller closes it.
	Recorder *check.Recorder
	// Progress, if set, is called about once a second, from one goroutine.
	Progress func(Progress)
}

// Steps is a set of the steps of a run, which are taken in this order.
type Steps uint8

// The steps.
const (
	StepLoad  Steps = 1 << iota // give the keys their initial values
	StepCount                   // or read the balances that earlier runs left
	StepSend                    // send the traffic
	StepAudit                   // read the balances back
)

// Progress is the state of a run.
type Progress struct {
	// Stage is "loading", "counting", "connecting", "sending", "waiting for lapses" or "auditing".
	Stage string
	// Done and Total are seconds while sending, and otherwise keys.
	Done, Total float64
	// Last covers the requests that ended since the last call, while sending.
	Last Summary
}

// run is what a generator's goroutines share.
type run struct {
	Config
	// origin anchors the clock, so that a step in the calendar does not move it.
	origin time.Time
	// Measured traffic falls due in [start, end), and warm-up from begin.
	begin, start, end int64
	connections       atomic.Uint64
	result            *Result

	mu       sync.Mutex
	progress Progress
	recent   Step
}

func (r *run) now() int64 { return r.origin.UnixNano() + int64(time.Since(r.origin)) }

// Run takes the configured steps. Cancelling the context ends the traffic early
// and skips the audit. Wrong answers are not an error: see Report.Err.
func Run(ctx context.Context, config Config) (*Result, error) {
	r, err := newRun(config)
	if err != nil {
		return nil, err
	}
	defer r.reportProgress()()
	if r.Steps&StepLoad != 0 {
		r.result.Opening, err = r.load(ctx)
	}
	if err == nil && r.Steps&StepCount != 0 {
		r.result.Opening, err = r.countAtRest(ctx, "counting")
	}
	if err == nil && r.Steps&StepSend != 0 {
		err = r.send(ctx)
	}
	if err == nil && r.Steps&StepAudit != 0 && ctx.Err() == nil {
		r.result.Closing, err = r.countAtRest(ctx, "auditing")
	}
	return r.result, err
}

func newRun(c Config) (*run, error) {
	c.Generators, c.Timeout = max(c.Generators, 1), cmp.Or(c.Timeout, 10*time.Second)
	c.Steps = cmp.Or(c.Steps, StepLoad|StepSend|StepAudit)
	if c.Echo {
		c.Steps = StepSend
	}
	switch {
	case len(c.Addresses) == 0:
		return nil, errors.New("there is no address to send to")
	case c.Rounds && (c.Tick <= 0 || c.Depth > 0):
		return nil, errors.New("rounds need a tick, and an open loop")
	case c.Generator < 0 || c.Generator >= c.Generators:
		return nil, fmt.Errorf("there is no generator %d of %d; they count from 0", c.Generator, c.Generators)
	case c.Generators > 1 && c.RunID == "" && !c.Echo:
		return nil, errors.New("generators need a common run id to share their keys")
	case c.Generators > 1 && c.Steps&StepSend != 0 && c.Steps != StepSend:
		return nil, errors.New("generators do not wait for each other, so start them once for each step")
	}
	c.RunID = cmp.Or(c.RunID, string(appendBase32(nil, rand.Uint64(), 6)))
	r := &run{Config: c, origin: time.Now()}
	r.result = &Result{Spec: c.Spec, RunID: c.RunID, Generators: c.Generators, Depth: c.Depth, Echo: c.Echo}
	return r, c.Spec.validate()
}

// share is this generator's part of the range [0, total).
func (r *run) share(total int) (from, to int) {
	return total * r.Generator / r.Generators, total * (r.Generator + 1) / r.Generators
}

func (r *run) send(ctx context.Context) error {
	r.setStage("connecting", 0)
	workers, err := r.connect(ctx)
	defer func() {
		for _, w := range workers {
			w.close()
		}
	}()
	if err == nil {
		runtime.GC() // what dialling has left would otherwise be collected in the first moments, and charged to the store
		err = r.schedule()
	}
	if err != nil {
		return err
	}
	r.setStage("sending", r.Spec.Seconds())
	stopWatching, stopFollowing := r.watch(ctx), r.followEvents(ctx)
	var running sync.WaitGroup
	for _, w := range workers {
		running.Go(func() { w.loop(ctx) })
	}
	running.Wait()

	r.result.Samples, r.result.Senders, r.result.Starts = stopWatching(), []int{r.Generator}, []int64{r.start}
	r.result.Events = stopFollowing()
	for _, w := range workers {
		r.result.Traffic.merge(&w.traffic)
	}
	return nil
}

func (r *run) schedule() error {
	earliest := r.now() + int64(r.Warmup)
	if r.start = earliest; !r.Start.IsZero() {
		if r.start = r.Start.UnixNano(); r.start < earliest {
			return fmt.Errorf("ready %v too late for the start; give a later one", time.Duration(earliest-r.start))
		}
	}
	// Steps begin on the same marks everywhere, so that timelines merge.
	r.start += stepNanos - 1 - (r.start+stepNanos-1)%stepNanos
	r.begin, r.end = r.start-int64(r.Warmup), r.start+int64(r.Spec.Seconds()*1e9)
	return nil
}

// threads allows one for each 20,000 lone requests a second. That is a third
// of what one can do, so it still keeps up when it has to share its core.
func (r *run) threads() int {
	peak, most := 0.0, max(runtime.GOMAXPROCS(0)/2, 1)
	for _, p := range r.Spec.Phases {
		peak = max(peak, p.Rate/float64(r.Generators))
	}
	if r.Depth > 0 {
		return cmp.Or(r.Threads, min(4, most))
	}
	return cmp.Or(r.Threads, min(1+int(peak/20_000), 8, most))
}

// connect opens this generator's connections, and deals them out to workers.
func (r *run) connect(ctx context.Context) (workers []*worker, err error) {
	from, to := r.share(r.Spec.Connections)
	to = max(to, from+1)
	threads := min(r.threads(), to-from)
	for range threads {
		w, err := newWorker(r, 1/float64(threads*r.Generators))
		if err != nil {
			return workers, err
		}
		workers = append(workers, w)
	}
	arrivals := make([]arrival, to-from)
	dialers, ctx := errgroup.WithContext(ctx)
	dialers.SetLimit(64)
	for i := range arrivals {
		dialers.Go(func() (err error) {
			arrivals[i], err = r.dialAny(ctx, (from+i)%len(r.Addresses))
			return err
		})
	}
	err = dialers.Wait()
	for i, a := range arrivals {
		// Runs of connections, so that each worker has some to every address.
		if w := workers[i*threads/len(arrivals)]; a.connected {
			w.addGateway((from+i)%len(r.Addresses), a)
		}
	}
	return workers, err
}

func (r *run) setStage(stage string, total float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.progress = Progress{Stage: stage, Total: total}
}

func (r *run) reportProgress() (stop func()) {
	if r.Progress == nil {
		return func() {}
	}
	done, ticker := make(chan struct{}), time.NewTicker(time.Second)
	go func() {
		for {
			select {
			case <-ticker.C:
				r.Progress(r.takeProgress())
			case <-done:
				return
			}
		}
	}()
	return func() { ticker.Stop(); done <- struct{}{} }
}

func (r *run) takeProgress() Progress {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.progress
	if p.Stage == "sending" {
		p.Done, p.Last = min(float64(r.now()-r.start)/1e9, p.Total), r.recent.summary(1)
		r.recent = Step{}
	}
	return p
}
