package server_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// smallBounds make checkpoints, and so truncation, part of every test.
var smallBounds = []string{"--max-disk", "256MiB", "--max-memory", "512MiB", "--checkpoint-every", "256KiB"}

func startCluster(t *testing.T, replicas, edges int) *local.Cluster {
	return localtest.Start(t, local.Config{Replicas: replicas, Edges: edges, ServeFlags: smallBounds})
}

// connect returns a stock client that never sends a command twice.
func connect(t *testing.T, p *local.Process) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: p.Addr, MaxRetries: -1, DialerRetries: 1, ReadTimeout: localtest.Timeout})
	t.Cleanup(func() { c.Close() })
	return c
}

type quiet struct{}

func (quiet) Printf(context.Context, string, ...any) {}

func init() { redis.SetLogger(quiet{}) }

// certainlyDidNotRun is true of the errors that promise so, and of a
// connection that was never made.
func certainlyDidNotRun(err error) bool {
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return true
	}
	prefix, _, _ := strings.Cut(err.Error(), " ")
	return slices.Contains([]string{"TRYAGAIN", "LOADING", "CLUSTERDOWN"}, strings.TrimSuffix(prefix, ":"))
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(localtest.Timeout); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// untilItRuns sends a command again for as long as it certainly did not run. A
// replica whose only peer gets no processor for a moment is right to refuse it.
// Where all replicas are up and have settled, a test should send just once.
func untilItRuns(t *testing.T, send func() error) (err error) {
	t.Helper()
	eventually(t, "a command runs", func() bool {
		err = send()
		return err == nil || !certainlyDidNotRun(err)
	})
	return err
}

// set and get are safe to repeat, and insist on an answer.
func set(t *testing.T, c *redis.Client, key string, value int64) {
	t.Helper()
	// After any other error it could still run, and after what the test does next.
	must(t, untilItRuns(t, func() error { return c.Set(t.Context(), key, value, 0).Err() }))
}

func get(t *testing.T, c *redis.Client, key string) (value int64) {
	t.Helper()
	eventually(t, key+" is read", func() bool {
		var err error
		value, err = c.Get(t.Context(), key).Int64()
		return err == nil || err == redis.Nil
	})
	return value
}

// A ledger takes 1 at a time from a few keys through every front end at once, and
// remembers what it was told. Its three kinds of key take the three ways
// through the protocol: debits that conflict, blind adds that commute on one
// key, and debits that commute because their keys differ.
type ledger struct {
	t         *testing.T
	frontEnds map[*local.Process]*redis.Client
	stop      func()

	mu       sync.Mutex
	accounts map[string]*account
	answers  map[*local.Process]int
	failures []error
}

type account struct {
	acknowledged, unknown int64
	// balances are those that granted debits left. None may come twice.
	balances map[int64]bool
}

const opening = 1 << 40

func startLedger(t *testing.T, frontEnds ...*local.Process) *ledger {
	l := &ledger{t: t, frontEnds: map[*local.Process]*redis.Client{}, accounts: map[string]*account{}, answers: map[*local.Process]int{}}
	for _, p := range frontEnds {
		l.frontEnds[p] = connect(t, p)
		for _, key := range []string{"budget", "usage", "own:" + p.Name} {
			set(t, l.frontEnds[p], key, opening)
			l.accounts[key] = &account{balances: map[int64]bool{}}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var spenders sync.WaitGroup
	for _, p := range frontEnds {
		spenders.Go(func() { l.spend(ctx, p, "TH.DEBIT", "budget", 1) })
		spenders.Go(func() { l.spend(ctx, p, "TH.ADD", "usage", -1) })
		spenders.Go(func() { l.spend(ctx, p, "TH.DEBIT", "own:"+p.Name, 1) })
	}
	l.stop = func() { cancel(); spenders.Wait() }
	t.Cleanup(l.stop)
	return l
}

func (l *ledger) spend(ctx context.Context, p *local.Process, verb, key string, n int) {
	for ctx.Err() == nil {
		reply, err := l.frontEnds[p].Do(context.Background(), verb, key, n).Result()
		l.record(p, key, reply, err)
		if err != nil {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func (l *ledger) record(p *local.Process, key string, reply any, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.accounts[key]
	if err != nil {
		l.failures = append(l.failures, fmt.Errorf("%s through %s: %w", key, p.Name, err))
		if !certainlyDidNotRun(err) {
			a.unknown++
		}
		return
	}
	if debit, ok := reply.([]any); ok {
		granted, balance := debit[0].(int64), debit[1].(int64)
		if granted != 1 || a.balances[balance] {
			l.t.Errorf("%s through %s: got %v, a refusal or a balance that another debit left", key, p.Name, debit)
		}
		a.balances[balance] = true
	}
	a.acknowledged++
	if key == "budget" {
		l.answers[p]++
	}
}

// awaitAnswers waits until each running front end has answered more conflicting
// debits than could have been on their way when it was called.
func (l *ledger) awaitAnswers() {
	l.t.Helper()
	count := func(p *local.Process) int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.answers[p]
	}
	for p := range l.frontEnds {
		before := count(p)
		eventually(l.t, p.Name+" answers", func() bool { return !p.Running() || count(p) >= before+10 })
	}
}

// audit stops spending, and requires of every key, through each process, that
// all that was acknowledged has been taken, and nothing that cannot have run.
func (l *ledger) audit(through ...*local.Process) {
	l.t.Helper()
	l.stop()
	for _, p := range through {
		c := connect(l.t, p)
		for key, a := range l.accounts {
			if taken := opening - get(l.t, c, key); taken < a.acknowledged || taken > a.acknowledged+a.unknown {
				l.t.Errorf("%s through %s: %d taken, but %d acknowledged and %d unknown", key, p.Name, taken, a.acknowledged, a.unknown)
			}
		}
	}
}
