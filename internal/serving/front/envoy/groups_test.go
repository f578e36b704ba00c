package envoy

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/process/auth"
	"github.com/tallyhouse/tallyhouse/internal/process/auth/authtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/ask"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

func TestACallWaitsUntilTheEdgeKnowsItsStore(t *testing.T) {
	for learnsIn, want := range map[time.Duration]string{400 * time.Millisecond: `"-5"`, time.Minute: "nil"} {
		synctest.Test(t, func(t *testing.T) {
			store := submittest.New(submittest.Options{})
			backend := ByDomain{Backend: store, Store: func() (*slot.Store, bool) { return nil, false }}
			backend.AwaitStore = func(ctx context.Context) (*slot.Store, error) {
				select {
				case <-time.After(learnsIn):
					return new(slot.Store), nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			report := command.Op{Kind: command.KindDebit, Flags: command.FlagForce, Key: []byte(annsAccount), N: 5}
			replies, err := ask.Run(t.Context(), backend, (*auth.Users)(nil).Anonymous(), report.Append(nil))
			time.Sleep(learnsIn)
			got := store.Do(command.Op{Kind: command.KindGet, Key: []byte(annsAccount + "{shop}")}.Append(nil)).String()
			if err != nil || got != want || (replies[0].Code() == command.CodeTryAgain) != (want == "nil") {
				t.Errorf("with the store known after %v, the reply is %v, %v, and the balance %s", learnsIn, replies, err, got)
			}
		})
	}
}

func TestALostReportIsLoggedUnderItsKeyInTheStore(t *testing.T) {
	f := start(t, metered, Config{})
	tagging := ByDomain{Backend: f.backend, Store: func() (*slot.Store, bool) { return new(slot.Store), true }}
	f.server.config.Backend, f.server.reports.config.Backend = tagging, tagging
	f.backend.broken[annsAccount+"{shop}"] = command.CodeWrongType
	callAs(dial(t, f.listen(t), nil), "", "shop", "account=ann hits=7")
	if log := f.log.String(); !strings.Contains(log, `key="`+annsAccount+`{shop}" hits=7`) {
		t.Errorf("the log does not say what to charge:\n%s", log)
	}
}

func TestOnlyLimitsThatAreAllOrNothingNeedOneSlot(t *testing.T) {
	const credit = "shop:credit=ann"
	f, store := start(t, metered, Config{}), &slot.Store{Prefixes: []string{credit}}
	f.backend.slots, f.server.config.Backend = store, ByDomain{Backend: f.backend, Store: func() (*slot.Store, bool) { return store, true }}
	for _, key := range []string{credit, "shop:credit=team"} {
		f.backend.Do(command.Op{Kind: command.KindAdd, Key: []byte(key + "{shop}"), N: 10}.Append(nil))
	}
	conn := dial(t, f.listen(t), nil)
	for _, want := range []string{"OK", "OVER_LIMIT"} {
		if got := callAs(conn, "", "shop", "tokens=ann hits=600", "credit=ann"); !strings.HasPrefix(got, want) || f.balance(credit+"{shop}") != `"9"` {
			t.Errorf("the credit is %s after the answer %s", f.balance(credit+"{shop}"), got)
		}
	}
	knownbug.Expect(t, "K40", `(?s)^OVER_LIMIT.*CROSSSLOT`, func() error {
		if got := callAs(conn, "", "shop", "credit=team", "credit=ann"); !strings.HasPrefix(got, "OK") {
			return errors.New(got)
		}
		return nil
	})
}

func TestEveryMixOfLimitsInSeveralSlotsGetsAVerdict(t *testing.T) {
	rules := metered + "  - {key: barred, rate_limit: {algorithm: budget, charge: admitted, plan: gold}}\n"
	f, store := start(t, rules, Config{Users: authtest.Users(t)}), &slot.Store{Prefixes: []string{annsAccount, "shop:credit=ann"}}
	f.backend.slots, f.server.config.Backend = store, ByDomain{Backend: f.backend, Store: func() (*slot.Store, bool) { return store, true }}
	conn := dial(t, f.listen(t), nil)
	all := []string{"account=ann", "account=bob hits=0", "tokens=ann", "tokens=bob refund", "credit=ann", "credit=bob", "barred=ann"}
	for mix := 1; mix < 1<<len(all); mix++ {
		var descriptors []string
		for i, descriptor := range all {
			if mix&(1<<i) != 0 {
				descriptors = append(descriptors, descriptor)
			}
		}
		if got := callAs(conn, authtest.Bearer("gateway"), "shop", descriptors...); strings.HasPrefix(got, "error") {
			t.Fatalf("%v got %s", descriptors, got)
		}
	}
	if f.awaitReports(t); f.balance(annsAccount+"{shop}") != `"-64"` {
		t.Errorf("after 64 reports the balance is %s", f.balance(annsAccount+"{shop}"))
	}
}
