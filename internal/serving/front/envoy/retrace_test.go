package envoy

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/leftover"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const dailyKey, weeklyKey = "shop:user=ann#w86400000", "shop:user=ann#w604800000"

func tenEach(shape string) string {
	return limitOnUser(shape + ", requests_per_unit: 10, charge: always")
}

// report is for hits that cannot be charged now.
func (e edited) report(descriptor string) {
	e.t.Helper()
	before := e.server.reports.backlog.waiting()
	if got := callAs(e.conn, "", "shop", descriptor); e.server.reports.backlog.waiting() != before+1 {
		e.t.Fatalf("a report got %s, and does not wait", got)
	}
}

func (e edited) cutOff()    { e.backend.change(func(b *faulty) { b.refusesAll = command.GroupDown }) }
func (e edited) reconnect() { e.backend.change(func(b *faulty) { b.refusesAll = nil }) }

// expectLeft only looks.
func (e edited) expectLeft(descriptor, left string) {
	e.t.Helper()
	if got := callAs(e.conn, "", "shop", descriptor+" hits=0"); !strings.Contains(got, "left="+left+" ") {
		e.t.Errorf("%s should be left, and the answer is %s", left, got)
	}
}

// Ann has used 4 of 10, and then 3 that wait. They would reach the new key before her count does.
func TestAReportThatWaitsAtAnEditAddsToTheCarriedCount(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, tenEach("unit: day"), Config{}))
	old.admits(4)
	e := old.another(tenEach("unit: week"))
	e.cutOff()
	e.report("user=ann hits=3")
	e.reconnect()
	e.awaitReports(t)
	e.expect("after the report", 3)
}

// One edge is cut off through two edits, while another counts under the last of them.
func TestReportsUnderEveryRuleOfAnOutageAreAddedToThePresentCount(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ user, last string }{
		"a window":                    {"ann", "unit: year"},
		"a bucket":                    {"ann", "algorithm: bucket, unit: year"},
		"a sliding window":            {"ann", "algorithm: sliding, unit: day"},
		"edits that are undone":       {"ann", "unit: day"},
		"separators in a value":       {"a:n=n~%41#w5", "unit: year"},
		"a long value":                {strings.Repeat("n", 5000), "unit: year"},
		"a key that becomes too long": {strings.Repeat("n", 492), "unit: year"},
		"a key that comes to fit":     {strings.Repeat("n", 493), "unit: hour"},
	} {
		t.Run(name, func(t *testing.T) {
			user := "user=" + c.user
			e := startEdited(t, start(t, tenEach("unit: day"), Config{}))
			callAs(e.conn, "", "shop", user+" hits=4")
			e.cutOff()
			e.report(user + " hits=2")
			e.load(tenEach("unit: week"))
			e.report(user + " hits=1")
			e.load(tenEach(c.last))
			other := e.another(tenEach(c.last))
			callAs(other.conn, "", "shop", user+" hits=2")
			e.reconnect()
			e.awaitReports(t)
			other.expectLeft(user, "1")
		})
	}
}

func TestAReportInDoubtDoesNotLandOnTheOldKeyAfterTheCarry(t *testing.T) {
	t.Parallel()
	for _, isEdited := range []bool{true, false} {
		e := startEdited(t, start(t, tenEach("unit: day"), Config{}))
		e.admits(4)
		e.backend.change(func(b *faulty) { b.stalled = []string{dailyKey} })
		answer := make(chan string)
		go func() { answer <- callAs(e.conn, "", "shop", "user=ann hits=3") }()
		e.backend.awaitStall(t)
		present := tenEach("unit: day")
		if isEdited {
			present = tenEach("unit: week")
			e.load(present)
		}
		other := e.another(present)
		other.admits(2)
		time.Sleep(timeouts.LateUsage)
		e.clock.Add(int64(timeouts.LateUsage))
		e.backend.change((*faulty).mend)
		if got := <-answer; strings.HasPrefix(got, "OK") == isEdited {
			t.Errorf("with an edit: %v, the call got %s", isEdited, got)
		}
		e.awaitReports(t)
		other.expectLeft("user=ann", "1")
	}
}

// successor takes over what is in a folder. It has the edited rule, as has another edge that has already counted 2.
func (e edited) successor(dir string) edited {
	e.another(tenEach("unit: week")).admits(2)
	f := start(e.t, tenEach("unit: week"), Config{})
	f.backend.Backend = e.backend.Backend
	if err := f.server.Inherit(placeIn(dir)); err != nil {
		e.t.Fatal(err)
	}
	next := startEdited(e.t, f)
	next.awaitReports(e.t)
	return next
}

func TestReportsThatAreLeftToAnEdgeWithAnEditAreAddedToThePresentCount(t *testing.T) {
	t.Parallel()
	f, dir, long := start(t, tenEach("unit: day"), Config{}), t.TempDir(), "user="+strings.Repeat("n", 5000)
	if err := f.server.Inherit(placeIn(dir)); err != nil {
		t.Fatal(err)
	}
	old := startEdited(t, f)
	callAs(old.conn, "", "shop", "user=ann hits=4", long+" hits=4")
	old.cutOff()
	old.report("user=ann hits=3")
	old.report(long + " hits=1")
	old.report("user=ann hits=5 limit=20/HOUR")
	next := old.successor(asIfKilled(t, f, dir))
	next.expectLeft("user=ann", "1")
	next.expectLeft(long, "5")
	next.expectLeft("user=ann limit=20/HOUR", "15")
	old.reconnect()
}

func TestReportsThatVersion03LeftAreAddedToThePresentCount(t *testing.T) {
	t.Parallel()
	type id03 struct {
		User, Target string
		Window       int64
	}
	type sum03 struct {
		ID      id03
		Domain  string
		Op      command.Op
		Reports int
	}
	old, dir := startEdited(t, start(t, tenEach("unit: day"), Config{})), t.TempDir()
	old.admits(4)
	sums := map[uint64]*sum03{}
	for key, period := range map[string]time.Duration{dailyKey: 24 * time.Hour, weeklyKey: 7 * 24 * time.Hour, "shop:user=ann#w3600000": time.Hour} {
		op := command.Op{Kind: command.KindWindow, Flags: command.FlagForce, Key: []byte(key), N: 1, Limit: 10, PeriodMs: period.Milliseconds()}
		sums[uint64(len(sums)+1)] = &sum03{id03{"default", string(target(op.Key, nil)), old.server.config.Now().UnixMilli() / op.PeriodMs}, "shop", op, 1}
	}
	files, err := leftover.Create[sum03](placeIn(dir))
	if err != nil {
		t.Fatal(err)
	}
	files.Count.Add(int64(len(sums)))
	if err := files.Rewrite(maps.All(sums)); err != nil {
		t.Fatal(err)
	}
	files.Close()
	next := old.successor(dir)
	next.expectLeft("user=ann", "2")
	next.expectLeft("user=ann limit=10/HOUR", "9") // no rule had that period, so a call brought it
}

func TestAReportFromBeforeAnEditCountsOnlyWhileItsCountWouldBeCarried(t *testing.T) {
	t.Parallel()
	e := startEdited(t, start(t, tenEach("unit: day"), Config{}))
	e.admits(4)
	e.cutOff()
	e.report("user=ann hits=3")
	e.load(tenEach("unit: minute"))
	other := e.another(tenEach("unit: minute"))
	other.expectLeft("user=ann", "6")
	e.clock.Add(int64(time.Minute))
	e.reconnect()
	e.awaitReports(t)
	other.expectLeft("user=ann", "10")
}

func TestAReportWaitsForAsLongAsItsCarryFails(t *testing.T) {
	t.Parallel()
	old := startEdited(t, start(t, tenEach("unit: day"), Config{}))
	old.admits(4)
	e := old.another(tenEach("unit: week"))
	e.backend.change(func(b *faulty) { b.broken[dailyKey] = command.CodeUnknown })
	e.report("user=ann hits=3")
	time.Sleep(10 * timeouts.FirstResendOfUsage)
	e.backend.change((*faulty).mend)
	e.awaitReports(t)
	e.expectLeft("user=ann", "3")
}
