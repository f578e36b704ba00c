package envoy

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAReportThatStallsCountsInNoLaterWindow(t *testing.T) {
	t.Parallel()
	for _, beside := range [][]string{nil, {"credit=ann hits=1"}} { // which puts all in one command
		f := start(t, metered, Config{})
		conn := dial(t, f.listen(t), nil)
		f.clock.Add(int64(50*time.Second - timeouts.LateUsage/2)) // the window is about to end
		f.backend.change(func(b *faulty) { b.stalled = []string{annsTokens} })
		answer := make(chan string)
		go func() {
			answer <- callAs(conn, "", "shop", append(beside, "tokens=ann hits=900", "account=ann hits=7")...)
		}()
		f.backend.awaitStall(t)
		time.Sleep(timeouts.LateUsage)
		f.clock.Add(int64(timeouts.LateUsage))
		f.backend.change((*faulty).mend)
		if got := <-answer; strings.HasPrefix(got, "OK") {
			t.Errorf("a call that counted nowhere got %s", got)
		}
		f.awaitReports(t)
		if got := callAs(conn, "", "shop", "tokens=ann"); !strings.Contains(got, "left=999 ") || f.balance(annsAccount) != `"-7"` {
			t.Errorf("the next window's first hit got %s, and the balance is %s", got, f.balance(annsAccount))
		}
	}
}

func TestAReportIsChargedThoughItsDateIsWrong(t *testing.T) {
	f := start(t, metered, Config{})
	f.backend.refusesDates = command.Lapsed
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "account=ann hits=7", "tokens=ann hits=900")
	f.awaitReports(t)
	if got := callAs(conn, "", "shop", "tokens=ann"); !strings.Contains(got, "left=99 ") || f.balance(annsAccount) != `"-7"` {
		t.Errorf("the next hit got %s, and the balance is %s", got, f.balance(annsAccount))
	}
}
