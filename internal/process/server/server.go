// Package server assembles a running process: a backend, which is a replica or an
// edge, with the same front ends in front of either.
//
//	--listen   RESP, and the native protocol after TH.NATIVE
//	--http     the JSON API under /v1/, and package admin for the rest
//	--grpc     on an edge, Envoy's rate limit service
//
// It owns the order of things. Whatever can be refused (credentials, exposure,
// ports) is refused before a replica touches its disk, and on the way down the
// front ends stay open until the commands in flight have been answered.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/admin"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/resp"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/script/library"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

const (
	reloadEvery = time.Second
)

// Config is what replicas and edges have in common.
type Config struct {
	Listen, HTTP string
	ReplicasHTTP []string
	UsersFile    string
	Certs        auth.CertFiles
	Insecure     bool
	Limits       resp.Limits
	Version      string
	Log          *slog.Logger
	// Audit takes the audit log, if that is not to go to Log. It may wait for its output, and should drop nothing.
	Audit slog.Handler
}

// backend is what stands behind the front ends.
type backend struct {
	submit.Backend
	submit.Browser
	fence      submit.Fence // nil on an edge
	notReady   func() health.Reason
	presence   func() *submit.Presence
	format     func() format.Number
	info       func() []resp.Field
	replica    admin.Replica // nil on an edge
	votersHTTP func() []string
	splitter   admin.Splitter
	// announcement is nil on a replica.
	announcement *resp.Announcement
	// follows reports that it takes no commands at present, even when it is ready.
	follows func() bool
}

func (b backend) store() *slot.Store {
	if o := b.presence().Ownership; o.HasSlots() {
		return &o.Store
	}
	return nil
}

func (b backend) ready() bool { return !b.follows() && b.notReady() == health.None }

// untilDone says Stopping from the moment that ctx ends, before any draining begins.
func untilDone(ctx context.Context, notReady func() health.Reason) func() health.Reason {
	return func() health.Reason {
		if ctx.Err() != nil {
			return health.Stopping
		}
		return notReady()
	}
}

type node struct {
	Config
	guard              auth.Exposure
	audit              *audit.Log
	usage              *usage.Meter
	respPort, httpPort net.Listener
	loop               *poll.Loop
	resp               *resp.Server
	native             *native.Server
	scripts            library.Library
	http               *httpd.Server
	metrics            *prometheus.Registry
	metricsFor         func(*auth.User) prometheus.Gatherer // nil without gRPC
	// These count what every front end holds.
	connections, requestBytes, strangersBuffers *share.Room
	buffers                                     *share.Pool
	browsing                                    *share.Turns

	// life outlasts the request to stop, and ends in close.
	life context.Context
	end  context.CancelFunc
	// failed takes the error of the first front end that breaks.
	failed chan error
}

// open loads the credentials and takes the ports. It serves nothing yet.
func open(config Config, tenantBytes int64) (_ *node, err error) {
	n := &node{Config: config, guard: auth.Exposure{Insecure: config.Insecure}, failed: make(chan error, 1), metrics: prometheus.NewRegistry()}
	if n.guard.Users, err = auth.LoadUsersWithin(config.UsersFile, tenantBytes); err != nil {
		return nil, err
	}
	if n.guard.Certs, err = auth.LoadCerts(config.Certs); err != nil {
		return nil, err
	}
	if n.respPort, err = n.listen("--listen", config.Listen); err != nil {
		return nil, err
	}
	if n.httpPort, err = n.listen("--http", config.HTTP); err != nil {
		n.respPort.Close()
		return nil, err
	}
	n.loop = poll.Start()
	n.life, n.end = context.WithCancel(context.Background())
	n.audit = audit.Start(cmp.Or(config.Audit, n.Log.Handler()))
	n.usage = usage.NewMeter(n.guard.Users.Tenants)
	go n.usage.Run(n.life)
	go auth.Watch(n.life, n.Log, n.audit, reloadEvery, n.guard.Users, n.guard.Certs)
	n.collect(func(m admin.Scrape) { scrapeSecurity(m, n.audit, n.guard.Certs.Expiry()) })
	return n, nil
}

func (n *node) listen(flag, addr string) (net.Listener, error) {
	if addr == "" {
		// To net.Listen, that means any port on every interface.
		return nil, fmt.Errorf("%s needs an address", flag)
	}
	if err := n.guard.CheckClientPort(flag, addr); err != nil {
		return nil, err
	}
	listener, err := poll.Listen(addr)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	// A name such as localhost may have led somewhere else than it seemed to.
	if err := n.guard.CheckClientPort(flag, listener.Addr().String()); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

func (n *node) serve(b backend) {
	browsing := share.NewTurns(1)
	n.browsing = browsing
	n.native = &native.Server{Backend: b.Backend, Browser: b.Browser, Fence: b.fence, Browsing: browsing, Scripts: &n.scripts, Ready: b.ready, Presence: b.presence, Format: b.format, Buffers: n.buffers, Audit: n.audit, Usage: n.usage}
	n.resp = resp.NewServer(resp.Config{
		Backend:          b.Backend,
		Browser:          b.Browser,
		Store:            b.store,
		Fence:            b.fence,
		Browsing:         browsing,
		Scripts:          &n.scripts,
		Loop:             n.loop,
		Users:            n.guard.Users,
		Audit:            n.audit,
		Usage:            n.usage,
		TLS:              n.guard.Certs.Server(),
		Info:             b.info,
		Announcement:     b.announcement,
		Native:           n.native.Serve,
		Connections:      n.connections,
		Buffers:          n.buffers,
		StrangersBuffers: n.strangersBuffers,
		Version:          n.Version,
		Limits:           n.Limits,
		Log:              n.Log,
	})
	n.collect(func(m admin.Scrape) { scrapeRESP(m, n.resp.Stats()) })
	n.run("--listen", func() error { return n.resp.Serve(n.respPort) })
	n.serveHTTP(b)
	n.Log.Info("listening", "resp", n.respPort.Addr().String(), "http", n.httpPort.Addr().String(),
		"tls", n.guard.Certs.Server() != nil, "users", n.guard.Users != nil, "max_connections", n.Limits.MaxConnections, "version", n.Version)
}

func (n *node) collect(scrape admin.Collector) { n.metrics.MustRegister(scrape) }

// run serves one front end. Its end is a failure only if someone is still waiting
// on n.failed, which nobody is once the shutdown has begun.
func (n *node) run(flag string, serve func() error) {
	go func() {
		err := errors.Join(fmt.Errorf("%s stopped serving", flag), serve())
		select {
		case n.failed <- err:
		default:
		}
	}()
}

// shutFrontEnds takes no more connections, and lets the open ones finish.
func (n *node) shutFrontEnds() {
	patiently(func(ctx context.Context) {
		n.resp.Shutdown(ctx)
		n.native.Leave(ctx)
		n.http.Shutdown(ctx)
	})
}

func (n *node) close() {
	n.end()
	if n.resp != nil {
		n.resp.Close()
		n.http.Close()
	}
	n.respPort.Close()
	n.httpPort.Close()
	n.loop.Close()
	n.audit.Close()
}

func patiently(step func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), timeouts.ShutdownStep)
	defer cancel()
	step(ctx)
}
