package client

import (
	"context"
	"errors"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	commands
}

// Once makes calls that run once for their id. See [Client.Once].
type Once struct {
	commands
}

// commands carries the calls that Client and Once share.
type commands struct {
	*connection
	once    bool
	onceID  string
	onceTTL time.Duration
}

type connection struct {
	uplink    *uplink.Uplink
	exchanges sync.Pool
	closed    atomic.Bool
}

// Dial connects to a cluster. Give it the --listen address of every replica,
// or of some edges. It returns as soon as most of them have named one cluster
// and one of those can serve, and keeps connecting to the rest until Close; ctx
// limits only that first wait. An address that leads to another cluster is not used.
//
// For a store with several groups, give edges, or put "/" between the groups' replicas.
func Dial(ctx context.Context, addresses []string, options ...Option) (*Client, error) {
	s := settings{uplink: uplink.Config{Replicas: addresses, Program: frame.Program{Version: moduleVersion()}}}
	for _, option := range options {
		option(&s)
	}
	u, err := uplink.New(s.uplink)
	if err != nil {
		return nil, &Error{Kind: ErrInvalid, cause: err}
	}
	if !s.lazy {
		if err := u.WaitReady(ctx); err != nil {
			u.Close()
			return nil, dialError(err)
		}
	}
	return &Client{commands{connection: &connection{uplink: u}}}, nil
}

// Once returns calls that run once for the id, from whichever process they are
// made. A repeat within ttl changes nothing and gets the first call's answer.
// Using the id for a different call is an error that matches [ErrInvalid]. For a payment, use [Client.TopUp].
//
// A user that is limited to a prefix of keys must begin its ids with that prefix.
func (c *Client) Once(id string, ttl time.Duration) Once {
	return Once{commands{connection: c.connection, once: true, onceID: id, onceTTL: ttl}}
}

// TopUp adds n to a counter, once for the id, which should be that of the payment. The id is remembered for
// seven days, since payment providers repeat a webhook for three, or for the replicas' --max-id-life if that is shorter.
func (c *Client) TopUp(ctx context.Context, id, key string, n int64) error {
	err := c.Once(id, command.TopUpIDLife).Add(ctx, key, n)
	if refused, ok := errors.AsType[*Error](err); ok && refused.cause != nil {
		if mostMs, ok := command.LongestIDLifeMs(strings.TrimPrefix(refused.cause.Error(), "ERR ")); ok {
			return c.Once(id, duration(mostMs)).Add(ctx, key, n)
		}
	}
	return err
}

// Ready reports whether the client is connected to a replica that can serve.
func (c *Client) Ready() bool { return c.uplink.Ready() }

// Close ends the connections. Calls in progress return at once, writes perhaps
// with [ErrUnknown], and later ones return [ErrClosed]. The error is always nil.
func (c *Client) Close() error {
	c.closed.Store(true)
	c.uplink.Close()
	return nil
}

// moduleVersion is the version of this package that the program was built with.
var moduleVersion = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok {
		for _, module := range build.Deps {
			if module.Path == "github.com/tallyhouse/tallyhouse" {
				return module.Version
			}
		}
	}
	return "devel"
})
