package envoy

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/process/poll"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// pausedPort returns a port that nobody serves yet, at which so many clients have each left a call.
func pausedPort(t *testing.T, clients int, descriptors ...string) net.Listener {
	return pausedPortWith(t, clients, nil, descriptors...)
}

func pausedPortWith(t *testing.T, clients int, headers [][2]string, descriptors ...string) net.Listener {
	port, err := poll.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port = limit.ReadingDoor(poll.WatchAges(port))
	for range clients {
		conn, err := net.Dial("tcp", port.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		conn.Write(greetingAndReports(0))
		writeCall(http2.NewFramer(conn, nil), 0, shouldRateLimit, makeRequest("shop", descriptors...), headers...)
		conn.(*net.TCPConn).CloseWrite()
		go io.Copy(io.Discard, conn)
	}
	return port
}

func TestAnEdgeThatIsStoppedAsItWakesReadsTheConnectionsThatWait(t *testing.T) {
	f := start(t, metered, Config{})
	stopped, stop := context.WithCancel(t.Context())
	stop()
	if f.server.Serve(stopped, pausedPort(t, 30, "account=ann")); f.balance(annsAccount) != `"-30"` {
		t.Errorf("the balance is %s", f.balance(annsAccount))
	}
}

func TestAReportThatWaitsAtAPausedEdgeCountsInNoLaterWindow(t *testing.T) {
	t.Parallel()
	f := start(t, metered+"  - {key: daily, rate_limit: {unit: day, requests_per_unit: 1000}}\n", Config{})
	port := pausedPort(t, 1, "account=ann hits=5", "tokens=ann hits=900", "daily=ann hits=900")
	time.Sleep(timeouts.LateUsage * 11 / 10)
	f.clock.Add(int64(50*time.Second + timeouts.LateUsage/2)) // the minute has just ended
	conn := dial(t, f.serve(t, port), nil)
	eventually(t, "the budget is charged", func() bool { return f.balance(annsAccount) == `"-5"` })
	f.awaitReports(t)
	if got := callAs(conn, "", "shop", "tokens=ann", "daily=ann"); !strings.Contains(got, "left=999 ") || !strings.Contains(got, "left=99 ") || f.lost(lostUndated) != 1 {
		t.Errorf("%d are counted, and the next hits got %s", f.lost(lostUndated), got)
	}
}

func TestAPauseCostsABucketsReportOnlyWhatMayHaveBeenRefilled(t *testing.T) {
	t.Parallel()
	f := start(t, metered+"  - {key: flow, rate_limit: {algorithm: bucket, period: 100ms, requests_per_unit: 100, charge: always}}\n", Config{})
	port := pausedPort(t, 1, "flow=ann hits=1000000", "account=ann")
	time.Sleep(timeouts.LateUsage * 11 / 10)
	conn := dial(t, f.serve(t, port), nil)
	eventually(t, "the budget is charged", func() bool { return f.balance(annsAccount) == `"-1"` })
	f.awaitReports(t)
	if got := callAs(conn, "", "shop", "flow=ann hits=0"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Errorf("the next look got %s", got)
	}
}

func TestABeginThatHasOutwaitedItsTimeoutAtAPausedEdgeHoldsNothing(t *testing.T) {
	t.Parallel()
	for timeout, available := range map[string]int64{"1S": 1000, "60S": 800} {
		t.Run(timeout, func(t *testing.T) {
			t.Parallel()
			f := start(t, withAccounts, Config{})
			f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
			port := pausedPortWith(t, 1, [][2]string{{"grpc-timeout", timeout}}, "step=begin,level=acme,call=a hits=100")
			time.Sleep(timeouts.LateUsage * 11 / 10)
			stopped, stop := context.WithCancel(t.Context())
			stop()
			f.server.Serve(stopped, port)
			selling{fixture: f, t: t}.expectAvailable(available)
		})
	}
}
