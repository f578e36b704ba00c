package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// meterOf gives each tenant the keys that start with its name.
func meterOf(names ...string) *usage.Meter {
	var tenants []tenant.Tenant
	for _, name := range names {
		tenants = append(tenants, tenant.Tenant{Name: name, Prefixes: []string{name}})
	}
	set := must(tenant.NewSet(tenants))
	return usage.NewMeter(func() *tenant.Set { return set })
}

func TestWhatIsShedUnreadFailsOnlyForItsUsersTenants(t *testing.T) {
	byHand, meter := &manual{}, meterOf("shop:", "bank:")
	config := Config{Backend: byHand, Users: authtest.Users(t), Usage: meter, Limits: Limits{MaxPipeline: 1}}
	onFakeClock(t, config, func(t *testing.T, _ *Server, dial func() *wire) {
		w := dial()
		w.play("AUTH gateway the-long-secret-of-gateway → OK\nTH.DEADLINE 200 → OK")
		w.send("GET shop:a", "GET shop:b", "TH.ALL DEBIT shop:b 1", "EVAL return 1 shop:b", "GET bank:b")
		first := byHand.take(t, "get shop:a")[0]
		time.Sleep(200 * time.Millisecond)
		first.answer(1)
		w.expect("1", "-TRYAGAIN: …", "-TRYAGAIN: …", "-TRYAGAIN: …", "-TRYAGAIN: …")
		for tenant, counts := range meter.Own {
			if want := map[string]uint64{"shop:": 3}[tenant.Name]; counts.Failed != want {
				t.Errorf("%s has %d failures, want %d", tenant.Name, counts.Failed, want)
			}
		}
	})
}

// BenchmarkTenants is BenchmarkPipeline with its keys divided among tenants.
func BenchmarkTenants(b *testing.B) {
	var names []string
	for i := range 100 {
		names = append(names, fmt.Sprintf("tenant-%02d:", i))
	}
	const depth = 1000
	var commands []byte
	for i := range depth {
		commands = append(commands, frame("TH.DEBIT", fmt.Sprint(names[i*37%len(names)], "user-", i), "17")...)
	}
	for _, tenants := range []int{0, 100} {
		b.Run(fmt.Sprint("tenants=", tenants), func(b *testing.B) {
			measureCPU(b, depth, roundTripWith(b, meterOf(names[:tenants]...), commands, depth))
		})
	}
}
