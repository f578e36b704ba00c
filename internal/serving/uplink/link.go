package uplink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/uplink/upstream"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

var (
	errConnecting = errors.New("still connecting")
	errNotReady   = errors.New("connected, but it is catching up or has no majority")
	errOutvoted   = errors.New("connected, but too few of the addresses lead to its cluster, or another was named (a slash must stand between groups)")
)

// link is the way to one replica.
type link struct {
	group   *Group
	replica int
	address string
	// client is nil while the session client thinks that the link is down. It is set
	// by the loop, under Uplink.mu.
	client *upstream.Client
	// epoch is the latest that its present connection has told of.
	epoch uint64
	// told is its last list of voters. unlisted means that it is not known to lead to one of the newest.
	told     *frame.VoterList
	unlisted bool
	// hangUp is nil for an address that the uplink was given. dropped means that it has been called, and ended that it has had its effect.
	hangUp         func()
	dropped, ended bool
	// problem is why the latest connection failed or ended.
	problem   atomic.Pointer[error]
	connected atomic.Bool // at any time so far
	// outvoted means that it is ready, and yet not used. foreign is set by the loop, once that has been logged.
	outvoted atomic.Bool
	foreign  bool
}

// trouble explains a link that is not ready.
func (l *link) trouble() error {
	if problem := l.problem.Load(); problem != nil {
		return *problem
	}
	if l.outvoted.Load() {
		return errOutvoted
	}
	if l.connected.Load() {
		return errNotReady
	}
	return errConnecting
}

func (u *Uplink) refusedByAll() bool {
	for _, l := range u.links {
		if _, refused := errors.AsType[*upstream.RefusedError](l.trouble()); !refused {
			return false
		}
	}
	return true
}

// WrongCredential returns a server's refusal of the credential, if no server can be used. Otherwise it returns nil.
func (u *Uplink) WrongCredential() error {
	if u.Ready() {
		return nil
	}
	for _, l := range u.links {
		if err := l.trouble(); upstream.IsWrongCredential(err) {
			return err
		}
	}
	return nil
}

// keepConnected dials a replica again and again, with jittered pauses.
func (u *Uplink) keepConnected(ctx context.Context, l *link) {
	log := u.config.Log.With("replica", l.address)
	for pause := timeouts.FirstReplicaRedial; ; pause = min(2*pause, timeouts.LongestReplicaRedial) {
		began := time.Now()
		err := u.connect(ctx, l, log)
		if ctx.Err() != nil {
			return
		}
		// An outage is logged once, and not at every attempt.
		if l.problem.Swap(&err) == nil {
			log.Warn("no connection to replica; will keep trying", "error", err)
		}
		if time.Since(began) > timeouts.LongestReplicaRedial {
			pause = timeouts.FirstReplicaRedial
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause/2 + rand.N(pause)):
		}
	}
}

// connect returns why a connection could not be made, or has ended.
func (u *Uplink) connect(ctx context.Context, l *link, log *slog.Logger) (err error) {
	dialling, cancel := context.WithTimeout(ctx, timeouts.ReplicaDial)
	defer cancel()
	var user, password string
	if u.config.Credentials != nil {
		if user, password, err = u.config.Credentials(); err != nil {
			return err
		}
	}
	socket, err := u.dial(dialling, l.address)
	if err != nil {
		return err
	}
	u.inbox.loop.Serve(socket, func(conn Conn) {
		var client *upstream.Client
		var pong upstream.Pong
		conn.Aside(func() {
			if err = u.secure(dialling, conn, l.address); err == nil {
				client, pong, err = upstream.Open(dialling, conn, user, password, u.config.Program)
			}
			if err == nil {
				log.Info("connected to replica")
			}
		})
		if err == nil {
			err = u.listen(ctx, l, client, pong)
		}
	})
	return err
}

func (u *Uplink) dial(ctx context.Context, address string) (net.Conn, error) {
	if u.config.Dial != nil {
		return u.config.Dial(ctx, "tcp", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (u *Uplink) secure(ctx context.Context, conn Conn, address string) error {
	config := u.config.TLS
	if config == nil {
		return nil
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := conn.Secure(config); err != nil {
		return fmt.Errorf("no handshake (do both ends agree on TLS?): %w", err)
	}
	return nil
}

// listen posts what one connection says, from its start to its end.
func (u *Uplink) listen(ctx context.Context, l *link, client *upstream.Client, pong upstream.Pong) error {
	defer context.AfterFunc(ctx, client.Close)()
	if u.servesOldFormat(pong) {
		client.Close()
		return fmt.Errorf("it runs an earlier release in format %d, which this one cannot use: finish the replicas' upgrade, or use the replicas' own release here until then", pong.Format)
	}
	client.OnSlots = func(o *slot.Ownership) {
		u.news.posted.Add(1)
		u.inbox.post(func(time.Duration) {
			u.news.handled++
			l.group.HearSlots(l.replica, o)
		})
	}
	client.OnVoters = func(list *frame.VoterList) { u.inbox.post(func(now time.Duration) { l.hearVoters(now, list) }) }
	l.connected.Store(true)
	l.problem.Store(nil)
	u.inbox.post(func(now time.Duration) { l.comeUp(now, client, pong) })
	defer u.inbox.post(l.goDown)
	return client.Listen(timeouts.ReplicaGone,
		func(replies submit.Pack) { u.inbox.postReplies(l, replies, client.Queued()) },
		func(pong upstream.Pong) {
			if u.servesOldFormat(pong) {
				client.Close() // its next hello will be refused
				return
			}
			u.inbox.post(func(now time.Duration) { l.hearPong(now, pong) })
		})
}

// The next four run in a turn.

func (l *link) comeUp(now time.Duration, client *upstream.Client, pong upstream.Pong) {
	l.client, l.group.heard = client, true
	for _, other := range l.group.links {
		if other.client != nil && other.client.User() != client.User() { // its user may not number commands for the new one
			other.client.Close()
			other.goDown(now)
		}
	}
	l.group.Input().SetUser(client.User())
	l.group.LinkUp(now, l.replica, l.vet(pong.Pong), pong.Ownership)
}

func (l *link) hearPong(now time.Duration, pong upstream.Pong) {
	l.group.Pong(now, l.replica, l.vet(pong.Pong), pong.Ownership)
	l.group.heard = true
}

func (l *link) hearVoters(now time.Duration, list *frame.VoterList) {
	l.told, l.epoch, l.group.heard, l.group.retold = list, list.Epoch, true, true
	l.group.Input().AskAgain(now, l.replica)
}

func (l *link) goDown(now time.Duration) {
	l.client, l.epoch, l.group.heard = nil, 0, true
	l.group.Input().LinkDown(now, l.replica)
}

// servesOldFormat reports a server that would take commands in a format that this release no longer routes. A Go client
// cannot go by the first format, which an edge with groups names too. But a cluster in that one has no plans.
func (u *Uplink) servesOldFormat(pong upstream.Pong) bool {
	isEdge := u.config.Program.Edge != ""
	if pong.Format == format.First {
		return pong.Ready && isEdge
	}
	return pong.Ready && format.First < pong.Format && pong.Format < format.Supported.Served
}
