package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

func want(t *testing.T, expected string) func(results ...any) {
	return func(results ...any) {
		t.Helper()
		if got := fmt.Sprintf("%v", results); got != "["+expected+"]" {
			t.Errorf("got %s; want [%s]", got, expected)
		}
	}
}

func wantError(t *testing.T, kinds ...error) func(results ...any) {
	return func(results ...any) {
		t.Helper()
		err, _ := results[len(results)-1].(error)
		typed, ok := errors.AsType[*client.Error](err)
		if !ok || typed.Kind != kinds[0] || !errors.Is(err, kinds[len(kinds)-1]) {
			t.Errorf("got %v; want %v", err, kinds)
		}
	}
}

func TestKeys(t *testing.T) {
	ctx, c := t.Context(), dial(t, serve(resp.Config{}))
	want(t, "0 false <nil>")(c.Get(ctx, "k"))
	want(t, "true <nil>")(c.SetIfMissing(ctx, "k", 5, 0))
	want(t, "false <nil>")(c.SetIfMissing(ctx, "k", 6, 0))
	want(t, "-2 <nil>")(c.Incr(ctx, "k", -7))
	want(t, "-2 true <nil>")(c.Get(ctx, "k"))
	want(t, "0s false <nil>")(c.TTL(ctx, "k"))
	want(t, "true <nil>")(c.Expire(ctx, "k", time.Hour))
	left, ok, err := c.TTL(ctx, "k")
	want(t, "1h0m0s true <nil>")(left.Round(time.Minute), ok, err)
	want(t, "true <nil>")(c.Persist(ctx, "k"))
	want(t, "{false -2} <nil>")(c.Settle(ctx, "k", "no such hold", 1))
	want(t, "true <nil>")(c.Del(ctx, "k"))
	want(t, "false <nil>")(c.Del(ctx, "k"))

	for range 2 {
		want(t, "<nil>")(c.Add(ctx, "big", math.MaxInt64))
	}
	want(t, "18446744073709551614 <nil>")(c.GetBig(ctx, "big"))
	wantError(t, client.ErrInvalid)(c.Get(ctx, "big"))
}

func TestRateLimitThatCanNeverFit(t *testing.T) {
	d, err := dial(t, serve(resp.Config{})).Window(t.Context(), "w", 11, 10, time.Hour)
	if err != nil || d.Granted || d.Remaining != 10 || d.RetryAfter >= 0 {
		t.Errorf("got %+v, %v", d, err)
	}
}

func TestErrorsHaveKinds(t *testing.T) {
	ctx, c := t.Context(), dial(t, serve(resp.Config{}))
	wantError(t, client.ErrInvalid)(c.Debit(ctx, "", 1))
	wantError(t, client.ErrInvalid)(c.All(ctx))
	wantError(t, client.ErrInvalid)(c.All(ctx, client.Check{}))
	wantError(t, client.ErrInvalid)(c.Set(ctx, "k", 1, -time.Nanosecond))
	wantError(t, client.ErrInvalid)(c.Once("", time.Hour).Add(ctx, "k", 1))
	want(t, "<nil>")(c.Once("id", time.Hour).Add(ctx, "k", 1))
	wantError(t, client.ErrInvalid)(c.Once("id", time.Hour).Add(ctx, "k", 2))
	wantError(t, client.ErrWrongType)(c.Window(ctx, "k", 1, 1, time.Hour))

	ended, cancel := context.WithCancel(ctx)
	cancel()
	wantError(t, client.ErrUnavailable, context.Canceled)(c.Add(ended, "k", 1))
	want(t, "1 true <nil>")(c.Get(ctx, "k"))
	c.Close()
	wantError(t, client.ErrClosed)(c.Add(ctx, "k", 1))
}

// mute takes commands and never answers.
type mute struct{ submit.Backend }

func (m mute) Open(func(submit.Pack)) submit.Source { return m }
func (mute) OrdersWrites() bool                     { return false }

func (mute) Submit(submit.Pack, submit.Terms) {}
func (mute) Overloaded(time.Duration) bool    { return false }
func (mute) Close()                           {}

// cancelling is mute, and ends a context once the command has arrived.
type cancelling struct {
	mute
	cancel func()
}

func (c cancelling) Open(func(submit.Pack)) submit.Source { return c }
func (c cancelling) Submit(submit.Pack, submit.Terms)     { c.cancel() }

func TestOnlyAnUnansweredWriteIsUnknown(t *testing.T) {
	c := dial(t, serve(resp.Config{Backend: mute{}}), client.WithTimeout(300*time.Millisecond))
	wantError(t, client.ErrUnknown)(c.Debit(t.Context(), "k", 1))
	wantError(t, client.ErrUnavailable)(c.Get(t.Context(), "k"))

	ctx, cancel := context.WithCancel(t.Context())
	c = dial(t, serve(resp.Config{Backend: cancelling{cancel: cancel}}))
	wantError(t, client.ErrUnknown, context.Canceled)(c.Debit(ctx, "k", 1))
}

func TestDialSaysWhatIsWrong(t *testing.T) {
	const secret = "a-long-enough-secret"
	path := filepath.Join(t.TempDir(), "users")
	text := fmt.Sprintf("users: [{name: ann, role: spend, prefixes: [''], secret_sha256: ['%x']}]", sha256.Sum256([]byte(secret)))
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	ctx, addresses := t.Context(), serve(resp.Config{Users: users})
	wantError(t, client.ErrDenied)(client.Dial(ctx, addresses))
	wantError(t, client.ErrDenied)(client.Dial(ctx, addresses, client.WithPassword("ann", "guess")))
	c := dial(t, addresses, client.WithPassword("ann", secret))
	want(t, "{false 0 0s 0s 0 [0 0 0 0 0 0 0 0]} <nil>")(c.Debit(ctx, "k", 1))
	wantError(t, client.ErrDenied)(c.Add(ctx, "k", 1))

	wantError(t, client.ErrInvalid)(client.Dial(ctx, []string{"no port"}))
	brief, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	nobody := []string{"127.0.0.1:1"}
	wantError(t, client.ErrUnavailable, context.DeadlineExceeded)(client.Dial(brief, nobody))
	wantError(t, client.ErrUnavailable)(dial(t, nobody, client.WithoutWaiting()).Debit(ctx, "k", 1))
}

func TestTLSGoesOverTheCallersDialerAndChecksTheHost(t *testing.T) {
	cert := authtest.NewCertificate(t)
	server := serve(resp.Config{TLS: cert.Server})[0]
	options := []client.Option{
		client.WithTLS(cert.Client),
		client.WithDialer(func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, server)
		}),
	}
	want(t, "3 <nil>")(dial(t, []string{"127.0.0.1:1"}, options...).Incr(t.Context(), "k", 3))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := client.Dial(ctx, []string{"127.0.0.2:1"}, options...); err == nil {
		t.Error("a certificate for another host was accepted")
	}
}

func TestConcurrentDebitsGetTheirOwnAnswers(t *testing.T) {
	ctx, c := t.Context(), dial(t, serve(resp.Config{}))
	const budget = 2000
	want(t, "<nil>")(c.Set(ctx, "budget", budget, 0))
	var seen [budget]atomic.Int32
	var spenders sync.WaitGroup
	for range 50 {
		spenders.Go(func() {
			for {
				d, err := c.Debit(ctx, "budget", 1)
				if err != nil || !d.Granted {
					want(t, "0 <nil>")(d.Remaining, err)
					return
				}
				seen[d.Remaining].Add(1)
			}
		})
	}
	spenders.Wait()
	for balance := range seen {
		if n := seen[balance].Load(); n != 1 {
			t.Fatalf("%d debits left a balance of %d", n, balance)
		}
	}
}

func BenchmarkDebit(b *testing.B) {
	ctx, c := b.Context(), dial(b, serve(resp.Config{}))
	b.ReportAllocs()
	b.SetParallelism(256)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := c.Debit(ctx, "budget", 1); err != nil {
				b.Error(err)
			}
		}
	})
}
