package envoy

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const callBytes, maxRequestBytes = rpc.CallBytes, rpc.MaxRequestBytes

const shopAndBank = `
domain: shop
descriptors:
  - {key: user, detailed_metric: true, rate_limit: {unit: minute, requests_per_unit: 5}}
  - {key: credit, rate_limit: {algorithm: budget, charge: admitted}}
---
domain: bank
descriptors:
  - {key: user, rate_limit: {unit: minute, requests_per_unit: 5}}
`

func (f *fixture) listen(t testing.TB) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return f.serve(t, listener)
}

func (f *fixture) serve(t testing.TB, listener net.Listener) string {
	served := make(chan error)
	go func() { served <- f.server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		f.backend.change((*faulty).mend) // or the server would wait for its reports
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return listener.Addr().String()
}

func dial(t testing.TB, addr string, config *tls.Config) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if config != nil {
		transport = credentials.NewTLS(config)
	}
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(transport))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func callAs(conn *grpc.ClientConn, credential, domain string, descriptors ...string) string {
	ctx := context.Background()
	if credential != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", credential)
	}
	return describe(rls.NewRateLimitServiceClient(conn).ShouldRateLimit(ctx, makeRequest(domain, descriptors...)))
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened:", what)
		}
	}
}

func TestStrangersAreRefused(t *testing.T) {
	own, foreign := authtest.NewCertificate(t), authtest.NewCertificate(t)
	f := start(t, shopAndBank, Config{Users: authtest.Users(t), TLS: own.Server})
	addr := f.listen(t)
	conn, gateway := dial(t, addr, own.Client), authtest.Bearer("gateway")

	for why, c := range map[string]struct{ got, want string }{
		"no credential":     {callAs(conn, "", "shop", "user=ann"), "Unauthenticated"},
		"a wrong secret":    {callAs(conn, gateway+"x", "shop", "user=ann"), "Unauthenticated"},
		"an unknown user":   {callAs(conn, authtest.Bearer("nobody"), "shop", "user=ann"), "Unauthenticated"},
		"a reader":          {callAs(conn, authtest.Bearer("reader"), "shop", "user=ann"), "PermissionDenied"},
		"a foreign prefix":  {callAs(conn, gateway, "bank", "user=ann"), "PermissionDenied"},
		"a top-up":          {callAs(conn, gateway, "shop", "user=ann", "credit=ann refund"), "PermissionDenied"},
		"another authority": {callAs(dial(t, addr, foreign.Client), gateway, "shop", "user=ann"), "Unavailable"},
		"plain text":        {callAs(dial(t, addr, nil), gateway, "shop", "user=ann"), "Unavailable"},
	} {
		if c.got != "error "+c.want {
			t.Errorf("%s: got %q, want %s", why, c.got, c.want)
		}
	}
	if got := testutil.ToFloat64(f.server.metrics.calls.WithLabelValues("Unauthenticated")); got != 3 {
		t.Errorf("%v calls were counted as unauthenticated", got)
	}

	if got := callAs(conn, gateway, "shop", "user=ann", "user="+strings.Repeat("x", largeRequestBytes)); got != "OVER_LIMIT" {
		t.Errorf("a huge message: got %q", got)
	}

	// None of that charged anything, and those with the right get through.
	const untouched = "OK\n  OK left=4 of 5/MINUTE reset=50s"
	if got := callAs(conn, gateway, "shop", "user=ann"); got != untouched {
		t.Errorf("the gateway got %q", got)
	}
	if got := callAs(conn, authtest.Bearer("admin"), "bank", "user=ann"); got != untouched {
		t.Errorf("the admin got %q", got)
	}
	if got := callAs(conn, authtest.Bearer("admin"), "shop", "credit=ann refund"); got != "OK\n  OK left=1" {
		t.Errorf("the admin's top-up got %q", got)
	}
}

func TestRulesReloadWhileServing(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	conn := dial(t, f.listen(t), nil)
	sees := func(want string) bool { return strings.Contains(callAs(conn, "", "shop", "user=ann hits=0"), want) }
	callAs(conn, "", "shop", "user=ann")

	f.writeRules(t, "domain: [")
	eventually(t, "the file is refused", func() bool { return testutil.ToFloat64(f.server.metrics.rulesRefused) == 1 })
	if !sees("left=4 of 5") {
		t.Error("the old rules did not stay")
	}

	f.writeRules(t, strings.ReplaceAll(shopAndBank, "5", "9"))
	eventually(t, "the alarm clears", func() bool { return testutil.ToFloat64(f.server.metrics.rulesRefused) == 0 })
	if !sees("left=8 of 9") {
		t.Error("the new limit does not apply to the old count")
	}
}

func TestHealthFollowsTheBackend(t *testing.T) {
	var ready atomic.Bool
	f := start(t, shopAndBank, Config{Ready: ready.Load, Users: authtest.Users(t)})
	health := healthv1.NewHealthClient(dial(t, f.listen(t), nil))
	for _, want := range []string{"NOT_SERVING", "SERVING", "NOT_SERVING"} {
		ready.Store(want == "SERVING")
		eventually(t, want, func() bool {
			response, _ := health.Check(t.Context(), &healthv1.HealthCheckRequest{Service: "ratelimit"})
			return response.GetStatus().String() == want
		})
	}
}

func TestAWatchHearsOfChangesAndIsChargedUntilItEnds(t *testing.T) {
	var ready atomic.Bool
	pool := share.NewPool(1 << 20)
	f := start(t, shopAndBank, Config{Ready: ready.Load, Buffers: pool})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watch, err := healthv1.NewHealthClient(dial(t, f.listen(t), nil)).Watch(ctx, &healthv1.HealthCheckRequest{})
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"NOT_SERVING", "SERVING", "NOT_SERVING"} {
		ready.Store(want == "SERVING")
		if response, err := watch.Recv(); response.GetStatus().String() != want {
			t.Fatalf("got %v, %v, want %s", response, err, want)
		}
	}
	if pool.Taken() < callBytes {
		t.Errorf("it is charged %d bytes", pool.Taken())
	}
	cancel()
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
}

func TestARevokedSecretStopsWorkingOnAnOpenConnection(t *testing.T) {
	path := authtest.UsersFile(t)
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	conn := dial(t, start(t, shopAndBank, Config{Users: users}).listen(t), nil)
	if got := callAs(conn, authtest.Bearer("gateway"), "shop", "user=ann"); !strings.HasPrefix(got, "OK") {
		t.Fatalf("got %q", got)
	}
	text, _ := os.ReadFile(path)
	os.WriteFile(path, bytes.ReplaceAll(text, []byte("gateway"), []byte("another")), 0o600)
	if err := users.Reload(); err != nil {
		t.Fatal(err)
	}
	if got := callAs(conn, authtest.Bearer("gateway"), "shop", "user=ann"); got != "error Unauthenticated" {
		t.Errorf("got %q", got)
	}
}

func TestACallsUserAndDeadlineReachTheBackend(t *testing.T) {
	f := start(t, shopAndBank, Config{Users: authtest.Users(t)})
	f.knowUnedited("user")
	seen := make(chan submit.Terms, 1)
	f.backend.observe = func(terms submit.Terms) { seen <- terms }
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, "authorization", authtest.Bearer("twin"))
	if _, err := rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil)).ShouldRateLimit(ctx, makeRequest("shop", "user=ann")); err != nil {
		t.Fatal(err)
	}
	if terms := <-seen; terms.User != "twin" || terms.Timeout.Round(10*time.Minute) != time.Hour || terms.Age > time.Minute {
		t.Errorf("got %+v", terms)
	}
}

func TestAnIdleConnectionIsClosed(t *testing.T) {
	f := start(t, shopAndBank, Config{IdleTimeout: 200 * time.Millisecond})
	conn := dial(t, f.listen(t), nil)
	if got := callAs(conn, "", "shop", "user=ann"); !strings.Contains(got, "left=4") {
		t.Errorf("got %q", got)
	}
	eventually(t, "it is closed", func() bool { return conn.GetState() != connectivity.Ready })
}

const inTwoRounds = `
domain: shop
descriptors:
  - {key: user, rate_limit: {unit: minute, requests_per_unit: 5, charge: admitted}}
  - {key: model, quota_mode: true, rate_limit: {unit: minute, requests_per_unit: 9}}
`

// A client can delay a second round for as long as it likes, by not reading.
func TestASecondRoundDoesNotLookLikeABacklog(t *testing.T) {
	const pause = 20 * time.Millisecond
	f := start(t, inTwoRounds, Config{})
	f.knowUnedited("user", "model")
	seen, gate := make(chan submit.Terms, 2), f.shutGate()
	f.backend.observe = func(terms submit.Terms) { seen <- terms }
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	go rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil)).ShouldRateLimit(ctx, makeRequest("shop", "user=ann", "model=small"))
	eventually(t, "the first round is submitted", func() bool { return gate.held() == 1 })
	time.Sleep(pause)
	opened := time.Now()
	gate.open()
	first, second := <-seen, <-seen
	if second.Age > time.Since(opened) || second.Timeout <= 0 || second.Timeout > first.Timeout-pause {
		t.Errorf("after %+v came %+v", first, second)
	}
}

// Each reset is handled while its call's commands are still queued.
func TestHitsCountAfterEnvoyStopsWaiting(t *testing.T) {
	for name, c := range map[string]struct {
		rules       string
		descriptors []string
	}{
		"one round":  {shopAndBank, []string{"user=ann"}},
		"two rounds": {inTwoRounds, []string{"user=ann", "model=small"}},
	} {
		t.Run(name, func(t *testing.T) {
			pool := share.NewPool(1 << 20)
			f := start(t, c.rules, Config{Buffers: pool})
			look := command.Op{Kind: command.KindWindow, Key: []byte("shop:user=ann#w60000"), Limit: 5, PeriodMs: 60_000}.Append(nil)
			gate := f.shutGate()
			client := dialRaw(t, f)
			for i := range 5 {
				gate.shut()
				client.callAndReset(t, i, makeRequest("shop", c.descriptors...))
				gate.open()
				eventually(t, "the call has ended", func() bool { return pool.Taken() == 0 })
				if verdict, err := ask.ReadVerdict(f.backend.Do(look)); err != nil || verdict.Left != int64(4-i) {
					t.Fatalf("got %+v, %v, want %d left", verdict, err, 4-i)
				}
			}
		})
	}
}

func TestCountersBeginAtZero(t *testing.T) {
	set, err := rules.Parse(rules.File{Name: "shop.yaml", Text: []byte(`
domain: shop
descriptors:
- key: plan
  value: free
  descriptors:
  - {key: user, rate_limit: {unit: minute, requests_per_unit: 1}}`)})
	if err != nil {
		t.Fatal(err)
	}
	m := newMetrics(nil)
	m.begin(set)
	match, _ := set.Domain("shop").Match([]rules.Entry{{Key: "plan", Value: "free"}, {Key: "user", Value: "ann"}})
	if series := testutil.CollectAndCount(m.checks); series != len(outcomes) || !m.checks.DeleteLabelValues("shop", match.Label, "over") {
		t.Errorf("of %d series, none is for %s", series, match.Label)
	}
	for _, answer := range []string{"OK", "OVER_LIMIT", "Unavailable"} {
		if !m.calls.DeleteLabelValues(answer) {
			t.Errorf("no series for %s", answer)
		}
	}
}

func TestDetailedMetricsAreBounded(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	conn := dial(t, f.listen(t), nil)
	for i := range maxDetails + 7 {
		callAs(conn, "", "shop", fmt.Sprint("user=", i))
	}
	checks, foreseen := f.server.metrics.checks, 0
	for range f.server.config.Rules.Rules().Labels {
		foreseen += len(outcomes)
	}
	if series := testutil.CollectAndCount(checks); series != foreseen+maxDetails {
		t.Errorf("%d series", series)
	}
	for label, want := range map[string]float64{"user_3": 1, "user": 7} {
		if got := testutil.ToFloat64(checks.WithLabelValues("shop", label, "within")); got != want {
			t.Errorf("%s counted %v, want %v", label, got, want)
		}
	}
}

// BenchmarkCall includes the client and the in-memory state machine.
func BenchmarkCall(b *testing.B) {
	f := start(b, shopAndBank, Config{})
	request := makeRequest("shop", "user=ann")
	client := rls.NewRateLimitServiceClient(dial(b, f.listen(b), nil))
	b.SetParallelism(64)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			client.ShouldRateLimit(b.Context(), request)
		}
	})
}

func TestAPlanThatIsNotTheUsersRefusesAndChargesNothing(t *testing.T) {
	const rules = `
domain: shop
descriptors:
  - {key: account, rate_limit: {algorithm: budget, plan: max, charge: always}}
  - {key: team, rate_limit: {algorithm: budget, plan: max, charge: admitted}}
  - {key: user, rate_limit: {algorithm: sliding, unit: day, requests_per_unit: 1}}`
	own := authtest.NewCertificate(t)
	f := start(t, rules, Config{Users: authtest.Users(t), TLS: own.Server})
	conn, gateway := dial(t, f.listen(t), own.Client), authtest.Bearer("gateway")
	for _, descriptors := range [][]string{{"account=a hits=0"}, {"team=a"}, {"account=a hits=0", "user=ann"}, {"team=a", "user=ann"}} {
		if got := callAs(conn, gateway, "shop", descriptors...); !strings.HasPrefix(got, "OVER_LIMIT") || !strings.Contains(got, "under the plan 'max'") {
			t.Errorf("%q got %s", descriptors, got)
		}
	}
	if got := callAs(conn, gateway, "shop", "user=ann"); !strings.HasPrefix(got, "OK") {
		t.Errorf("the window was charged: %s", got)
	}
}
