// Package envoy is Envoy's rate limit service, version 3, and a replacement for
// envoyproxy/ratelimit.
//
// A call passes through three steps, one file each. Every descriptor that has
// a rule becomes a check (check.go). The checks are charged, together where
// their rules ask for all or nothing (charge.go). Their verdicts become the
// statuses from which Envoy makes its headers (answer.go).
//
// Envoy admits a request whose call fails, and the values in descriptors come from its
// visitors. So nothing that they do may fail a call: any bytes will do, and a request is refused
// if it is too large to judge, has no room in the store, or is shed in a flood, unless its own
// rules cannot refuse it (skim.go). An outage is not their doing. It does fail calls, and Envoy's
// failure mode decides (submit.Progress).
//
// Usage that Envoy reports after a response is real whatever we answer. So a report that
// cannot be charged at once is kept, and charged later (reports.go, backlog.go, tracks.go, sender.go),
// if need be by the edge's next process (inherit.go, saver.go), and under the rule as it is by then (retrace.go).
//
// In a domain of accounts the checks are steps of calls instead (steps.go), and their ends are the reports (ends.go).
//
// Package rpc carries the calls, and handler.go takes them from it.
//
// Only the steps of an account's call carry an id, so any other call that Envoy repeats is charged
// again. Retries behind an edge are another matter: they are numbered, and charge once.
package envoy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/process/audit"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

const (
	// maxDescriptors is how many of a request's may have a limit, or be in quota mode.
	maxDescriptors = 256
	// largeRequestBytes allows for values that are headers. Envoy takes 60 KiB of those, and copies one into each descriptor that names it.
	largeRequestBytes = 4 << 20
	pollInterval      = 250 * time.Millisecond // of the rules and of readiness
)

// Config describes a Server. Only Backend, Rules and Buffers are required.
type Config struct {
	Backend submit.Backend
	Rules   *rules.Folder
	Users   *auth.Users
	Audit   *audit.Log
	Usage   *usage.Meter
	TLS     *tls.Config
	// Ready feeds gRPC health, so that Envoy can pass over an edge that has
	// lost the cluster.
	Ready func() bool
	// Progress is that of all that the backend is asked, by anybody, if it keeps track of that.
	Progress *submit.Progress
	// Buffers pays for the calls in progress.
	Buffers *share.Pool
	// StrangersBuffers takes its place until a connection has shown a credential.
	// It is required with Users.
	StrangersBuffers *share.Room
	IdleTimeout      time.Duration // zero means never
	// Now is the cluster's clock, or by default the machine's.
	Now func() time.Time
	// Clusters names the backend's one cluster, or those of its groups, as far as they have been heard.
	Clusters func() (names []uint64, areAll bool)
	// GroupOf numbers the group to which a command would go now. Those whose group is not known have one number.
	GroupOf func(command.Command) int
	// Route says where the edge looks for its cluster. It stands for the cluster until that is known.
	Route   string
	Metrics prometheus.Registerer
	Log     *slog.Logger
}

// Server answers ShouldRateLimit and gRPC's health checks.
type Server struct {
	config   Config
	metrics  *metrics
	health   health
	progress progress
	reports  *reports

	unknownFields, unknownDomains, mistakes, missingRecords notices
}

// progress takes the cluster for silent only if both the calls and the backend find it so. A call that is refused
// or abandoned never gets its answer, and the backend may be waiting for no more than somebody's slow script.
type progress struct {
	submit.Progress
	backend *submit.Progress
}

func (p *progress) steady(arrived, now time.Time) bool {
	return p.Steady(arrived, now) || p.backend != nil && p.backend.Steady(arrived, now)
}

// New registers the server's metrics, and starts nothing.
func New(config Config) *Server {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.Clusters == nil {
		config.Clusters = func() ([]uint64, bool) { return nil, false }
	}
	if config.GroupOf == nil {
		config.GroupOf = func(command.Command) int { return 0 }
	}
	metrics := newMetrics(config.Metrics)
	s := &Server{config: config, metrics: metrics, progress: progress{backend: config.Progress}}
	s.reports = newReports(s)
	return s
}

// Serve answers calls and follows the rules folder until ctx ends. Then it
// gives the calls in progress, and then the reports that wait, a little time to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := rpc.Server{
		NewHandler: s.newHandler, NewSkimmer: s.newSkimmer, TLS: s.config.TLS, Users: s.config.Users,
		Buffers: s.config.Buffers, StrangersBuffers: s.config.StrangersBuffers, IdleTimeout: s.config.IdleTimeout,
		Refused: func(err error) { s.metrics.countCall(nil, err) }, Unread: s.reports.unread,
	}
	defer s.reports.start()()
	s.metrics.begin(s.config.Rules.Rules())
	s.warnOfRules()
	s.health.report(s.ready())
	served := make(chan error, 1)
	go func() { served <- server.Serve(ctx, listener) }()

	for polls := time.Tick(pollInterval); ; {
		select {
		case <-polls:
			s.health.report(s.ready())
			s.reload()
		case err := <-served:
			return err
		case <-ctx.Done():
			s.reports.stopping.Store(true)
			s.health.report(false)
			return <-served
		}
	}
}

func (s *Server) newSkimmer() rpc.Skimmer { return newSkimmer(s.config.Rules.Rules()) }

func (s *Server) ready() bool { return s.config.Ready == nil || s.config.Ready() }

func (s *Server) reload() {
	switch changed, err := s.config.Rules.Poll(s.config.Now()); {
	case err != nil:
		s.metrics.rulesRefused.Set(1)
		s.config.Log.Error("new rules refused; the old ones stay", "error", err)
		s.config.Audit.ReloadFailed("rules", err)
	case changed:
		s.metrics.rulesRefused.Set(0)
		s.config.Log.Info("rules reloaded")
		s.config.Audit.Reloaded("rules", "")
		s.metrics.begin(s.config.Rules.Rules())
		s.warnOfRules()
	}
}

func (s *Server) warnOfRules() {
	for _, warning := range s.config.Rules.Rules().Warnings {
		s.config.Log.Warn("check the rules", "problem", warning)
	}
}
