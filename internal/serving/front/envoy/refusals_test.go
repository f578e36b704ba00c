package envoy

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// limitsOfTen each take reports of usage, under the key k.
var limitsOfTen = map[string]string{
	"budget":  "algorithm: budget",
	"plan":    "algorithm: budget, sources: [{name: promo}, {plan: ten}]",
	"window":  "unit: day, requests_per_unit: 10",
	"sliding": "algorithm: sliding, unit: day, requests_per_unit: 10",
	"bucket":  "algorithm: bucket, unit: day, requests_per_unit: 10",
}

func startWithTen(t *testing.T, limit string, config Config) *fixture {
	f := start(t, "{domain: shop, descriptors: [{key: k, rate_limit: {charge: always, "+limit+"}}]}", config)
	f.backend.Do(command.SetPlan([]byte("ten"), &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: 10}).Append(nil))
	return f
}

func TestALookThatRefusesCountsForItsTenant(t *testing.T) {
	for name, limit := range limitsOfTen {
		tenants, _ := tenant.NewSet([]tenant.Tenant{{Name: "ann", Prefixes: []string{"shop:k=ann"}}})
		meter := usage.NewMeter(func() *tenant.Set { return tenants })
		conn := dial(t, startWithTen(t, limit, Config{Usage: meter}).listen(t), nil)
		refusals := func() int {
			return int(meter.Report(func(tenant.Tenant) bool { return true }).Tenants[0].Total.Refused)
		}
		callAs(conn, "", "shop", "k=ann hits=11")
		before := refusals()
		for range 20 {
			if got := callAs(conn, "", "shop", "k=ann hits=0"); !strings.HasPrefix(got, "OVER_LIMIT") {
				t.Fatalf("%s: a look got %s", name, got)
			}
		}
		if got := refusals() - before; got != 20 {
			t.Errorf("%s: %d of 20 refusals were counted", name, got)
		}
	}
}

// Room can come between a look and the news of its refusal.
func TestTheNewsOfARefusalChargesNothing(t *testing.T) {
	for name, limit := range limitsOfTen {
		f := startWithTen(t, limit, Config{})
		f.backend.Do(command.Op{Kind: command.KindAdd, Key: []byte("shop:k=ann"), N: 10}.Append(nil))
		checks, _ := makeChecks(f.server.config.Rules.Rules().Domain("shop"), makeRequest("shop", "k=ann hits=0"))
		look := appendAlone(nil, checks[0].op(), checks[0].Sources)
		before := f.backend.Do(look).String()
		if reply := f.backend.Do(checks[0].refusal()); reply.Code() != 0 || f.backend.Do(look).String() != before {
			t.Errorf("%s: it got %v, and turned %s into %v", name, reply, before, f.backend.Do(look))
		}
	}
}
