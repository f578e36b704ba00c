package groups

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	common "github.com/envoyproxy/go-control-plane/envoy/extensions/common/ratelimit/v3"
	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// askEnvoysService returns the verdict on an account's hits under a plan, and the reason if they were not counted.
func askEnvoysService(t *testing.T, edge *local.Process, account, plan string, hits uint64) string {
	t.Helper()
	conn, err := grpc.NewClient(edge.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	entries := []*common.RateLimitDescriptor_Entry{{Key: "account", Value: account}, {Key: "tier", Value: plan}}
	request := &rls.RateLimitRequest{Domain: "shop", Descriptors: []*common.RateLimitDescriptor{{Entries: entries, HitsAddend: wrapperspb.UInt64(hits)}}}
	response, err := rls.NewRateLimitServiceClient(conn).ShouldRateLimit(localtest.Context(t), request)
	must(t, err)
	return fmt.Sprint(response.OverallCode, " ", response.DynamicMetadata.GetFields()["uncounted"].GetStringValue())
}

func TestEnvoyAdmitsNoAccountWhoseUsageCannotBeCharged(t *testing.T) {
	t.Parallel()
	const secret = "one secret for everybody"
	config, dir := oneCluster(1), t.TempDir()
	config.Rules = t.TempDir()
	secretFile, users := filepath.Join(dir, "secret"), filepath.Join(dir, "users.yaml")
	for path, text := range map[string]string{
		secretFile: secret,
		users: `{users: [{name: ops, role: admin, secret_file: secret}, {name: edge, role: spend, prefixes: ['shop:'], plans: [free], secret_file: secret}],
			tenants: [{name: shop, prefixes: ['shop:'], share: 16KiB}]}`,
		filepath.Join(config.Rules, "shop.yaml"): `{domain: shop, descriptors: [{key: account, descriptors: [
			{key: tier, rate_limit: {algorithm: budget, charge: always, plan_from: tier}}]}]}`,
	} {
		must(t, os.WriteFile(path, []byte(text), 0o600))
	}
	config.ServeFlags, config.EdgeFlags = append(config.ServeFlags, "--users", users), []string{"--user", "edge", "--secret-file", secretFile}
	c := localtest.Start(t, config)
	ops := connectAs(t, c.Replicas[0], "ops", secret)
	expect := func(account, plan string, hits uint64, want string) {
		t.Helper()
		if got := askEnvoysService(t, c.Edges[0], account, plan, hits); !strings.HasPrefix(got, want) {
			t.Errorf("%d hits of %s under %s: got %s, want %s", hits, account, plan, got, want)
		}
	}
	ops.expect("TH.PLAN SET free ALLOWANCE 1 EVERY 3153600000000", "OK", "TH.PLAN SET pro ALLOWANCE 1 EVERY 3153600000000", "OK")
	expect("ann", "pro", 0, "OVER_LIMIT NOPERM")
	expect("ann", "free", 0, "OK")
	expect("ann", "free", 0, "OK")
	ops.expect("DBSIZE", "0", "TH.BOOKS shop: 0", "[0 []]", "TH.PLAN SET free ALLOWANCE 100 EVERY 3153600000000", "OK")
	expect("ann", "free", 60, "OK")

	for i := 0; !strings.HasPrefix(ops.ask(fmt.Sprint("SET shop:", i, " 1")), "OOM"); i++ {
	}
	expect("bob", "free", 0, "OVER_LIMIT OOM")
	expect("ann", "free", 0, "OK")
	expect("ann", "free", 40, "OK")
	expect("ann", "free", 0, "OVER_LIMIT")
}

func TestAnEdgeThatMayOnlySpendCarriesCountsOverARestart(t *testing.T) {
	t.Parallel()
	config, dir := oneCluster(1), t.TempDir()
	config.Rules = t.TempDir()
	write := func(path, text string) string {
		must(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	limitPerYears := func(years int) {
		write(filepath.Join(config.Rules, "shop.yaml"), fmt.Sprintf(`{domain: shop, descriptors: [{key: account, descriptors: [
			{key: tier, rate_limit: {unit: year, unit_multiplier: %d, requests_per_unit: 10}}]}]}`, years))
	}
	secret := write(filepath.Join(dir, "secret"), "one secret for everybody")
	users := write(filepath.Join(dir, "users.yaml"), `{users: [{name: edge, role: spend, prefixes: ['shop:'], secret_file: secret}],
		tenants: [{name: shop, prefixes: ['shop:'], share: 16KiB}]}`)
	config.ServeFlags, config.EdgeFlags = append(config.ServeFlags, "--users", users), []string{"--user", "edge", "--secret-file", secret}
	limitPerYears(90)
	edge := localtest.Start(t, config).Edges[0]
	expect := func(hits uint64, want string) {
		t.Helper()
		if got := askEnvoysService(t, edge, "ann", "free", hits); got != want+" " {
			t.Errorf("%d hits: got %s, want %s", hits, got, want)
		}
	}
	expect(4, "OK")
	must(t, edge.Stop())
	limitPerYears(99)
	must(t, edge.Start())
	must(t, edge.WaitReady(localtest.Context(t)))
	expect(6, "OK")
	expect(1, "OVER_LIMIT")
}

// A record is written again each day and at a new limit, so that must need no room.
func TestARuleWithARecordGoesOnInAFullShareOrStore(t *testing.T) {
	t.Parallel()
	for name, tenants := range map[string]string{"share": `[{name: shop, prefixes: ['shop:'], share: 16KiB}]`, "store": "[]"} {
		t.Run(name, func(t *testing.T) {
			const secret = "one secret for everybody"
			config, dir := oneCluster(1), t.TempDir()
			config.Rules = t.TempDir()
			secretFile, users := filepath.Join(dir, "secret"), filepath.Join(dir, "users.yaml")
			must(t, os.WriteFile(secretFile, []byte(secret), 0o600))
			must(t, os.WriteFile(users, fmt.Appendf(nil, `{tenants: %s, users: [{name: ops, role: admin, secret_file: secret},
				{name: edge, role: spend, prefixes: ['shop:'], secret_file: secret}]}`, tenants), 0o600))
			writeRule := func(years, limit int) {
				must(t, os.WriteFile(filepath.Join(config.Rules, "shop.yaml"), fmt.Appendf(nil, `{domain: shop, descriptors: [{key: account, descriptors: [
					{key: tier, rate_limit: {unit: year, unit_multiplier: %d, requests_per_unit: %d}}]}]}`, years, limit), 0o600))
			}
			config.ServeFlags = append(config.ServeFlags, "--users", users, "--max-disk", "16MiB")
			config.EdgeFlags = []string{"--user", "edge", "--secret-file", secretFile}
			writeRule(90, 1)
			c := localtest.Start(t, config)
			expectUnder := func(years, limit int, want string) {
				t.Helper()
				must(t, c.Edges[0].Stop())
				writeRule(years, limit)
				must(t, c.Edges[0].Start())
				must(t, c.Edges[0].WaitReady(localtest.Context(t)))
				if got := askEnvoysService(t, c.Edges[0], "ann", "free", 1); !strings.HasPrefix(got, want) {
					t.Errorf("under %d in %d years: got %s, want %s", limit, years, got, want)
				}
			}
			expectUnder(90, 1, "OK")
			ops, serial := connectAs(t, c.Replicas[0], "ops", secret), 0
			for _, bytes := range []int{30_000, 1000, 1} {
				for serial++; !strings.HasPrefix(ops.ask(fmt.Sprint("SET shop:", serial, " ", strings.Repeat("1", bytes))), "OOM"); serial++ {
				}
			}
			expectUnder(90, 1000, "OK")
			expectUnder(99, 1000, "OVER_LIMIT UNKNOWN the edge keeps the usage, and will charge it later; its first try got: OOM")
		})
	}
}
