// Package uplink is a process's way to a store. It passes commands on to the replicas, through a
// [route.Router], a [session.Client] for each group, and one connection to each replica.
// Typed calls on top of it make the Go client. Package edge adds what only an edge process needs.
//
// The router takes its turns on a [Loop], in an edge process between the reading and the writing
// of the connections. Nobody waits for it: sources and links append to its inbox,
// which it takes whole.
//
//	sources ──▶ inbox ──▶ turn ──▶ the links to the replicas
//	links ──▶             └────▶ the sources' deliver functions
package uplink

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
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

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
	// Cluster, if not empty, is the name of the only cluster to use, as a status gives it. For a store with groups it is the store's.
	Cluster string
	// Loop is shared with the front ends. Without one, the uplink uses goroutines.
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
	// Observer may be nil.
	Observer Observer
}

// Observer follows an uplink's turns. Its methods run in them, and must not wait.
type Observer interface {
	// Turned follows each flush of the router. It returns whether it wants another turn within timeouts.OutageLook.
	Turned(s *State, now time.Duration) (looksAgain bool)
	// NoteView is told of a new view of the groups before anybody else can see that.
	NoteView(s *State, view *route.View)
	// NoteReadiness is called whenever the uplink works out whether it is ready.
	NoteReadiness(s *State, now time.Duration, view *route.View, ready bool)
}

// State is what the turns work on. Start never changes. Outside a turn, the rest may be used only through [Uplink.Between].
type State struct {
	// Start is the moment from which the router's times count.
	Start  time.Time
	Router *route.Router
	// Groups has one for each of the router's.
	Groups []*Group
}

// Elapsed is the time as the router counts it.
func (s *State) Elapsed() time.Duration { return time.Since(s.Start) }

// Speaker returns the group whose readiness stands for all. An uplink is of use as long as any group is.
func (s *State) Speaker() *Group {
	return s.Groups[max(slices.IndexFunc(s.Groups, (*Group).Ready), 0)]
}

// Uplink is a submit.Backend and a submit.Browser. It is safe for concurrent use.
type Uplink struct {
	config Config
	links  []*link // of the groups that it was given
	inbox  inbox

	// mu lets others look at the state between turns of the loop.
	mu    sync.Mutex
	state State
	// turnedAt is when the last turn began.
	turnedAt time.Duration
	// lag is its inbox's, as of then.
	lag time.Duration
	// publishAt is when the fields below are next brought up to date.
	publishAt time.Duration
	wasReady  bool // at any time so far
	// nextLookAtClocks spares most turns a visit to every group.
	nextLookAtClocks time.Duration

	// What the loop last saw, for questions that must not wait for it.
	view        atomic.Pointer[route.View]
	news        news
	inUse       atomic.Pointer[[]*Group]
	ready       atomic.Bool
	clockOffset atomic.Int64 // the cluster's Unix nanoseconds at start; 0 if unknown
	// slowestAtZero is the time at start of the group that is furthest behind.
	slowestAtZero atomic.Pointer[time.Time]
	// gathersUntil ends a new uplink's wait for the last of its groups. It is zero once all have been ready.
	gathersUntil atomic.Int64

	life    context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

var (
	_ submit.Backend = (*Uplink)(nil)
	_ submit.Browser = (*Uplink)(nil)
	_ submit.Orderer = (*Uplink)(nil)
)

// New starts connecting to the replicas, and keeps at it until Close. Commands
// may be submitted at once; they wait for a connection as long as their timeout.
func New(config Config) (*Uplink, error) {
	u, err := assemble(config)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	u.life, u.stop = ctx, stop
	u.state.Router.Reach = func(addresses []string) *route.Group { return u.reach(ctx, addresses) }
	if config.Dial == nil { // another dialer's names may mean anything
		u.state.Router.LookUp = func(address string) { u.running.Go(func() { u.lookUp(ctx, address) }) }
	}
	if u.inbox.loop = config.Loop; config.Loop == nil {
		u.inbox.loop = newGoroutines()
	}
	u.running.Go(func() { u.drive(ctx) })
	for _, l := range u.links {
		u.running.Go(func() { u.keepConnected(ctx, l) })
	}
	return u, nil
}

const clusterNameDigits = 16

// assemble starts nothing.
func assemble(config Config) (*Uplink, error) {
	lists, err := route.Groups(config.Replicas)
	if err != nil {
		return nil, err
	}
	store := config.Cluster
	if len(lists) == 1 && config.Cluster != "" {
		name, err := strconv.ParseUint(config.Cluster, 16, 64)
		isClusters := err == nil && name != 0
		switch {
		case config.Program.Edge == "" && (!isClusters || len(config.Cluster) < clusterNameDigits): // a Go client, at the edges of a store with groups
			config.Tuning.Cluster = route.NameAtEdges(slot.Store{Name: store})
		case isClusters:
			config.Tuning.Cluster, store = name, ""
		default:
			return nil, fmt.Errorf("%q is not a cluster's name, which is %d hexadecimal digits", config.Cluster, clusterNameDigits)
		}
	}
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	config.Program.Instance, config.Program.Pinned = rand.Uint64(), config.Cluster != ""
	u := &Uplink{config: config, state: State{Start: time.Now()}}
	var ways []*route.Group
	for _, addresses := range lists {
		if err := checkAddresses(addresses); err != nil {
			return nil, err
		}
		g := newGroup(addresses, config.Tuning)
		u.state.Groups, u.links, ways = append(u.state.Groups, g), append(u.links, g.links...), append(ways, g.Group)
	}
	u.state.Router = route.New(ways, store)
	u.view.Store(u.state.Router.View())
	u.inUse.Store(new(u.state.Groups))
	return u, nil
}

// OrdersWrites is false: a hedged command may overtake an earlier one.
func (u *Uplink) OrdersWrites() bool { return false }

// KeepsOrder makes it a submit.Orderer.
func (u *Uplink) KeepsOrder() {}

// Ready reports whether some replica can serve, and the uplink is not draining.
func (u *Uplink) Ready() bool { return u.ready.Load() && !u.Draining() }

// Draining reports that it refuses new commands.
func (u *Uplink) Draining() bool { return u.inbox.refusing.Load() }

// View is what the loop last saw of the groups.
func (u *Uplink) View() *route.View { return u.view.Load() }

// Life ends with Close.
func (u *Uplink) Life() context.Context { return u.life }

// Between runs f between two turns.
func (u *Uplink) Between(f func(*State)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	f(&u.state)
}

// Wake asks for a turn, after something has been given to the router between two.
func (u *Uplink) Wake() { u.inbox.loop.Wake() }

// Gathers reports that a new uplink still waits for the last of its groups.
func (u *Uplink) Gathers() bool { return u.gathersUntil.Load() != 0 && u.gathers(u.state.Elapsed()) }

func (u *Uplink) gathers(now time.Duration) bool { return now < time.Duration(u.gathersUntil.Load()) }

// WaitReady returns once a replica can serve, in each group that is up. It gives up when ctx ends,
// or when every replica has refused the handshake, and says what each one did.
func (u *Uplink) WaitReady(ctx context.Context) error {
	err := Await(ctx, func() bool {
		return u.ready.Load() && !u.Gathers() || u.refusedByAll() || u.view.Load().Fault != nil
	})
	if u.ready.Load() {
		return nil
	}
	if fault := u.view.Load().Fault; fault != nil {
		return fault
	}
	problems := []error{err}
	for _, l := range u.links {
		problems = append(problems, fmt.Errorf("%s: %w", l.address, l.trouble()))
	}
	return fmt.Errorf("no replica is ready: %w", errors.Join(problems...))
}

// Leave comes first when the process is to end, so that callers who would wait out an outage get their replies in time.
func (u *Uplink) Leave() {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, g := range u.state.Groups {
		g.Input().Leave()
	}
}

// Drain refuses new commands with LOADING, and returns when those already
// submitted have been answered, or when ctx ends.
func (u *Uplink) Drain(ctx context.Context) error {
	u.inbox.refuse()
	return Await(ctx, func() bool {
		u.mu.Lock()
		defer u.mu.Unlock()
		return u.state.Router.Idle() && u.inbox.empty()
	})
}

// Close ends the connections and answers every command that is still due,
// with UNKNOWN if it may have run.
func (u *Uplink) Close() {
	u.inbox.refuse()
	u.stop()
	u.running.Wait()
}

// Await serves waits that are rare, so that the loop need not know of them.
func Await(ctx context.Context, done func() bool) error {
	for pause := time.Millisecond; !done(); pause = min(2*pause, 16*time.Millisecond) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
	return nil
}
