package envoy

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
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
	t    *testing.T
	conn *grpc.ClientConn
	// admits makes so many calls for Ann at once.
	admits func(calls int) int
}

func startEdited(t *testing.T, f *fixture) edited {
	conn := dial(t, f.listen(t), nil)
	return edited{f, t, conn, func(calls int) int {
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
	callAs(old.another(weekly).conn, "", "shop", "user=bob")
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

func TestARuleCountsOnlyOnceItsRecordIsStored(t *testing.T) {
	t.Parallel()
	for cause, fault := range map[string]func(b *faulty, key string){
		"OOM":    func(b *faulty, key string) { b.new = []string{key} },
		"NOPERM": func(b *faulty, key string) { b.broken[key] = command.CodeNoPerm },
	} {
		old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
		old.backend.change(func(b *faulty) { fault(b, old.recordName()+"0") })
		if got := callAs(old.conn, "", "shop", "user=ann"); !strings.HasPrefix(got, "OVER_LIMIT") { // Envoy would admit a call that failed
			t.Errorf("after %s the answer is %s", cause, got)
		}
		if keys, _ := old.backend.Keys(t.Context()); keys != 0 || !strings.Contains(old.log.String(), cause) {
			t.Errorf("after %s there are %d keys, and the log has %q", cause, keys, &old.log)
		}
		old.backend.change((*faulty).mend)
		old.admits(4)
		if keys, _ := old.backend.Keys(t.Context()); keys != 5 {
			t.Errorf("there are %d keys, and not Ann's and four of the record", keys)
		}
		old.another(limitOnUser("unit: week, requests_per_unit: 10")).expect("after a restart", 6)
		old.backend.change(func(b *faulty) { fault(b, old.recordName()+"0") })
		old.clock.Add(int64(30 * 24 * time.Hour))
		old.expect("once the record has ended, after "+cause, 0)
	}
}

// Only one step fails, so the charge itself would have run.
func TestNoCallGetsPastACarryThatFailed(t *testing.T) {
	t.Parallel()
	const oldKey, newKey = "shop:user=ann#w86400000", "shop:user=ann#w604800000"
	for step, fault := range map[string]func(e edited, b *faulty){
		"the record is shed":       func(e edited, b *faulty) { b.shed = []string{e.recordName() + "0"} },
		"the record is in doubt":   func(e edited, b *faulty) { b.broken[e.recordName()+"0"] = command.CodeUnknown },
		"the edit finds no room":   func(e edited, b *faulty) { b.new = []string{e.recordName() + "5"} },
		"the old key is shed":      func(_ edited, b *faulty) { b.shed = []string{oldKey} },
		"the old key is in doubt":  func(_ edited, b *faulty) { b.broken[oldKey] = command.CodeUnknown },
		"the raise is turned away": func(_ edited, b *faulty) { b.refusesAmount = 4 },
	} {
		old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
		old.admits(4)
		e := old.another(limitOnUser("unit: week, requests_per_unit: 10"))
		e.backend.change(func(b *faulty) { fault(e, b) })
		e.expect("while "+step, 0)
		if e.backend.Do(command.Op{Kind: command.KindExists, Key: []byte(newKey)}.Append(nil)).String() != "0" {
			t.Errorf("while %s, hits were counted", step)
		}
		e.backend.change((*faulty).mend)
		e.expect("after "+step, 6)
	}
}

func TestALimitThatIsWithheldLetsNoOtherBeCharged(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, `{domain: shop, descriptors: [{key: user, rate_limit: {unit: day, requests_per_unit: 10}},
		{key: team, rate_limit: {unit: day, requests_per_unit: 1, charge: admitted}}]}`, Config{}))
	conn := e.conn
	e.backend.change(func(b *faulty) { b.broken[e.recordName()+"0"] = command.CodeUnknown })
	if got := callAs(conn, "", "shop", "user=ann", "team=red"); strings.HasPrefix(got, "OK") {
		t.Errorf("the answer is %s", got)
	}
	if got := callAs(conn, "", "shop", "team=red"); !strings.HasPrefix(got, "OK") {
		t.Errorf("the team's only request gets %s", got)
	}
}

func TestAReportIsKeptWhileItsRulesRecordIsInDoubt(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10, charge: always"), Config{}))
	e.backend.change(func(b *faulty) { b.broken[e.recordName()+"0"] = command.CodeUnknown })
	callAs(e.conn, "", "shop", "user=ann hits=7")
	e.backend.change((*faulty).mend)
	e.awaitReports(t)
	e.expect("after the report", 3)
}

func TestARecordLastsAsLongAsItsRulesCountsAndThenEnds(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, idle := range []time.Duration{timeouts.RuleRecordTrusted / 2, 7 * day} { // read again in the background, or waited for
		old := startEdited(t, start(t, limitOnUser("algorithm: sliding, unit: day, requests_per_unit: 10"), Config{}))
		conn := old.conn
		for range 4*day/idle + 1 { // to when the first write ends
			callAs(conn, "", "shop", "user=bob")
			old.clock.Add(int64(idle))
		}
		old.admits(4)
		old.clock.Add(int64(day - time.Minute))
		old.another(limitOnUser("unit: year, requests_per_unit: 10")).expect(fmt.Sprint("with a call each ", idle), 6)
		old.clock.Add(int64(3 * 365 * day))
		if stored, err := readRecord(old.backend.Do(lookAtRecord(old.recordName()))); stored != (rules.Record{}) || err != nil {
			t.Errorf("years later the record is %v, %v", stored, err)
		}
	}
}

func TestARecordThatIsWrittenOverDoesNoHarm(t *testing.T) {
	t.Parallel()
	daily := limitOnUser("unit: day, requests_per_unit: 10")
	for _, n := range []int64{1, 2, 5, 4001, 4002, 1 << 45, command.NumberLimit - 1} {
		e := startEdited(t, start(t, daily, Config{}))
		for place := range 2 * numbersOfUse {
			e.backend.Do(numberOp(e.recordName(), place, n*int64(min(place^1, 1)), command.FlagForce, command.MaxPeriodMs).Append(nil))
		}
		e.expect(fmt.Sprint("with ", n), 10)
	}
}

func TestEdgesWithOldAndNewRulesCountEachHitOnce(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	old.admits(2)
	e := old.another(limitOnUser("algorithm: sliding, unit: hour, requests_per_unit: 6"))
	e.expect("at the new edge", 4)
	readAgain := func(e edited, after time.Duration) {
		old.clock.Add(int64(after))
		callAs(e.conn, "", "shop", "user=bob")
	}
	readAgain(old, timeouts.RuleRecordTrusted-time.Second)
	old.expect("at the old edge", 4)
	readAgain(old, 2*time.Hour)
	e.expect("hours later, at the new edge", 6)
}

func TestALateWriteOfARecordUndoesNoEdit(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, limitOnUser("unit: day, requests_per_unit: 10"), Config{}))
	match, _ := e.server.config.Rules.Rules().Domain("shop").Match([]rules.Entry{{Key: "user", Value: "ann"}})
	late := writeRecord(e.recordName(), rules.Record{}, match.History.Learn(rules.Record{}, e.server.config.Now()), time.Hour)
	e.admits(1)
	e.load(limitOnUser("unit: week, requests_per_unit: 10"))
	e.admits(1)
	e.clock.Add(int64(24 * time.Hour)) // or the day's key would have every hit too
	e.admits(2)
	e.backend.Do(late)
	e.another(limitOnUser("unit: year, requests_per_unit: 10")).expect("after another edit", 6)
}

func (e edited) recordName() string {
	match, _ := e.server.config.Rules.Rules().Domain("shop").Match([]rules.Entry{{Key: "user", Value: "ann"}})
	return match.History.Names[0]
}
