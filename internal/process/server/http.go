package server

import (
	"errors"
	"net/http"

	"github.com/tallyhouse/tallyhouse/internal/process/admin"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/web/httpd"
)

func (n *node) serveHTTP(b backend) {
	n.http = httpd.NewServer(httpd.Config{
		Handler: n.screen(n.routes(b)), IsQuick: web.IsQuick, Loop: n.loop,
		Places: n.connections, Bytes: n.requestBytes, TLS: n.guard.Certs.Server(), Log: n.Log,
	})
	port := limit.Lobby(poll.Watch(n.httpPort), lobbySize(), n.loop, &n.http.Strain)
	n.countConnections("http", n.http.Stats)
	n.collect(func(m admin.Scrape) {
		m.Gauge("http_request_bytes", "Size of the HTTP requests being read or answered.", float64(n.requestBytes.Stats().Held))
	})
	n.run("--http", func() error { return n.http.Serve(port) })
}

// screen makes a connection its user's, at each request with a good credential.
// Without users, any request will do whose headers are whole. One that finds the
// process full is still served, so that an operator can see why.
//
// It audits every wrong secret, since a right one would show even where none is needed, or beside another credential.
func (n *node) screen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var user *auth.User
		var err error
		callers, failures := web.Callers(n.guard.Users, r)
		for _, failure := range failures {
			if auth.IsGuess(failure) {
				auth.AuditLogin(n.audit, audit.OverHTTP(r.RemoteAddr, ""), failure)
			}
		}
		for _, user = range callers {
			if err = httpd.Trust(r, user); err == nil {
				break
			}
		}
		if errors.Is(err, share.ErrUserLimit) {
			auth.AuditLogin(n.audit, audit.OverHTTP(r.RemoteAddr, user.Name()), err)
			w.Header().Set("Connection", "close")
			web.Refuse(w, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (n *node) routes(b backend) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/v1/", web.New(web.Config{Backend: b.Backend, Browser: b.Browser, Fence: b.fence, Browsing: n.browsing, Users: n.guard.Users, Audit: n.audit, Usage: n.usage, Buffers: n.buffers}))
	mux.Handle("/", admin.New(n.life, admin.Config{
		Version:      n.Version,
		Users:        n.guard.Users,
		Audit:        n.audit,
		Usage:        n.usage,
		NotReady:     b.notReady,
		Splitter:     b.splitter,
		Replica:      b.replica,
		Follows:      b.follows,
		Callers:      n.native.Roster.Callers,
		ReplicasHTTP: n.ReplicasHTTP,
		VotersHTTP:   b.votersHTTP,
		Client:       status.NewClient(n.guard.Certs.Client()),
		Buffers:      n.buffers,
		Metrics:      n.metrics,
		MetricsFor:   n.metricsFor,
		Log:          n.Log,
	}))
	if n.guard.Users == nil && n.guard.Certs.Server() == nil && auth.IsLoopback(n.HTTP) {
		return web.LocalHostsOnly(mux)
	}
	return mux
}
