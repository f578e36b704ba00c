package admin

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
)

// tenantMetrics has the series of the tenants that the user may see.
func (s *server) tenantMetrics(user *auth.User) prometheus.Gatherer {
	const help = "A configured tenant's requests that were granted, were refused or failed. Each is counted by one process, so add up replicas and edges."
	registry := prometheus.NewRegistry()
	registry.MustRegister(Collector(func(m Scrape) {
		for t, counts := range s.Usage.Own {
			if user.SeesTenant(t) {
				m.Counter("tenant_requests_total", help, counts.Granted, "tenant", t.Name, "outcome", "granted")
				m.Counter("tenant_requests_total", help, counts.Refused, "tenant", t.Name, "outcome", "refused")
				m.Counter("tenant_requests_total", help, counts.Failed, "tenant", t.Name, "outcome", "failed")
			}
		}
	}))
	return registry
}
