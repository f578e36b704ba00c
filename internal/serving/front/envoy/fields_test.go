package envoy

import (
	"os"
	"regexp"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// A newer go-control-plane fails this test until each new field has been decided on.
func TestTheReferenceSaysWhatBecomesOfEveryField(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/reference/envoy.md")
	if err != nil {
		t.Fatal(err)
	}
	fates := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+\\.\\w+)` \\| (honoured|refused|set|never set) \\|").FindAllSubmatch(page, -1) {
		fates[string(row[1])] = string(row[2])
	}
	var walk func(protoreflect.MessageDescriptor)
	walk = func(message protoreflect.MessageDescriptor) {
		for i := range message.Fields().Len() {
			field := message.Fields().Get(i)
			name := string(message.Name()) + "." + string(field.Name())
			if fates[name] == "" {
				t.Errorf("docs/reference/envoy.md does not say what becomes of %s", name)
			}
			if inner := field.Message(); inner != nil && strings.Contains(string(inner.FullName()), ".ratelimit.") && fates[name] != "never set" {
				walk(inner)
			}
		}
	}
	walk(new(rls.RateLimitRequest).ProtoReflect().Descriptor())
	walk(new(rls.RateLimitResponse).ProtoReflect().Descriptor())
}

func addField(to proto.Message, number protowire.Number, value uint64) {
	to.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value))
}

func TestAQuotaModeIsRefusedByNameAndChargesNothing(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	client, request := rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil)), makeRequest("shop", "user=ann")
	for mode := uint64(1); mode <= 3; mode++ {
		addField(request, 4, mode)
		if _, err := client.ShouldRateLimit(t.Context(), request); status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), "quota_mode") {
			t.Errorf("mode %d got %v", mode, err)
		}
	}
	addField(request, 4, 0)
	if got := describe(client.ShouldRateLimit(t.Context(), request)); !strings.Contains(got, "OK left=4") || strings.Count(f.log.String(), "field=") != 1 {
		t.Errorf("the default mode got %s, and the log has %s", got, f.log.String())
	}
}

func TestWhatIsUnknownIsCountedAndLoggedOnce(t *testing.T) {
	f := start(t, shopAndBank, Config{})
	client := rls.NewRateLimitServiceClient(dial(t, f.listen(t), nil))
	for want, spoil := range map[string]func(*rls.RateLimitRequest){
		"RateLimitRequest 90":    func(r *rls.RateLimitRequest) { addField(r, 90, 1) },
		"RateLimitDescriptor 91": func(r *rls.RateLimitRequest) { addField(r.Descriptors[0], 91, 1) },
		"Entry 92":               func(r *rls.RateLimitRequest) { addField(r.Descriptors[0].Entries[0], 92, 1) },
		"RateLimitOverride 93":   func(r *rls.RateLimitRequest) { addField(r.Descriptors[0].Limit, 93, 1) },
		"domain=Shop":            func(r *rls.RateLimitRequest) { r.Domain = "Shop" },
	} {
		request := makeRequest("shop", "user=ann limit=100/DAY")
		spoil(request)
		for range 2 {
			if got := describe(client.ShouldRateLimit(t.Context(), request)); !strings.HasPrefix(got, "OK") {
				t.Errorf("%s got %s", want, got)
			}
		}
		if log := f.log.String(); strings.Count(log, want) != 1 {
			t.Errorf("the log should name %s once:\n%s", want, log)
		}
	}
	if got := testutil.ToFloat64(f.server.metrics.unknownFields); got != 8 {
		t.Errorf("%v calls were counted, of 8", got)
	}
}
