package envoy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func limitOnUser(limit string) string {
	return "{domain: shop, descriptors: [{key: user, rate_limit: {" + limit + "}}]}"
}

// edited is a server whose rules can be changed at once.
type edited struct {
	*fixture
	t *testing.T
	// admits makes so many calls for Ann at once.
	admits func(calls int) int
}

func startEdited(t *testing.T, f *fixture) edited {
	conn := dial(t, f.listen(t), nil)
	return edited{f, t, func(calls int) int {
		var admitted atomic.Int64
		var callers sync.WaitGroup
		for range calls {
			callers.Go(func() {
				if strings.HasPrefix(callAs(conn, "", "shop", "user=ann"), "OK") {
					admitted.Add(1)
				}
			})
		}
		callers.Wait()
		return int(admitted.Load())
	}}
}

func (e edited) load(text string) {
	before := e.server.config.Rules.Rules()
	e.writeRules(e.t, text)
	eventually(e.t, "the rules are loaded", func() bool { return e.server.config.Rules.Rules() != before })
}

func (e edited) expect(when string, want int) {
	e.t.Helper()
	if got := e.admits(20); got != want {
		e.t.Errorf("%s, %d are admitted, and not %d", when, got, want)
	}
}

func TestCountsOutlastAnEditOfThePeriodOrTheAlgorithm(t *testing.T) {
	t.Parallel()
	limits := []string{"unit: day", "unit: week", "algorithm: sliding, unit: day", "algorithm: bucket, unit: day", "algorithm: bucket, unit: hour"}
	var edits sync.WaitGroup
	for _, before := range limits {
		for _, after := range limits {
			f := start(t, limitOnUser("requests_per_unit: 10, "+before), Config{})
			f.backend.Backend = submittest.New(submittest.Options{Now: f.server.config.Now, MaxDelay: time.Millisecond})
			e := startEdited(t, f)
			edits.Go(func() {
				e.admits(4)
				e.load(limitOnUser("requests_per_unit: 11, " + after))
				e.clock.Add(int64(time.Millisecond)) // a bucket rounds its debt when its rate changes
				e.expect(fmt.Sprintf("from %q to %q", before, after), 7)
			})
		}
	}
	edits.Wait()
}

func TestACarriedCountEndsAsTheNewRuleSays(t *testing.T) {
	t.Parallel()
	for limit, wait := range map[string]time.Duration{
		"unit: minute, requests_per_unit: 3":                     50 * time.Second,
		"algorithm: sliding, unit: minute, requests_per_unit: 3": 64 * time.Second,
		"algorithm: bucket, unit: minute, requests_per_unit: 6":  30 * time.Second,
	} {
		e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
		e.admits(10)
		e.load(limitOnUser(limit))
		e.expect(limit+": at once", 0)
		e.clock.Add(int64(wait))
		e.expect(limit+": later", 3)
	}
}

func TestCountsOutlastSeveralEdits(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	e.admits(4)
	e.load(limitOnUser("unit: week, requests_per_unit: 10"))
	e.load(limitOnUser("unit: week, requests_per_unit: 10, name: renamed"))
	e.load(limitOnUser("unit: month, requests_per_unit: 10"))
	e.admits(2)
	e.load(limitOnUser("unit: day, requests_per_unit: 10"))
	e.admits(1)
	e.load("{domain: shop, descriptors: [{key: user, value: ann, rate_limit: {unit: year, requests_per_unit: 10}}]}")
	e.expect("after all edits", 3)
}

// another starts an edge on the same store, at the same time of day.
func (e edited) another(rulesText string) edited {
	f := start(e.t, rulesText, Config{})
	f.backend.Backend, f.server.config.Now = e.backend.Backend, e.server.config.Now
	return startEdited(e.t, f)
}

func TestCountsOutlastAnEditThatComesWithARestart(t *testing.T) {
	t.Parallel()
	for _, after := range []string{
		limitOnUser("unit: week, requests_per_unit: 10"),
		limitOnUser("algorithm: bucket, unit: day, requests_per_unit: 10"),
		"{domain: shop, descriptors: [{key: user, value: ann, rate_limit: {unit: year, requests_per_unit: 10}}]}",
	} {
		for _, version := range []format.Number{format.Nine, format.Ten} {
			old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
			old.backend.SetFormat(version)
			old.admits(4)
			old.another(after).expect(after, 6)
		}
	}
}

// The first edge with the edit serves only Bob, so the second must learn of it from the record alone.
func TestEveryEdgeOfARolloutCarriesCounts(t *testing.T) {
	t.Parallel()
	weekly := limitOnUser("unit: week, requests_per_unit: 10")
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	old.admits(4)
	callAs(dial(t, old.another(weekly).listen(t), nil), "", "shop", "user=bob")
	old.admits(3)
	old.another(weekly).expect("at the second edge", 3)
}

func TestARestartDoesNotCarryACountAgain(t *testing.T) {
	t.Parallel()
	minutely := limitOnUser("unit: minute, requests_per_unit: 3")
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	old.admits(10)
	old.another(minutely).expect("at once", 0)
	old.clock.Add(int64(time.Minute))
	old.another(minutely).expect("a minute later", 3)
}

func TestAnEdgeThatStartsInAnOutageCarriesCountsAfterIt(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	old.admits(4)
	e := old.another(limitOnUser("unit: week, requests_per_unit: 10"))
	e.backend.change(func(b *faulty) { b.refusesAll = command.GroupDown })
	e.expect("in the outage", 0)
	e.backend.change(func(b *faulty) { b.refusesAll = nil })
	e.expect("after it", 6)
}

func TestARecordThatFoundNoRoomIsWrittenLater(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	name := old.recordName()
	old.backend.change(func(b *faulty) { b.new = []string{name + "0"} })
	if admitted := old.admits(3); admitted != 3 {
		t.Errorf("without room for the record, %d of 3 are admitted", admitted)
	}
	old.backend.change(func(b *faulty) { b.new = nil })
	old.clock.Add(int64(timeouts.RuleRecordAgain))
	old.admits(1)
	eventually(t, "the record is written", func() bool {
		stored, _ := readRecord(old.backend.Do(lookAtRecord(name)))
		return stored != record{}
	})
	if keys, _ := old.backend.Keys(t.Context()); keys != 3 {
		t.Errorf("there are %d keys, and not Ann's and two of the record", keys)
	}
	old.another(limitOnUser("unit: week, requests_per_unit: 10")).expect("after a restart", 6)
}

func TestARecordThatIsWrittenOverDoesNoHarm(t *testing.T) {
	t.Parallel()
	daily := limitOnUser("unit: day, requests_per_unit: 10")
	for _, n := range []int64{1, 2, 5, 4001, 4002, 1 << 45, command.NumberLimit - 1} {
		e := startEdited(t, start(t, daily, Config{}))
		e.backend.Do(record{n, 0, n, n, n, n, n, n}.write(e.recordName()))
		e.expect(fmt.Sprint("with ", n), 10)
	}
}

func TestACountIsCarriedOnceThoughTheRecordCannotBeWritten(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	e.admits(10)
	e.backend.change(func(b *faulty) { b.new = []string{e.recordName() + "4"} })
	e.load(limitOnUser("unit: minute, requests_per_unit: 3"))
	e.expect("at once", 0)
	e.clock.Add(int64(time.Minute))
	if admitted := e.admits(1) + e.admits(1) + e.admits(1); admitted != 3 { // the first has the record read again
		t.Errorf("a minute later, %d are admitted, and not 3", admitted)
	}
}

func TestCountsOutlastAnEditWithoutARecord(t *testing.T) {
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 4"), Config{}))
	old.backend.change(func(b *faulty) { b.new = []string{old.recordName() + "0"} })
	old.admits(4)
	knownbug.Expect(t, "An Envoy rule whose record was never stored carries no counts over an edit.", "^4 more", func() error {
		if admitted := old.another(limitOnUser("unit: week, requests_per_unit: 4")).admits(4); admitted > 0 {
			return fmt.Errorf("%d more are admitted", admitted)
		}
		return nil
	})
}

func (e edited) recordName() string {
	match, _ := e.server.config.Rules.Rules().Domain("shop").Match([]rules.Entry{{Key: "user", Value: "ann"}})
	return match.History.Names[0]
}
