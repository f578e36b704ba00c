package admin

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/status"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A page is largest just before it is finished, when all that it is made from is still there.
func TestPagesStayInsideTheTenantsMemory(t *testing.T) {
	text := fmt.Sprintf("users: [{name: root, role: admin, secret_sha256: ['%x']}]\ntenants:\n", sha256.Sum256([]byte("root")))
	voter := newVoter(0)
	for i := range tenant.MaxTenants {
		text += fmt.Sprintf("- {name: t%063d, prefixes: ['%[1]d:'], share: 1GiB}\n", i)
		voter.status.TenantRoom = append(voter.status.TenantRoom, replica.TenantRoom{Name: fmt.Sprintf("t%063d", i), UsedBytes: 1 << 30, ShareBytes: 1 << 30})
	}
	path := filepath.Join(t.TempDir(), "users.yaml")
	os.WriteFile(path, []byte(text), 0o600)
	users, err := auth.LoadUsers(path)
	if err != nil {
		t.Fatal(err)
	}
	meter := usage.NewMeter(users.Tenants)
	for i := range tenant.MaxTenants * 32 {
		key := fmt.Appendf(nil, "%d:%0200d", i/32, i)
		meter.Sheet().Of(key).CountRefusedKey(key)
	}
	config, root := Config{Replica: voter, Users: users, Usage: meter}, http.Header{"Authorization": {"Bearer root:root"}}
	addr := listen(t, config)
	_, report := ask(t, addr, "GET /status/self", root)
	_, metrics := ask(t, addr, "GET /metrics", root)
	user, _ := users.Authenticate("root", "root")

	// Buffers grow by doubling, so each text counts twice.
	const replicas = 7
	before, answers := liveBytes(), make([]status.Answer, replicas)
	for i := range answers {
		if err := json.Unmarshal([]byte(report), &answers[i].Report); err != nil || len(answers[i].Report.Usage.Tenants) != tenant.MaxTenants {
			t.Fatalf("%v in %.200s", err, report)
		}
	}
	view := status.Combine(answers)
	viewBytes := liveBytes() - before + 2*(replicas+1)*int64(len(report))
	runtime.KeepAlive([]any{answers, view})

	before, room := liveBytes(), prometheus.NewRegistry()
	room.MustRegister(Collector(func(m Scrape) { scrapeTenantRoom(m, voter.status.TenantRoom) }))
	families, _ := prometheus.Gatherers{room, (&server{Config: config}).tenantMetrics(user)}.Gather()
	metricsBytes := liveBytes() - before + 2*int64(len(metrics))
	runtime.KeepAlive(families)

	// A report is one replica's part of a view.
	all := viewsAtOnce*viewBytes + viewBytes/replicas + metricsBytes
	if t.Logf("a view takes %d bytes, the metrics %d, and all pages %d", viewBytes, metricsBytes, all); all > tenant.MaxTenants*tenant.PagesBytes {
		t.Error("that is more than is set aside")
	}
}
