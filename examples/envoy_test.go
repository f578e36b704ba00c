package examples

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func needEnvoy(t *testing.T) string { return longtest.Need(t, "../.tools/envoy/bin/envoy", runInstall) }

func startEnvoy(t *testing.T, edge *local.Process, oldNew ...string) (e example, reached *atomic.Int64) {
	e = newExample(t)
	behind, reached := service(t)
	config := copyFile(t, "envoy/envoy.yaml", append(oldNew,
		"port_value: 8000", "port_value: "+port(e.addr),
		"port_value: 8001", "port_value: "+port(behind),
		"port_value: 9379", "port_value: "+port(edge.GRPC))...)
	e.run(nil, needEnvoy(t), "-c", config, "--concurrency", "2", "--disable-hot-restart", "--log-level", "error")
	return e, reached
}

// withEdge takes the place of firstEdge in the example's settings.
func withEdge(another *local.Process) string {
	return firstEdge + "\n              - endpoint: {address: {socket_address: {address: 127.0.0.1, port_value: " + port(another.GRPC) + "}}}"
}

const firstEdge = "- lb_endpoints: # one for each edge"

// restOfTheDay is how long the example's window has to run. If it is about to
// turn, which would admit more, this waits for the next one.
func restOfTheDay() time.Duration {
	left := func() time.Duration { return time.Until(time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)) }
	if left() < localtest.Timeout {
		time.Sleep(left() + time.Second)
	}
	return left()
}

func testEnvoy(t *testing.T, edge *local.Process) {
	e, reached := startEnvoy(t, edge)
	today := restOfTheDay()
	for i, status := range []int{200, 200, 200, 200, 200, 429} {
		r := e.get("X-Api-Key: ann").expect(t, status, "")
		r.expectHeader(t, "X-RateLimit-Limit", "5, 5;w=86400")
		r.expectHeader(t, "X-RateLimit-Remaining", fmt.Sprint(max(4-i, 0)))
		r.expectSeconds(t, "X-RateLimit-Reset", today)
	}

	// Ann's window refuses, so the account is not charged, and staff get both of its calls.
	topUp(t, edge, "shop:account=acme", 2)
	e.get("X-Api-Key: ann", "X-Account: acme").expect(t, 429, "")
	for _, status := range []int{200, 200, 429} {
		e.get("X-Api-Key: staff-1", "X-Account: acme").expect(t, status, "")
	}
	// Bob's window has room, but that is no reason to come back.
	if r := e.get("X-Api-Key: bob", "X-Account: acme").expect(t, 429, ""); r.header.Get("X-RateLimit-Remaining") != "" {
		t.Errorf("an empty budget's refusal has the headers %v", r.header)
	}
	if reached.Load() != 7 {
		t.Errorf("%d requests reached the service, want 7", reached.Load())
	}
}

func testEnvoyLateUsage(t *testing.T, edge *local.Process) {
	e, _ := startEnvoy(t, edge)
	e.get("X-Team: red").expect(t, 429, "")
	topUp(t, edge, "shop:tokens=red", 100)
	for _, balance := range []int64{30, -40} {
		e.get("X-Team: red").expect(t, 200, "")
		awaitValue(t, edge, "shop:tokens=red", balance)
	}
	e.get("X-Team: red").expect(t, 429, "")
}

// A charge that was lost with the replica would admit too many; one that was
// repeated on another replica would admit too few.
func TestEnvoyAdmitsExactlyTheLimitWhileAReplicaIsKilled(t *testing.T) {
	const limit, clients = 600, 12
	needEnvoy(t)
	rules := copyFile(t, "envoy/rules/shop.yaml", "requests_per_unit: 5", fmt.Sprint("requests_per_unit: ", limit))
	cluster := localtest.Start(t, local.Config{Replicas: 5, Edges: 1, Rules: filepath.Dir(rules)})
	victim, err := cluster.Coordinator(localtest.Context(t))
	must(t, err)
	e, reached := startEnvoy(t, cluster.Edges[0])
	topUp(t, cluster.Edges[0], "shop:account=acme", limit)
	restOfTheDay()

	var crowd sync.WaitGroup
	admitted := map[string]*atomic.Int64{"X-Api-Key: ann": {}, "X-Account: acme": {}}
	for header, count := range admitted {
		for range clients {
			crowd.Go(func() { untilRefused(e, header, count, 2*limit) })
		}
	}
	for patience := localtest.Context(t); reached.Load() < limit/2 && !t.Failed() && patience.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	victim.Kill()
	beforeDeath := reached.Load()
	crowd.Wait()

	for header, count := range admitted {
		if count.Load() != limit {
			t.Errorf("%s: admitted %d, want %d", header, count.Load(), limit)
		}
	}
	if reached.Load() != 2*limit || beforeDeath == reached.Load() {
		t.Errorf("%d requests reached the service, %d of them before the kill", reached.Load(), beforeDeath)
	}
	send("http://"+cluster.Edges[0].HTTP+"/v1/get?key=shop:account=acme", "").expect(t, 200, `"value":0}`)
}

// The outage is longer than an edge waits for the outcome of an ordinary command.
func TestEnvoysReportsOfUsageAreChargedOnceThroughAnOutage(t *testing.T) {
	needEnvoy(t)
	cluster := localtest.Start(t, local.Config{Replicas: 3, Edges: 1, Rules: "envoy/rules"})
	edge := cluster.Edges[0]
	e, reached := startEnvoy(t, edge, "failure_mode_deny: true", "failure_mode_deny: false", "timeout: 5s", "timeout: 2s")
	topUp(t, edge, "shop:tokens=red", ampleBudget)

	stop := spendTokens(e)
	for patience := localtest.Context(t); reached.Load() < 500 && patience.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	cluster.Replicas[0].Kill()
	cluster.Replicas[1].Kill()
	before := reached.Load()
	time.Sleep(timeouts.DefaultOutcome + 2*time.Second)
	stop()
	must(t, errors.Join(cluster.Replicas[0].Start(), cluster.Replicas[1].Start()))

	expectTokensCharged(t, edge, reached.Load())
	if reached.Load() == before {
		t.Error("no request was served in the outage")
	}
	t.Logf("%d requests were served, %d of them in the outage", reached.Load(), reached.Load()-before)
}

func TestEnvoyLosesNoReportWhileItsEdgesRestartInTurn(t *testing.T) {
	needEnvoy(t)
	edges := localtest.Start(t, local.Config{Replicas: 1, Edges: 2, Rules: "envoy/rules"}).Edges
	e, reached := startEnvoy(t, edges[0], firstEdge, withEdge(edges[1]))
	topUp(t, edges[0], "shop:tokens=red", ampleBudget)

	stop := spendTokens(e)
	serveSome := func() {
		for goal, patience := reached.Load()+300, localtest.Context(t); reached.Load() < goal && patience.Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	}
	for _, edge := range edges {
		serveSome()
		must(t, edge.Stop())
		serveSome()
		must(t, errors.Join(edge.Start(), edge.WaitReady(localtest.Context(t))))
	}
	stop()
	expectTokensCharged(t, edges[0], reached.Load())
}

func TestEnvoysCountsOutlastAnEditThatComesWithARestart(t *testing.T) {
	needEnvoy(t)
	for _, groups := range []int{1, 2} {
		t.Run(fmt.Sprint(groups, " groups"), func(t *testing.T) {
			const rules = "envoy/rules/shop.yaml"
			loaded, edited := copyFile(t, rules), copyFile(t, rules, "unit: day", "unit: week")
			edge := localtest.Start(t, local.Config{Replicas: 1, Groups: groups, Edges: 1, Rules: filepath.Dir(loaded)}).Edges[0]
			expect := func(statuses ...int) {
				e, _ := startEnvoy(t, edge)
				for _, status := range statuses {
					e.get("X-Api-Key: ann").expect(t, status, "")
				}
			}
			restOfTheDay()
			expect(200, 200, 200)
			edge.Kill()
			must(t, os.Rename(edited, loaded))
			must(t, errors.Join(edge.Start(), edge.WaitReady(localtest.Context(t))))
			expect(200, 200, 429)
		})
	}
}

const ampleBudget, tokensEach = 1 << 40, 70

// spendTokens sends requests whose usage is reported, until stop is called.
func spendTokens(e example) (stop func()) {
	var crowd sync.WaitGroup
	var over atomic.Bool
	for range 32 {
		crowd.Go(func() {
			for ; !over.Load(); time.Sleep(5 * time.Millisecond) {
				e.get("X-Team: red")
			}
		})
	}
	return func() {
		over.Store(true)
		crowd.Wait()
	}
}

func expectTokensCharged(t *testing.T, edge *local.Process, requests int64) {
	t.Helper()
	balance := ampleBudget - tokensEach*requests
	awaitValue(t, edge, "shop:tokens=red", balance)
	time.Sleep(2 * timeouts.LongestResendOfUsage) // for a second charge to show
	send("http://"+edge.HTTP+"/v1/get?key=shop:tokens=red", "").expect(t, 200, fmt.Sprintf(`"value":%d}`, balance))
}

func untilRefused(e example, header string, admitted *atomic.Int64, giveUpAt int64) {
	for admitted.Load() < giveUpAt {
		switch r := e.get(header); r.status {
		case 200:
			admitted.Add(1)
		case 429:
			return
		default:
			e.t.Errorf("%s: got %d %q", header, r.status, r.body)
			return
		}
	}
}
