package examples

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestReportsKeepTheirCountersAndPlansThroughAnOutageThatKillsTheirEdge(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Groups: 2, Replicas: 1, Edges: 1, Rules: rulesByTier(t)})
	edge := cluster.Edges[0]
	await := func(path string, holds func(response) bool) {
		t.Helper()
		for patience := localtest.Context(t); !holds(send("http://"+edge.HTTP+path, "")); time.Sleep(10 * time.Millisecond) {
			must(t, patience.Err())
		}
	}
	awaitWaiting := func(reports int) {
		t.Helper()
		await("/metrics", func(r response) bool {
			return strings.Contains(r.body, fmt.Sprintln("\ntallyhouse_envoy_reports_waiting", reports))
		})
	}
	const action = "descriptor_key: tokens}"
	e, _ := startEnvoy(t, edge, "failure_mode_deny: true", "failure_mode_deny: false", "timeout: 5s", "timeout: 2s",
		action, action+"\n                            - request_headers: {header_name: x-tier, descriptor_key: tier}")
	for plan, allowance := range map[string]int{"free": 0, "pro": 1000} {
		send("http://"+edge.HTTP+"/v1/plan", fmt.Sprintf(`{"name": %q, "allowance": %d, "every": "month"}`, plan, allowance)).expect(t, 200, "")
	}

	for _, replica := range cluster.Replicas {
		replica.Kill()
	}
	await("/readyz", func(r response) bool { return r.status == 503 })
	var visitors sync.WaitGroup
	for _, visit := range [][2]string{{"red", "pro"}, {"red", "free"}, {"red", "pro"}, {"blue", "free"}, {"blue", "free"}} {
		visitors.Go(func() { e.get("X-Team: "+visit[0], "X-Tier: "+visit[1]) })
	}
	visitors.Wait()
	awaitWaiting(5)
	edge.Kill()
	must(t, edge.Start())
	awaitWaiting(5)
	must(t, errors.Join(cluster.Replicas[0].Start(), cluster.Replicas[1].Start()))
	awaitWaiting(0)

	send("http://"+edge.HTTP+"/v1/get?key=shop:tokens=red:prepaid", "").expect(t, 200, fmt.Sprintf(`"value":%d}`, -tokensEach))
	send("http://"+edge.HTTP+"/v1/get?key=shop:tokens=blue:prepaid", "").expect(t, 200, fmt.Sprintf(`"value":%d}`, -2*tokensEach))
}

// rulesByTier charge a team's tokens to the plan that its tier names, and then to its prepaid credit.
func rulesByTier(t *testing.T) string {
	rules := t.TempDir()
	must(t, os.WriteFile(filepath.Join(rules, "shop.yaml"), []byte(`
domain: shop
descriptors:
  - key: tokens
    descriptors:
      - {key: tier, rate_limit: {algorithm: budget, charge: always, sources: [{plan_from: tier}, {name: prepaid}]}}
`), 0o600))
	return rules
}
