package envoy

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/proto"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

var intricate = `
domain: shop
descriptors:
  - {key: a, value: "*bot*", rate_limit: {unlimited: true}}
  - {key: a, value: "x*cat*cat*dog", rate_limit: {unlimited: true, replaces: [{name: plain}]}}
  - {key: a, value: "*dog", shadow_mode: true, rate_limit: {unit: day, requests_per_unit: 1}}
  - {key: a, value: "` + strings.Repeat("x", 300) + `", rate_limit: {unlimited: true}}
  - {key: a, rate_limit: {name: plain, unit: day, requests_per_unit: 2}, descriptors: [{key: a, value: "cat*", rate_limit: {unlimited: true}}]}
  - key: backend_name
    quota_mode: true
    rate_limit: {unit: day, requests_per_unit: 3}
    descriptors: [{key: a, quota_mode: true, rate_limit: {unlimited: true}}]
  - {key: q, value: "*cat*", quota_mode: true, rate_limit: {unlimited: true}}
  - {key: q, quota_mode: true, rate_limit: {unit: day, requests_per_unit: 4}}
`

// text has words at any distance from where a Walk's strides meet.
func text(r *rand.Rand) (text string) {
	for range r.IntN(4) {
		text += strings.Repeat("x", []int{0, 300, r.IntN(3000)}[r.IntN(3)]) + []string{"", "bo", "bot", "cat", "cat", "dog"}[r.IntN(6)]
	}
	return text
}

func randomRequest(r *rand.Rand) []byte {
	backends := []string{text(r), text(r)}
	var descriptors []string
	for range 1 + r.IntN(5) {
		backend := "backend_name=" + backends[r.IntN(2)]
		entries := []string{"a=" + text(r), "a=" + text(r) + ",a=" + text(r), backend, backend + ",a=" + text(r), "q=" + text(r), "z=" + text(r)}
		descriptors = append(descriptors, entries[r.IntN(6)]+[]string{" hits=0", " refund hits=7", " limit=9/DAY", "", "", "", "", ""}[r.IntN(8)])
	}
	message, _ := proto.Marshal(makeRequest("shop", descriptors...))
	switch r.IntN(8) {
	case 0:
		message[r.IntN(min(len(message), 24))] = byte(r.IntN(256))
	case 1:
		message = message[:1+r.IntN(len(message))]
	}
	return message
}

// readWhole is what a call with room does.
func readWhole(set *rules.Set, message []byte) ([]*check, bool) {
	request := new(rls.RateLimitRequest)
	if _, err := countParts(message, request.ProtoReflect().Descriptor()); err != nil || decodeRequest(message, request) != nil {
		return nil, false
	}
	checks, err := makeChecks(set.Domain(request.Domain), request)
	return checks, err == nil
}

func TestACallWithoutRoomKeepsTheCostInItsEntries(t *testing.T) {
	set := start(t, metered, Config{}).server.config.Rules.Rules()
	for account, isKept := range map[string]bool{"ann": true, strings.Repeat("x", maxEntriesBytes): false} {
		message, _ := proto.Marshal(makeRequest("shop", "account="+account+",hits_addend=5000000000"))
		s := skimmer{rules: set}
		s.Skim(message)
		if got, ok := s.checks(); !ok || !got[0].isReport() || got[0].keyIsLost == isKept || isKept && got[0].hits != 5e9 {
			t.Errorf("an account of %d bytes is skimmed as %+v", len(account), got)
		}
	}
}

func TestSkimmingFindsWhatReadingDoes(t *testing.T) {
	r, set := rand.New(rand.NewPCG(1, 0)), start(t, intricate, Config{}).server.config.Rules.Rules()
	stripped := 0
	for range 30_000 {
		message, s := randomRequest(r), skimmer{rules: set}
		for rest := message; len(rest) > 0; {
			n := 1 + r.IntN(len(rest))
			s.Skim(rest[:n])
			rest = rest[n:]
		}
		want, valid := readWhole(set, message)
		got, ok := s.checks()
		if ok != valid && !s.disordered || ok && len(got) != len(want) {
			t.Fatalf("skimming finds %d checks and reading %d, in %q", len(got), len(want), message)
		}
		for i, c := range got {
			w := want[i]
			same := func(all []*check, c *check) int {
				return slices.IndexFunc(all, func(other *check) bool { return other.alternative.way == c.alternative.way })
			}
			if fmt.Sprint(c.Rule, c.hits, c.refund, c.namesHits, same(got, c)) != fmt.Sprint(w.Rule, w.hits, w.refund, w.namesHits, same(want, w)) || !c.keyIsLost && !bytes.Equal(c.Key, w.Key) {
				t.Fatalf("descriptor %d of %q is %+v, want %+v", i, message, c, w)
			}
		}
		forgo(got, errNoRoom)
		if forgo(want, errNoRoom); ok && (refused(got) || firstError(got) != nil) != (refused(want) || firstError(want) != nil) {
			t.Fatalf("the verdicts on %q differ", message)
		}
		stripped += len(s.stripped)
	}
	if stripped < 1000 {
		t.Errorf("only %d descriptors lost their entries", stripped)
	}
}

func TestACallThatIsPlainlyRefusedWouldBeAfterReadingToo(t *testing.T) {
	const more = "  - {key: usage, rate_limit: {unit: day, requests_per_unit: 5, charge: always}}\n"
	r, set := rand.New(rand.NewPCG(3, 0)), start(t, intricate+more, Config{}).server.config.Rules.Rules()
	entries := []string{"a=ann", "a=ann", "a=bot", "a=dog", "a=xcatcatdog", "a=ann,hits_addend=7", "q=1", "q=cat", "z=1", "usage=ann"}
	plain := 0
	for range 5000 {
		var descriptors []string
		for range 1 + r.IntN(3) {
			descriptors = append(descriptors, entries[r.IntN(len(entries))]+[]string{" hits=3", " refund", " limit=9/DAY", "", "", "", "", ""}[r.IntN(8)])
		}
		request := makeRequest("shop", descriptors...)
		request.HitsAddend = r.Uint32N(3)
		message, _ := proto.Marshal(request)
		s := newSkimmer(set)
		if s.Skim(message); !s.isPlainlyRefused() {
			continue
		}
		plain++
		s.release()
		checks, _ := readWhole(set, message)
		if forgo(checks, errNoRoom); !refused(checks) || countReports(checks) > 0 {
			t.Fatalf("%q with %d hits passes for plain", descriptors, request.HitsAddend)
		}
	}
	if plain < 100 {
		t.Errorf("only %d were plain", plain)
	}
}

func TestSkimmingFindsTheLimitsAmongAnyNumberOfDescriptors(t *testing.T) {
	r, set := rand.New(rand.NewPCG(2, 0)), start(t, intricate, Config{}).server.config.Rules.Rules()
	idle, others := []string{"z=1", "a=bot hits=3", "a=xcatcatdog"}, []string{"a=ann", "a=dog hits=2", "q=cat", "q=1", "z=1 limit=9/DAY"}
	outcome := func(checks []*check, ok bool) (text string) {
		forgo(checks, errNoRoom)
		for _, c := range checks {
			if c.limited() {
				text += fmt.Sprintln(c.Rule, c.hits)
			}
		}
		return fmt.Sprint(text, ok, refused(checks))
	}
	for range 60 {
		descriptors := slices.Repeat(idle[:1+r.IntN(3)], 200+r.IntN(200))
		for range []int{0, 1, 3, maxDescriptors - 1, maxDescriptors + 1}[r.IntN(5)] {
			descriptors = slices.Insert(descriptors, r.IntN(len(descriptors)+1), others[r.IntN(len(others))])
		}
		message, _ := proto.Marshal(makeRequest("shop", descriptors...))
		s := skimmer{rules: set}
		s.Skim(message)
		if got, want := outcome(s.checks()), outcome(readWhole(set, message)); got != want {
			t.Fatalf("of %d descriptors, skimming finds\n%s\nand reading\n%s", len(descriptors), got, want)
		}
	}
}

func TestASkimmerHoldsLittle(t *testing.T) {
	set := start(t, intricate, Config{}).server.config.Rules.Rules()
	long := strings.Repeat("x", 1<<20)
	for i, message := range [][]byte{
		field(1, []byte(long)), bytes.Repeat(field(2, nil), 1<<20), bytes.Repeat([]byte{0xff}, 1<<20), asEnvoySends(long+"=", "a="+long),
		asEnvoySends(slices.Repeat([]string{"backend_name=" + long[:4000]}, maxDescriptors)...), field(2, bytes.Repeat(field(1, nil), 1<<14)),
	} {
		var before, after runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&before)
		skimmers := slices.Repeat([]skimmer{{rules: set}}, 100)
		for i := range skimmers {
			skimmers[i].Skim(message)
		}
		runtime.GC()
		runtime.ReadMemStats(&after)
		if held := int(after.HeapAlloc-before.HeapAlloc) / len(skimmers); held > 2*callBytes {
			t.Errorf("of request %d it holds %d bytes", i, held)
		}
		runtime.KeepAlive(skimmers)
	}
}

func BenchmarkFindingTheRules(b *testing.B) {
	set := start(b, intricate, Config{}).server.config.Rules.Rules()
	for name, message := range map[string][]byte{
		"short": asEnvoySends("a=ann"), "long": asEnvoySends("a=" + strings.Repeat("y", 60<<10)),
		"many": asEnvoySends(slices.Repeat([]string{"a=" + strings.Repeat("y", 40)}, maxDescriptors)...),
	} {
		b.Run(name+"/read", func(b *testing.B) {
			for b.Loop() {
				readWhole(set, message)
			}
		})
		b.Run(name+"/skimmed", func(b *testing.B) {
			for b.Loop() {
				s := skimmer{rules: set}
				s.Skim(message)
				s.checks()
			}
		})
	}
}
