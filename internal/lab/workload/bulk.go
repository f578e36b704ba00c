package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"golang.org/x/sync/errgroup"
)

const (
	sweepConnections = 40
	sweepBatch       = 1000
	sweepTimeout     = 15 * time.Second
	// sweepRetryFor outlasts a restart of the whole cluster.
	sweepRetryFor = 90 * time.Second
	// The pause between two tries of a batch.
	shortestPause, longestPause = 50 * time.Millisecond, 800 * time.Millisecond
)

// sweep is one command for every key of some streams.
type sweep struct {
	stage  string
	covers func(*Stream) bool
	encode func(p *plan, out []byte, index uint32) []byte
	// take adds a key to the tally, and reports false if its reply is no right one.
	take func(p *plan, index uint32, reply *frame, raw []byte, tally *Tally) bool
}

// load gives this generator's share of the keys their initial values. Counters
// that start at 0 are set too, so that the store is full from the start.
func (r *run) load(ctx context.Context) ([]Tally, error) {
	if err := r.setTerms(ctx); err != nil {
		return nil, err
	}
	customers, err := r.loadCustomers(ctx)
	if err != nil {
		return nil, err
	}
	tallies, err := r.sweep(ctx, sweep{
		stage:  "loading",
		covers: func(s *Stream) bool { return !s.isOfAccounts() && (s.audited() || s.Initial != 0) },
		encode: (*plan).encodeInitial,
		take: func(p *plan, index uint32, reply *frame, _ []byte, tally *Tally) bool {
			if reply.kind != '-' {
				tally.add(index, p.Initial)
			}
			return reply.kind != '-'
		},
	})
	for i := range tallies {
		tallies[i].merge(&customers[i])
	}
	return tallies, err
}

// setTerms sets the streams' plans and tiers. Every group must answer for that, and one may still be starting.
func (r *run) setTerms(ctx context.Context) error {
	deadline := time.Now().Add(sweepRetryFor)
	for _, s := range r.Spec.Streams {
		for _, args := range slices.Concat(s.planCommands(), s.tierCommands()) {
			again, err := r.expectOK(ctx, args)
			for again && ctx.Err() == nil && time.Now().Before(deadline) {
				time.Sleep(shortestPause + rand.N(longestPause))
				again, err = r.expectOK(ctx, args)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", strings.Join(args[:3], " "), err)
			}
		}
	}
	return nil
}

// expectOK also says whether the store's refusal was one that passes.
func (r *run) expectOK(ctx context.Context, args []string) (again bool, err error) {
	client, _, err := r.dialFirst(ctx, r.Generator)
	if err != nil {
		return false, err
	}
	defer client.Close()
	request, sent := AppendCommand(nil, args...), r.now()
	if err := client.Send(request, sweepTimeout); err != nil {
		return false, err
	}
	reply, err := client.Receive()
	if r.Recorder != nil {
		var block check.Block
		block.Add(0, sent, r.now(), request, reply)
		r.Recorder.Write(&block)
	}
	if err == nil && string(reply) != check.OK {
		return client.frame.passing(), fmt.Errorf("got %q", reply)
	}
	return false, err
}

func (p *plan) encodeCount(out []byte, index uint32) []byte {
	if p.ofAccounts {
		return p.encodeLook(out, index)
	}
	return p.encode(out, &Request{Op: Get, keys: [maxAllKeys]uint32{index}})
}

func (p *plan) takeCount(index uint32, reply *frame, raw []byte, tally *Tally) bool {
	if p.ofAccounts && reply.kind != '-' {
		p.takeCustomer(index, raw, tally)
		return true
	}
	balance, ok := reply.counter()
	if ok {
		tally.add(index, balance)
	}
	return ok
}

type keyRange struct{ stream, from, to int }

func (r *run) sweep(ctx context.Context, s sweep) ([]Tally, error) {
	var ranges []keyRange
	keys := 0
	for i := range r.Spec.Streams {
		from, to := r.share(r.Spec.Streams[i].loadedKeys())
		for ; from < to && s.covers(&r.Spec.Streams[i]); from += sweepBatch {
			ranges = append(ranges, keyRange{i, from, min(from+sweepBatch, to)})
			keys += min(sweepBatch, to-from)
		}
	}
	r.setStage(s.stage, float64(keys))

	source, tallies := NewSource(r.Spec, r.RunID), make([]Tally, len(r.Spec.Streams))
	group, ctx := errgroup.WithContext(ctx)
	connections := max(sweepConnections/r.Generators, 1)
	for i := range connections {
		group.Go(func() error {
			w := sweeper{run: r, sweep: s, address: r.Generator + i}
			defer w.hangUp()
			for ; i < len(ranges); i += connections {
				batch := ranges[i]
				tally, err := w.finish(ctx, &source.streams[batch.stream], batch)
				if err != nil {
					return fmt.Errorf("%s: %w", s.stage, err)
				}
				r.mu.Lock()
				tallies[batch.stream].merge(&tally)
				r.progress.Done += float64(batch.to - batch.from)
				r.mu.Unlock()
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return tallies, nil
}

// sweeper is one connection's part in a sweep.
type sweeper struct {
	run *run
	sweep
	address int
	client  *Client
	block   check.Block
}

func (w *sweeper) hangUp() {
	if w.client != nil {
		w.client.Close()
	}
	w.client, w.address = nil, w.address+1
}

// finish sends a batch's commands until each has been answered.
func (w *sweeper) finish(ctx context.Context, p *plan, batch keyRange) (tally Tally, err error) {
	var todo []uint32
	for i := batch.from; i < batch.to; i++ {
		todo = append(todo, uint32(i))
	}
	var pause time.Duration
	for deadline := time.Now().Add(sweepRetryFor); ctx.Err() == nil; {
		tried := len(todo)
		if w.client == nil {
			if w.client, _, err = w.run.dialFirst(ctx, w.address); err != nil && tally.Keys == 0 && w.run.connections.Load() == 0 {
				return tally, err // Nothing has ever answered, so the addresses are wrong.
			}
			if w.client != nil && !w.run.Echo {
				if err = w.client.declarePatience(); err != nil {
					w.hangUp()
				}
			}
		}
		if w.client != nil {
			if todo, err = w.attempt(p, todo, &tally); len(todo) == 0 {
				return tally, err
			}
		}
		if w.hangUp(); time.Now().After(deadline) {
			return tally, err
		}
		pause = nextPause(pause, tried, len(todo))
		select {
		case <-time.After(pause + rand.N(pause/2)): // so that the connections do not return together
		case <-ctx.Done():
		}
	}
	return tally, ctx.Err()
}

// nextPause doubles while most of each try is refused, since refusing is work
// for a store that already has too much.
func nextPause(last time.Duration, tried, left int) time.Duration {
	if left <= tried/2 {
		return shortestPause
	}
	return min(max(2*last, shortestPause), longestPause)
}

// attempt returns the keys to try again and why. An error with none is final.
func (w *sweeper) attempt(p *plan, todo []uint32, tally *Tally) (again []uint32, why error) {
	var out, request []byte
	for _, index := range todo {
		out = w.encode(p, out, index)
	}
	sent, reply := w.run.now(), &w.client.frame
	broken, final := w.client.Send(out, sweepTimeout), false
	for _, index := range todo {
		var raw []byte
		if broken == nil {
			raw, broken = w.client.Receive()
		}
		if w.run.Recorder != nil {
			request = w.encode(p, request[:0], index)
			w.block.Add(0, sent, w.run.now(), request, raw)
		}
		switch {
		case final:
		case broken != nil:
			again, why = append(again, index), broken
		default:
			if taken := w.take(p, index, reply, raw, tally); !taken {
				again, why, final = append(again, index), fmt.Errorf("%s got %q", p.appendKey(nil, 0, index), raw), !reply.passing()
			}
		}
	}
	if w.run.Recorder != nil {
		w.run.Recorder.Write(&w.block)
	}
	if final {
		return nil, why
	}
	return again, why
}
