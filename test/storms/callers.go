//go:build linux

package main

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/workload"
)

const keys = 100_000

// callers are of one kind. They send whatever falls due, give up on a try after a while, and try again at once.
type callers struct {
	name string
	// connecting is how long they need before they can start.
	connecting time.Duration
	// firstRate is where the search for the capacity begins.
	firstRate float64
	// send starts at once if start is zero.
	send func(s *site, phases []workload.Phase, start time.Time, retries int) (outcome, error)
}

var (
	// These keep their connections when they give up, and keep their requests while they have none.
	crowd    = callers{"crowd", 3 * time.Second, 20_000, pipelined(4000, 20*time.Millisecond, 0)}
	gateways = callers{"gateways", time.Second, 200_000, pipelined(30, 250*time.Millisecond, 2*time.Millisecond)}
	// These close a connection when they give up, and dial another.
	redisPools = callers{"redis", time.Second, 20_000, stock(newRedisClient)}
	httpPools  = callers{"http", time.Second, 8000, stock(newHTTPClient)}
	// These reset the call's stream.
	grpcChannels = callers{"grpc", time.Second, 20_000, stock(newGRPCClient)}
	// These drop a call from their own queue, if it is still there.
	goClients = callers{"go", time.Second, 40_000, stock(newGoClient)}
)

func pipelined(connections int, timeout, tick time.Duration) func(*site, []workload.Phase, time.Time, int) (outcome, error) {
	adds := workload.Stream{Weight: 1, Prefix: "used:", Keys: keys, KeyBytes: 24, Amount: [2]int64{1, 1}, Ops: map[string]float64{"add": 1}}
	return func(s *site, phases []workload.Phase, start time.Time, retries int) (o outcome, err error) {
		giveUp := cmp.Or(*giveUp, timeout)
		spec := workload.Spec{Name: "storm", Seed: 1, Connections: connections, Phases: phases, Streams: []workload.Stream{adds}}
		result, err := workload.Run(context.Background(), workload.Config{
			Spec: spec, RunID: "storm", Addresses: s.resp, Steps: workload.StepSend, Start: start, Stay: true,
			Threads: runtime.GOMAXPROCS(0), Tick: tick, GiveUp: giveUp, Declare: *named, Retries: retries,
		})
		if err != nil {
			return o, err
		}
		traffic := &result.Traffic
		o.seconds = make([]second, int(spec.Seconds()))
		for tenth, step := range traffic.Timeline[:min(len(traffic.Timeline), 10*len(o.seconds))] {
			s, answered := &o.seconds[tenth/10], step.Waits.Within(time.Hour)
			s.asked, s.answered, s.inTime = s.asked+answered+step.Failed, s.answered+answered, s.inTime+step.Waits.Within(giveUp)
		}
		o.late = (traffic.Lateness.Quantile(0.99) + traffic.Unread.Quantile(0.99)).Round(time.Millisecond)
		return o, nil
	}
}

const (
	// instances is how many programs call, each with a client of its own.
	instances = 40
	// A request that the callers could not begin within longestLag fails unsent, so that they make no storm of their own.
	longestLag = 30 * time.Millisecond
)

func stockGiveUp() time.Duration { return cmp.Or(*giveUp, 100*time.Millisecond) }

// client is one instance's. Its try gives up with the context, or after stockGiveUp on a connection.
type client struct {
	try   func(ctx context.Context, key int) error
	close func()
}

// fleet plays callers that use a library, with a goroutine for each request.
type fleet struct {
	start   time.Time
	retries int

	mu      sync.Mutex
	seconds []second
	lags    []time.Duration
}

func stock(newClient func(s *site, instance int) (client, error)) func(*site, []workload.Phase, time.Time, int) (outcome, error) {
	return func(s *site, phases []workload.Phase, start time.Time, retries int) (outcome, error) {
		if start.IsZero() {
			start = time.Now()
		}
		spec := workload.Spec{Phases: phases}
		f := &fleet{start: start, retries: retries, seconds: make([]second, int(spec.Seconds()))}
		var playing sync.WaitGroup
		for instance := range instances {
			c, err := newClient(s, instance)
			if err != nil {
				return outcome{}, err
			}
			defer c.close()
			playing.Go(func() { f.play(c, phases) })
		}
		playing.Wait()
		slices.Sort(f.lags)
		return outcome{f.seconds, f.lags[len(f.lags)*99/100].Round(time.Millisecond)}, nil
	}
}

// play sends one instance's part of the load, at random moments.
func (f *fleet) play(c client, phases []workload.Phase) {
	var requests sync.WaitGroup
	defer requests.Wait()
	var from time.Duration
	for _, phase := range phases {
		gap := func() time.Duration { return time.Duration(rand.ExpFloat64() * instances / phase.Rate * 1e9) }
		until := from + time.Duration(phase.Seconds*1e9)
		for next := from + gap(); next < until; next += gap() {
			due := f.start.Add(next)
			time.Sleep(time.Until(due))
			if time.Since(due) < longestLag {
				requests.Go(func() { f.request(c, due) })
			} else {
				f.request(c, due)
			}
		}
		from = until
	}
}

func (f *fleet) request(c client, due time.Time) {
	key, lag, answered := rand.IntN(keys), time.Since(due), false
	for try := 0; try <= f.retries && !answered && lag < longestLag; try++ {
		ctx, cancel := context.WithTimeout(context.Background(), stockGiveUp())
		answered = c.try(ctx, key) == nil
		cancel()
	}
	inTime := time.Since(due) <= stockGiveUp()
	f.mu.Lock()
	defer f.mu.Unlock()
	s := &f.seconds[due.Sub(f.start)/time.Second]
	if s.asked, f.lags = s.asked+1, append(f.lags, lag); answered {
		if s.answered++; inTime {
			s.inTime++
		}
	}
}
