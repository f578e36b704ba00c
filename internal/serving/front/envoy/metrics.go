package envoy

import (
	"slices"
	"sync"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// The public chooses the values in a detailed label, so only this many get series
// of their own. The rest count under the rule's plain label.
const maxDetails = 1000

type metrics struct {
	calls         *prometheus.CounterVec
	checks        *prometheus.CounterVec
	tooLarge      prometheus.Counter
	crowdedOut    prometheus.Counter
	reportsLost   *prometheus.CounterVec
	unknownFields prometheus.Counter
	rulesRefused  prometheus.Gauge
	// private has checks, whose labels name a tenant's rules and customers.
	private *prometheus.Registry

	mu      sync.Mutex
	details map[string]bool
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory, private := promauto.With(registry), prometheus.NewRegistry()
	return &metrics{
		private: private,
		calls: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_calls_total",
			Help: "Calls from Envoy, by answer: OK, OVER_LIMIT or a gRPC error code.",
		}, []string{"answer"}),
		checks: promauto.With(private).NewCounterVec(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_checks_total",
			Help: "Descriptors that matched a rule, by outcome: within, over, shadow_over, refund or error.",
		}, []string{"domain", "rule", "outcome"}),
		tooLarge: factory.NewCounter(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_too_large_total",
			Help: "Calls from Envoy that got OVER_LIMIT because they were too large to judge.",
		}),
		crowdedOut: factory.NewCounter(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_crowded_out_total",
			Help: "Calls from Envoy that got OVER_LIMIT because a full store or a flood left a limit unjudged.",
		}),
		reportsLost: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_reports_lost_total",
			Help: "Reports of usage that may never be charged.",
		}, []string{"reason"}),
		unknownFields: factory.NewCounter(prometheus.CounterOpts{
			Name: "tallyhouse_envoy_unknown_fields_total",
			Help: "Calls from Envoy with a field that this version does not know. The log names it.",
		}),
		rulesRefused: factory.NewGauge(prometheus.GaugeOpts{
			Name: "tallyhouse_envoy_rules_refused",
			Help: "1 while the rules on disk are refused and older ones are in force.",
		}),
		details: map[string]bool{},
	}
}

// begin makes the series that can be foreseen, since Prometheus cannot see the first step of one that is new.
func (m *metrics) begin(set *rules.Set) {
	m.calls.WithLabelValues(rls.RateLimitResponse_OVER_LIMIT.String())
	for code := codes.OK; code <= codes.Unauthenticated; code++ {
		m.calls.WithLabelValues(code.String())
	}
	for domain, label := range set.Labels {
		for _, outcome := range outcomes {
			m.checks.WithLabelValues(domain, label, outcome)
		}
	}
}

// MetricsFor gives the series of the domains whose keys the user may all read.
// They are not in Config.Metrics, which every user sees.
func (s *Server) MetricsFor(user *auth.User) prometheus.Gatherer {
	visible := func(label *dto.LabelPair) bool {
		return label.GetName() == "domain" && user.Sees(rules.KeyPrefix(label.GetValue()))
	}
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		families, err := s.metrics.private.Gather()
		for _, family := range families {
			family.Metric = slices.DeleteFunc(family.Metric, func(m *dto.Metric) bool { return !slices.ContainsFunc(m.Label, visible) })
		}
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return len(family.Metric) == 0 }), err
	})
}

func (m *metrics) countCall(response *rls.RateLimitResponse, err error) {
	answer := response.GetOverallCode().String()
	if err != nil {
		answer = status.Code(err).String()
	}
	m.calls.WithLabelValues(answer).Inc()
}

func (m *metrics) countChecks(domain *rules.Domain, checks []*check) {
	if slices.ContainsFunc(checks, func(c *check) bool { return c.crowdedOut && c.binding() }) && refused(checks) {
		m.crowdedOut.Inc()
	}
	for _, c := range checks {
		if c.Rule != nil {
			m.checks.WithLabelValues(domain.Name, m.label(c), outcome(c)).Inc()
		}
	}
}

func (m *metrics) label(c *check) string {
	if c.Detail == c.Label {
		return c.Label
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.details[c.Detail] && len(m.details) == maxDetails {
		return c.Label
	}
	m.details[c.Detail] = true
	return c.Detail
}

// outcomes are all that outcome returns.
var outcomes = []string{"within", "over", "shadow_over", "refund", "error"}

func outcome(c *check) string {
	switch {
	case c.err != nil:
		return "error"
	case c.refund:
		return "refund"
	case c.over && c.Rule.Shadow:
		return "shadow_over"
	case c.over:
		return "over"
	}
	return "within"
}
