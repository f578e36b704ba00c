package admin

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tallyhouse/tallyhouse/internal/base/latency"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

func TestTheMetricsNameTheSlowPart(t *testing.T) {
	var slow latency.Histogram
	slow.Observe(30 * time.Millisecond)
	for _, c := range []struct {
		second status.Waits
		want   []string
	}{
		{status.Waits{Syncs: slow}, []string{`slow{part="disk"} 1`, `slow{part="link"} 0`, `slow{part="cores"} 0`, `answers_late 1`}},
		{status.Waits{Cores: slow}, []string{`slow{part="disk"} 0`, `slow{part="cores"} 1`}},
		{status.Waits{RoundTrips: map[int]latency.Histogram{2: slow}}, []string{`slow{part="link"} 0`, `peer_slow{peer="0"} 0`, `peer_slow{peer="2"} 1`}},
		{status.Waits{RoundTrips: map[int]latency.Histogram{0: slow, 2: slow}}, []string{`slow{part="link"} 1`}},
	} {
		report := &status.Report{Status: replica.Status{ID: 1, Peers: []replica.PeerStatus{{ID: 0}, {ID: 2}}}}
		for range status.JudgedSeconds {
			report.Waits, report.Samples = append(report.Waits, c.second), append(report.Samples, status.Sample{Latency: slow.Counts[:]})
		}
		registry, page := prometheus.NewRegistry(), httptest.NewRecorder()
		registry.MustRegister(Collector(func(m Scrape) { scrapeWaits(m, report) }))
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(page, httptest.NewRequest("GET", "/", nil))
		got := page.Body.String()
		for _, line := range c.want {
			if !strings.Contains(got, "\ntallyhouse_"+line+"\n") {
				t.Errorf("no %s in\n%s", line, got)
			}
		}
	}
}
