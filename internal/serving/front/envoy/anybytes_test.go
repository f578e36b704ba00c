package envoy

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/emptypb"
	"pgregory.net/rapid"

	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const envoysCredential = "Bearer envoy:the-long-secret-of-envoy"

// envoyWith returns a users file of one spender.
func envoyWith(t *testing.T, rights string) (users *auth.Users, secretFile string) {
	dir := t.TempDir()
	secretFile = filepath.Join(dir, "s")
	os.WriteFile(secretFile, []byte("the-long-secret-of-envoy"), 0o600)
	os.WriteFile(filepath.Join(dir, "users.yaml"), []byte("users: [{name: envoy, role: spend, secret_file: s, "+rights+"}]"), 0o600)
	users, err := auth.LoadUsers(filepath.Join(dir, "users.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	return users, secretFile
}

// everyKindOfRule has each under a key of its own, and then the key "tier". The key "banned" refuses all.
func everyKindOfRule() (text string, keys []string) {
	limits := []string{"unlimited: true", "algorithm: budget, charge: admitted, up_to: true, plan_from: tier"}
	for _, limit := range []string{
		"unit: day, requests_per_unit: 5", "algorithm: sliding, unit: day, requests_per_unit: 5", "algorithm: bucket, unit: year, requests_per_unit: 1",
		"algorithm: budget", "algorithm: budget, plan: free", "algorithm: budget, plan_from: tier",
		"algorithm: budget, sources: [{name: promo}, {plan_from: tier}, {name: prepaid, plan: free}]",
	} {
		limits = append(limits, limit+", charge: always", limit+", charge: admitted")
	}
	text = "domain: shop\nresponse_headers: true\ndescriptors:\n  - {key: banned, rate_limit: {unit: day, requests_per_unit: 0}}\n"
	for _, limit := range limits {
		for _, mode := range []string{"", "shadow_mode: true, ", "quota_mode: true, metadata: {a: b}, "} {
			keys = append(keys, fmt.Sprint("k", len(keys)))
			text += fmt.Sprintf("  - {key: %s, descriptors: [{key: tier, detailed_metric: true, %srate_limit: {%s}}]}\n", keys[len(keys)-1], mode, limit)
		}
	}
	return text, keys
}

func TestAnyBytesInAnyFieldGetAVerdictAndLiftNoBan(t *testing.T) {
	text, keys := everyKindOfRule()
	odd := rapid.Map(rapid.SliceOfN(rapid.OneOf(
		rapid.SampledFrom([]string{"free", "free", "@", "\xe9", "\x00", "\xff\x00db\x01", ":", "{", "}", "%", "\r\n", "'", strings.Repeat("x", 240), strings.Repeat("#", 5000)}),
		rapid.Map(rapid.SliceOfN(rapid.Byte(), 1, 8), func(b []byte) string { return string(b) }),
	), 0, 3), func(parts []string) string { return strings.Join(parts, "") })
	mostly := func(t *rapid.T, usual ...string) []byte {
		if rapid.IntRange(0, 9).Draw(t, "odd") == 5 {
			return []byte(odd.Draw(t, "text"))
		}
		return []byte(rapid.SampledFrom(usual).Draw(t, "usual"))
	}
	perhaps := func(t *rapid.T, part []byte) []byte {
		return rapid.SampledFrom([][]byte{nil, nil, part, nil}).Draw(t, "part")
	}
	number := func(t *rapid.T, field protowire.Number) []byte {
		n := rapid.OneOf(rapid.Uint64Range(0, 8), rapid.Uint64(), rapid.SampledFrom([]uint64{math.MaxUint32, math.MaxInt64})).Draw(t, "number")
		return protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.VarintType), n)
	}
	entry := func(key, value []byte) []byte { return field(1, append(field(1, key), field(2, value)...)) }

	for name, rights := range map[string]string{"every right": "owns: [''], plans: ['*']", "one plan": "prefixes: ['shop:'], plans: [free]", "some keys": "prefixes: ['shop:k1', 'shop:banned']"} {
		t.Run(name, func(t *testing.T) {
			users, _ := envoyWith(t, rights)
			f := start(t, text, Config{Users: users})
			f.backend.Do(command.SetPlan([]byte("free"), &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: 5}).Append(nil))
			conn, ctx := dial(t, f.listen(t), nil), metadata.AppendToOutgoingContext(t.Context(), "authorization", envoysCredential)
			rapid.Check(t, func(t *rapid.T) {
				for range 10 {
					domain, banned := mostly(t, "shop"), rapid.Bool().Draw(t, "banned")
					if len(domain) == 0 {
						continue // Envoy refuses such a configuration
					}
					var refund []byte // of a budget it is a top-up, which Envoy is set up for, and no visitor asks for
					if name == "every right" {
						refund = number(t, 4)
					}
					message := append(field(1, domain), perhaps(t, number(t, 3))...)
					for range rapid.IntRange(1, 4).Draw(t, "descriptors") {
						descriptor := field(2, slices.Concat(
							entry(mostly(t, keys...), []byte(odd.Draw(t, "account"))), entry(mostly(t, "tier"), []byte(odd.Draw(t, "plan"))),
							perhaps(t, field(2, slices.Concat(number(t, 1), number(t, 2), perhaps(t, field(3, number(t, 1)))))),
							perhaps(t, field(3, number(t, 1))), perhaps(t, refund)))
						message = slices.Concat(message, descriptor, perhaps(t, descriptor))
					}
					if banned {
						message = append(message, field(2, entry([]byte("banned"), []byte(odd.Draw(t, "address"))))...)
					}
					request, response := new(emptypb.Empty), new(rls.RateLimitResponse)
					request.ProtoReflect().SetUnknown(message)
					if err := conn.Invoke(ctx, shouldRateLimit, request, response); err != nil {
						t.Fatalf("the call failed: %.300v", err)
					}
					if banned && string(domain) == "shop" && response.OverallCode != rls.RateLimitResponse_OVER_LIMIT {
						t.Fatalf("a banned visitor got %v", response)
					}
				}
			})
			if _, err := f.server.metrics.private.Gather(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPlanOrKeyThatTheEdgesOwnUserLacksLiftsNoBan(t *testing.T) {
	f := start(t, `
domain: shop
descriptors:
  - {key: banned, rate_limit: {unit: day, requests_per_unit: 0}}
  - {key: account, descriptors: [{key: tier, rate_limit: {algorithm: budget, charge: admitted, plan_from: tier}}]}
  - {key: user, rate_limit: {unit: day, requests_per_unit: 5, charge: admitted}}
`, Config{})
	f.backend.broken[annsAccount], f.backend.broken["shop:user=ann#w86400000"] = command.CodeNoPerm, command.CodeNoPerm
	conn := dial(t, f.listen(t), nil)
	for _, denied := range []string{"account=ann,tier=gold", "user=ann"} {
		if got := callAs(conn, "", "shop", denied, "banned=ann"); !strings.HasPrefix(got, "OVER_LIMIT") {
			t.Errorf("%s got %s", denied, got)
		}
	}
}
