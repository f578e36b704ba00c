package envoy

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const withAccounts = `
domain: shop
descriptors:
  - {key: step, value: begin, rate_limit: {algorithm: account, step: begin, meter: tokens, price: 2}}
  - {key: step, value: end, rate_limit: {algorithm: account, step: end, meter: tokens, price: 2}}
  - {key: step, value: left, rate_limit: {algorithm: account, step: end_if_open, meter: tokens, price: 2}}
  - {key: step, value: release, rate_limit: {algorithm: account, step: end_if_open}}
`

// acmesKey is that of each command on the customer.
const acmesKey = "acme/"

func (f *fixture) onAccount(t testing.TB, words string) command.Reply {
	t.Helper()
	var args [][]byte
	for word := range strings.FieldsSeq(words) {
		args = append(args, []byte(word))
	}
	var c account.Command
	if err := account.Parse(&c, args); err != nil {
		t.Fatal(err)
	}
	return f.backend.Do(c.Append(nil))
}

// selling is an edge whose customer acme has 1,000 to spend.
type selling struct {
	*fixture
	t    *testing.T
	conn *grpc.ClientConn
	dir  string
}

func startSelling(t *testing.T, config Config) selling {
	f := start(t, withAccounts, config)
	f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
	return serveSelling(t, f, t.TempDir())
}

func serveSelling(t *testing.T, f *fixture, dir string) selling {
	if err := f.server.Inherit(placeIn(dir)); err != nil {
		t.Fatal(err)
	}
	s := selling{f, t, dial(t, f.listen(t), nil), dir}
	t.Cleanup(func() { f.backend.change((*faulty).mend) })
	return s
}

// successor starts a while after the edge was killed.
func (s selling) successor(after time.Duration) selling {
	f, dir := start(s.t, withAccounts, Config{}), asIfKilled(s.t, s.fixture, s.dir)
	s.clock.Add(int64(after))
	f.clock.Store(s.clock.Load())
	f.backend.Backend = s.backend.Backend
	return serveSelling(s.t, f, dir)
}

func (s selling) take(step, call, hits string) string {
	return callAs(s.conn, "", "shop", "step="+step+",level=acme,level=ann,call="+call+" hits="+hits)
}

func (s selling) expectAvailable(want int64) {
	s.t.Helper()
	s.awaitReports(s.t)
	if verdict, _ := account.VerdictOf(s.onAccount(s.t, "TH.CHARGE acme")); verdict.Available != want {
		s.t.Errorf("%d is available, and not %d; the log has:\n%s", verdict.Available, want, &s.log)
	}
}

func TestAnEstimateDoesNotOvertakeTheEndThatWaits(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*faulty){
		"an outage":    func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown },
		"a flood":      func(b *faulty) { b.shed = []string{acmesKey} },
		"a full store": func(b *faulty) { b.new = []string{acmesKey} },
		"doubt":        func(b *faulty) { b.broken[acmesKey] = command.CodeUnknown },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSelling(t, Config{})
			s.take("begin", "a", "100")
			s.take("begin", "b", "100")
			s.backend.change(fault)
			if got := s.take("end", "a", "7"); got != "error Unknown" && !strings.Contains(got, `"uncounted":"UNKNOWN `) {
				t.Errorf("an end that is kept got %s", got)
			}
			s.take("left", "b", "100")
			s.backend.change((*faulty).mend)
			s.take("left", "a", "100")
			s.expectAvailable(1000 - 2*107)
		})
	}
}

func TestAnEstimateDoesNotOvertakeAnEndThatIsOnItsWay(t *testing.T) {
	s := startSelling(t, Config{})
	s.take("begin", "a", "100")
	s.backend.change(func(b *faulty) { b.stalled = []string{acmesKey} })
	go s.take("end", "a", "7")
	s.backend.awaitStall(t)
	if waiting := s.server.reports.backlog.waiting(); waiting != 0 {
		t.Errorf("%d reports are said to wait", waiting)
	}
	s.backend.change(func(b *faulty) { b.stalled = nil })
	s.take("left", "a", "100")
	s.backend.change((*faulty).mend)
	s.expectAvailable(1000 - 2*7)
}

func TestTheEndsOfAKilledEdgeAreChargedInOrder(t *testing.T) {
	s := startSelling(t, Config{})
	s.take("begin", "a", "100")
	s.take("begin", "b", "100")
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	s.take("end", "a", "7")
	s.take("left", "a", "100")
	s.take("left", "b", "100")
	s.successor(0).expectAvailable(1000 - 2*107)
	s = startSelling(t, Config{})
	s.take("begin", "a", "100")
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	s.take("end", "a", "7")
	s.successor(10 * time.Minute).expectAvailable(1000 - 2*7) // its hold has lapsed
}

func TestAnEndThatMayHaveRunWhenItsEdgeWasKilledIsChargedOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hasRun        bool
		after         time.Duration
		charged, lost int64
	}{
		"it ran, and has its receipt":      {true, time.Second, 7, 0},
		"it ran, and its receipt is gone":  {true, 40 * time.Second, 7, 1},
		"it did not run":                   {false, time.Second, 7, 0},
		"it did not, and the call is open": {false, 40 * time.Second, 7, 0},
		"it did not, and the call lapsed":  {false, 10 * time.Minute, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSelling(t, Config{})
			s.take("begin", "a", "100")
			s.backend.change(func(b *faulty) { b.stalled = []string{acmesKey} })
			go s.take("end", "a", "7")
			if s.backend.awaitStall(t); c.hasRun {
				s.onAccount(t, "TH.END acme/ann a tokens 7 cost 14")
			}
			next := s.successor(c.after)
			if next.expectAvailable(1000 - 2*c.charged); int64(next.lost(lostUnknown)) != c.lost {
				t.Errorf("%d are counted as unknown", next.lost(lostUnknown))
			}
		})
	}
}

func TestAStoppingEdgeLogsAnEndThatItLeaves(t *testing.T) {
	s := startSelling(t, Config{})
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	s.take("end", "a;b", "7")
	s.take("release", "c", "1")
	s.server.reports.bequeath()
	if log := s.log.String(); strings.Count(log, "TH.END") != 1 || !strings.Contains(log, `TH.END acme/ann \"a\\x3bb\" cost 14 tokens 7 units 0`) {
		t.Errorf("the log has:\n%s", log)
	}
	s.successor(0).expectAvailable(1000 - 2*7)
}

func TestACustomerWhoseEndsHaveWaitedLongBeginsNoCall(t *testing.T) {
	s := startSelling(t, Config{})
	s.onAccount(t, "TH.ACCOUNT SET other allowance 1000")
	s.take("begin", "a", "500")
	s.backend.change(func(b *faulty) { b.refusesAmount = int64(command.VerbEnd + command.AccountHasID) })
	s.take("end", "a", "500")
	s.clock.Add(int64(10 * time.Minute))
	if got := s.take("begin", "b", "500"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Errorf("with the hold lapsed and its end unsent, a call got %s", got)
	}
	if got := callAs(s.conn, "", "shop", "step=begin,level=other,call=b"); !strings.HasPrefix(got, "OK") {
		t.Errorf("another customer got %s", got)
	}
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	if got := s.take("begin", "b", "500"); got != "error Unavailable" {
		t.Errorf("in an outage a call got %s", got)
	}
	s.backend.change((*faulty).mend)
	s.expectAvailable(0)
}

func TestAnEndWithoutRoomInTheEdgeIsKept(t *testing.T) {
	const room = 1 << 20
	s := startSelling(t, Config{Buffers: share.NewPool(room)})
	s.take("begin", "a", "100")
	for range 2 * room / callBytes {
		if _, err := s.conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true}, shouldRateLimit); err != nil {
			t.Fatal(err)
		}
	}
	long := strings.Repeat("x", 2*maxEntriesBytes)
	for _, descriptor := range []string{"step=begin,level=acme,call=b", "step=begin,level=" + long + ",call=b", "step=" + long + ",level=acme"} {
		if got := callAs(s.conn, "", "shop", descriptor); !strings.HasPrefix(got, "OVER_LIMIT") {
			t.Errorf("%.40s got %s", descriptor, got)
		}
	}
	callAs(s.conn, "", "shop", "step=end,level=acme,level=ann,call=a hits=7", "step=left,level=acme,level=ann,call=a hits=100")
	s.expectAvailable(1000 - 2*7)
}

func TestEndsThatChargeNothingLeaveRoomForTheOthers(t *testing.T) {
	f := start(t, withAccounts, Config{})
	keep := func(descriptor string) bool {
		domain := f.server.config.Rules.Rules().Domain("shop")
		checks, _ := makeChecks(domain, makeRequest("shop", descriptor))
		forgo(checks, errNoRoom)
		return f.server.reports.keep(domain, f.server.config.Users.Anonymous(), &rpc.Call{Arrived: time.Now()}, checks)
	}
	for len(f.server.reports.backlog.overflow) == 0 && keep("step=release,level=acme,call=a") {
	}
	kept := 0
	for ; f.lost(lostNoRoom) == 0 && keep("step=end,level=acme,call=b"); kept++ {
	}
	if kept < 25_000 || f.lost(lostNoRoom) != 1 {
		t.Errorf("%d were kept, and %d are counted as lost", kept, f.lost(lostNoRoom))
	}
}

func TestAStepNeedsTheRightToItsPath(t *testing.T) {
	users, _ := envoyWith(t, "prefixes: ['acme/']")
	s := startSelling(t, Config{Users: users})
	s.onAccount(t, "TH.ACCOUNT SET acme2 allowance 1000")
	for descriptor, want := range map[string]string{
		"step=begin,level=acme,call=a": "OK", "step=begin,level=acme2,call=a": "OVER_LIMIT", "step=end,level=acme2,call=a": "OVER_LIMIT",
	} {
		if got := callAs(s.conn, envoysCredential, "shop", descriptor); !strings.HasPrefix(got, want) || strings.Contains(got, "NOPERM") == (want == "OK") {
			t.Errorf("%s got %s", descriptor, got)
		}
	}
	if s.awaitReports(t); s.lost(lostRefused) != 1 {
		t.Errorf("%d ends are counted as lost", s.lost(lostRefused))
	}
}

func TestAStepWithNoHitsIsRefusedOnceNothingIsLeft(t *testing.T) {
	for settings, want := range map[string]string{
		"acme allowance 100":        `{"level":1,"refused_by":"money"}`,
		"acme tokens/day 50":        `{"level":1,"refused_by":"tokens/day"}`,
		"acme/ann tokens/minute 50": `{"level":2,"refused_by":"tokens/minute"}`,
		"acme/ann units/day 0":      "OK",
	} {
		s := startSelling(t, Config{})
		s.onAccount(t, "TH.ACCOUNT SET "+settings)
		if got := s.take("begin", "a", "0"); !strings.HasPrefix(got, "OK") {
			t.Errorf("with %s the first look got %s", settings, got)
		}
		s.take("end", "a", "60")
		if got := s.take("begin", "b", "0"); !strings.Contains(got, want) {
			t.Errorf("with %s the second look got %s", settings, got)
		}
	}
}
