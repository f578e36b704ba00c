// Package admin serves the operator's side of the --http port.
//
//	anyone      GET  /healthz            the process is alive
//	            GET  /readyz             ordinary writes succeed; if not, why. With ?follower=ok, a ready follower passes too
//	any user    GET  /                   the status page
//	            GET  /status             the cluster, as a status.View
//	            GET  /status/self        this replica, as a status.Report
//	            GET  /metrics            for Prometheus
//	admins      POST /admin/checkpoint   take a checkpoint and wait for it
//	            POST /admin/backup       take a checkpoint and stream it
//	            POST /admin/activate     put the ?format= in force, if every replica has it
//	            POST /admin/members      make the ?peers= the voters, and wait until they serve; ?force=true overlooks clients that are cut off
//	                 /admin/split/..     the steps of the split command
//	            POST /admin/vouch        say that the folder is not an old copy
//	            GET  /debug/pprof/       profiles
//
// An edge has no /status/self and no /admin.
package admin

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/native"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// Replica is what the operator may ask of a replica.
type Replica interface {
	Status() replica.Status
	Checkpoint(ctx context.Context) error
	Backup(ctx context.Context, w io.Writer) error
	Activate(ctx context.Context, f format.Number) error
	SetMembers(ctx context.Context, peers []string, approve func(next roster.Roster) error) error
	Vouch() (needed bool, err error)
}

// Config describes the process.
type Config struct {
	Version string
	Users   *auth.Users
	Audit   *audit.Log
	Usage   *usage.Meter
	// NotReady says why ordinary writes cannot succeed now.
	NotReady func() health.Reason
	// These are nil on an edge.
	Replica  Replica
	Splitter Splitter
	// Follows, if set, reports that the Replica is a follower at present.
	Follows func() bool
	// Callers, if set, lists the edges and Go clients that are connected to the replica.
	Callers func() []native.Caller
	// ReplicasHTTP lists the replicas' HTTP addresses by id, and Client reaches
	// them. Without it a replica's view has only what its peers tell it.
	ReplicasHTTP []string
	Client       status.Client
	// VotersHTTP, if set, returns what has taken the place of that list, once the voters have been changed.
	VotersHTTP func() []string
	// Buffers pays for pages until they have been read.
	Buffers *share.Pool
	// Metrics is served, with the process's and the replica's figures added.
	Metrics *prometheus.Registry
	// MetricsFor, if set, gives further metrics that depend on who asks.
	MetricsFor func(*auth.User) prometheus.Gatherer
	Log        *slog.Logger
}

type server struct {
	Config
	recorder   *status.Recorder // nil on an edge
	sparePages *share.Pool
}

//go:embed page
var files embed.FS

// New returns the handler. It records the replica's samples until ctx ends.
func New(ctx context.Context, config Config) http.Handler {
	s, mux := &server{Config: config, sparePages: share.NewPool(sparePageBytes)}, http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ok\n") })
	mux.HandleFunc("GET /readyz", s.serveReady)

	mux.Handle("GET /", s.forUsers(s.inTurn(1, servePage)))
	mux.Handle("GET /status", s.forUsers(s.inTurn(viewsAtOnce, s.serveView)))
	mux.Handle("GET /metrics", s.forUsers(s.inTurn(1, s.metrics())))

	mux.Handle("GET /debug/pprof/", s.forAdmins("profile", oneAtATime(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", s.forAdmins("profile", oneAtATime(pprof.Profile)))
	mux.Handle("GET /debug/pprof/trace", s.forAdmins("profile", serveTrace)) // the runtime allows only one

	if s.Replica != nil {
		s.recorder = status.NewRecorder(s.Replica.Status, s.Version)
		go s.recorder.Run(ctx)
		s.Metrics.MustRegister(Collector(func(m Scrape) { scrapeWaits(m, s.recorder.Report(status.JudgedSeconds)) }))
		mux.Handle("GET /status/self", s.forUsers(s.inTurn(1, s.serveReport)))
		mux.Handle("POST /admin/checkpoint", s.forAdmins("checkpoint", s.serveCheckpoint))
		mux.Handle("POST /admin/backup", s.forAdmins("backup", oneAtATime(s.serveBackup)))
		mux.Handle("POST /admin/activate", s.forAdmins("activate", s.serveActivate))
		mux.Handle("POST /admin/members", s.forAdmins("members", s.serveMembers))
		mux.Handle("POST /admin/vouch", s.forAdmins("vouch", s.serveVouch))
		s.routeSplits(mux)
	}
	// A browser that has shown an admin's credential for the status page would
	// show it again for a form on any other site.
	return http.NewCrossOriginProtection().Handler(mux)
}

func (s *server) serveReady(w http.ResponseWriter, r *http.Request) {
	reason := s.NotReady()
	// A load balancer must drop a voter that has been left out, however sound its copy is.
	if reason == health.None && s.follows() && r.URL.Query().Get("follower") != "ok" {
		reason = health.Following
	}
	if reason != health.None {
		http.Error(w, "not ready: "+reason.Explain(), http.StatusServiceUnavailable)
		return
	}
	io.WriteString(w, "ready\n")
}

func (s *server) follows() bool { return s.Follows != nil && s.Follows() }

func servePage(w http.ResponseWriter, r *http.Request, _ *auth.User) {
	// Key names reach the page, and anyone who can spend can choose one.
	w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
	page, _ := fs.Sub(files, "page")
	http.FileServerFS(page).ServeHTTP(w, r)
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(value)
}
