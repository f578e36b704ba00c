package envoy

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// answerTo sends any bytes as a request, and returns the first line of the answer.
func answerTo(t *testing.T, conn *grpc.ClientConn, message []byte) string {
	request, response := new(emptypb.Empty), new(rls.RateLimitResponse)
	request.ProtoReflect().SetUnknown(message)
	first, _, _ := strings.Cut(describe(response, conn.Invoke(t.Context(), shouldRateLimit, request, response)), "\n")
	return first
}

// asEnvoySends has a descriptor for each "key=value", whether or not that is UTF-8.
func asEnvoySends(entries ...string) []byte {
	message := field(1, []byte("shop"))
	for _, entry := range entries {
		key, value, _ := strings.Cut(entry, "=")
		message = append(message, field(2, field(1, append(field(1, []byte(key)), field(2, []byte(value))...)))...)
	}
	return message
}

func TestAnyValueIsCountedUnderItsOwnKey(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	conn, long := dial(t, f.listen(t), nil), strings.Repeat("x", 60<<10)
	copies := slices.Repeat([]string{"agent=" + long}, 10)
	for i, value := range []string{"\xff", "\xfe", "\xef\xbf\xbd", "\x00", long + "a", long + "b", long + "\xff"} {
		for _, want := range []string{"OK", "OK", "OK", "OK", "OK", "OVER_LIMIT"} {
			if got := answerTo(t, conn, asEnvoySends(append(copies, "user="+value)...)); got != want {
				t.Fatalf("value %d got %s, want %s", i, got, want)
			}
		}
	}
	if _, err := f.server.metrics.private.Gather(); err != nil {
		t.Error(err)
	}
}

func TestWhatIsTooLargeToJudgeIsRefused(t *testing.T) {
	many := func(count int, key string) (entries []string) {
		for i := range count {
			entries = append(entries, fmt.Sprint(key, "=", i))
		}
		return entries
	}
	pool := share.NewPool(1 << 20)
	f := start(t, shopAndBank, Config{Buffers: pool})
	conn := dial(t, f.listen(t), nil)
	for name, entries := range map[string][]string{
		"too long":            {"user=" + strings.Repeat("x", largeRequestBytes)},
		"no room to receive":  {"user=" + strings.Repeat("x", 1<<20)},
		"no room to decode":   {"user=" + strings.Repeat("x", 120<<10)},
		"many descriptors":    many(maxDescriptors+1, "user"),
		"many in one command": many(65, "credit"),
	} {
		if got := answerTo(t, conn, asEnvoySends(append(entries, "user=ann")...)); got != "OVER_LIMIT" {
			t.Errorf("%s: got %s", name, got)
		}
	}
	if got := testutil.ToFloat64(f.server.metrics.tooLarge); got != 5 {
		t.Errorf("%v were counted", got)
	}
	if got := callAs(conn, "", "shop", "user=ann"); !strings.Contains(got, "OK left=4") {
		t.Errorf("afterwards: %s", got)
	}
	eventually(t, "all is given back", func() bool { return pool.Taken() == 0 })
}

func TestDescriptorsWithoutALimitMakeNoRequestTooLarge(t *testing.T) {
	f := start(t, metered, Config{})
	descriptors := append(slices.Repeat([]string{"other=x"}, 4*maxDescriptors), "account=ann hits=3")
	callAs(dial(t, f.listen(t), nil), "", "shop", descriptors...)
	if refused := testutil.ToFloat64(f.server.metrics.tooLarge); refused > 0 || f.balance(annsAccount) != `"-3"` {
		t.Errorf("%v were too large, and the balance is %s", refused, f.balance(annsAccount))
	}
}

// Envoy can take hits from a header.
func TestNoNumberOfHitsFailsACall(t *testing.T) {
	rules := "domain: shop\ndescriptors:\n"
	kinds := []string{"unit: day, requests_per_unit: 5", "algorithm: bucket, unit: year, requests_per_unit: 1", "algorithm: budget"}
	var keys []string
	for i, kind := range kinds {
		for _, charge := range []string{"always", "admitted"} {
			keys = append(keys, fmt.Sprint(charge, i))
			rules += fmt.Sprintf("  - {key: %s%d, rate_limit: {%s, charge: %s}}\n", charge, i, kind, charge)
		}
	}
	conn := dial(t, start(t, rules, Config{}).listen(t), nil)
	for _, key := range keys {
		for _, hits := range []string{"1000000000", "18446744073709551615", "18446744073709551615", "18446744073709551615", "1"} {
			if got := callAs(conn, "", "shop", key+"=a hits="+hits, key+"=a hits=1000000000"); !strings.HasPrefix(got, "OVER_LIMIT") {
				t.Errorf("%s hits on %s got %s", hits, key, got)
			}
		}
	}
}

func TestOurDecoderAgreesWithTheLibrarys(t *testing.T) {
	want := makeRequest("shop", "a=1,b=,c=3 hits=0", "d=4 refund hits=7 limit=9/DAY")
	want.HitsAddend = 3
	message, err := proto.Marshal(want)
	got := new(rls.RateLimitRequest)
	if err != nil || decodeRequest(message, got) != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, want %v (%v)", got, want, err)
	}
}

func TestACallThatFailsBeforeItIsReadIsCounted(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	dial(t, f.listen(t), nil).Invoke(t.Context(), "/no/method", new(emptypb.Empty), new(emptypb.Empty))
	if got := testutil.ToFloat64(f.server.metrics.calls.WithLabelValues("Unimplemented")); got != 1 {
		t.Errorf("%v were counted", got)
	}
}

func TestNearItsTenantsShareAnEmptyBudgetStillRefuses(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	f.backend.new, f.backend.noRoom = []string{"shop:user=new#w60000"}, command.TenantHurried
	if got := callAs(dial(t, f.listen(t), nil), "", "shop", "credit=ann", "user=new"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Errorf("got %s", got)
	}
}

func TestADebtThatCanGrowNoFurtherStillRefuses(t *testing.T) {
	const rules = "{domain: shop, descriptors: [{key: account, rate_limit: {algorithm: budget, charge: always}}]}"
	conn := dial(t, start(t, rules, Config{}).listen(t), nil)
	for _, hits := range []string{"9223372036854775807", "9223372036854775807", "2"} {
		if got := callAs(conn, "", "shop", "account=a hits="+hits); !strings.HasPrefix(got, "OVER_LIMIT") {
			t.Errorf("%s hits got %s", hits, got)
		}
	}
}

func TestHitsThatWereNotCountedShowAsAnError(t *testing.T) {
	f := start(t, "{domain: shop, descriptors: [{key: account, rate_limit: {algorithm: budget, charge: always}}]}", Config{})
	conn := dial(t, f.listen(t), nil)
	for range 2 { // the second would overflow the debt
		callAs(conn, "", "shop", "account=a hits=9223372036854775807")
	}
	if got := testutil.ToFloat64(f.server.metrics.checks.WithLabelValues("shop", "account", "error")); got != 1 {
		t.Errorf("%v checks had the outcome error", got)
	}
}
