package envoy

import (
	"context"
	"fmt"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/grpc"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const metered = `
domain: shop
descriptors:
  - {key: account, rate_limit: {algorithm: budget, charge: always}}
  - {key: tokens, rate_limit: {unit: minute, requests_per_unit: 1000}}
  - {key: credit, rate_limit: {algorithm: budget, charge: admitted}}
`

const annsAccount, annsTokens = "shop:account=ann", "shop:tokens=ann#w60000"

func (f *fixture) balance(key string) string {
	return f.backend.Do(command.Op{Kind: command.KindGet, Key: []byte(key)}.Append(nil)).String()
}

func (f *fixture) awaitReports(t *testing.T) {
	t.Helper()
	eventually(t, "no report waits", func() bool { return !f.server.reports.unfinished() })
}

func (f *fixture) lost(reason string) int {
	return int(testutil.ToFloat64(f.server.metrics.reportsLost.WithLabelValues(reason)))
}

func TestReportsThatCouldNotRunAreChargedLaterAndOnce(t *testing.T) {
	for name, fault := range map[string]func(*faulty){
		"an outage":    func(b *faulty) { b.broken[annsAccount] = command.CodeClusterDown },
		"a flood":      func(b *faulty) { b.shed = []string{annsAccount} },
		"a full store": func(b *faulty) { b.new = []string{annsAccount} },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, metered, Config{})
			var tries atomic.Int64
			f.backend.observe = func(terms submit.Terms) {
				if tries.Add(1); !terms.Persistent {
					t.Error("a report was sent on terms that can leave it in doubt")
				}
			}
			conn := dial(t, f.listen(t), nil)
			f.backend.change(fault)
			for range 100 {
				// Any other answer would say that nothing is charged.
				if got := callAs(conn, "", "shop", "account=ann hits=10"); got != "error Unknown" && !strings.Contains(got, `"uncounted":"UNKNOWN `) {
					t.Fatalf("a report got %s", got)
				}
			}
			before := tries.Load()
			eventually(t, "a try from the backlog has failed too", func() bool { return tries.Load() >= before+3 || !f.server.reports.unfinished() })
			if waiting := f.server.reports.backlog.waiting(); waiting != 100 {
				t.Errorf("%d reports wait", waiting)
			}
			f.backend.change((*faulty).mend)
			if f.awaitReports(t); f.balance(annsAccount) != `"-1000"` {
				t.Errorf("the balance is %s", f.balance(annsAccount))
			}
		})
	}
}

func TestOnlyWhatMayBeAReportIsKept(t *testing.T) {
	f := start(t, metered, Config{})
	conn := dial(t, f.listen(t), nil)
	f.backend.change(func(b *faulty) { b.shed = []string{annsAccount, annsTokens, "shop:credit=ann"} })
	for descriptor, want := range map[string]int{
		"account=ann": 1, "tokens=ann hits=1": 1,
		"tokens=ann": 0, "credit=ann hits=5": 0, "account=ann hits=0": 0, "tokens=ann hits=5 refund": 0,
	} {
		before := f.server.reports.backlog.waiting()
		if callAs(conn, "", "shop", descriptor); f.server.reports.backlog.waiting()-before != want {
			t.Errorf("%s should leave %d reports", descriptor, want)
		}
	}
}

func TestAReportThatMayHaveRunOrNeverCanIsCountedAndNotSentAgain(t *testing.T) {
	for reason, code := range map[string]command.Code{lostUnknown: command.CodeUnknown, lostRefused: command.CodeWrongType} {
		f := start(t, metered, Config{})
		conn := dial(t, f.listen(t), nil)
		// The first two fail so as a sum, and the third in its own call.
		f.backend.change(func(b *faulty) { b.broken[annsAccount] = command.CodeTryAgain })
		callAs(conn, "", "shop", "account=ann hits=3", "account=ann hits=3")
		f.backend.change(func(b *faulty) { b.broken[annsAccount] = code })
		f.awaitReports(t)
		callAs(conn, "", "shop", "account=ann hits=7")
		f.backend.change((*faulty).mend)
		if f.awaitReports(t); f.lost(reason) != 3 || f.balance(annsAccount) != "nil" || !strings.Contains(f.log.String(), `key="shop:account=ann" hits=7`) {
			t.Errorf("%s: %d were counted, the balance is %s, and the log has:\n%s", reason, f.lost(reason), f.balance(annsAccount), f.log.String())
		}
	}
}

func TestAReportWithoutRoomInTheEdgeIsKeptIfItsKeyIsKnown(t *testing.T) {
	const room = 1 << 20
	f := start(t, metered, Config{Buffers: share.NewPool(room)})
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "account="+strings.Repeat("x", room)+" hits=5")
	if f.lost(lostUnread) != 1 {
		t.Errorf("%d reports with a long value were counted as unread", f.lost(lostUnread))
	}
	for range 2 * room / callBytes {
		if _, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	if got := callAs(conn, "", "shop", "account=ann hits=5"); !strings.Contains(got, `"uncounted":"UNKNOWN `) {
		t.Errorf("a report that was shed got %s", got)
	}
	f.awaitReports(t)
	if keys, _ := f.backend.Keys(t.Context()); keys != 1 || f.balance(annsAccount) != `"-5"` {
		t.Errorf("there are %d keys, and the balance is %s", keys, f.balance(annsAccount))
	}
	// No deadline and no reset has ended them yet, so only their shedding can have.
	eventually(t, "the calls that were shed without a request are counted", func() bool {
		return f.lost(lostUnread) >= 2 && strings.Contains(f.log.String(), rpc.ErrNoMemory.Error())
	})
}

func TestAReportOutlivesItsConnection(t *testing.T) {
	f := start(t, metered, Config{})
	f.backend.Backend = submittest.New(submittest.Options{MaxDelay: 200 * time.Millisecond})
	c := dialRaw(t, f)
	c.read()
	for i := range 20 {
		writeCall(c.frames, i, shouldRateLimit, makeRequest("shop", "account=ann"))
	}
	for range 100 { // the socket holds less, so the calls have been read
		c.frames.WritePing(false, [8]byte{})
	}
	c.Close()
	eventually(t, "all are charged", func() bool { return f.balance(annsAccount) == `"-20"` })
	f.awaitReports(t)
}

func TestAnEdgeThatStopsChargesWhatItCanAndLogsTheRest(t *testing.T) {
	t.Parallel()
	f := start(t, metered, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- f.server.Serve(ctx, listener) }()
	conn := dial(t, listener.Addr().String(), nil)
	var stuck []string
	for i := range 2 * lossesLogged {
		stuck = append(stuck, fmt.Sprint("shop:account=", i))
	}
	f.backend.change(func(b *faulty) { b.new, b.shed = stuck, []string{annsAccount} })
	for _, key := range append(stuck, annsAccount) {
		callAs(conn, "", "shop", strings.TrimPrefix(key, "shop:")+" hits=9")
	}
	stop()
	eventually(t, "it is stopping", f.server.reports.stopping.Load)
	f.backend.change(func(b *faulty) { b.shed = nil })
	<-served
	if log := f.log.String(); f.balance(annsAccount) != `"-9"` || strings.Count(log, "hits=9") != len(stuck) {
		t.Errorf("the balance is %s, and the log has:\n%s", f.balance(annsAccount), log)
	}
}

const anyone = "envoy"

func byDomain(s *sum) owner { return owner{track: track{domain: s.Domain}} }

func TestTheBacklogIsBoundedAndOneDomainLeavesRoomForAnother(t *testing.T) {
	b := newBacklog(byDomain, func(track) {})
	report := func(domain string, key int, hits int64) bool {
		return b.add(newSum(domain, anyone, command.Op{Kind: command.KindDebit, Key: fmt.Append(nil, domain, key), N: hits}, nil, time.Time{}))
	}
	keys := 0
	for ; keys < maxBacklogBytes/sumBytes && report("shop", keys, 1); keys++ {
	}
	if b.bytes > maxBacklogBytes*51/100 || keys < 30_000 {
		t.Errorf("%d keys of one domain took %d bytes", keys, b.bytes)
	}
	if !report("shop", 0, 1) || !report("bank", 0, math.MaxInt64) || !report("bank", 0, 1) {
		t.Error("a known key, or another domain, had no room")
	}
	first := b.take(track{domain: "shop"}, 1, time.Time{})[0]
	b.putBack(first)
	for _, s := range append(b.take(track{domain: "shop"}, math.MaxInt, time.Time{}), b.take(track{domain: "bank"}, math.MaxInt, time.Time{})...) {
		if b.drop(s); s.Op.N <= 0 || s == first && s.Op.N != 2 {
			t.Errorf("%s has %d hits", s.Op.Key, s.Op.N)
		}
	}
	if b.bytes != 0 || b.waiting() != 0 || len(b.byID) != 0 {
		t.Errorf("%d bytes and %d reports are left", b.bytes, b.waiting())
	}
}

func TestUsageThatWouldHaveLapsedIsNotChargedLate(t *testing.T) {
	at := func(seconds int64) time.Time { return time.Unix(6000+seconds, 0) }
	window := command.Op{Kind: command.KindWindow, Key: []byte("k"), N: 100, Limit: 60, PeriodMs: 60_000}
	sliding := command.Op{Kind: command.KindSlide, Key: []byte("k"), N: 100, Limit: 60, PeriodMs: 60_000}
	bucket := command.Op{Kind: command.KindTake, Key: []byte("k"), N: 100, Limit: 60, PeriodMs: 60_000, Burst: 10}
	for _, c := range []struct {
		op        command.Op
		now, want int64
	}{{window, 65, 100}, {window, 120, 0}, {sliding, 110, 200}, {sliding, 115, 100}, {sliding, 124, 0}, {bucket, 60, 200}, {bucket, 160, 100}, {bucket, 260, 0}} {
		b := newBacklog(byDomain, func(track) {})
		b.add(newSum("shop", anyone, c.op, nil, at(50)))
		b.add(newSum("shop", anyone, c.op, nil, at(60)))
		var got int64
		for _, s := range b.take(track{domain: "shop"}, 2, at(c.now)) {
			got += s.Op.N
		}
		if got != c.want {
			t.Errorf("a %v is charged %d at %d s, not %d", c.op.Kind, got, c.now, c.want)
		}
	}
}

func TestEveryReportOfAnOutageIsKept(t *testing.T) {
	f := start(t, metered, Config{})
	domain, reports := f.server.config.Rules.Rules().Domain("shop"), 0
	for ; reports < 50_000 && f.lost(lostNoRoom) == 0; reports++ {
		checks, _ := makeChecks(domain, makeRequest("shop", fmt.Sprint("account=", reports)))
		forgo(checks, errNoRoom)
		f.server.reports.keep(domain, f.server.config.Users.Anonymous(), &rpc.Call{Arrived: time.Now()}, checks)
	}
	if waiting := f.server.reports.backlog.waiting(); waiting+f.lost(lostNoRoom) != reports {
		t.Errorf("of %d reports %d wait, and %d are counted", reports, waiting, f.lost(lostNoRoom))
	}
	knownbug.Expect(t, "A16", `^report 3\d{4} has no room$`, func() error {
		if f.lost(lostNoRoom) > 0 {
			return fmt.Errorf("report %d has no room", reports)
		}
		return nil
	})
}

func TestAReportWhoseCostIsNoNumberCountsAsLost(t *testing.T) {
	f := start(t, metered, Config{})
	conn := dial(t, f.listen(t), nil)
	costs := []string{"", "-1", "1.5", "1e3", "9223372036854775808", "\u0663"}
	for _, cost := range costs {
		if got := callAs(conn, "", "shop", "account=ann,hits_addend="+cost); !strings.HasPrefix(got, "OVER_LIMIT") || !strings.Contains(got, "whole number") {
			t.Errorf("%q got %s", cost, got)
		}
	}
	if f.balance(annsAccount) != "nil" || f.lost(lostRefused) != len(costs) || !strings.Contains(f.log.String(), "1.5") {
		t.Errorf("the balance is %s, %d are counted, and the log has:\n%s", f.balance(annsAccount), f.lost(lostRefused), &f.log)
	}
}

func TestARefundThatIsRefusedIsLoggedOnce(t *testing.T) {
	f := start(t, metered+"  - {key: planned, rate_limit: {algorithm: budget, charge: always, sources: [{name: a}, {name: b}]}}\n", Config{})
	callAs(dial(t, f.listen(t), nil), "", "shop", "planned=ann refund", "planned=bob refund")
	if log := f.log.String(); strings.Count(log, "takes no refund") != 1 || !strings.Contains(log, "rule=shop.planned") {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestARefundOfNothingUnderAPlanThatIsNotSetFailsNoCall(t *testing.T) {
	f := start(t, metered+"  - {key: planned, rate_limit: {algorithm: budget, charge: always, plan: unset}}\n", Config{})
	if got := callAs(dial(t, f.listen(t), nil), "", "shop", "planned=ann hits=0 refund", "tokens=ann"); strings.HasPrefix(got, "error") {
		t.Errorf("got %s", got)
	}
}
