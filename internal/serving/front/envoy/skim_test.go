package envoy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

func ends(value string) string {
	if len(value) <= 2*rules.EndBytes {
		return value
	}
	return value[:rules.EndBytes] + value[len(value)-rules.EndBytes:]
}

// text has a length at which something changes.
func text(r *rand.Rand) string {
	letters := make([]byte, []int{2, rules.EndBytes, 2 * rules.EndBytes, 300}[r.IntN(4)]+r.IntN(4)-1)
	for i := range letters {
		letters[i] = 'a' + byte(r.IntN(26))
	}
	return string(letters)
}

func decoded(message []byte) *rls.RateLimitRequest {
	request := new(rls.RateLimitRequest)
	if _, err := countParts(message, request.ProtoReflect().Descriptor()); err != nil || decodeRequest(message, request) != nil {
		return nil
	}
	return request
}

func TestAGistIsItsRequestWithTheLongValuesCut(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		message, _ := proto.Marshal(makeRequest("shop", "a="+text(r)+",b=,c="+text(r)+" hits=0", "d="+text(r)+" refund hits=7 limit=9/DAY"))
		for range r.IntN(4) {
			message[r.IntN(len(message))] = byte(r.IntN(256))
		}
		if r.IntN(4) == 0 {
			message = message[:1+r.IntN(len(message))]
		}
		var s skimmer
		for rest := message; len(rest) > 0; {
			n := 1 + r.IntN(len(rest))
			s.Skim(rest[:n])
			rest = rest[n:]
		}
		want, got := decoded(message), decoded(s.Gist())
		if want == nil {
			if s.Gist() != nil && got != nil {
				t.Fatalf("a malformed request has the gist %v", got)
			}
			continue
		}
		for _, descriptor := range want.Descriptors {
			for _, entry := range descriptor.Entries {
				entry.Value = ends(entry.Value)
			}
		}
		if !proto.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	}
}

func TestTheEndsOfAValuePickItsRuleUnlessThatReadsTheMiddle(t *testing.T) {
	a := func(n int) string { return strings.Repeat("a", n) }
	const end = rules.EndBytes
	for _, value := range []string{"a*b", "*b*", a(end-1) + "*", a(end+1) + "*", "*" + a(end+1), a(2*end - 1), a(2 * end), a(300)} {
		f := start(t, fmt.Sprintf("{domain: shop, descriptors: [{key: j, descriptors: [{key: k, value: %q, rate_limit: {unlimited: true}}]}]}", value), Config{})
		domain := f.server.config.Rules.Rules().Domain("shop")
		matches := func(v string) bool {
			_, ok := domain.Match([]rules.Entry{{Key: "j"}, {Key: "k", Value: v}})
			return ok
		}
		for at := range 301 {
			if v := (a(at) + "b" + a(300))[:300]; matches(v) != matches(ends(v)) && !domain.ReadsMiddle("k") {
				t.Fatalf("the rule for %s tells %s from its ends", value, v)
			}
		}
	}
}

func TestAGistIsBounded(t *testing.T) {
	for _, message := range [][]byte{field(1, make([]byte, 1<<20)), bytes.Repeat(field(2, nil), 1<<20), bytes.Repeat([]byte{0xff}, 1<<20)} {
		var s skimmer
		if s.Skim(message); s.Gist() != nil || len(s.gist)+len(s.head) > maxGistBytes+maxHeadBytes {
			t.Errorf("it keeps %d bytes, and a head of %d", len(s.gist), len(s.head))
		}
	}
}
