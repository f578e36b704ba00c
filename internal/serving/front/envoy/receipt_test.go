package envoy

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// runByHand types the command of a line in a log.
func runByHand(t *testing.T, f *fixture, log string) {
	t.Helper()
	found := regexp.MustCompile(`command=("(\\.|[^"])*")`).FindStringSubmatch(log)
	if found == nil {
		t.Fatalf("the log has no command:\n%s", log)
	}
	line, _ := strconv.Unquote(found[1])
	words := bytes.Fields([]byte(line))
	for i, word := range words {
		if text, err := strconv.Unquote(string(word)); err == nil {
			words[i] = []byte(text)
		}
	}
	cmd, err := new(syntax.Translator).Translate(syntax.Lookup(words[0]), words[1:], nil)
	if err == nil {
		err = ask.Failure(f.backend.Do(cmd))
	}
	if err != nil {
		t.Fatalf("%s got %v", line, err)
	}
}

// startTagged starts an edge of a store with groups.
func startTagged(t *testing.T, limit string) *fixture {
	f := startWithTen(t, limit, Config{})
	tagging := ByDomain{Backend: f.backend, Store: func() (*slot.Store, bool) { return new(slot.Store), true }}
	f.server.config.Backend, f.server.reports.config.Backend = tagging, tagging
	return f
}

// leaveSeven stops an edge that has a report of 7 hits for an account, and returns where it is left, and the log.
func leaveSeven(t *testing.T, limit, account string) (path, log string) {
	f, path := startTagged(t, limit), t.TempDir()
	if err := f.server.Inherit(placeIn(path)); err != nil {
		t.Fatal(err)
	}
	checks, _ := makeChecks(f.server.config.Rules.Rules().Domain("shop"), requestFor(account, 7))
	f.server.reports.backlog.add(newSum("shop", "", checks[0].op(), checks[0].Sources, time.Now()))
	f.server.reports.bequeath()
	return path, f.log.String()
}

func requestFor(account string, hits int) *rls.RateLimitRequest {
	request := makeRequest("shop", "k=? hits="+strconv.Itoa(hits))
	request.Descriptors[0].Entries[0].Value = account
	return request
}

func TestAReportThatIsLeftIsChargedOnceByTheOperatorAndTheNextEdge(t *testing.T) {
	for _, limit := range []string{limitsOfTen["budget"], limitsOfTen["plan"]} {
		for _, account := range []string{"ann", "a b\"'\\\n{é}", strings.Repeat("x", 600)} {
			for _, keepers := range []string{"operator edge", "edge operator", "edge", "operator"} {
				path, log := leaveSeven(t, limit, account)
				next := startTagged(t, limit)
				for keeper := range strings.FieldsSeq(keepers) {
					if keeper == "operator" {
						runByHand(t, next, log)
					} else if err := next.server.Inherit(placeIn(path)); err != nil {
						t.Fatal(err)
					} else {
						stop := next.server.reports.start()
						next.awaitReports(t)
						stop()
					}
				}
				if used := usedBy(next, account); used != 7 || next.lost(lostRefused) > 0 {
					t.Errorf("%s of %.20q: the %s charged %d\n%s", limit, account, keepers, used, &next.log)
				}
			}
		}
	}
}

// usedBy is for a budget of limitsOfTen. One without a plan begins at zero.
func usedBy(f *fixture, account string) int64 {
	checks, _ := makeChecks(f.server.config.Rules.Rules().Domain("shop"), requestFor(account, 0))
	look := checks[0]
	if look.record(f.backend.Do(inOneSlot(new(slot.Store), appendAlone(nil, look.op(), look.Sources))), nil, time.Time{}); look.Sources != nil {
		return 10 - look.verdict.Left
	}
	return -look.verdict.Left
}

func TestAReportThatIsLeftOutlastsARefusalOfItsReceiptsLife(t *testing.T) {
	path, _ := leaveSeven(t, limitsOfTen["budget"], "ann")
	next := startTagged(t, limitsOfTen["budget"])
	next.backend.longestIDLife = 4 * 24 * time.Hour
	if err := next.server.Inherit(placeIn(path)); err != nil {
		t.Fatal(err)
	}
	next.listen(t)
	if next.awaitReports(t); usedBy(next, "ann") != 7 {
		t.Errorf("%d were charged:\n%s", usedBy(next, "ann"), &next.log)
	}
}

// An operator may paste the command into a shell, by mistake.
func TestAVisitorsTextInALoggedCommandIsOneWordAndRunsNothing(t *testing.T) {
	for key, want := range map[string]string{
		"shop:tokens=red{shop}": `shop:tokens=red{shop}`,
		"a b\n'\"\\":            `"a\x20b\x0a\x27\x22\x5c"`,
		"$(a);`b`|c&<d>":        `"\x24\x28a\x29\x3b\x60b\x60\x7cc\x26\x3cd\x3e"`,
	} {
		if got := quoted([]byte(key)); got != want {
			t.Errorf("%q is shown as %s, not as %s", key, got, want)
		}
	}
}
