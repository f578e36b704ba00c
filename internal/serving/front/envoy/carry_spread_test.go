package envoy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// call sends hits for Ann, and reports whether they are admitted. Negative ones are a refund.
func (e edited) call(hits int64) bool {
	request := makeRequest("shop", "user=ann")
	request.Descriptors[0].HitsAddend = wrapperspb.UInt64(uint64(max(hits, -hits)))
	request.Descriptors[0].IsNegativeHits = hits < 0
	response, err := rls.NewRateLimitServiceClient(e.conn).ShouldRateLimit(e.t.Context(), request)
	if err != nil {
		e.t.Fatal(err)
	}
	return response.OverallCode == rls.RateLimitResponse_OK
}

func TestEdgesWithOldAndNewRulesShareOneLimit(t *testing.T) {
	t.Parallel()
	for _, after := range []string{"unit: week", "unit: week, charge: admitted", "algorithm: sliding, unit: week", "algorithm: bucket, unit: week"} {
		old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10, charge: admitted"), Config{}))
		old.admits(1)
		edges := []edited{old.another(limitOnUser("requests_per_unit: 10, " + after)), old}
		admitted := 1
		for i := range 30 {
			admitted += edges[i%2].admits(1)
		}
		if admitted != 10 {
			t.Errorf("with %q at one edge, %d are admitted", after, admitted)
		}
	}
}

func TestARefundOutlastsAnEdit(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10, charge: admitted"), Config{}))
	e.admits(10)
	e.load(limitOnUser("unit: week, requests_per_unit: 10, charge: admitted"))
	e.call(-3)
	e.expect("after a refund of 3", 3)
}

func TestAnOverdraftOutlastsAnEdit(t *testing.T) {
	t.Parallel()
	limits := []string{"unit: day", "algorithm: sliding, unit: week", "algorithm: bucket, unit: month"}
	for i, before := range limits {
		after := limits[(i+1)%len(limits)]
		e := startEdited(t, start(t, limitOnUser("requests_per_unit: 1000, charge: always, "+before), Config{}))
		e.call(50_000)
		e.load(limitOnUser("requests_per_unit: 7000, charge: always, " + after))
		if e.call(0) {
			t.Errorf("from %q to %q, a look is admitted with 50,000 used", before, after)
		}
	}
}

func TestACountThatIsCarriedIntoASlidingWindowLastsOnePeriod(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10, charge: admitted"), Config{}))
	e.admits(10)
	e.load(limitOnUser("algorithm: sliding, unit: minute, requests_per_unit: 10, charge: admitted"))
	callAs(e.conn, "", "shop", "user=bob") // the edit counts from now
	e.clock.Add(int64(50 * time.Second))
	e.expect("within the minute", 0)
	e.clock.Add(int64(20 * time.Second))
	e.expect("70 s after the last hit", 10)
}

func TestACountOutlastsTheRemovalOfItsOwnRule(t *testing.T) {
	t.Parallel()
	const everybody = "{key: user, rate_limit: {unit: day, requests_per_unit: 5}}"
	own := "{key: user, value: ann, rate_limit: {unit: week, requests_per_unit: 5}}"
	e := startEdited(t, start(t, "{domain: shop, descriptors: ["+everybody+", "+own+"]}", Config{}))
	e.admits(5)
	e.load("{domain: shop, descriptors: [" + everybody + "]}")
	e.expect("under the wider rule", 0)
}

func TestACountOutlastsTheRemovalOfItsOwnRuleAndLaterReloads(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, annsRuleToo, Config{}))
	lagging := e.another(annsRuleToo)
	e.admits(2)
	e.load(everybodysRule)
	e.load(everybodysRule + "\n")
	e.admits(2)
	lagging.admits(2)
	e.expectLeft("user=ann", "4")
	e.load(annsRuleToo)
	e.expect("once her rule is back", 4)
}

func TestTheCountOfALongNameOutlastsTheRemovalOfItsOwnRule(t *testing.T) {
	t.Parallel()
	name := strings.Repeat("ann", 200)
	e := startEdited(t, start(t, strings.Replace(annsRuleToo, "ann", name, 1), Config{}))
	callAs(e.conn, "", "shop", "user="+name+" hits=4")
	e.load(everybodysRule)
	e.expectLeft("user="+name, "6")
	e.expectLeft("user="+name+"e", "10")
}

func TestHitsThatABanRefusedDoNotOutlastIt(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, strings.Replace(annsRuleToo, "week, requests_per_unit: 10", "year, requests_per_unit: 0", 1), Config{}))
	e.expect("under the ban", 0)
	e.load(everybodysRule)
	e.expect("once it is lifted", 10)
}

func TestARemovedRulesCountIsCarriedIntoOnlyOneWindow(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, annsRuleToo, Config{}))
	idle := e.another(annsRuleToo)
	e.admits(10)
	e.load(everybodysRule)
	idle.load(everybodysRule)
	e.expect("on that day", 0)
	e.clock.Add(int64(24 * time.Hour))
	e.load(everybodysRule + "\n")
	if got := inTurn(idle, e); got != 10 {
		t.Errorf("on the next day, %d are admitted", got)
	}
}

// refusalsInShadowMode sends more requests than a rule allows, and returns an error if the feed tells of any.
func refusalsInShadowMode(t *testing.T, limit string) error {
	e := startEdited(t, start(t, "{domain: shop, descriptors: [{key: user, shadow_mode: true, rate_limit: {"+limit+"}}]}", Config{}))
	e.expect("in shadow mode", 20)
	page, err := e.backend.Events(t.Context(), events.Query{Count: 10})
	if err != nil {
		t.Fatal(err)
	}
	if len(page.Events) > 0 {
		return fmt.Errorf("the feed has %d events: %v", len(page.Events), page.Events)
	}
	return nil
}

func TestARateLimitThatCannotRefuseRaisesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, algorithm := range []string{"window", "sliding", "bucket"} {
		for _, charge := range []string{"", ", charge: admitted"} {
			if err := refusalsInShadowMode(t, "unit: day, requests_per_unit: 5, algorithm: "+algorithm+charge); err != nil {
				t.Errorf("%s%s: %v", algorithm, charge, err)
			}
		}
	}
}

func TestABucketInShadowModeTellsOfHitsThatNoBucketCouldHold(t *testing.T) {
	t.Parallel()
	const rule = "{key: user, shadow_mode: true, rate_limit: {algorithm: bucket, unit: day, requests_per_unit: 5}}"
	e := startEdited(t, start(t, "{domain: shop, descriptors: ["+rule+"]}", Config{}))
	for _, descriptor := range []string{"user=ann hits=6", "user=bob hits=1000000000"} {
		if got := callAs(e.conn, "", "shop", descriptor); !strings.Contains(got, "shadow_over_limit") {
			t.Errorf("%s got %s", descriptor, got)
		}
	}
}

func TestABudgetThatCannotRefuseRaisesNoRefusal(t *testing.T) {
	t.Parallel()
	err := refusalsInShadowMode(t, "algorithm: budget, charge: admitted")
	knownbug.Expect(t, "K112", "^the feed has 1 ", func() error { return err })
}
