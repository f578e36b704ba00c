package envoy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rpc"
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant"
	"github.com/tallyhouse/tallyhouse/internal/state/tenant/usage"
)

// keepEnd has the edge keep an end whose first try has failed, and reports whether it had room.
func (f *fixture) keepEnd(descriptor string, code command.Code) bool {
	domain := f.server.config.Rules.Rules().Domain("shop")
	checks, _ := makeChecks(domain, makeRequest("shop", descriptor))
	forgo(checks, &ask.Error{Code: code})
	return f.server.reports.keep(domain, f.server.config.Users.Anonymous(), &rpc.Call{Arrived: time.Now()}, checks)
}

// withTenants has one for each prefix.
func withTenants(t *testing.T, prefixes ...string) *usage.Meter {
	var tenants []tenant.Tenant
	for _, prefix := range prefixes {
		tenants = append(tenants, tenant.Tenant{Name: prefix, Prefixes: []string{prefix}})
	}
	set, err := tenant.NewSet(tenants)
	if err != nil {
		t.Fatal(err)
	}
	return usage.NewMeter(func() *tenant.Set { return set })
}

// acmeApart puts acme in one group, and all other customers in another.
func acmeApart(cmd command.Command) int {
	if strings.Contains(string(cmd), "acme") {
		return 1
	}
	return 0
}

func TestEndsThatCannotBeSentTakeNoOthersRoomOrTurn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		config Config
		code   command.Code
	}{
		"a full share":         {Config{}, command.CodeOOM},
		"a group that is down": {Config{GroupOf: acmeApart}, command.CodeClusterDown},
		"a tenant's flood":     {Config{Usage: withTenants(t, "acme", "other")}, command.CodeTryAgain},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, withAccounts, c.config)
			for i := 0; f.keepEnd(fmt.Sprintf("step=end,level=other%d,call=a", i), c.code); i++ {
			}
			const calls = 100
			for i := range calls {
				if !f.keepEnd(fmt.Sprint("step=end,level=acme,call=", i), command.CodeTryAgain) {
					t.Fatalf("end %d of another customer has no room", i)
				}
			}
			b, inFirstRound := f.server.reports.backlog, 0
			for _, s := range b.take(b.bySerial[b.lastSerial].owner.track, sumsAtOnce, f.server.config.Now()) {
				if string(s.End.Path) == "acme" {
					inFirstRound++
				}
			}
			if inFirstRound != calls {
				t.Errorf("%d of its %d ends are in the first round", inFirstRound, calls)
			}
		})
	}
}

func TestManyFullTenantsLeaveRoomForAnOutage(t *testing.T) {
	t.Parallel()
	full := strings.Split("b c d e f g h i j k l m n o p q", " ")
	f := start(t, withAccounts, Config{Usage: withTenants(t, full...)})
	for _, name := range full {
		for i := 0; f.keepEnd(fmt.Sprintf("step=end,level=%s,call=%d", name, i), command.CodeOOM); i++ {
		}
	}
	for i := range 4000 {
		if !f.keepEnd(fmt.Sprint("step=end,level=acme,call=", i), command.CodeClusterDown) {
			t.Fatalf("end %d has no room", i)
		}
	}
}

func TestAnEndMovesToItsGroupsTrackOnceThatIsKnown(t *testing.T) {
	group := -1
	f := start(t, withAccounts, Config{GroupOf: func(command.Command) int { return group }})
	f.keepEnd("step=end,level=acme,call=a", command.CodeClusterDown)
	group = 1
	b, now := f.server.reports.backlog, f.server.config.Now()
	if len(b.take(track{domain: "shop", group: -1}, 1, now)) != 0 || len(b.take(track{domain: "shop", group: 1}, 1, now)) != 1 {
		t.Error("it has stayed")
	}
}

func TestAReleaseWithoutRoomIsGivenUpOnceNoBeginCanFollow(t *testing.T) {
	s := startSelling(t, Config{})
	s.backend.change(func(b *faulty) { b.refusesAll = command.AppendError(nil, command.CodeOOM, "full") })
	s.take("release", "a", "1")
	if waiting := s.server.reports.backlog.waiting(); waiting != 1 {
		t.Errorf("%d wait", waiting)
	}
	s.clock.Add(int64(time.Minute))
	s.awaitReports(t)
}

func TestTheFirstAndTheLastReleasesOfAnOutageFreeTheirHolds(t *testing.T) {
	t.Parallel()
	f := start(t, withAccounts, Config{})
	f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
	for _, call := range []string{"first cost 1", "middle cost 10", "last cost 100"} {
		f.onAccount(t, "TH.BEGIN acme "+call)
		id, _, _ := strings.Cut(call, " ")
		f.keepEnd("step=release,level=acme,call="+id, command.CodeClusterDown)
		for i := 0; i < 8000 && id != "last"; i++ {
			f.keepEnd(fmt.Sprint("step=release,level=acme,call=", id, i), command.CodeClusterDown)
		}
	}
	f.listen(t)
	f.awaitReports(t)
	knownbug.Expect(t, "K84", `^10 is still held$`, func() error {
		if verdict, _ := account.VerdictOf(f.onAccount(t, "TH.CHARGE acme")); verdict.Available != 1000 {
			return fmt.Errorf("%d is still held", 1000-verdict.Available)
		}
		return nil
	})
}

func TestACallThatEndsForNothingInTheMiddleOfAnOutageFreesItsHold(t *testing.T) {
	t.Parallel()
	f := start(t, withAccounts, Config{})
	f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
	f.onAccount(t, "TH.BEGIN acme redirected cost 10")
	for i := range 16000 {
		if i == 8000 {
			f.keepEnd("step=end,level=acme,call=redirected hits=0", command.CodeClusterDown)
		}
		f.keepEnd(fmt.Sprint("step=release,level=acme,call=", i), command.CodeClusterDown)
	}
	f.listen(t)
	f.awaitReports(t)
	if verdict, _ := account.VerdictOf(f.onAccount(t, "TH.CHARGE acme")); verdict.Available != 1000 {
		t.Errorf("%d is still held", 1000-verdict.Available)
	}
}

func TestAnEdgeThatKnowsNoGroupsYetTakesOverTheEndsOfAll(t *testing.T) {
	t.Parallel()
	first := start(t, withAccounts, Config{GroupOf: acmeApart})
	for _, customer := range []string{"acme", "other"} {
		for i := 0; first.keepEnd(fmt.Sprintf("step=end,level=%s,call=%d", customer, i), command.CodeClusterDown); i++ {
		}
	}
	left := first.server.reports.backlog.snapshot()
	second := start(t, withAccounts, Config{})
	for i := range left {
		second.server.reports.adopt(&left[i])
	}
	if waiting := second.server.reports.backlog.waiting(); waiting != len(left) {
		t.Errorf("%d of %d ends wait", waiting, len(left))
	}
}
