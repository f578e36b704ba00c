package client

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/uplink"
)

// An Option changes how [Dial] sets up a client.
type Option func(*settings)

type settings struct {
	uplink uplink.Config
	lazy   bool
}

// WithPassword logs in. An empty user is the one named "default".
func WithPassword(user, password string) Option {
	return WithCredentials(func() (string, string, error) { return user, password, nil })
}

// WithCredentials logs in with what get returns. It is called for every new
// connection, perhaps concurrently, so a secret can be rotated without a restart.
//
// Logging in is off because only the caller has the secret; turn it on if the cluster has users. The gain was not measured
// (journal/96).
func WithCredentials(get func() (user, password string, err error)) Option {
	return func(s *settings) { s.uplink.Credentials = get }
}

// WithTLS encrypts the connections. Without a ServerName in config, each
// certificate must name the host that was dialled.
//
// It is off because it needs the cluster's authority; turn it on if the cluster has certificates. Its gain has no figure. With
// users, it cost a cluster at most 8% of processor time (journal/64).
func WithTLS(config *tls.Config) Option {
	return func(s *settings) { s.uplink.TLS = config }
}

// WithCluster uses only the cluster of that name, or the store if it has groups, which `tallyhouse status --json` shows. The
// client then starts with any one address that leads there, where otherwise it must reach more
// than half of them. A cluster that is restored from a backup has a new name.
//
// That is why it is off. Turn it on if there are only two addresses, or they may lead to another cluster. The gain was not
// measured (journal/bugs/141).
func WithCluster(name string) Option {
	return func(s *settings) { s.uplink.Cluster = name }
}

// WithDialer makes the connections with dial, say through a proxy. TLS is added on top.
func WithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) Option {
	return func(s *settings) { s.uplink.Dial = dial }
}

// WithLogger reports connections as they are made and lost. By default the
// client logs nothing.
//
// A library should not write to its program's output unasked; turn it on to see failovers. There is no gain to measure, and no
// journal entry.
func WithLogger(log *slog.Logger) Option {
	return func(s *settings) { s.uplink.Log = log }
}

// WithTimeout is how long the client keeps trying to learn the outcome of a
// call that it has sent, if the call's context allows that long. The default
// is 5 s, and more than 20 s counts as 20 s.
func WithTimeout(d time.Duration) Option {
	return func(s *settings) { s.uplink.Tuning.Deadline = d }
}

// WithHedgeDelay is the least time that a replica may keep calls waiting before
// they are also sent to another. The client raises it by itself on a slow
// network. The default is 8 ms.
func WithHedgeDelay(d time.Duration) Option {
	return func(s *settings) { s.uplink.Tuning.MinHedgeDelay = d }
}

// WithoutWaiting makes Dial return at once, for a program that must start
// even when the cluster is away. Calls fail with [ErrUnavailable] until it is back.
// So does a call with an id or a reserve that is made before the client is first
// [Client.Ready], even if that is a moment later, since it cannot be dated.
//
// It is off so that a wrong address or secret shows at Dial. The gain was not measured, and no journal entry covers it.
func WithoutWaiting() Option {
	return func(s *settings) { s.lazy = true }
}
