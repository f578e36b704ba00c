package examples

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// With tracing on, Envoy copies a visitor's tracestate into its call. The edge stands in
// for a collector of traces, and refuses them.
const traced = `stat_prefix: shop
                max_request_headers_kb: 8192
                tracing:
                  provider:
                    name: envoy.tracers.opentelemetry
                    typed_config:
                      "@type": type.googleapis.com/envoy.config.trace.v3.OpenTelemetryConfig
                      service_name: shop
                      grpc_service: {envoy_grpc: {cluster_name: tallyhouse}}`

// The example's Envoy answers 500 if its call fails.
func TestNothingThatAVisitorSendsFailsEnvoysCall(t *testing.T) {
	const purchases = 200
	needEnvoy(t)
	rules, _ := filepath.Abs("envoy/rules")
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: rules}).Edges[0]
	e, _ := startEnvoy(t, edge, "stat_prefix: shop", traced, "timeout: 5s", "timeout: 60s")
	topUp(t, edge, "shop:account=acme", purchases)
	restOfTheDay()

	var customer sync.WaitGroup
	defer customer.Wait()
	customer.Go(func() {
		for i := range purchases + 1 {
			if got := e.get("X-Account: acme").status; (got == 200) != (i < purchases) || got != 200 && got != 429 {
				t.Errorf("the customer's request %d got %d", i, got)
			}
		}
	})
	const parent = "Traceparent: 00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	long := func(kib int) string { return strings.Repeat("x", kib<<10) }
	for name, headers := range map[string][]string{
		"not UTF-8":         {"X-Api-Key: \xff"},
		"another such byte": {"X-Api-Key: \xfe"},
		"a long value":      {"X-Api-Key: " + long(500)},
		"a long trace":      {"X-Api-Key: a", parent, "Tracestate: a=" + long(20)},
		"a huge trace":      {"X-Api-Key: b", parent, "Tracestate: a=" + long(900)},
		"an odd trace":      {"X-Api-Key: c", parent, "Tracestate: \xff\t,,=", "Baggage: " + long(40), "X-Request-Id: " + long(40)},
		"gRPC's own":        {"X-Api-Key: d", "Grpc-Timeout: 0n", "Grpc-Encoding: gzip", "Te: gzip", "Authorization: x"},
	} {
		for i, want := range []int{200, 200, 200, 200, 200, 429} {
			if got := e.get(headers...).status; got != want {
				t.Errorf("%s: request %d got %d, want %d", name, i, got, want)
			}
		}
	}
	if got := e.get("X-Api-Key: " + long(5000)).status; got != 429 {
		t.Errorf("a request that is too large to judge got %d", got)
	}
}

// Envoy's default is to admit a request whose call fails.
func TestVisitorsWhoFillTheStoreDoNotSwitchTheLimitsOff(t *testing.T) {
	needEnvoy(t)
	rules, _ := filepath.Abs("envoy/rules")
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: rules, ServeFlags: []string{"--max-disk=16MiB"}}).Edges[0]
	e, _ := startEnvoy(t, edge, "failure_mode_deny: true", "failure_mode_deny: false", "timeout: 5s", "timeout: 60s")
	restOfTheDay()
	e.get("X-Api-Key: ann").expect(t, 200, "")

	patience := localtest.Context(t)
	var visitors sync.WaitGroup
	for visitor := range 32 {
		visitors.Go(func() {
			for i := 0; patience.Err() == nil && e.get(fmt.Sprintf("X-Api-Key: %d-%0450d", visitor, i)).status == 200; i++ {
			}
		})
	}
	visitors.Wait()
	for _, key := range []string{"ann", "new"} {
		admitted := 0
		for range 10 {
			if e.get("X-Api-Key: "+key).status == 200 {
				admitted++
			}
		}
		if want := map[string]int{"ann": 4}[key]; admitted != want {
			t.Errorf("%d requests of %s were admitted, want %d", admitted, key, want)
		}
	}
}

func TestARequestThatIsTooLargeIsRefusedOnlyIfItsRulesCan(t *testing.T) {
	needEnvoy(t)
	rules, _ := filepath.Abs("envoy/rules")
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: rules}).Edges[0]
	e, _ := startEnvoy(t, edge, "stat_prefix: shop", "stat_prefix: shop\n                max_request_headers_kb: 8192", "timeout: 5s", "timeout: 60s",
		"route: {cluster: service}", "route: {cluster: service}\n                          request_headers_to_remove: [x-api-key]")
	long := strings.Repeat("x", 5<<20)
	e.get("X-Api-Key: staff-"+long).expect(t, 200, "")
	e.get("X-Api-Key: guest-"+long).expect(t, 429, "")
}
