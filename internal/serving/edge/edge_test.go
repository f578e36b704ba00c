package edge

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// patient keeps a busy test machine from causing failures.
var patient = session.Config{Timeout: 20 * time.Second, Deadline: 20 * time.Second}

type browsingBackend interface {
	submit.Backend
	submit.Browser
}

// serve puts a backend behind a RESP port, and returns its address.
func serve(t testing.TB, backend browsingBackend, ready func() bool, config resp.Config) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	config.Backend, config.Browser = backend, backend
	if config.Native == nil {
		config.Native = (&native.Server{Backend: backend, Browser: backend, Scripts: config.Scripts, Ready: ready, Buffers: share.NewPool(256 << 20)}).Serve
	}
	server := resp.NewServer(config)
	go server.Serve(poll.Watch(listener))
	t.Cleanup(func() {
		ended, cancel := context.WithCancel(context.Background())
		cancel()
		server.Shutdown(ended)
	})
	return listener.Addr().String()
}

func always() bool { return true }

// replicas are n front ends to one state machine.
func replicas(t testing.TB, n int) (addresses []string) {
	store := submittest.New(submittest.Options{})
	for range n {
		addresses = append(addresses, serve(t, store, always, resp.Config{}))
	}
	return addresses
}

func start(t testing.TB, config uplink.Config) *Edge {
	config.Tuning = patient
	e, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(e.Uplink.Close)
	return e
}

// wires are connections that a test can cut, or make deaf: then commands still
// run, and their replies are lost.
type wires struct {
	deaf  sync.Map // of addresses
	conns sync.Map // the latest for each address
}

type wire struct {
	net.Conn
	deaf func() bool
}

func (w wire) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	for err == nil && w.deaf() {
		_, err = w.Conn.Read(b)
		n = 0
	}
	return n, err
}

func (w *wires) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	w.conns.Store(address, conn)
	return wire{conn, func() bool { _, deaf := w.deaf.Load(conn); return deaf }}, nil
}

func (w *wires) deafen(address string) {
	if conn, ok := w.conns.Load(address); ok {
		w.deaf.Store(conn, true)
	}
}

func (w *wires) cut(address string) {
	if conn, ok := w.conns.Load(address); ok {
		conn.(net.Conn).Close()
	}
}

// caller makes one call at a time on a port of its own.
type caller struct {
	source  submit.Source
	replies chan command.Reply
}

func newCaller(e *Edge) caller {
	c := caller{replies: make(chan command.Reply, 1)}
	c.source = e.Uplink.Open(func(replies submit.Pack) {
		_, reply, _, _ := replies.Next()
		c.replies <- slices.Clone(reply)
	})
	return c
}

func (c caller) send(key string) {
	c.source.Submit(submit.Pack(nil).Append(0, command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: 1}.Append(nil)), submit.Terms{})
}

func (c caller) incr(key string) string {
	c.send(key)
	return (<-c.replies).String()
}

// countUnder has many callers count, each on its own key, while disturb runs.
// A command that is lost or runs twice shows as a wrong total.
func countUnder(t *testing.T, e *Edge, disturb func(progress func())) {
	var callers sync.WaitGroup
	var stop atomic.Bool
	var answered atomic.Int64
	for i := range 40 {
		callers.Go(func() {
			c := newCaller(e)
			for n := 1; !stop.Load(); n++ {
				if got := c.incr(fmt.Sprint("key", i)); got != fmt.Sprint(n) {
					t.Errorf("caller %d: call %d was answered %s", i, n, got)
					return
				}
				answered.Add(1)
			}
		})
	}
	disturb(func() {
		goal := answered.Load() + 300
		uplink.Await(t.Context(), func() bool { return answered.Load() >= goal || t.Failed() })
	})
	stop.Store(true)
	callers.Wait()
}

func waitUntilUsable(t *testing.T, e *Edge) {
	uplink.Await(t.Context(), func() bool {
		return !slices.ContainsFunc(e.Stats().Replicas, func(r uplink.ReplicaStats) bool { return !r.Usable })
	})
}

func TestCountsStayExactAsRepliesAreLost(t *testing.T) {
	var w wires
	addresses := replicas(t, 3)
	e := start(t, uplink.Config{Replicas: addresses, Dial: w.dial})
	countUnder(t, e, func(progress func()) {
		for _, address := range addresses {
			waitUntilUsable(t, e)
			w.deafen(address)
			progress()
			w.cut(address)
			progress()
		}
	})
	if stats := e.Stats(); stats.Hedges+stats.Reroutes == 0 {
		t.Errorf("nothing failed over: %+v", stats)
	}
}

func TestCountsStayExactThroughTwoTiers(t *testing.T) {
	var w wires
	addresses := replicas(t, 3)
	a, b := start(t, uplink.Config{Replicas: addresses}), start(t, uplink.Config{Replicas: addresses})
	frontEnds := []string{serve(t, a.Uplink, a.Uplink.Ready, resp.Config{}), serve(t, b.Uplink, b.Uplink.Ready, resp.Config{})}
	outer := start(t, uplink.Config{Replicas: frontEnds, Dial: w.dial})
	countUnder(t, outer, func(progress func()) {
		waitUntilUsable(t, outer)
		w.deafen(frontEnds[0])
		progress()
		w.cut(frontEnds[0])
		progress()
		if err := b.Uplink.Drain(t.Context()); err != nil {
			t.Error(err)
		}
		progress()
	})
	if n := a.Stats().Sessions + b.Stats().Sessions; n != 0 {
		t.Errorf("the inner edges began %d sessions of their own", n)
	}
}

func TestDrainFinishesWhatItTookAndTakesNoMore(t *testing.T) {
	var ready atomic.Bool
	e := start(t, uplink.Config{Replicas: []string{serve(t, submittest.New(submittest.Options{}), ready.Load, resp.Config{})}})
	early := newCaller(e)
	early.send("k")
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if e.Uplink.Drain(brief) == nil {
		t.Error("drained with a command unanswered")
	}
	if got := newCaller(e).incr("k"); !strings.HasPrefix(got, "LOADING") {
		t.Errorf("a late command got %s", got)
	}
	ready.Store(true)
	if err := e.Uplink.Drain(t.Context()); err != nil || e.Uplink.Ready() {
		t.Errorf("drain: %v; ready: %v", err, e.Uplink.Ready())
	}
	if got := (<-early.replies).String(); got != "1" {
		t.Errorf("the early command got %s", got)
	}
}

func TestAnEdgeTellsALullFromAnOutage(t *testing.T) {
	var w wires
	addresses := replicas(t, 1)
	e := start(t, uplink.Config{Replicas: addresses, Dial: w.dial})
	staysSteady := func() bool {
		later := time.Now().Add(time.Minute)
		return e.Progress().Steady(later, later)
	}
	// A wait counts only as far as the edge has looked, so it needs time to show.
	steadyAfterALull := func() bool {
		time.Sleep(2 * timeouts.EnvoyOutage)
		return staysSteady()
	}
	c := newCaller(e)
	if c.incr("k"); !steadyAfterALull() {
		t.Error("it waits for the cluster, which owes it nothing")
	}
	e.Progress().Asked(time.Now().Add(-time.Minute)) // as for a command that was refused, which brings no verdict
	for began := time.Now(); !staysSteady(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("only a verdict ends its wait")
		}
	}
	w.deafen(addresses[0])
	c.send("k")
	for began := time.Now(); staysSteady(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 10*time.Second {
			t.Fatal("it does not wait for a reply that was lost")
		}
	}
	if !e.Uplink.Ready() {
		t.Error("it began to wait only when it gave up on the replica")
	}
	w.cut(addresses[0])
	if <-c.replies; !steadyAfterALull() {
		t.Error("it goes on waiting after the reply")
	}
}

func TestTimeInWhichAnEdgeDidNotRunIsNoOutage(t *testing.T) {
	at := func(ms time.Duration) time.Time { return time.Unix(1, 0).Add(ms * time.Millisecond) }
	for _, c := range []struct {
		name   string
		turns  []time.Duration // the first asks, and none brings an answer
		outage bool
	}{
		{"held up before it wrote", []time.Duration{0, 900, 901, 902}, false},
		{"held up before it read", []time.Duration{0, 1, 2, 900}, false},
		{"held up at both", []time.Duration{0, 900, 1800}, false},
		{"it looked all along", []time.Duration{0, 25, 150, 300, 325}, true},
		{"held up, and then it found nothing", []time.Duration{0, 1, 900, 901}, true},
	} {
		// No replica has been heard, so the cluster owes an answer all along.
		group := &uplink.Group{Group: route.NewGroup("", session.Config{Replicas: 1})}
		o, s := newObserver(), &uplink.State{Start: time.Now(), Router: route.New([]*route.Group{group.Group}, ""), Groups: []*uplink.Group{group}}
		var looksAgain bool
		for _, ms := range c.turns {
			looksAgain = o.noteProgress(s, at(ms).Sub(s.Start), false)
		}
		if steady := o.progress.Steady(at(0), at(5000)); steady == c.outage || looksAgain == c.outage {
			t.Errorf("%s: steady is %v, and it looks again: %v", c.name, steady, looksAgain)
		}
		if o.noteProgress(s, at(5000).Sub(s.Start), true); o.progress.Steady(at(0), at(5000)) == c.outage {
			t.Errorf("%s: a late answer changes what is said of a call that waited", c.name)
		}
	}
}

func TestCloseAnswersWhatIsDue(t *testing.T) {
	var w wires
	addresses := replicas(t, 1)
	e := start(t, uplink.Config{Replicas: addresses, Dial: w.dial})
	waitUntilUsable(t, e)
	w.deafen(addresses[0])
	c := newCaller(e)
	c.send("k")
	uplink.Await(t.Context(), func() bool { return e.Stats().Packs > 0 })
	e.Uplink.Close()
	if got := <-c.replies; got.Code() != command.CodeUnknown {
		t.Errorf("got %v", got)
	}
}

func TestBrowsingReachesAReplica(t *testing.T) {
	e := start(t, uplink.Config{Replicas: append([]string{"127.0.0.1:1"}, replicas(t, 1)...)})
	newCaller(e).incr("only")
	if n, err := e.Uplink.Keys(t.Context()); n != 1 || err != nil {
		t.Errorf("Keys: %d, %v", n, err)
	}
	if _, keys, err := e.Uplink.Scan(t.Context(), 0, 100); fmt.Sprintf("%s", keys) != "[only]" {
		t.Errorf("Scan: %s, %v", keys, err)
	}
	if dead := e.Stats().Replicas[0]; dead.Usable || dead.Health != "down" {
		t.Errorf("got %+v", dead)
	}
}

// The edge is idle, so no command has shown it that the replica has stopped answering.
func TestBrowsingLeavesAReplicaThatIsSilent(t *testing.T) {
	var w wires
	addresses := replicas(t, 2)
	e := start(t, uplink.Config{Replicas: addresses, Dial: w.dial})
	newCaller(e).incr("only")
	waitUntilUsable(t, e)
	w.deafen(addresses[0])
	if n, err := e.Uplink.Keys(t.Context()); n != 1 || err != nil {
		t.Errorf("Keys: %d, %v", n, err)
	}
	if _, keys, err := e.Uplink.Scan(t.Context(), 0, 100); fmt.Sprintf("%s", keys) != "[only]" {
		t.Errorf("Scan: %s, %v", keys, err)
	}
}

// stuckBrowser answers pings, and no count.
type stuckBrowser struct{ browsingBackend }

func (stuckBrowser) Keys(ctx context.Context) (int64, error) {
	<-ctx.Done()
	return 2, nil // too late to be the edge's answer, unless it has waited for this replica
}

func TestBrowsingDoesNotWaitForAReplicaThatIsStuck(t *testing.T) {
	store := submittest.New(submittest.Options{})
	e := start(t, uplink.Config{Replicas: []string{serve(t, stuckBrowser{store}, always, resp.Config{}), serve(t, store, always, resp.Config{})}})
	newCaller(e).incr("only")
	waitUntilUsable(t, e)
	if n, err := e.Uplink.Keys(t.Context()); n != 1 || err != nil {
		t.Errorf("Keys: %d, %v", n, err)
	}
}

func TestTLSChecksTheReplica(t *testing.T) {
	issue := func() *auth.Certs {
		authority, err := auth.OpenAuthority(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		files, err := authority.Issue(auth.Subject{Name: "replica", Replica: true, Lifetime: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		certs, err := auth.LoadCerts(files)
		if err != nil {
			t.Fatal(err)
		}
		return certs
	}
	ours, theirs := issue(), issue()
	addresses := []string{serve(t, submittest.New(submittest.Options{}), always, resp.Config{TLS: ours.Server()})}
	if got := newCaller(start(t, uplink.Config{Replicas: addresses, TLS: ours.Client()})).incr("k"); got != "1" {
		t.Errorf("got %s", got)
	}
	stranger := start(t, uplink.Config{Replicas: addresses, TLS: theirs.Client()})
	uplink.Await(t.Context(), func() bool { return stranger.Uplink.Ready() || stranger.Stats().Replicas[0].Problem != "" })
	if problem := stranger.Stats().Replicas[0].Problem; !strings.Contains(problem, "certificate") {
		t.Errorf("with another authority, the problem is %q", problem)
	}
}

// BenchmarkManySources has each of 15,000 sources keep one command in flight. The
// replicas' front ends and state machine run in the same process, and are included.
func BenchmarkManySources(b *testing.B) {
	e := start(b, uplink.Config{Replicas: replicas(b, 5)})
	var left atomic.Int64
	left.Store(int64(b.N))
	var callers sync.WaitGroup
	for i := range 15_000 {
		callers.Go(func() {
			answered := make(chan struct{}, 1)
			source := e.Uplink.Open(func(submit.Pack) { answered <- struct{}{} })
			pack := submit.Pack(nil).Append(0, command.Op{Kind: command.KindAdd, Key: fmt.Append(nil, "key", i), N: 1}.Append(nil))
			for left.Add(-1) >= 0 {
				source.Submit(pack, submit.Terms{})
				<-answered
			}
		})
	}
	callers.Wait()
	stats := e.Stats()
	b.ReportMetric(float64(stats.Commands)/float64(stats.Packs), "commands/pack")
	b.ReportMetric(float64(stats.Shed), "shed")
}
