package examples

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestEnvoyChargesEveryRequestThatReachesTheService(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: "envoy/rules"}).Edges[0]
	caller, hangUp := context.WithCancel(t.Context())
	behind := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cost := r.Header.Get("X-Cost"); cost == "unknown" {
			hangUp()
			<-r.Context().Done()
		} else if cost != "" {
			w.Header().Set("X-Tokens-Used", cost)
		}
	}))
	t.Cleanup(behind.Close)
	e, _ := startEnvoy(t, edge, "port_value: 8001", "port_value: "+port(behind.URL))
	for _, team := range []string{"large", "gone", "free"} {
		topUp(t, edge, "shop:tokens="+team, 1)
	}

	e.get("X-Team: refused", "X-Cost: 7").expect(t, 429, "")
	e.get("X-Team: free").expect(t, 200, "")
	e.get("X-Team: large", "X-Cost: 2500000000000").expect(t, 200, "")
	request, _ := http.NewRequestWithContext(caller, http.MethodGet, "http://"+e.addr, nil)
	request.Header = http.Header{"X-Team": {"gone"}, "X-Cost": {"unknown"}}
	if _, err := web.Do(request); err == nil {
		t.Fatal("the caller got a response")
	}

	awaitValue(t, edge, "shop:tokens=large", 1-2500000000000)
	awaitValue(t, edge, "shop:tokens=gone", 1-1000)
	awaitValue(t, edge, "shop:tokens=free", 1)
	awaitValue(t, edge, "shop:tokens=refused", 0)
}

func TestEnvoyTellsWhenASpentAllowanceRenews(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	rules := copyFile(t, "envoy/rules/shop.yaml", "charge: always", "charge: always\n      plan: small")
	edge := localtest.Start(t, local.Config{Replicas: 1, Edges: 1, Rules: filepath.Dir(rules)}).Edges[0]
	e, _ := startEnvoy(t, edge)
	today := restOfTheDay()
	send("http://"+edge.HTTP+"/v1/plan", `{"name": "small", "allowance": 1, "every": "day"}`).expect(t, 200, "")
	e.get("X-Team: red").expect(t, 200, "")
	awaitValue(t, edge, "shop:tokens=red", 1-tokensEach)

	r := e.get("X-Team: red", "X-Api-Key: ann").expect(t, 429, "")
	r.expectHeader(t, "X-RateLimit-Remaining", "0")
	r.expectSeconds(t, "X-RateLimit-Reset", today)
}

func TestEnvoyPassesOverAnEdgeThatHasLostTheReplicas(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	config := local.Config{Replicas: 1, Edges: 1, Rules: "envoy/rules"}
	sound, cutOff := localtest.Start(t, config).Edges[0], localtest.Start(t, config)
	cutOff.Replicas[0].Kill()
	e, _ := startEnvoy(t, sound, firstEdge, withEdge(cutOff.Edges[0]))
	topUp(t, sound, "shop:account=acme", 1000)
	for served, patience := 0, localtest.Context(t); served < 50; served++ {
		if must(t, patience.Err()); e.get("X-Account: acme").status != 200 {
			served = 0
		}
	}
}

// awaitValue is for usage, which Envoy reports after it has answered.
func awaitValue(t *testing.T, edge *local.Process, key string, value int64) {
	t.Helper()
	want, read := fmt.Sprintf(`"value":%d}`, value), func() response { return send("http://"+edge.HTTP+"/v1/get?key="+key, "") }
	for patience := localtest.Context(t); !strings.Contains(read().body, want) && patience.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	read().expect(t, 200, want)
}
