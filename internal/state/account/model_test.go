package account_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many random histories each test runs")
	firstSeed = flag.Uint64("first-seed", 1, "the first of them")
)

// A history sends random commands to a store, and prints those that matter if the test fails.
type history struct {
	*accountcheck.Generator
	t     *testing.T
	seed  uint64
	store *accounttest.Store
	sent  []sent
}

type sent struct {
	now   int64
	words []string
	reply any
}

// histories runs a test once for each seed, or for that share of them.
func histories(t *testing.T, mix accountcheck.Mix, oneIn uint64, test func(*history)) {
	if testing.Short() {
		oneIn *= 4
	}
	for i := range max(1, *seeds/oneIn) {
		seed := *firstSeed + i
		if !t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			test(&history{Generator: accountcheck.NewGenerator(seed, mix), t: t, seed: seed, store: accounttest.New()})
		}) {
			return
		}
	}
}

func (h *history) step() sent { return h.send(h.Time(), h.Next()) }

func (h *history) send(now int64, words []string) sent {
	h.sent = append(h.sent, sent{now, words, ask(h.store, now, words)})
	return h.sent[len(h.sent)-1]
}

func (h *history) fail(format string, args ...any) {
	h.t.Helper()
	last := accountcheck.Customer(h.sent[len(h.sent)-1].words)
	for _, s := range h.sent {
		if customer := accountcheck.Customer(s.words); last == "" || customer == last || s.words[0] == "TH.TIER" {
			h.t.Logf("%d %q: %.100s", s.now, s.words, fmt.Sprint(s.reply))
		}
	}
	h.t.Fatalf(format, args...)
}

func (h *history) reloaded() *accounttest.Store {
	twin, err := h.store.Reloaded()
	if err != nil {
		h.fail("the records do not load: %v", err)
	}
	return twin
}

// ask returns a reply as plain values. It follows a TH.ACCOUNT LIST to its end, and sorts the paths.
func ask(store *accounttest.Store, now int64, words []string) any {
	reply := accounttest.Plain(store.Do(now, words...), func(code string) any { return accountcheck.Error(code) })
	page, isList := reply.([]any)
	if !isList || words[0] != "TH.ACCOUNT" {
		return reply
	}
	paths := page[1].([]any)
	if page[0] != "0" {
		rest := ask(store, now, slices.Concat(words[:3], []string{page[0].(string)}, words[4:]))
		paths = append(paths, rest.([]any)[1].([]any)...)
	}
	slices.SortFunc(paths, func(a, b any) int { return strings.Compare(a.(string), b.(string)) })
	return []any{"0", paths}
}

func sameRecords(a, b *accounttest.Store) bool {
	return maps.EqualFunc(a.Records, b.Records, bytes.Equal) && maps.EqualFunc(a.Tiers, b.Tiers, bytes.Equal)
}

func agreeWithTheModel(h *history, steps int) {
	model := accountcheck.NewModel()
	for range steps {
		s := h.step()
		if want := model.Do(s.now, s.words...); !reflect.DeepEqual(want, s.reply) {
			h.fail("\nstore: %v\nmodel: %v", s.reply, want)
		}
	}
}

func TestEveryReplyIsTheModels(t *testing.T) {
	histories(t, accountcheck.Wild, 1, func(h *history) { agreeWithTheModel(h, 600) })
}

func TestHugeSumsAreTheModels(t *testing.T) {
	histories(t, accountcheck.Huge, 40, func(h *history) { agreeWithTheModel(h, 3000) })
}

func TestAReloadedStoreDoesTheSameAndAnErrorChangesNoRecord(t *testing.T) {
	histories(t, accountcheck.Wild, 2, func(h *history) {
		for range 600 {
			twin, before := h.reloaded(), h.reloaded()
			s := h.step()
			if got := ask(twin, s.now, s.words); !reflect.DeepEqual(got, s.reply) || !sameRecords(twin, h.store) {
				h.fail("the twin answers %v, or has other records", got)
			}
			if s.reply == accountcheck.Err && !sameRecords(before, h.store) {
				h.fail("an error changed a record")
			}
		}
	})
}

// Random commands reach few of these bounds, since each takes a thousand of one kind.
func TestTheCommandThatPassesABoundChangesNothing(t *testing.T) {
	const most = " 1000000000000000"
	for line, c := range map[string]struct {
		stepMs int64
		fails  bool
	}{
		"TH.TIER SET t#":                        {0, true},
		"TH.GRANT acme #" + most:                {0, true},
		"TH.GRANT acme # -" + most[1:]:          {0, true},
		"TH.GRANT acme #" + most + " EXPIRES @": {1, true},
		"TH.BEGIN acme/a # units" + most:        {0, false},
		"TH.END acme/a # tokens" + most:         {0, false},
		"TH.END acme/a # cost" + most:           {40 * 86400_000, false},
		"TH.CHARGE acme/a ID # tokens" + most:   {40 * 86400_000, false},
	} {
		h, model, now := &history{t: t, store: accounttest.New()}, accountcheck.NewModel(), int64(1000)
		send := func(line string) any {
			s := h.send(now, strings.Fields(strings.ReplaceAll(line, "@", fmt.Sprint(now+1))))
			if want := model.Do(now, s.words...); !reflect.DeepEqual(want, s.reply) {
				t.Fatalf("%s\nstore: %v\nmodel: %v", line, s.reply, want)
			}
			now += c.stepMs
			return s.reply
		}
		send("TH.ACCOUNT SET acme allowance 500000000000000")
		for i := range 1000 {
			if send(strings.ReplaceAll(line, "#", fmt.Sprint(i))) == accountcheck.Err {
				t.Fatalf("%s fails after %d", line, i)
			}
		}
		before := h.reloaded()
		if failed := send(line) == accountcheck.Err; failed != c.fails || failed && !sameRecords(before, h.store) {
			t.Errorf("%s at its bound: it has failed: %v; or it has changed a record", line, failed)
		}
		send("TH.ACCOUNT GET acme")
		send("TH.ACCOUNT GET acme/a")
	}
}

// A day's usage is the one sum of a level that its customer's totals do not bound.
func TestADaysUsageIsBoundedAfterItsCustomerIsSetAgain(t *testing.T) {
	for f, want := range map[format.Number]any{format.Ten: accountcheck.Err, format.Eleven: int64(2)} {
		h := &history{t: t, store: accounttest.New()}
		h.store.Format = f
		send := func(line string) any { return h.send(1000, strings.Fields(line)).reply }
		send("TH.TIER SET none units/day 0")
		send("TH.ACCOUNT SET acme suspended yes")
		for i := range 1000 {
			send(fmt.Sprint("TH.END acme/a ", i, " units 1000000000000000"))
		}
		send("TH.ACCOUNT SET acme every 1000")
		send("TH.ACCOUNT DEL acme")
		send("TH.ACCOUNT SET acme members none")
		if got := send("TH.END acme/a more units 1"); got != want {
			t.Errorf("in format %d, the level that has used 10^18 today answers %v", f, got)
		}
		if left := send("TH.ACCOUNT GET acme/a").(map[string]any)["left"]; fmt.Sprint(left) != "map[units/day:-1000000000000000000]" {
			t.Errorf("in format %d it has %v left", f, left)
		}
		if got := send("TH.END acme/b more units 1"); got != int64(2) {
			t.Errorf("in format %d, another level answers %v", f, got)
		}
	}
}

// In every other history time never goes back, so that a record is freed in the millisecond in which it ends.
func TestASweptStoreAnswersTheSame(t *testing.T) {
	histories(t, accountcheck.Wild, 1, func(h *history) {
		swept, sweptTo := accounttest.New(), int64(0)
		for range 600 {
			now := max(h.Time(), sweptTo)
			sweptTo = max(sweptTo, now-int64(h.seed%2)*accountcheck.Lag)
			swept.Sweep(sweptTo)
			s := h.send(now, h.Next())
			if got := ask(swept, now, s.words); !reflect.DeepEqual(got, s.reply) {
				h.fail("\nstore: %v\nswept: %v", s.reply, got)
			}
		}
	})
}

func TestDifferentCustomersCommute(t *testing.T) {
	histories(t, accountcheck.Wild, 2, func(h *history) {
		for range 300 {
			twin := h.reloaded()
			first, second := h.step(), h.step()
			if a, b := accountcheck.Customer(first.words), accountcheck.Customer(second.words); a == b || a == "" || b == "" {
				continue
			}
			for _, s := range []sent{second, first} {
				if got := ask(twin, s.now, s.words); !reflect.DeepEqual(got, s.reply) {
					h.fail("in the other order, %q answers %v", s.words, got)
				}
			}
			if !sameRecords(twin, h.store) {
				h.fail("the other order leaves other records")
			}
		}
	})
}

// audit loses one reply in ten, in every other history, and half of those commands never arrive.
func audit(h *history, fixed bool) {
	a, chance := accountcheck.NewAudit(fixed), rand.New(rand.NewPCG(h.seed, 0))
	for step := range 600 {
		now, words := h.Time(), h.Next()
		switch lose := h.seed%2 == 0 && step > 20 && chance.IntN(10) == 0; {
		case lose:
			if a.Sent(words, accountcheck.Lost); chance.IntN(2) == 0 {
				h.send(now, words)
			}
		case words[1] == "GET" && words[0] == "TH.ACCOUNT":
			h.require(a.Saw(words[2], h.send(now, words).reply))
		default:
			a.Sent(words, h.send(now, words).reply)
		}
		if fixed && words[0] == "TH.END" { // before a payment can hide a debt
			customer := accountcheck.Customer(words)
			h.require(a.Saw(customer, h.send(now, []string{"TH.ACCOUNT", "GET", customer}).reply))
		}
		for _, customer := range h.Customers() {
			if step%100 == 99 {
				h.require(a.Settle(customer, h.send(now, []string{"TH.ACCOUNT", "GET", customer}).reply))
			}
		}
	}
}

func (h *history) require(err error) {
	if err != nil {
		h.fail("audit: %v", err)
	}
}

func TestTheInvariantsHold(t *testing.T) {
	histories(t, accountcheck.Billed, 2, func(h *history) { audit(h, false) })
}

func TestNoLimitIsExceededUnderFixedTerms(t *testing.T) {
	histories(t, accountcheck.Fixed, 2, func(h *history) { audit(h, true) })
}
