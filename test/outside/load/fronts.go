package load

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	descriptors "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	ratelimit "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/history"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// accountPrefix begins the keys that the edges' rules charge for the descriptor "account".
const accountPrefix = "shop:account="

// fronts sends requests by the protocols other than RESP. The Go client is part of what is checked.
type fronts struct {
	cluster  *cluster.Cluster
	clients  []*client.Client // one talks to the replicas, and one to the edges
	channels map[int]*grpc.ClientConn
}

func openFronts(c *cluster.Cluster) (*fronts, error) {
	f := &fronts{cluster: c, channels: map[int]*grpc.ClientConn{}}
	options := []client.Option{client.WithoutWaiting(), client.WithLogger(slog.New(slog.DiscardHandler))}
	transport := insecure.NewCredentials()
	if admin := c.RESP(0); c.Secure {
		options = append(options, client.WithTLS(admin.TLS), client.WithPassword(admin.User, admin.Secret))
		transport = credentials.NewTLS(admin.TLS)
	}
	const pause = 100 * time.Millisecond
	redial := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pause, MaxDelay: pause, Multiplier: 1}, MinConnectTimeout: c.Patience}
	var edges []string
	for _, id := range cluster.Edges {
		edges = append(edges, c.RESP(id).Address)
		channel, err := grpc.NewClient("passthrough:///"+c.GRPC(id).Address,
			grpc.WithTransportCredentials(transport), grpc.WithDisableRetry(), grpc.WithNoProxy(), grpc.WithConnectParams(redial))
		if err != nil {
			return nil, err
		}
		f.channels[id] = channel
	}
	for _, addresses := range [][]string{c.Routes(cluster.GoClient), edges} {
		dialed, err := client.Dial(context.Background(), addresses, options...)
		if err != nil {
			return nil, err
		}
		f.clients = append(f.clients, dialed)
	}
	return f, nil
}

func (f *fronts) close() {
	for _, c := range f.clients {
		c.Close()
	}
	for _, channel := range f.channels {
		channel.Close()
	}
}

// GoClientsAnswer says whether a read through each Go client succeeds just now.
func (ld *Load) GoClientsAnswer() bool {
	ctx, cancel := context.WithTimeout(context.Background(), ld.cluster.Patience)
	defer cancel()
	return !slices.ContainsFunc(ld.fronts.clients, func(c *client.Client) bool {
		_, _, err := c.Get(ctx, "probe")
		return err != nil
	})
}

// send sends a request, and records the reply as RESP would have it.
func (f *fronts) send(r *history.Request, patience time.Duration) {
	command := r.Commands[0]
	r.Sent = ledger.Now()
	switch r.Form {
	case history.HTTP:
		r.Reply = f.cluster.HTTP(r.Process).Within(patience).Post(command...)
	case history.GRPC:
		r.Process = Pick(cluster.Edges...)
		account := strings.TrimPrefix(command[1], accountPrefix)
		r.Reply, r.Error = f.askEnvoyService(f.cluster.GRPC(r.Process).Within(patience), history.Int(command[2]), "account", account)
	case history.GoClient:
		r.Process = cluster.GoClient
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		var err error
		if r.Reply, err = callClient(ctx, Pick(f.clients...), command); err != nil {
			r.Reply, r.Error = replyOfClientError(err), err.Error()
		}
	}
	r.Done, r.Outcome = ledger.Now(), history.OutcomeOf(r.Reply)
}

// askEnvoyService asks about one descriptor, whose entries are given as names and values in turn.
// It replies 1 for OK, and 0 for OVER_LIMIT.
func (f *fronts) askEnvoyService(e talk.Endpoint, hits int, entries ...string) (reply, complaint string) {
	reply, complaint, _ = f.askEnvoysRule(e, hits, entries...)
	return reply, complaint
}

// askEnvoysRule also says by the name of which rule the verdict was given.
func (f *fronts) askEnvoysRule(e talk.Endpoint, hits int, entries ...string) (reply, complaint, rule string) {
	request := &ratelimit.RateLimitRequest{Domain: "shop", HitsAddend: uint32(hits), Descriptors: []*descriptors.RateLimitDescriptor{descriptorOf(entries)}}
	response, trailer, err := f.shouldRateLimit(e, request)
	if statuses := response.GetStatuses(); len(statuses) > 0 {
		rule = statuses[0].GetCurrentLimit().GetName()
	}
	reply, complaint = replyOfEnvoyService(response, trailer, err)
	return reply, complaint, rule
}

func descriptorOf(entries []string) *descriptors.RateLimitDescriptor {
	descriptor := &descriptors.RateLimitDescriptor{}
	for entry := range slices.Chunk(entries, 2) {
		descriptor.Entries = append(descriptor.Entries, &descriptors.RateLimitDescriptor_Entry{Key: entry[0], Value: entry[1]})
	}
	return descriptor
}

func (f *fronts) shouldRateLimit(e talk.Endpoint, request *ratelimit.RateLimitRequest) (response *ratelimit.RateLimitResponse, trailer metadata.MD, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), e.Patience)
	defer cancel()
	if e.User != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+e.User+":"+e.Secret)
	}
	response, err = ratelimit.NewRateLimitServiceClient(f.channels[e.Process]).ShouldRateLimit(ctx, request, grpc.Trailer(&trailer))
	return response, trailer, err
}

func replyOfEnvoyService(response *ratelimit.RateLimitResponse, trailer metadata.MD, err error) (reply, complaint string) {
	if reason, ok := response.GetDynamicMetadata().GetFields()["uncounted"]; ok {
		return "-TRYAGAIN", reason.GetStringValue() // it was turned away, and not by its limit
	}
	if err == nil {
		return history.Bit(response.OverallCode == ratelimit.RateLimitResponse_OK), ""
	}
	if len(trailer) == 0 { // the library made the error up, and the call may have run
		return history.Lost, err.Error()
	}
	switch status.Code(err) {
	case codes.Unavailable:
		return "-TRYAGAIN", err.Error()
	case codes.ResourceExhausted:
		return "-OOM", err.Error()
	case codes.PermissionDenied, codes.Unauthenticated:
		return "-NOPERM", err.Error()
	}
	return "-UNKNOWN", err.Error()
}

// calls is what the Go client offers both with an id and without.
type calls interface {
	Add(ctx context.Context, key string, n int64) error
	Incr(ctx context.Context, key string, n int64) (int64, error)
	Debit(ctx context.Context, key string, n int64) (client.Decision, error)
	Reserve(ctx context.Context, key, hold string, n int64, ttl time.Duration) (client.Decision, error)
	Settle(ctx context.Context, key, hold string, actual int64) (client.Settlement, error)
}

func callClient(ctx context.Context, c *client.Client, command []string) (reply string, err error) {
	number := func(i int) int64 { return int64(history.Int(command[i])) }
	life := func(i int) time.Duration { return time.Duration(number(i)) * time.Millisecond }
	pair := func(yes bool, balance int64) string { return history.Array(history.Bit(yes), fmt.Sprint(balance)) }
	var to calls = c
	if command[0] == "TH.ONCE" {
		to = c.Once(command[1], life(2))
		command = command[3:]
	}
	switch key := command[1]; command[0] {
	case "TH.ADD":
		return "OK", to.Add(ctx, key, number(2))
	case "INCRBY":
		sum, err := to.Incr(ctx, key, number(2))
		return fmt.Sprint(sum), err
	case "TH.DEBIT":
		d, err := to.Debit(ctx, key, number(2))
		return pair(d.Granted, d.Remaining), err
	case "TH.RESERVE":
		d, err := to.Reserve(ctx, key, command[2], number(3), life(4))
		return pair(d.Granted, d.Remaining), err
	default:
		s, err := to.Settle(ctx, key, command[2], number(3))
		return pair(s.Found, s.Balance), err
	}
}

// replyOfClientError takes the client at its word: only after ErrUnknown can a call have run.
func replyOfClientError(err error) string {
	switch {
	case errors.Is(err, client.ErrUnknown):
		return "-UNKNOWN"
	case errors.Is(err, client.ErrInvalid):
		return "-ERR"
	case errors.Is(err, client.ErrWrongType):
		return "-WRONGTYPE"
	case errors.Is(err, client.ErrFull):
		return "-OOM"
	}
	return "-TRYAGAIN"
}
