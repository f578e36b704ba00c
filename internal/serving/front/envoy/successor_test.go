package envoy

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// withAReport starts an edge that has never reached its cluster, and gives it a report.
func withAReport(t *testing.T, route string) (f *fixture, dir string) {
	f, dir = start(t, metered, Config{Route: route}), t.TempDir()
	if err := f.server.Inherit(filepath.Join(dir, "reports")); err != nil {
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
	knownbug.Expect(t, "An edge that starts while the last is stopping does not take over its reports.", "the report is not charged", func() error {
		first, dir := withAReport(t, "")
		next := startIn(t, dir, 1)
		next.listen(t)
		first.server.reports.backlog.close()
		if time.Sleep(8 * pollInterval); next.balance(annsAccount) == "nil" {
			return errors.New("the report is not charged")
		}
		return nil
	})
}

func TestReportsThatWereLeftLongAgoAreNotCharged(t *testing.T) {
	knownbug.Expect(t, "A much later edge can charge reports that were charged by hand.", "a report is charged a month after it was left", func() error {
		first, dir := withAReport(t, "")
		dir = asIfKilled(t, first, dir)
		files, _ := filepath.Glob(filepath.Join(dir, "*"))
		for _, file := range files {
			if err := os.Chtimes(file, time.Time{}, time.Now().AddDate(0, -1, 0)); err != nil {
				t.Fatal(err)
			}
		}
		next := startIn(t, dir, 1)
		next.listen(t)
		if next.awaitReports(t); next.balance(annsAccount) != "nil" {
			return errors.New("a report is charged a month after it was left")
		}
		return nil
	})
}
