package envoy

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// withAReport starts an edge that has never reached its cluster, and gives it a report.
func withAReport(t *testing.T, route string) (f *fixture, dir string) {
	f, dir = start(t, metered, Config{Route: route}), t.TempDir()
	if err := f.server.Inherit(placeIn(dir)); err != nil {
		t.Fatal(err)
	}
	f.backend.broken[annsAccount] = command.CodeClusterDown
	callAs(dial(t, f.listen(t), nil), "", "shop", "account=ann hits=7")
	return f, dir
}

func TestReportsForAnUnknownClusterGoOnlyByTheSameRoute(t *testing.T) {
	for route, want := range map[string]string{"": `"-7"`, "elsewhere": "nil"} {
		first, dir := withAReport(t, route)
		next := startIn(t, asIfKilled(t, first, dir), 1)
		next.listen(t)
		if next.awaitReports(t); next.balance(annsAccount) != want || (next.lost(lostRefused) == 1) != (want == "nil") {
			t.Errorf("from %q the balance is %s, and %d are counted", route, next.balance(annsAccount), next.lost(lostRefused))
		}
	}
}

func TestASecondRoundKeepsItsCallsDate(t *testing.T) {
	t.Parallel()
	f := start(t, metered+"  - {key: shadow, shadow_mode: true, rate_limit: {algorithm: budget, charge: always}}\n", Config{})
	conn := dial(t, f.listen(t), nil)
	f.clock.Add(int64(50*time.Second - timeouts.LateUsage/2)) // the window is about to end
	f.backend.change(func(b *faulty) { b.stalled = []string{"shop:shadow=ann"} })
	answer := make(chan string)
	go func() {
		answer <- callAs(conn, "", "shop", "shadow=ann hits=1", "account=ann hits=0", "credit=ann hits=1", "tokens=ann hits=900")
	}()
	f.backend.awaitStall(t)
	time.Sleep(timeouts.LateUsage * 11 / 10)
	f.clock.Add(int64(timeouts.LateUsage))
	f.backend.change((*faulty).mend)
	<-answer
	f.awaitReports(t)
	if got := callAs(conn, "", "shop", "tokens=ann"); !strings.Contains(got, "left=999 ") {
		t.Errorf("the next window's first hit got %s", got)
	}
}

func TestAnEdgeTakesOverFromOneThatEndsAfterItsStart(t *testing.T) {
	t.Parallel()
	first, dir := withAReport(t, "")
	next := startIn(t, dir, 1)
	next.listen(t)
	first.server.reports.bequeath()
	eventually(t, "the report is charged", func() bool { return next.balance(annsAccount) == `"-7"` })
}

func TestARunningEdgeLeavesAnotherStoresReportsToTheirOwn(t *testing.T) {
	first, dir := withAReport(t, "elsewhere")
	neighbour := startIn(t, dir, 1)
	first.server.reports.bequeath()
	neighbour.server.reports.inheritMore()
	next := start(t, metered, Config{Route: "elsewhere"})
	if err := next.server.Inherit(placeIn(dir)); err != nil || next.server.reports.backlog.waiting() != 1 {
		t.Errorf("its own next process did not get the report: %v", err)
	}
}

func TestReportsThatWereLeftLongAgoAreCountedAndLoggedOnce(t *testing.T) {
	for _, wasStopped := range []bool{false, true} {
		first, dir := withAReport(t, "")
		if wasStopped {
			first.server.reports.bequeath()
		}
		dir = asIfKilled(t, first, dir)
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, file := range files {
			if err := os.Chtimes(file, time.Time{}, time.Now().Add(-timeouts.LeftUsage)); err != nil {
				t.Fatal(err)
			}
		}
		next := startIn(t, dir, 1)
		next.listen(t)
		next.awaitReports(t)
		if logs := first.log.String() + next.log.String(); next.balance(annsAccount) != "nil" || next.lost(lostStopped) != 1 || strings.Count(logs, annsAccount+`" hits=7`)+strings.Count(logs, annsAccount+" 7") != 1 || !strings.Contains(logs, "have lapsed") {
			t.Errorf("the balance is %s, %d are counted, and the logs have:\n%s", next.balance(annsAccount), next.lost(lostStopped), logs)
		}
	}
}

func TestLeftReportsGoOnlyToAStoreWithAGroupOfTheirs(t *testing.T) {
	dir := t.TempDir()
	first := startIn(t, dir, 0x11, 0x2)
	first.backend.broken[annsAccount] = command.CodeClusterDown
	callAs(dial(t, first.listen(t), nil), "", "shop", "account=ann hits=7")
	for want, groups := range map[string][]uint64{`"-7"`: {0x3, 0x2}, "nil": {0x1, 0x22}} {
		next := startIn(t, asIfKilled(t, first, dir), groups...)
		next.listen(t)
		if next.awaitReports(t); next.balance(annsAccount) != want || (next.lost(lostRefused) == 1) != (want == "nil") {
			t.Errorf("with groups %x the balance is %s, and %d are counted", groups, next.balance(annsAccount), next.lost(lostRefused))
		}
	}
}

func TestWhatAnEdgeLosesAsItStopsIsCountedByTheNext(t *testing.T) {
	dir := t.TempDir()
	first, port := startIn(t, dir, 1), bufconn.Listen(1<<16)
	first.backend.broken[annsAccount] = command.CodeUnknown
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- first.server.Serve(ctx, port) }()
	conn, _ := port.Dial()
	stop()
	eventually(t, "it is stopping", first.server.reports.stopping.Load)
	conn.Write(greetingAndReports(2 * lossesLogged))
	conn.Close()
	<-served
	if counted, logged := startIn(t, dir, 1).lost(lostUnknown), strings.Count(first.log.String(), "hits=1"); counted != 2*lossesLogged || logged != counted {
		t.Errorf("of %d, the next edge counts %d, and %d are logged", 2*lossesLogged, counted, logged)
	}
}
