package envoy

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	rls "github.com/envoyproxy/go-control-plane/envoy/service/ratelimit/v3"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/metadata"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestKeptReportsAreChargedToTheirOwnCountersUnderTheirOwnPlans(t *testing.T) {
	f := start(t, `
domain: shop
descriptors:
  - key: account
    descriptors:
      - {key: chat, rate_limit: {algorithm: budget, charge: always, sources: [{name: chat, plan_from: chat}]}}
      - {key: images, rate_limit: {algorithm: budget, charge: always, sources: [{name: images, plan_from: images}]}}
`, Config{})
	const chat, images = annsAccount + ":chat", annsAccount + ":images"
	for name, allowance := range map[string]int64{"free": 1, "pro": 10_000} {
		f.backend.Do(command.SetPlan([]byte(name), &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: allowance}).Append(nil))
	}
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "account=ann,chat=free hits=1")
	f.backend.change(func(b *faulty) { b.shed = []string{chat, images} })
	for _, report := range []string{"chat=pro hits=3000", "chat=free hits=5", "images=free hits=8", "chat=unset hits=70"} {
		callAs(conn, "", "shop", "account=ann,"+report)
	}
	f.backend.change((*faulty).mend)
	if f.awaitReports(t); f.balance(chat) != `"-5"` || f.balance(images) != `"-7"` || f.lost(lostRefused) != 1 {
		t.Errorf("chat has %s, images %s, and %d reports are lost", f.balance(chat), f.balance(images), f.lost(lostRefused))
	}
	if log := f.log.String(); !strings.Contains(log, chat+" PLAN unset") {
		t.Errorf("the log does not say what to charge:\n%s", log)
	}
}

func TestKeptReportsOutliveTheSecretThatSentThem(t *testing.T) {
	users, secretFile := envoyWith(t, "prefixes: ['shop:']")
	f := start(t, metered, Config{Users: users})
	f.backend.new = []string{annsAccount}
	callAs(dial(t, f.listen(t), nil), envoysCredential, "shop", "account=ann hits=10")
	os.WriteFile(secretFile, []byte("the-next-secret-of-envoy\n"), 0o600)
	if err := users.Reload(); err != nil {
		t.Fatal(err)
	}
	f.backend.change((*faulty).mend)
	if f.awaitReports(t); f.balance(annsAccount) != `"-10"` {
		t.Errorf("the balance is %s", f.balance(annsAccount))
	}
}

func TestACallOnAConnectionTooManyIsLeftToAnotherEdgeAndCounted(t *testing.T) {
	users, _ := envoyWith(t, "prefixes: ['shop:'], max_connections: 1")
	f := start(t, metered, Config{Users: users})
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := f.serve(t, &limit.Listener{Listener: port, Places: share.NewRoom(10, 10), AdmitsWhenFull: true})
	callAs(dial(t, addr, nil), envoysCredential, "shop", "other=ann")
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", envoysCredential)
	_, err = rls.NewRateLimitServiceClient(dial(t, addr, nil)).ShouldRateLimit(ctx, makeRequest("shop", "account=ann hits=10"))
	if err == nil || !strings.Contains(err.Error(), "REFUSED_STREAM") || f.lost(lostUnread) == 0 {
		t.Errorf("it got %v, and %d calls were counted", err, f.lost(lostUnread))
	}
}

func TestACallThatEndsBeforeItsRequestIsCounted(t *testing.T) {
	f := start(t, metered, Config{})
	c := dialRaw(t, f)
	c.read()
	writeHeaders(c.frames, 0, shouldRateLimit)
	writeHeaders(c.frames, 1, shouldRateLimit)
	c.frames.WriteRSTStream(1, http2.ErrCodeCancel)
	eventually(t, "the call that was reset is counted", func() bool { return f.lost(lostUnread) == 1 })
	c.Close()
	eventually(t, "the other is", func() bool { return f.lost(lostUnread) == 2 })
}

func TestReportsThatGetNoAnswerHoldUpNoOthers(t *testing.T) {
	f := start(t, metered+"---"+strings.Replace(metered, "shop", "bank", 1), Config{})
	const bobsAccount, annsAtTheBank = "shop:account=bob", "bank:account=ann"
	f.backend.new = []string{annsAccount, bobsAccount, annsAtTheBank}
	conn := dial(t, f.listen(t), nil)
	callAs(conn, "", "shop", "account=ann hits=1", "account=bob hits=2")
	callAs(conn, "", "bank", "account=ann hits=3")
	f.backend.change(func(b *faulty) { b.stalled = []string{annsAccount} })
	f.backend.awaitStall(t)
	f.backend.change(func(b *faulty) { b.new = nil })
	eventually(t, "the others are charged", func() bool { return f.balance(bobsAccount) == `"-2"` && f.balance(annsAtTheBank) == `"-3"` })
	f.backend.change((*faulty).mend)
	if f.awaitReports(t); f.balance(annsAccount) != `"-1"` {
		t.Errorf("the balance is %s", f.balance(annsAccount))
	}
}

// startUnableToChargeAnn takes nil for OOM.
func startUnableToChargeAnn(t *testing.T, refusal command.Reply) *fixture {
	f := start(t, "{domain: shop, descriptors: [{key: account, rate_limit: {algorithm: budget, charge: always, plan: free}}]}", Config{})
	f.backend.Do(command.SetPlan([]byte("free"), &command.Plan{Calendar: command.Calendar{Unit: command.Daily}, Allowance: 100}).Append(nil))
	f.backend.new, f.backend.noRoom = []string{annsAccount}, refusal
	return f
}

func TestAnotherEdgeAdmitsNoMoreOfABudgetThatCannotBeCharged(t *testing.T) {
	f := startUnableToChargeAnn(t, nil)
	other := &fixture{server: New(f.server.config), backend: f.backend}
	callAs(dial(t, f.listen(t), nil), "", "shop", "account=ann hits=100")
	if got := callAs(dial(t, other.listen(t), nil), "", "shop", "account=ann hits=0"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Error(got)
	}
	f.backend.change((*faulty).mend)
}

func TestALookChargesNothingUnderAPlan(t *testing.T) {
	f := startUnableToChargeAnn(t, nil)
	f.server.config.Backend = ByDomain{Backend: f.backend, Store: func() (*slot.Store, bool) { return new(slot.Store), true }}
	conn := dial(t, f.listen(t), nil)
	for _, account := range []string{"bob", strings.Repeat("x", 600)} {
		for range 3 {
			if got := callAs(conn, "", "shop", "account="+account+" hits=0"); !strings.HasPrefix(got, "OK") || !strings.Contains(got, "left=100") {
				t.Errorf("a look got %s", got)
			}
		}
	}
	keys, _ := f.backend.Keys(t.Context())
	if page, err := f.backend.Events(t.Context(), events.Query{Count: 10}); keys != 0 || len(page.Events) != 0 || err != nil {
		t.Errorf("there are %d keys, and the events %v, %v", keys, page.Events, err)
	}
}

func TestALookIsRefusedIfItsProbeIsShed(t *testing.T) {
	f := startUnableToChargeAnn(t, admit.Overloaded)
	f.server.progress.backend = new(submit.Progress) // which is steady, however slow the test
	if got := callAs(dial(t, f.listen(t), nil), "", "shop", "account=ann hits=0"); !strings.HasPrefix(got, "OVER_LIMIT") {
		t.Error(got)
	}
}

func TestABurstNearItsShareRefusesNoAccount(t *testing.T) {
	f := startUnableToChargeAnn(t, command.TenantHurried)
	conn := dial(t, f.listen(t), nil)
	for _, when := range []string{"before", "after"} {
		if got := callAs(conn, "", "shop", "account=ann hits=0"); !strings.HasPrefix(got, "OK") {
			t.Errorf("%s its report, a look got %s", when, got)
		}
		callAs(conn, "", "shop", "account=ann hits=10")
	}
	f.backend.change((*faulty).mend)
	if f.awaitReports(t); !strings.Contains(callAs(conn, "", "shop", "account=ann hits=0"), "left=80") {
		t.Error("the reports were not charged")
	}
}

func TestALookCountsTheUsageThatWaitsAtItsEdge(t *testing.T) {
	f := startUnableToChargeAnn(t, command.TenantHurried)
	conn := dial(t, f.listen(t), nil)
	for _, step := range []struct{ report, want string }{{"hits=99", "OK"}, {"hits=1", "OVER_LIMIT"}} {
		callAs(conn, "", "shop", "account=ann "+step.report)
		if got := callAs(conn, "", "shop", "account=ann hits=0"); !strings.HasPrefix(got, step.want) {
			t.Errorf("after a report of %s, a look got %s", step.report, got)
		}
	}
	f.backend.change((*faulty).mend)
	f.awaitReports(t)
}

func TestALookThatIsHurriedItselfRefusesNoAccount(t *testing.T) {
	f := startUnableToChargeAnn(t, nil)
	f.backend.refusesAll = command.TenantHurried
	knownbug.Expect(t, "K51", `(?s)^OVER_LIMIT.*too fast`, func() error {
		if got := callAs(dial(t, f.listen(t), nil), "", "shop", "account=bob hits=0"); strings.HasPrefix(got, "OVER_LIMIT") {
			return errors.New(got)
		}
		return nil
	})
}

func TestAUserWhoOnlyReadsMayLookUnderAPlan(t *testing.T) {
	f := startUnableToChargeAnn(t, nil)
	f.server.config.Users = authtest.Users(t)
	if got := callAs(dial(t, f.listen(t), nil), authtest.Bearer("reader"), "shop", "account=ann hits=0"); !strings.HasPrefix(got, "OK") {
		t.Error(got)
	}
}

func TestFewReportsWaitForARight(t *testing.T) {
	f := startUnableToChargeAnn(t, nil)
	for i := range sumsAtOnce {
		f.backend.broken[fmt.Sprint("shop:account=", i)] = command.CodeNoPerm
	}
	conn := dial(t, f.listen(t), nil)
	for i := range sumsAtOnce {
		callAs(conn, "", "shop", fmt.Sprint("account=", i))
	}
	if lost := f.lost(lostRefused); lost != sumsAtOnce/2 {
		t.Errorf("%d of %d were given up", lost, sumsAtOnce)
	}
	f.backend.change((*faulty).mend)
}

func TestABudgetWhoseUsageCannotBeChargedAdmitsNoMore(t *testing.T) {
	for _, refusal := range []command.Reply{nil, command.AppendError(nil, command.CodeNoPerm, "the edge's user lacks the plan")} {
		f := startUnableToChargeAnn(t, refusal)
		conn := dial(t, f.listen(t), nil)
		callAs(conn, "", "shop", "account=ann hits=60")
		for account, want := range map[string]string{"ann": "OVER_LIMIT", "bob": "OK"} {
			if got := callAs(conn, "", "shop", "account="+account+" hits=0"); !strings.HasPrefix(got, want) {
				t.Errorf("after %v, a look at %s got %s", refusal, account, got)
			}
		}
		f.backend.change((*faulty).mend)
		f.awaitReports(t)
		if got := callAs(conn, "", "shop", "account=ann hits=0"); !strings.HasPrefix(got, "OK") || !strings.Contains(got, "left=40") {
			t.Errorf("once %v is over, a look got %s", refusal, got)
		}
	}
}
