package edge_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// store is one way into the cluster.
type store interface {
	Incr(ctx context.Context, key string, n int64) (int64, error)
	Add(ctx context.Context, key string, n int64) error
}

// gateway is a stock Redis client with its own retries turned off.
type gateway struct{ *redis.Client }

func (g gateway) Incr(ctx context.Context, key string, n int64) (int64, error) {
	return g.IncrBy(ctx, key, n).Result()
}

func (g gateway) Add(ctx context.Context, key string, n int64) error {
	return g.Do(ctx, "TH.ADD", key, n).Err()
}

// load counts without pause, and fails the test at any error or wrong total.
type load struct {
	*testing.T
	ctx     context.Context
	stop    atomic.Bool
	workers sync.WaitGroup
	rounds  []*atomic.Int64 // of each worker
	totals  sync.Map        // that the shared counter has had
}

// work repeats a write that conflicts with nobody, a write that conflicts with
// every worker's, and an add that commutes with theirs.
func (l *load) work(s store) {
	rounds := new(atomic.Int64)
	l.rounds = append(l.rounds, rounds)
	key := fmt.Sprint("own", len(l.rounds))
	l.workers.Go(func() {
		for !l.stop.Load() {
			if got, err := s.Incr(l.ctx, key, 1); err != nil || got != rounds.Load()+1 {
				l.Errorf("call %d on %s: %d, %v", rounds.Load()+1, key, got, err)
				return
			}
			got, err := s.Incr(l.ctx, "shared", 1)
			if _, repeated := l.totals.Swap(got, true); err != nil || repeated {
				l.Errorf("shared counter: %d (seen before: %v), %v", got, repeated, err)
				return
			}
			if err := s.Add(l.ctx, "sum", 1); err != nil {
				l.Errorf("add: %v", err)
				return
			}
			rounds.Add(1)
		}
	})
}

// progress returns once every worker has made some more rounds.
func (l *load) progress() {
	for _, rounds := range l.rounds {
		for goal := rounds.Load() + 2; rounds.Load() < goal; time.Sleep(time.Millisecond) {
			if l.Failed() {
				l.FailNow()
			}
		}
	}
}

func (l *load) finish() (total int64) {
	l.stop.Store(true)
	l.workers.Wait()
	for _, rounds := range l.rounds {
		total += rounds.Load()
	}
	return total
}

func must[T any](t *testing.T) func(T, error) T {
	return func(value T, err error) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

//suite:cores 6
func TestNoRequestFailsAndCountersStayExactAsReplicasFail(t *testing.T) {
	longtest.Mark(t)
	cluster := localtest.Start(t, local.Config{Replicas: 5, Edges: 1})
	ctx := localtest.Context(t)
	direct := must[*client.Client](t)(client.Dial(ctx, cluster.Addrs()))
	defer direct.Close()
	viaEdge := must[*client.Client](t)(client.Dial(ctx, []string{cluster.Edges[0].Addr}))
	defer viaEdge.Close()
	plain := gateway{redis.NewClient(&redis.Options{Addr: cluster.Edges[0].Addr, MaxRetries: -1, ReadTimeout: time.Minute})}
	defer plain.Close()

	l := &load{T: t, ctx: ctx}
	defer l.finish()
	for range 6 {
		l.work(direct)
		l.work(viaEdge)
		l.work(plain)
	}
	coordinator := func() *local.Process { return must[*local.Process](t)(cluster.Coordinator(ctx)) }
	follower := func() *local.Process {
		if coordinator() == cluster.Replicas[0] {
			return cluster.Replicas[1]
		}
		return cluster.Replicas[0]
	}
	restart := func(p *local.Process) {
		l.progress()
		check(t, p.Start())
		check(t, p.WaitReady(ctx))
		l.progress()
	}

	l.progress()
	for _, choose := range []func() *local.Process{follower, coordinator} {
		victim := choose()
		victim.Kill()
		restart(victim)

		victim = choose()
		victim.Freeze()
		l.progress()
		victim.Thaw() // and it proposes its stale copies
		check(t, victim.WaitReady(ctx))
		l.progress()
	}
	for _, replica := range cluster.Replicas {
		check(t, replica.Stop())
		restart(replica)
	}

	want := l.finish()
	for _, key := range []string{"shared", "sum"} {
		if got, _, err := direct.Get(ctx, key); got != want || err != nil {
			t.Errorf("%s is %d, %v; want %d", key, got, err, want)
		}
	}
}
