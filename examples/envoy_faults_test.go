package examples

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// Each fault strikes under load. After it, every counter must have paid for what Envoy served under its plan, and no more.
// Only a fault that ends an edge in an outage may leave some unpaid, and no more than the edges have counted.
func TestReportsOfUsageThroughARoundOfFaults(t *testing.T) {
	needEnvoy(t)
	t.Parallel()
	r := startMetering(t)
	replicas, edge := r.cluster.Replicas, r.cluster.Edges[0]
	outage := func() {
		for _, replica := range replicas {
			replica.Kill()
		}
		time.Sleep(time.Second)
	}
	for _, fault := range []struct {
		name    string
		mayLose bool
		strike  func()
	}{
		{"a replica of each group is killed", false, func() {
			r.cluster.Group(0)[0].Kill()
			r.cluster.Group(1)[1].Kill()
		}},
		{"all replicas pause", false, func() { pause(replicas, func() {}) }},
		{"all replicas are killed", false, outage},
		{"an edge is stopped as it wakes", false, func() {
			pause([]*local.Process{edge}, func() { must(t, syscall.Kill(edge.PID(), syscall.SIGTERM)) })
			must(t, edge.Wait())
		}},
		{"an edge is stopped in an outage", true, func() {
			outage()
			must(t, errors.Join(edge.Stop(), edge.Start()))
		}},
	} {
		stop := r.load()
		r.serveSome()
		fault.strike()
		must(t, r.cluster.Start(localtest.Context(t)))
		r.serveSome()
		stop()
		if err := r.judge(fault.mayLose); err != nil {
			t.Fatalf("after %s: %v", fault.name, err)
		}
	}
	t.Logf("%d requests were served, and %d reports were counted as lost", r.reached.Load(), r.metric("lost_total"))
}

func pause(processes []*local.Process, meanwhile func()) {
	for _, p := range processes {
		p.Freeze()
		defer p.Thaw()
	}
	time.Sleep(timeouts.LateUsage * 3 / 2)
	meanwhile()
}

// metering is an Envoy in front of two edges and two groups.
type metering struct {
	example
	cluster *local.Cluster
	reached *atomic.Int64
	served  map[visitor]*atomic.Int64
}

// A visitor of the tier pro draws on its team's allowance, and one of free on its prepaid credit.
type visitor struct{ team, tier string }

func startMetering(t *testing.T) *metering {
	r := &metering{cluster: localtest.Start(t, local.Config{Groups: 2, Replicas: 3, Edges: 2, Rules: rulesByTier(t)}), served: map[visitor]*atomic.Int64{}}
	edges := r.cluster.Edges
	const action = "descriptor_key: tokens}"
	r.example, r.reached = startEnvoy(t, edges[0], "failure_mode_deny: true", "failure_mode_deny: false",
		firstEdge, withEdge(edges[1]),
		action, action+"\n                            - request_headers: {header_name: x-tier, descriptor_key: tier}")
	for tier, allowance := range map[string]int{"free": 0, "pro": ampleBudget} {
		send("http://"+edges[0].HTTP+"/v1/plan", fmt.Sprintf(`{"name": %q, "allowance": %d, "every": "month"}`, tier, allowance)).expect(t, 200, "")
	}
	for _, team := range []string{"red", "green", "blue"} {
		topUp(t, edges[0], "shop:tokens="+team+":prepaid", ampleBudget)
		r.served[visitor{team, "free"}], r.served[visitor{team, "pro"}] = new(atomic.Int64), new(atomic.Int64)
	}
	restOfTheDay()
	return r
}

func (r *metering) load() (stop func()) {
	var crowd sync.WaitGroup
	var over atomic.Bool
	for v, served := range r.served {
		for range 3 {
			crowd.Go(func() {
				for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
					if r.get("X-Team: "+v.team, "X-Tier: "+v.tier).status == 200 {
						served.Add(1)
					}
				}
			})
		}
	}
	stop = func() { over.Store(true); crowd.Wait() }
	r.t.Cleanup(stop)
	return stop
}

func (r *metering) serveSome() {
	for goal, patience := r.reached.Load()+100, localtest.Context(r.t); r.reached.Load() < goal; time.Sleep(time.Millisecond) {
		must(r.t, patience.Err())
	}
}

func (r *metering) judge(mayLose bool) error {
	for patience := localtest.Context(r.t); r.compare(mayLose) != nil && patience.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(timeouts.LongestResendOfUsage) // for a second charge to show
	return r.compare(mayLose)
}

func (r *metering) compare(mayLose bool) error {
	waiting, lost, unpaid := r.metric("waiting"), r.metric("lost_total"), int64(0)
	for v, served := range r.served {
		due, paid := tokensEach*served.Load(), r.paid(v)
		if paid > due {
			return fmt.Errorf("%v has paid %d for %d", v, paid, due)
		}
		unpaid += due - paid
	}
	if waiting > 0 || unpaid > tokensEach*lost || lost > 0 && !mayLose {
		return fmt.Errorf("%d reports are unpaid, while %d wait and %d are counted as lost", unpaid/tokensEach, waiting, lost)
	}
	return nil
}

func (r *metering) paid(v visitor) int64 {
	if v.tier == "free" {
		var counter struct{ Value int64 }
		r.read("/v1/get?key=shop:tokens="+v.team+":prepaid", &counter)
		return ampleBudget - counter.Value
	}
	var books struct {
		Rows []struct{ Allowance int64 }
	}
	if r.read("/v1/top?n=1&prefix=shop:tokens="+v.team, &books); len(books.Rows) == 0 {
		return 0
	}
	return books.Rows[0].Allowance
}

func (r *metering) read(path string, into any) {
	for patience := localtest.Context(r.t); ; time.Sleep(10 * time.Millisecond) {
		if answer := send("http://"+r.cluster.Edges[1].HTTP+path, ""); answer.status == 200 {
			must(r.t, json.Unmarshal([]byte(answer.body), into))
			return
		}
		must(r.t, patience.Err())
	}
}

// metric adds up one of the edges' figures of reports.
func (r *metering) metric(name string) (sum int64) {
	series := regexp.MustCompile(`(?m)^tallyhouse_envoy_reports_` + name + `\S* (\d+)$`)
	for _, edge := range r.cluster.Edges {
		for _, match := range series.FindAllStringSubmatch(send("http://"+edge.HTTP+"/metrics", "").body, -1) {
			n, _ := strconv.ParseInt(match[1], 10, 64)
			sum += n
		}
	}
	return sum
}
