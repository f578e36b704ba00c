package server_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

type counts = usage.Outcomes[uint64]

// startCounted is startTenants with three replicas, and with acme and globex configured as tenants.
func startCounted(t *testing.T) *local.Cluster {
	c := newTenants(t, 3)
	editUsers(t, c.Edges[0], "users:", "tenants: [{name: acme, prefixes: ['acme:']}, {name: globex, prefixes: ['globex:']}]\nusers:")
	must(t, c.Start(localtest.Context(t)))
	return c
}

// scraped adds up a tenant's metrics over some processes, as Prometheus would.
func scraped(t *testing.T, tenant string, processes ...*local.Process) (sum counts) {
	for _, p := range processes {
		of := func(outcome string) uint64 {
			return uint64(metric(t, p, fmt.Sprintf(`tenant_requests_total{outcome=%q,tenant=%q}`, outcome, tenant)))
		}
		sum = sum.Plus(counts{Granted: of("granted"), Refused: of("refused"), Failed: of("failed")})
	}
	return sum
}

func tenantsSeenBy(t *testing.T, user string, p *local.Process) status.Tenants {
	view, err := status.Client{Authorization: "Bearer " + user + ":" + tenantSecret}.View(t.Context(), p.HTTP, 0)
	must(t, err)
	return view.Tenants
}

func TestEachRequestIsCountedOnceThroughEveryFrontEnd(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, ctx := startCounted(t), localtest.Context(t)
	edge := c.Edges[0]
	must(t, respAs(t, c.Replicas[0], "root", "SET", "acme:budget", 300))
	must(t, respAs(t, edge, "globex", "TH.DEBIT", "globex:empty\x1b[2J", 1))

	var mu sync.Mutex
	var want counts
	saw := func(granted bool, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			t.Error(err)
		} else if granted {
			want.Granted++
		} else {
			want.Refused++
		}
	}
	// An edge sends a pipeline on one key as transactions.
	pipeline := func(p *local.Process) {
		gateway := redis.NewClient(&redis.Options{Addr: p.Addr, Username: "acme", Password: tenantSecret, MaxRetries: -1, ReadTimeout: localtest.Timeout})
		defer gateway.Close()
		commands := gateway.Pipeline()
		commands.Do(ctx, "TH.DEADLINE", 30_000)
		for range 20 {
			commands.Do(ctx, "TH.DEBIT", "acme:budget", 1)
		}
		commands.Do(ctx, "EVAL", "return redis.call('TH.DEBIT', KEYS[1], 1)", 1, "acme:budget")
		replies, _ := commands.Exec(ctx)
		for _, reply := range replies[1:] {
			verdict, err := reply.(*redis.Cmd).Int64Slice()
			saw(err == nil && verdict[0] == 1, err)
		}
	}
	direct, err := client.Dial(ctx, []string{c.Replicas[0].Addr, c.Replicas[1].Addr, c.Replicas[2].Addr}, client.WithPassword("acme", tenantSecret))
	must(t, err)
	defer direct.Close()

	// The edge and the Go client send again what a frozen replica holds, which it proposes too once it thaws.
	for _, frozen := range c.Replicas {
		frozen.Freeze()
		var gateways sync.WaitGroup
		for range 5 {
			gateways.Go(func() { pipeline(edge) })
			gateways.Go(func() {
				decision, err := direct.Debit(ctx, "acme:budget", 1)
				saw(decision.Granted, err)
			})
		}
		time.Sleep(300 * time.Millisecond)
		frozen.Thaw()
		gateways.Wait()
	}
	for _, p := range []*local.Process{c.Replicas[0], edge} {
		must(t, p.WaitReady(ctx))
		pipeline(p)
		saw(strings.Contains(httpAs(t, p, "acme", `POST /v1/debit {"key":"acme:budget","n":1}`), "true"), nil)
	}
	saw(true, grpcAs(t, edge, "acme", "ann"))

	eventually(t, "the metrics have every request", func() bool {
		got := scraped(t, "acme", c.Processes()...)
		return got.Granted+got.Refused >= want.Granted+want.Refused
	})
	if got := scraped(t, "acme", c.Processes()...); got != want || want.Granted != 301 || want.Refused == 0 {
		t.Errorf("the metrics add up to %+v, and the gateways saw %+v", got, want)
	}
	t.Logf("the edge hedged %v commands", metric(t, edge, `edge_resends_total{reason="hedge"}`))

	own := tenantsSeenBy(t, "acme", edge)
	if len(own.All) != 1 || own.All[0].Total != want || !slices.Equal(own.MostRefused, []usage.RefusedKey{{Tenant: "acme", Key: "acme:budget", Times: want.Refused}}) {
		t.Errorf("acme sees %+v, and its gateways saw %+v", own, want)
	}
	for _, path := range []string{"/metrics", "/status", "/status/self"} {
		if page := httpAs(t, c.Replicas[1], "globex", "GET "+path); strings.Contains(page, "acme") || !strings.Contains(page, "globex") {
			t.Errorf("globex should see itself and not acme in %s: %s", path, page)
		}
	}

	secret := filepath.Join(filepath.Dir(edge.Flags[slices.Index(edge.Flags, "--users")+1]), "secret")
	table, err := exec.Command(localtest.Binary(t), "status", "--http", edge.HTTP, "--user", "root", "--secret-file", secret).CombinedOutput()
	must(t, err)
	for _, line := range []string{fmt.Sprintf(`acme +301 +%d +0 `, want.Refused), `1 +globex +"globex:empty\\x1b\[2J"`} {
		if !regexp.MustCompile(`(?m)^` + line).Match(table) {
			t.Errorf("status lacks %s:\n%s", line, table)
		}
	}
}

func TestFailuresAtAnEdgeOutlastAnOutageAndAreCountedOnce(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := startCounted(t)
	edge := c.Edges[0]
	respAs(t, edge, "globex", "TH.DEBIT", "acme:budget", 1) // A denial is no failure of acme's,
	respAs(t, edge, "acme", "TH.DEBIT", "acme:budget", -1)  // and nor is a mistake.
	for _, p := range c.Replicas {
		p.Kill()
	}
	var gateways sync.WaitGroup
	gateways.Go(func() { respAs(t, edge, "acme", "TH.DEBIT", "acme:budget", 1) })
	gateways.Go(func() { respAs(t, edge, "acme", "GET", "acme:budget") })
	gateways.Go(func() { httpAs(t, edge, "acme", `POST /v1/debit {"key":"acme:budget","n":1}`) })
	gateways.Go(func() { grpcAs(t, edge, "acme", "ann") })
	gateways.Wait()
	want := counts{Failed: 4}
	if got := scraped(t, "acme", edge); got != want {
		t.Errorf("the edge counts %+v", got)
	}

	must(t, c.Start(localtest.Context(t)))
	eventually(t, "status has the edge's failures", func() bool {
		seen := tenantsSeenBy(t, "acme", c.Replicas[0])
		return len(seen.All) == 1 && seen.All[0].Total.Failed >= want.Failed
	})
	time.Sleep(1500 * time.Millisecond) // for another ping on each link
	if metrics, seen := scraped(t, "acme", c.Processes()...), tenantsSeenBy(t, "acme", c.Replicas[0]); metrics != want || seen.All[0].Total != want {
		t.Errorf("the metrics add up to %+v, and status says %+v", metrics, seen.All)
	}
}
