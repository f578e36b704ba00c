package envoy

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const lossLine = "reported usage is lost"

func TestAnEndWhosePriceHasGoneIsCountedAndLogged(t *testing.T) {
	const byModel = withAccounts + `
  - key: step
    value: priced
    descriptors: [{key: model, value: new, rate_limit: {algorithm: account, step: end, price: 2}}]
`
	const call = "level=acme,level=ann,call=a"
	for _, c := range []struct {
		descriptors []string
		lost        int
	}{
		{[]string{"step=priced,model=old," + call + " hits=500"}, 1},
		{[]string{"step=gone," + call + " hits=500", "step=release," + call}, 1},
		{[]string{"step=begin,model=old," + call + " hits=500"}, 0},
		{[]string{"step=priced,model=old," + call + " hits=0"}, 0},
	} {
		f := start(t, byModel, Config{})
		f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
		callAs(dial(t, f.listen(t), nil), "", "shop", c.descriptors...)
		if log := f.log.String(); f.lost(lostRefused) != c.lost || strings.Count(log, "account=acme/ann call=a hits=500") != c.lost {
			t.Errorf("for %s, %d are counted, and the log has:\n%s", c.descriptors, f.lost(lostRefused), log)
		}
	}
}

func TestCallsThatAreOpenWhenTheirDomainIsRemovedArePaid(t *testing.T) {
	t.Parallel()
	for _, rest := range []string{"{domain: other, descriptors: []}", "{domain: shop, descriptors: []}"} {
		s := startSelling(t, Config{})
		s.take("begin", "a", "100")
		edited{fixture: s.fixture, t: t}.load(rest)
		if got := s.take("begin", "b", "100000"); !strings.HasPrefix(got, "OK") {
			t.Errorf("with no rules a call got %s", got)
		}
		s.take("end", "a", "7")
		s.take("end", "b", "9")
		s.expectAvailable(1000 - 2*7)
	}
}

func TestAnEndInADomainThatAnEdgeHasNeverKnownIsCountedAndLogged(t *testing.T) {
	for _, rest := range []string{"{domain: other, descriptors: []}", "{domain: shop, descriptors: []}", metered} {
		f := start(t, rest, Config{})
		conn := dial(t, f.listen(t), nil)
		callAs(conn, "", "shop", "level=gold", "call=search", "user=ann")
		got := callAs(conn, "", "shop", "step=end,level=acme,level=ann,call=a hits=500", "step=release,level=acme,level=ann,call=a")
		if log := f.log.String(); !strings.HasPrefix(got, "OK") || f.lost(lostNoRule) != 1 || !strings.Contains(log, "account=acme/ann call=a hits=500") {
			t.Errorf("the answer is %s, %d are counted, and the log has:\n%s", got, f.lost(lostNoRule), log)
		}
	}
}

func TestALostReportIsLoggedWithNoAmountThatItDidNotName(t *testing.T) {
	for rules, descriptor := range map[string]string{metered: "account=ann", withAccounts: "step=end,level=acme,call=a"} {
		f := start(t, rules, Config{})
		callAs(dial(t, f.listen(t), nil), "", "shop", descriptor+",hits_addend=7000.0")
		if log := f.log.String(); !strings.Contains(log, `hits="(no number)"`) || !strings.Contains(log, "7000.0") || strings.Contains(log, "TH.END") {
			t.Errorf("the log has:\n%s", log)
		}
	}
}

func TestNobodyCanMakeTheLogSayToChargeAnother(t *testing.T) {
	for rules, descriptors := range map[string][]string{
		withAccounts: {"step=end,level=other,call=a hits=9", "step=end,level=other,call=a hits=9 refund", "step=end,level=other hits=9", "step=end,level=other,call=a,hits_addend=x"},
		metered:      {"account=other hits=9", "account=other,hits_addend=x"},
	} {
		for _, descriptor := range descriptors {
			users, _ := envoyWith(t, "prefixes: ['acme/']")
			f := start(t, rules, Config{Users: users})
			answer := callAs(dial(t, f.listen(t), nil), envoysCredential, "shop", descriptor)
			log := f.log.String()
			if strings.Contains(log, lossLine) || strings.Contains(log, "TH.END") || !strings.Contains(log, "user=envoy") || f.lost(lostRefused) != 1 {
				t.Errorf("for %s the log has:\n%s", descriptor, log)
			}
			if !strings.Contains(answer, "NOPERM") && !strings.Contains(answer, "PermissionDenied") {
				t.Errorf("%s got %s", descriptor, answer)
			}
		}
	}
}

func TestAChargeWithNoCallDoesNotAddItsFallback(t *testing.T) {
	f := start(t, withAccounts+"  - {key: step, value: charge, rate_limit: {algorithm: account, step: charge, meter: tokens, price: 2}}\n", Config{})
	f.onAccount(t, "TH.ACCOUNT SET acme allowance 1000")
	s := serveSelling(t, f, t.TempDir())
	callAs(s.conn, "", "shop", "step=charge,level=acme hits=30", "step=charge,level=acme hits=100")
	s.expectAvailable(1000 - 2*30)
}

func TestLeftEndsAreChargedInAStoreOfAnotherNameIfTheirCallsAreOpenThere(t *testing.T) {
	named := func(name uint64) Config {
		return Config{Clusters: func() ([]uint64, bool) { return []uint64{name}, true }}
	}
	s := startSelling(t, named(1))
	s.take("begin", "a", "100")
	s.backend.change(func(b *faulty) { b.broken[acmesKey] = command.CodeClusterDown })
	s.take("end", "a", "7")
	s.take("end", "b", "9")
	f := start(t, withAccounts, named(2))
	f.backend.Backend = s.backend.Backend
	restored := serveSelling(t, f, asIfKilled(t, s.fixture, s.dir))
	restored.expectAvailable(1000 - 2*7)
	if log := f.log.String(); f.lost(lostRefused) != 1 || !strings.Contains(log, "TH.END acme/ann b cost 18") {
		t.Errorf("%d are counted, and the log has:\n%s", f.lost(lostRefused), log)
	}
}
