// Package edge is a backend that owns no data: it passes commands on to the
// replicas, through a [route.Router], a [session.Client] for each group, and one connection
// to each replica. Front ends on top of it make the edge process, and typed calls make the Go client.
//
// The router takes its turns on a [Loop], in an edge process between the reading and the writing
// of the connections. Nobody waits for it: sources and links append to its inbox,
// which it takes whole.
//
//	sources ──▶ inbox ──▶ turn ──▶ the links to the replicas
//	links ──▶             └────▶ the sources' deliver functions
package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/route"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// Config says where the replicas are. Only Replicas is required.
type Config struct {
	// Replicas are the --listen addresses of the replicas, or of other edges. A slash stands between two groups: see route.Groups.
	Replicas []string
	// Cluster, if not empty, is the name of the only cluster to use, as a status gives it. With several groups it is their store's.
	Cluster string
	// Loop is shared with the front ends. Without one, the edge uses goroutines.
	Loop Loop
	// Credentials is asked at every connection, so that secrets can rotate.
	// Nil, or an empty password, shows none.
	Credentials func() (user, password string, err error)
	// Program is what the replicas are told of this process, for their status.
	Program frame.Program
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Dial replaces the system's TCP dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Tuning's Replicas, Addresses and Seed are filled in by New.
	Tuning session.Config
	// Failures, if set, gives the counts of failed commands that go with each ping.
	Failures iter.Seq2[string, uint64]
	// Log is told when a connection is made or lost. Nil discards.
	Log *slog.Logger
}

// Edge is a submit.Backend and a submit.Browser. It is safe for concurrent use.
type Edge struct {
	config Config
	start  time.Time
	links  []*link // of the groups that it was given
	inbox  inbox

	// mu lets others look at the router and the groups between turns of the loop.
	mu     sync.Mutex
	router *route.Router
	// groups has one for each of the router's.
	groups []*group
	// verdicts is the sum of the session clients'.
	verdicts uint64
	// turnedAt is when the last turn began, and wasOwed whether it left the cluster owing an answer.
	turnedAt time.Duration
	wasOwed  bool
	// publishAt is when the fields below are next brought up to date.
	publishAt time.Duration

	// What the loop last saw, for questions that must not wait for it.
	view        atomic.Pointer[route.View]
	news        news
	inUse       atomic.Pointer[[]*group]
	presence    atomic.Pointer[submit.Presence]
	ready       atomic.Bool
	notReady    atomic.Value // a health.Reason
	format      atomic.Uint32
	clockOffset atomic.Int64 // the cluster's Unix nanoseconds at start; 0 if unknown
	// datesFrom is a moment after the time was first heard. Until then a try may have lain in its
	// socket since before that, and be refused, so the edge does not yet say that it is ready.
	datesFrom atomic.Int64
	// gathersUntil ends a new edge's wait for the last of its groups. It is zero once all have been ready.
	gathersUntil atomic.Int64
	progress     submit.Progress

	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

var (
	_ submit.Backend = (*Edge)(nil)
	_ submit.Browser = (*Edge)(nil)
	_ submit.Orderer = (*Edge)(nil)
)

// New starts connecting to the replicas, and keeps at it until Close. Commands
// may be submitted at once; they wait for a connection as long as their timeout.
func New(config Config) (*Edge, error) {
	e, err := assemble(config)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	e.life, e.stop = ctx, stop
	e.router.Reach = func(addresses []string) *route.Group { return e.reach(ctx, addresses) }
	if e.inbox.loop = config.Loop; config.Loop == nil {
		e.inbox.loop = newGoroutines()
	}
	e.running.Go(func() { e.drive(ctx) })
	for _, l := range e.links {
		e.running.Go(func() { e.keepConnected(ctx, l) })
	}
	return e, nil
}

// assemble starts nothing.
func assemble(config Config) (*Edge, error) {
	lists, err := route.Groups(config.Replicas)
	if err != nil {
		return nil, err
	}
	store := config.Cluster
	if len(lists) == 1 && config.Cluster != "" {
		name, err := strconv.ParseUint(config.Cluster, 16, 64)
		if err != nil || name == 0 {
			return nil, fmt.Errorf("%q is not a cluster's name, which is 16 hexadecimal digits", config.Cluster)
		}
		config.Tuning.Cluster, store = name, ""
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.Program.Instance, config.Program.Pinned = rand.Uint64(), config.Cluster != ""
	e := &Edge{config: config, start: time.Now()}
	var ways []*route.Group
	for _, addresses := range lists {
		if err := checkAddresses(addresses); err != nil {
			return nil, err
		}
		g := newGroup(addresses, config.Tuning)
		e.groups, e.links, ways = append(e.groups, g), append(e.links, g.links...), append(ways, g.Group)
	}
	e.router = route.New(ways, store)
	e.view.Store(e.router.View())
	e.inUse.Store(new(e.groups))
	e.notReady.Store(health.NoReplica)
	e.presence.Store(new(submit.Presence))
	return e, nil
}

func (e *Edge) now() time.Duration { return time.Since(e.start) }

// OrdersWrites is false: a hedged command may overtake an earlier one.
func (e *Edge) OrdersWrites() bool { return false }

// KeepsOrder makes it a submit.Orderer.
func (e *Edge) KeepsOrder() {}

// Ready reports whether some replica can serve, and the edge is not draining.
func (e *Edge) Ready() bool { return e.ready.Load() && !e.inbox.refusing.Load() }

// Progress says whether the cluster keeps answering the commands of any source.
func (e *Edge) Progress() *submit.Progress { return &e.progress }

// Presence shows a store to the edge's own clients as one group that owns every slot. It has
// the name of the cluster that the store has grown from, or else a hash of the store's own.
func (e *Edge) Presence() *submit.Presence { return e.presence.Load() }

// Store says how keys fall into slots. It is nil for a cluster that is no group, and while it is not known.
func (e *Edge) Store() (store *slot.Store, known bool) {
	view := e.view.Load()
	if view.Map == nil {
		return nil, view.Stage == route.Whole
	}
	return &view.Map.Store, true
}

// AwaitStore is Store, once the groups have confirmed it. It fails only when ctx ends.
func (e *Edge) AwaitStore(ctx context.Context) (store *slot.Store, err error) {
	err = await(ctx, func() (known bool) {
		store, known = e.Store()
		return known
	})
	return store, err
}

// Format returns the newest whose commands the edge passes on for its own native clients.
func (e *Edge) Format() format.Number { return format.Number(e.format.Load()) }

// NotReady returns why ordinary writes cannot succeed through this edge, or health.None.
func (e *Edge) NotReady() health.Reason {
	if e.inbox.refusing.Load() {
		return health.Stopping
	}
	reason := e.notReady.Load().(health.Reason)
	if now := e.now(); reason == health.None && (now < time.Duration(e.datesFrom.Load()) || e.gathers(now)) {
		return health.NoReplica
	}
	return reason
}

func (e *Edge) gathers(now time.Duration) bool { return now < time.Duration(e.gathersUntil.Load()) }

// WaitReady returns once a replica can serve, in each group that is up. It gives up when ctx ends,
// or when every replica has refused the handshake, and says what each one did.
func (e *Edge) WaitReady(ctx context.Context) error {
	err := await(ctx, func() bool {
		return e.ready.Load() && !e.gathers(e.now()) || e.refusedByAll() || e.view.Load().Fault != nil
	})
	if e.ready.Load() {
		return nil
	}
	if fault := e.view.Load().Fault; fault != nil {
		return fault
	}
	problems := []error{err}
	for _, l := range e.links {
		problems = append(problems, fmt.Errorf("%s: %w", l.address, l.trouble()))
	}
	return fmt.Errorf("no replica is ready: %w", errors.Join(problems...))
}

// Leave comes first when the process is to end, so that callers who would wait out an outage get their replies in time.
func (e *Edge) Leave() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, g := range e.groups {
		g.Input().Leave()
	}
}

// Drain refuses new commands with LOADING, and returns when those already
// submitted have been answered, or when ctx ends.
func (e *Edge) Drain(ctx context.Context) error {
	e.inbox.refuse()
	return await(ctx, func() bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		return e.router.Idle() && e.inbox.empty()
	})
}

// Close ends the connections and answers every command that is still due,
// with UNKNOWN if it may have run.
func (e *Edge) Close() {
	e.inbox.refuse()
	e.stop()
	e.running.Wait()
}

// await serves waits that are rare, so that the loop need not know of them.
func await(ctx context.Context, done func() bool) error {
	for pause := time.Millisecond; !done(); pause = min(2*pause, 16*time.Millisecond) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
	return nil
}
