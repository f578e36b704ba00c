// Package envoy is Envoy's rate limit service, version 3, and a replacement for
// envoyproxy/ratelimit.
//
// A call passes through three steps, one file each. Every descriptor that has
// a rule becomes a check (check.go). The checks are charged, together where
// their rules ask for all or nothing (charge.go). Their verdicts become the
// statuses from which Envoy makes its headers (answer.go).
//
// A call carries no id, so one that Envoy repeats is charged again. Retries
// behind an edge are another matter: they are numbered, and charge once.
package envoy

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/auth"
	"github.com/tallyhouse/tallyhouse/internal/call"
	"github.com/tallyhouse/tallyhouse/internal/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/lobby"
)

const (
	maxRequestBytes  = 256 << 10 // values are often headers, of which Envoy takes 60 KiB
	maxMetadataBytes = 16 << 10
	maxDescriptors   = 256
	maxCallsAtOnce   = 4096 // on one connection
	handshakeTimeout = 10 * time.Second
	drainTimeout     = 5 * time.Second
	pollInterval     = 250 * time.Millisecond // of the rules and of readiness
)

// Config describes a Server. Only Backend, Rules and Buffers are required.
type Config struct {
	Backend call.Backend
	Rules   *rules.Folder
	Users   *auth.Users
	TLS     *tls.Config
	// Ready feeds gRPC health, so that Envoy can pass over an edge that has
	// lost the cluster.
	Ready func() bool
	// Buffers pays for the calls in progress: see memory.go and unsent.go.
	Buffers *limit.Pool
	// StrangersBuffers takes its place until a connection has shown a credential.
	// It is required with Users.
	StrangersBuffers *lobby.Room
	IdleTimeout      time.Duration // zero means never
	Metrics          prometheus.Registerer
	Log              *slog.Logger
}

// Server answers ShouldRateLimit and gRPC's health checks.
type Server struct {
	config  Config
	metrics *metrics
	health  *health.Server
}

// New registers the server's metrics, and starts nothing.
func New(config Config) *Server {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	return &Server{config: config, metrics: newMetrics(config.Metrics), health: health.NewServer()}
}

// Serve answers calls and follows the rules folder until ctx ends. Then it
// gives the calls in progress a little time to finish.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := grpc.NewServer(s.options()...)
	rls.RegisterRateLimitServiceServer(server, s)
	healthv1.RegisterHealthServer(server, s.health)
	s.reportHealth()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(meter{listener, &s.config}) }()
	defer s.drain(server)

	for polls := time.Tick(pollInterval); ; {
		select {
		case <-polls:
			s.reportHealth()
			s.reload()
		case err := <-failed:
			return err
		case <-ctx.Done():
			return nil
		}
	}
}

func (s *Server) options() []grpc.ServerOption {
	options := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxRequestBytes),
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.MaxConcurrentStreams(maxCallsAtOnce),
		grpc.InTapHandle(s.screenCall),
		grpc.UnaryInterceptor(holdCall),
		grpc.ForceServerCodecV2(meteredCodec{encoding.GetCodecV2("proto")}),
		grpc.WriteBufferSize(writeBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{
			MaxConnectionIdle: s.config.IdleTimeout,
			Time:              time.Minute,
		}),
		// By default gRPC hangs up on a client that pings as often as Envoy may.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if s.config.TLS != nil {
		secure := s.config.TLS.Clone()
		secure.DynamicRecordSizingDisabled = true // the meter goes by the size of each write
		options = append(options, grpc.Creds(credentials.NewTLS(secure)))
	}
	return options
}

func (s *Server) drain(server *grpc.Server) {
	s.health.Shutdown()
	force := time.AfterFunc(drainTimeout, server.Stop)
	defer force.Stop()
	server.GracefulStop()
}

func (s *Server) reportHealth() {
	state := healthv1.HealthCheckResponse_SERVING
	if s.config.Ready != nil && !s.config.Ready() {
		state = healthv1.HealthCheckResponse_NOT_SERVING
	}
	// The last name is the one in health checks written for envoyproxy/ratelimit.
	for _, service := range []string{"", rls.RateLimitService_ServiceDesc.ServiceName, "ratelimit"} {
		s.health.SetServingStatus(service, state)
	}
}

func (s *Server) reload() {
	switch changed, err := s.config.Rules.Poll(); {
	case err != nil:
		s.metrics.rulesRefused.Set(1)
		s.config.Log.Error("new rules refused; the old ones stay", "error", err)
	case changed:
		s.metrics.rulesRefused.Set(0)
		s.config.Log.Info("rules reloaded")
	}
}

// ShouldRateLimit charges a request's descriptors and says whether to admit it.
func (s *Server) ShouldRateLimit(ctx context.Context, request *rls.RateLimitRequest) (*rls.RateLimitResponse, error) {
	response, err := s.decide(ctx, request)
	s.metrics.countCall(response, err)
	return response, err
}

func (s *Server) decide(ctx context.Context, request *rls.RateLimitRequest) (*rls.RateLimitResponse, error) {
	user, err := s.authenticate(metadata.ValueFromIncomingContext(ctx, "authorization"))
	if err != nil {
		return nil, status.Error(codes.Unauthenticated, err.Error())
	}
	domain := s.config.Rules.Rules().Domain(request.Domain)
	checks, err := makeChecks(domain, request)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	// When Envoy stops waiting it admits the request, and usage that it reports
	// has happened already. Either way the hits are real, so we carry on.
	if err := charge(context.WithoutCancel(ctx), s.config.Backend, user, checks); err != nil {
		return nil, failure(err)
	}
	s.metrics.countChecks(request.Domain, checks)
	return answer(domain, checks)
}

func (s *Server) authenticate(authorization []string) (*auth.User, error) {
	var credential string
	if len(authorization) > 0 {
		credential = authorization[0]
	}
	return s.config.Users.AuthenticateHeader(credential)
}
