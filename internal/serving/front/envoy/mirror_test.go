package envoy

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

var everyAlgorithm = []string{"algorithm: window", "algorithm: window, charge: admitted", "algorithm: sliding", "algorithm: bucket", "algorithm: bucket, charge: always"}

func tenOf(algorithm, unit string) string {
	return limitOnUser(algorithm + ", requests_per_unit: 10, unit: " + unit)
}

// inTurn and atOnce make 40 calls for Ann, half of them at each edge.
func inTurn(a, b edited) (admitted int) {
	for range 20 {
		admitted += a.admits(1) + b.admits(1)
	}
	return admitted
}

func atOnce(a, b edited) int {
	other := make(chan int)
	go func() { other <- a.admits(20) }()
	return b.admits(20) + <-other
}

func TestEdgesBetweenWhichAnEditSpreadsAdmitTheLimitOnce(t *testing.T) {
	t.Parallel()
	var edits sync.WaitGroup
	for _, before := range everyAlgorithm {
		for _, after := range everyAlgorithm {
			for name, calls := range map[string]func(a, b edited) int{"in turn": inTurn, "at once": atOnce} {
				f := start(t, tenOf(before, "hour"), Config{})
				f.backend.Backend = submittest.New(submittest.Options{Now: f.server.config.Now, MaxDelay: time.Millisecond})
				old := startEdited(t, f)
				callAs(old.conn, "", "shop", "user=bob")
				e := old.another(tenOf(after, "day"))
				edits.Go(func() {
					if got := calls(old, e); got != 10 {
						t.Errorf("from %q to %q, %d calls %s are admitted", before, after, got, name)
					}
				})
			}
		}
	}
	edits.Wait()
}

// readsRecord has the edge read that again, as it does each minute.
func (e edited) readsRecord() {
	match, _ := e.server.config.Rules.Rules().Domain("shop").Match([]rules.Entry{{Key: "user", Value: "ann"}})
	stored, _ := readRecord(e.backend.Do(lookAtRecord(e.recordName())))
	if write := writeRecord(e.recordName(), stored, match.History.Learn(stored, e.server.config.Now()), time.Hour); write != nil {
		e.backend.Do(write)
	}
	match.History.Confirm(e.server.config.Now())
}

func TestEdgesCountTogetherForAsLongAsTheirRulesDiffer(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, tenOf("algorithm: window", "minute"), Config{}))
	old.readsRecord()
	e := old.another(tenOf("algorithm: sliding", "minute"))
	for range 4 * timeouts.RuleInUse / timeouts.RuleRecord {
		old.clock.Add(int64(timeouts.RuleRecord))
		e.readsRecord()
		old.readsRecord()
	}
	if got := inTurn(old, e); got != 10 {
		t.Errorf("%d are admitted", got)
	}
	old.clock.Add(int64(timeouts.RuleInUse))
	e.readsRecord()
	e.admits(1)
	old.expectLeft("user=ann", "10") // it has made no call for so long that it is taken to have gone
}

func TestARefundAfterAnEditIsNotTakenBack(t *testing.T) {
	t.Parallel()
	for _, after := range everyAlgorithm {
		for _, limit := range []int{10, 5} {
			old := startEdited(t, start(t, tenOf("algorithm: sliding", "day"), Config{}))
			old.admits(10)
			e := old.another(limitOnUser(fmt.Sprint(after, ", unit: week, requests_per_unit: ", limit)))
			refund := 3
			if !strings.Contains(after, "bucket") {
				refund += 10 - limit
			}
			callAs(e.conn, "", "shop", fmt.Sprint("user=ann hits=", refund, " refund"))
			refundStays := func() error {
				if got := e.admits(1) + e.admits(1) + e.admits(1) + e.admits(1); got != 3 {
					return fmt.Errorf("under %d of %q, %d are admitted", limit, after, got)
				}
				return nil
			}
			if strings.Contains(after, "bucket") && limit < 10 {
				t.Run("a bucket that is smaller than the count", func(t *testing.T) {
					knownbug.Expect(t, "K130", `, 0 are admitted$`, refundStays)
				})
			} else if err := refundStays(); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestARefundAfterAnEditGivesTheOldRuleBackNoMore(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 1000"), Config{}))
	callAs(old.conn, "", "shop", "user=ann hits=900")
	e := old.another(tenOf("algorithm: bucket", "minute"))
	callAs(e.conn, "", "shop", "user=ann hits=1 refund")
	old.expectLeft("user=ann", "101")
}

func TestACountThatIsCarriedLateLastsNoLongerThanASlidingWindow(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, tenOf("algorithm: window", "day"), Config{}))
	old.admits(8)
	e := old.another(tenOf("algorithm: sliding", "day"))
	callAs(e.conn, "", "shop", "user=bob")
	old.clock.Add(int64(23 * time.Hour))
	e.expectLeft("user=ann", "2")
	e.expect("late on the first day", 2)
	if got := callAs(e.conn, "", "shop", "user=ann"); !strings.Contains(got, "reset=59m50s") {
		t.Errorf("a refusal is %s", got)
	}
	old.clock.Add(int64(3 * time.Hour))
	e.expect("on the next", 8)
}

func TestAnEditForgivesNoOverdraft(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"window", "sliding", "bucket"} {
		for _, after := range []string{"window", "sliding", "bucket"} {
			old := startEdited(t, start(t, tenEach("unit: day, algorithm: "+before), Config{}))
			callAs(old.conn, "", "shop", "user=ann hits=500")
			e := old.another(limitOnUser("unit: week, requests_per_unit: 70, charge: always, algorithm: " + after))
			if got := callAs(e.conn, "", "shop", "user=ann hits=0"); !strings.HasPrefix(got, "OVER_LIMIT") {
				t.Errorf("from %s to %s, a look gets %s", before, after, got)
			}
		}
	}
}

// Only a check that asks for something and lacks room raises an event.
func TestARaiseThatComesSecondIsRefusedByALook(t *testing.T) {
	for _, algorithm := range everyAlgorithm {
		f := start(t, tenOf(algorithm, "day"), Config{})
		now := f.server.config.Now()
		checks, _ := makeChecks(f.server.config.Rules.Rules().Domain("shop"), makeRequest("shop", "user=ann"))
		raise := carry{&checks[0].Match, checks[0], []rules.Former{{Before: checks[0].Rule, At: now, Until: now.Add(time.Hour)}}}.raise([]int64{0, 1}, now)
		first, second := f.backend.Do(raise).String(), f.backend.Do(raise).String()
		if !strings.HasPrefix(first, "[1 [1 ") || !strings.HasPrefix(second, "[0 [1 ") {
			t.Errorf("under %q the replies are %s and %s", algorithm, first, second)
		}
	}
}

const (
	everybodysRule = "{domain: shop, descriptors: [{key: user, rate_limit: {unit: day, requests_per_unit: 10}}]}"
	annsRuleToo    = "{domain: shop, descriptors: [{key: user, rate_limit: {unit: day, requests_per_unit: 10}}, {key: user, value: ann, rate_limit: {unit: week, requests_per_unit: 10}}]}"
)

func TestRemovingAValuesOwnRuleTouchesNoOtherValue(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, annsRuleToo, Config{}))
	lagging := e.another(annsRuleToo)
	e.load(everybodysRule)
	callAs(e.conn, "", "shop", "user=bob hits=8")
	if got := e.backend.Do(command.Op{Kind: command.KindExists, Key: []byte("shop:user=bob#w604800000")}.Append(nil)).String(); got != "0" {
		t.Errorf("another value has a key of the removed rule: %s", got)
	}
	e.clock.Add(int64(24 * time.Hour))
	lagging.load(everybodysRule)
	lagging.expectLeft("user=bob", "10")
}

func TestACountOutlastsTheRemovalOfItsRuleAtARestart(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, annsRuleToo, Config{}))
	old.admits(4)
	knownbug.Expect(t, "K111", `^10 more are admitted$`, func() error {
		if got := old.another(everybodysRule).admits(20); got != 6 {
			return fmt.Errorf("%d more are admitted", got)
		}
		return nil
	})
}

// race has the old edge use up the limit while a call at the new one is between its looks and its charge.
func race(old, e edited) (admitted int) {
	e.backend.change(func(b *faulty) { b.stalled = []string{"shop:user=ann#w86400000"} })
	late := make(chan int)
	go func() { late <- e.admits(1) }()
	e.backend.awaitStall(e.t)
	admitted = old.admits(20)
	e.backend.change((*faulty).mend)
	return admitted + <-late
}

func TestCallsThatRaceAtAnOldAndANewEdgeShareOneLimit(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, tenOf("algorithm: window", "hour"), Config{}))
	callAs(old.conn, "", "shop", "user=bob")
	if got := race(old, old.another(tenOf("algorithm: window", "day"))); got != 10 {
		t.Errorf("%d are admitted", got)
	}
}

func TestEdgesShareOneLimitWhoseKeysLieApart(t *testing.T) {
	t.Parallel()
	apart := func() (old, e edited) {
		old = startEdited(t, start(t, tenOf("charge: admitted", "hour"), Config{}))
		callAs(old.conn, "", "shop", "user=bob")
		e = old.another(tenOf("charge: admitted", "day"))
		e.backend.change(func(b *faulty) { b.slots = new(slot.Store) })
		return old, e
	}
	old, e := apart()
	if got := inTurn(old, e); got != 10 {
		t.Errorf("%d are admitted", got)
	}
	e.call(-3)
	if got := inTurn(old, e); got != 3 {
		t.Errorf("%d are admitted after a refund", got)
	}
	knownbug.Expect(t, "K85", `^11 are admitted$`, func() error {
		if got := race(apart()); got != 10 {
			return fmt.Errorf("%d are admitted", got)
		}
		return nil
	})
}

func TestABudgetThatTakesWhatThereIsIsNotBlamedForAnothersRefusal(t *testing.T) {
	f := start(t, `{domain: shop, descriptors: [{key: user, rate_limit: {unit: minute, requests_per_unit: 1, charge: always}},
		{key: credit, rate_limit: {algorithm: budget, charge: admitted, up_to: true}}]}`, Config{})
	f.backend.Do(command.Op{Kind: command.KindIncrBy, Key: []byte("shop:credit=ann"), N: 4}.Append(nil))
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "user=ann hits=5")
	if got := callAs(conn, "", "shop", "user=ann hits=0", "credit=ann hits=6"); strings.Count(got, "OVER_LIMIT") != 2 || !strings.Contains(got, "OK left=4") {
		t.Errorf("the answer is %s", got)
	}
}
