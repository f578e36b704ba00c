package quota

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// tellStory runs lines under a plan with an overdraft of 20. "at MS" moves the time, "format N" activates that,
// and a line may end with " -> " and the start of its reply. between comes before each line, and may replace the machine.
func tellStory(story string, between func(*Machine, command.Time) *Machine) error {
	m, now := NewMachine(worldConfig), epoch
	apply(m, parse("plan set p 0 20 month1"), now)
	for step := range strings.SplitSeq(story, "; ") {
		m = between(m, now)
		line, want, _ := strings.Cut(step, " -> ")
		word, rest, _ := strings.Cut(line, " ")
		n, _ := strconv.ParseInt(rest, 10, 64)
		switch word {
		case "at":
			now = at(n)
		case "format":
			m.SetFormat(format.Number(n))
		default:
			if got := ask(m, line, now).String(); !strings.HasPrefix(got, want) {
				return fmt.Errorf("%s gets %s, and not %s", line, got, want)
			}
		}
	}
	return nil
}

func untouched(m *Machine, _ command.Time) *Machine { return m }

// wantStories tells each however the machine comes to know that time has passed.
func wantStories(t *testing.T, stories map[string]string) {
	for how, between := range map[string]func(*Machine, command.Time) *Machine{
		"by stamps":   untouched,
		"by barriers": func(m *Machine, now command.Time) *Machine { m.Barrier(now); return m },
		"swept":       func(m *Machine, now command.Time) *Machine { m.Barrier(now); sweepAll(m); return m },
		"loaded":      func(m *Machine, now command.Time) *Machine { m.Barrier(now); return twinOf(t, m) },
	} {
		for name, story := range stories {
			if err := tellStory(story, between); err != nil {
				t.Errorf("%s, %s: %v", name, how, err)
			}
		}
	}
}

const (
	promotion = "set k 100 2000; "
	// heldPromotion is all held, for two days and for five seconds, and then overdrawn by 1.
	heldPromotion = promotion + "hold long 172800000 spend 60 k=p; hold short 5000 spend 40 k=p; spend 1 k=p; "
)

func TestNoDebtMakesACreditLast(t *testing.T) {
	wantStories(t, map[string]string{
		"a refund in time":      promotion + "spend 101 k=p; spend 101 k=p refund; pttl k -> 2000; at 3000; get k -> nil",
		"a refund after it":     promotion + `spend 101 k=p; at 3000; get k -> "-1"; spend 101 k=p refund; get k -> nil`,
		"a plain refund":        promotion + "spend 101 k=p; at 3000; debit k 101 refund -> [1 0]; get k -> nil",
		"one among checks":      promotion + "spend 101 k=p; at 3000; all debit k 101 refund, debit j 0; add k 7; get k -> \"7\"",
		"a hold of nothing":     "all reserve k r 0 9000, spend 1 k=p; debit k 1 refund; reserve k s 0 99; settle k r 0 -> [1 0]; at 1; get k -> nil",
		"a debt after it":       promotion + "spend 100 k=p; at 3000; spend 1 k=p; spend 101 k=p refund; get k -> nil",
		"a close in time":       heldPromotion + `pttl k -> -1; close long 30000 spend 10 k=p; get k -> "49"; pttl k -> 2000; at 3000; get k -> nil`,
		"a close after it":      heldPromotion + "at 3000; close long 30000 spend 10 k=p -> [1 [1 20 10 ; debit k 1 -> [0 0]; get k -> nil",
		"a settle after it":     promotion + "reserve k r 100 9000; spend 1 k=p; at 3000; settle k r 10 -> [1 0]; get k -> nil",
		"a lapse, and a read":   heldPromotion + `at 4999; get k -> "-1"; at 5001; exists k -> 0; pttl k -> -2; get k -> nil`,
		"a lapse, and a debit":  heldPromotion + "at 5001; debit k 1 -> [0 0]; close long 30000 spend 60 k=p; get k -> nil",
		"a lapse, and a top-up": heldPromotion + `at 5001; add k 7; at 200000000; get k -> "7"`,
		"a lapse in time":       promotion + "reserve k r 100 500; spend 1 k=p; at 1000; pttl k -> 1000; at 3000; get k -> nil",
		"a top-up in time":      heldPromotion + "add k 1; close long 30000 spend 0 k=p; at 3000; get k -> nil",
		"a top-up after it":     heldPromotion + `at 3000; add k 5; close long 30000 spend 0 k=p; at 9000; get k -> "4"`,
	})
}

func TestWhatPaysADebtLasts(t *testing.T) {
	wantStories(t, map[string]string{
		"a top-up in time":  promotion + `spend 120 k=p; add k 1000; at 3000; get k -> "980"`,
		"a top-up after it": promotion + `spend 120 k=p; at 3000; incrby k 1000; get k -> "980"`,
		"a part, refunded":  `spend 20 k=p; add k 5; spend 20 k=p refund; at 3000; get k -> "5"`,
		"a SET":             promotion + `spend 120 k=p; set k 5; at 3000; get k -> "5"`,
		"a PERSIST":         promotion + `spend 120 k=p; persist k; spend 120 k=p refund; at 3000; get k -> "100"`,
		"a lasting balance": `set k 100; spend 120 k=p; spend 120 k=p refund; at 3000; get k -> "100"`,
		"closes that owe":   heldPromotion + `at 3000; close short 30000 spend 40 k=p; close long 30000 spend 60 k=p; at 200000000; get k -> "-1"`,
	})
}

func TestTheMarkOfADebtEndsWithIt(t *testing.T) {
	const settled = "reserve k r 1000 1000; settle k r 1001; at 3000; get k -> nil"
	wantStories(t, map[string]string{
		"by a SET":              "set k 100; spend 101 k=p; set k 1000 2000; " + settled,
		"by an add":             "set k 100; spend 101 k=p; add k 50; set k -3 2000; at 3000; get k -> nil",
		"by an add, and back":   "set k 100; spend 101 k=p; add k 50; add k -60; expire k 2000 -> 1",
		"by a lapse":            "set k 100; reserve k r 100 500; spend 1 k=p; at 1000; incrby k -200; expire k 2000 -> 1",
		"before the activation": "format 10; set k 100; spend 101 k=p; add k 1001; format 11; expire k 2000; " + settled,
	})
}

// Adds of 5 and -5 to a debt of 1 end its mark only in one order.
func TestAnAddToAKeyInDebtIsOrdered(t *testing.T) {
	m := NewMachine(worldConfig)
	for _, line := range []string{"plan set p 0 20 month1", "spend 1 k=p"} {
		apply(m, parse(line), epoch)
	}
	for _, step := range []struct {
		line string
		runs bool
	}{{"add k -5", false}, {"add k 5", false}, {"strict add k 5", true}, {"add k -5", true}} {
		if got := apply(m, parse(step.line), epoch); got.IsAgain() == step.runs {
			t.Errorf("%s gets %v", step.line, got)
		}
	}
}

func TestASpendMarksADebtFromBeforeItsFormat(t *testing.T) {
	const owed = "format 9; " + promotion + "spend 120 a=p k; format 11; "
	wantStories(t, map[string]string{
		"a refused spend":  owed + `spend 1 a=p k -> [0; at 3000; get k -> "-20"`,
		"a refused hold":   owed + `hold call 100 spend 1 a=p k -> [0; at 3000; get k -> "-20"`,
		"a day of grace":   "format 10; " + promotion + `reserve k r 100 9000; spend 1 k=p; format 11; settle k r 100; at 200000000; get k -> "-1"`,
		"a settle's stays": promotion + "spend 1 a=p k; reserve k r 9 1000; settle k r 500; spend 1 a=p k -> [0; at 3000; get k -> nil",
	})
	knownbug.Expect(t, "K67", `get k gets nil`, func() error { return tellStory(owed+`at 3000; get k -> "-20"`, untouched) })
}

func TestARefundGivesNothingOfAnExpiredCreditToALaterCounter(t *testing.T) {
	const spent, refund = promotion + "spend 100 k=p; at 3000; ", "; spend 100 k=p refund; get k -> "
	wantStories(t, map[string]string{
		"a top-up":            spent + "add k 5" + refund + `"5"`,
		"a charge":            spent + "incrby k -1" + refund + `"-1"`,
		"a set":               spent + "set k 7" + refund + `"7"`,
		"a new promotion":     spent + "set k 7 9000" + refund + `"7"`,
		"two debts":           spent + "spend 1 k=p; spend 1 k=p; add k 5" + refund + `"5"`,
		"its own comes first": spent + `add k 50; spend 30 k=p; spend 20 k=p refund; get k -> "40"` + refund + `"50"`,
		"a key with no plan":  promotion + `spend 100 a=p k; at 3000; add k 5; spend 100 a=p k refund; get k -> "5"`,
		"a late close":        promotion + "hold call 9000 spend 100 k=p; at 3000; add k 5; close call 1000 spend 100 k=p" + refund + `"5"`,
		"in format 10":        "format 10; " + spent + "add k 5" + refund + `"105"`,
	})
}

func TestARefundGivesAnOverdrawnCreditOnlyItsDebtOnceItsTimeHasPassed(t *testing.T) {
	const late, refund = promotion + "spend 101 k=p; at 3000; ", "; spend 200 k=p refund; get k -> "
	wantStories(t, map[string]string{
		"a top-up":          late + "add k 6" + refund + `"6"`,
		"a set":             late + "set k 5" + refund + `"6"`,
		"a persist":         late + "persist k" + refund + `"0"`,
		"a further debt":    late + "spend 10 k=p; add k 20" + refund + `"20"`,
		"a part of a debt":  late + "spend 10 k=p; add k 5" + refund + `"5"`,
		"a close":           promotion + "hold call 9000 spend 100 k=p; close call 1000 spend 101 k=p; at 3000; add k 6" + refund + `"6"`,
		"an open hold":      promotion + "reserve k r 60 9000; spend 50 k=p; at 3000; add k 15" + refund + `"5"`,
		"a debt given back": promotion + "spend 101 k=p; spend 1 k=p refund; at 3000; add k 6" + refund + `"6"`,
	})
}

func TestARefundGoesToACreditWhoseExpiryHasBeenPutOff(t *testing.T) {
	const spent, refund = promotion + "spend 100 k=p; ", "; at 3000; spend 100 k=p refund; get k -> "
	wantStories(t, map[string]string{
		"for good":      spent + "persist k" + refund + `"100"`,
		"for ever":      spent + "expire k 999999999999999000" + refund + `"100"`,
		"and for good":  spent + "expire k 999999999999999000; persist k" + refund + `"100"`,
		"for a while":   spent + "expire k 9000" + refund + `"100"`,
		"by a set":      spent + "set k 7" + refund + `"107"`,
		"by a top-up":   spent + "spend 10 k=p; add k 15" + refund + `"105"`,
		"and in a hold": promotion + "hold call 9000 spend 100 k=p; close call 1000 spend 100 k=p; persist k" + refund + `"100"`,
	})
}

func TestARefundGivesNothingOfAnExpiredCreditToALaterOneThatHasPaid(t *testing.T) {
	knownbug.Expect(t, "K66", `get k gets "107"`, func() error {
		return tellStory(promotion+`spend 100 k=p; at 3000; set k 7 9000; spend 1 k=p; spend 101 k=p refund; get k -> "7"`, untouched)
	})
}

func TestARefundGivesBackWhatACloseTookFromADeletedWallet(t *testing.T) {
	const closed = "plan set p 0 20 month1; set k 100; hold call 9000 spend 100 k=p; del k; set k 5; close call 1000 spend 100 k=p; "
	knownbug.Expect(t, "K240", `get k gets "5"`, func() error {
		return tellStory(closed+`spend 100 k=p refund; get k -> "105"`, untouched)
	})
}

func TestListingsAndTheSavedStateSeeALapseEndADebt(t *testing.T) {
	var m *Machine
	if err := tellStory(heldPromotion+"get k", func(told *Machine, _ command.Time) *Machine { m = told; return m }); err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct{ atMs, keys, holds, saved int64 }{{4999, 1, 2, 1}, {5001, 0, 0, 1}, {200_000_000, 0, 0, 0}} {
		m.Barrier(at(step.atMs))
		_, keys := m.Browser.Scan(0, 100)
		holds, _ := listedHolds(m, "k", at(step.atMs))
		var saved int64
		for _, chunk := range stateOf(m).chunks {
			_ = entry.Read(chunk, func(e *entry.Entry) error {
				if e.DebtMarks.Owes {
					saved++
				}
				return nil
			})
		}
		if sweepAll(m); int64(len(keys)) != step.keys || holds != step.holds || saved != step.saved || m.store.Keys() != step.saved {
			t.Errorf("%+v: there are %d keys and %d holds listed, %d saved and %d in memory", step, len(keys), holds, saved, m.store.Keys())
		}
	}
}

func TestARestoreMovesAParkedExpiry(t *testing.T) {
	e := entry.Entry{Kind: record.KindCounter, DebtMarks: record.DebtMarks{Owes: true, ParkedMs: 5000}}
	if _, err := (entry.Shift{By: command.Second}).Apply(&e); err != nil || e.DebtMarks.ParkedMs != 6000 || e.ExpiresMs != 0 {
		t.Errorf("it becomes %+v: %v", e, err)
	}
}

// debtLine is mostly a command that meets a debt beside holds, on a key with a short life.
func debtLine(w *world, step int) string {
	const round = 12
	n, lifeMs := w.Int64N(6), pick(w, 9, 15, 30)
	name := fmt.Sprint(pick(w, "x", "y"), step/round)
	opening := []string{fmt.Sprint("set k 9 ", lifeMs), fmt.Sprint("reserve k x", step/round, " 4 ", lifeMs), fmt.Sprint("hold y", step/round, " ", lifeMs, " spend 5 k=p"), "spend 2 k=p"}
	if step%round < len(opening) {
		return opening[step%round]
	}
	return pick(w,
		"persist k", "exists k", fmt.Sprint("add k ", n-2), fmt.Sprint("incrby k ", n-2),
		fmt.Sprint("reserve k ", name, " ", n, " ", lifeMs), fmt.Sprint("settle k ", name, " ", n),
		fmt.Sprint("hold ", name, " ", lifeMs, " spend ", n, " k=p"), fmt.Sprint("close ", name, " 30000 spend ", n, " k=p"),
		fmt.Sprint("hold ", name, " ", lifeMs, " spend ", n+3, " k=p"), fmt.Sprint("spend ", n, " k=p"), fmt.Sprint("spend ", n, " k=p"),
		fmt.Sprint("spend ", n+1, " k=p refund"), "get k", "pttl k", "debit k 1")
}

func TestDebtsEndAlikeHoweverAMachineIsSweptLoadedOrDrafted(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	parked := 0
	for seed := range uint64(40) {
		w, lazy, swept, behind := newWorld(seed), NewMachine(worldConfig), NewMachine(worldConfig), NewMachine(worldConfig)
		for _, m := range []*Machine{lazy, swept} {
			apply(m, parse("plan set p 0 4 month1"), epoch)
		}
		for step := range 72 {
			w.nowMs += 1 + w.Int64N(3)
			line, now := debtLine(w, step), at(w.nowMs)
			d := draftOf(lazy, now, parse(line))
			d.Start(eval.ReadsOf(parse(line)), 0)
			drafted := d.Apply(nil, parse(line)).String()
			commit, _ := d.Commit(nil, parse(line), nil)
			if apply(twinOf(t, swept), commit, now).NeedsRunner() {
				t.Fatalf("seed %d: the commit of %s fails", seed, line)
			}
			want, got := ask(lazy, line, now).String(), ask(swept, line, now).String()
			if got != want || drafted != want {
				t.Fatalf("seed %d: %s gets %s, or %s when swept, or %s in a draft", seed, line, want, got, drafted)
			}
			if w.IntN(4) > 0 {
				continue
			}
			w.nowMs += w.Int64N(6)
			lazy.Barrier(at(w.nowMs))
			swept.Barrier(at(w.nowMs))
			if err := updateFrom(lazy, behind); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			sweepAll(swept)
			swept = pick(w, swept, twinOf(t, swept))
			for _, m := range []*Machine{swept, behind} {
				if !slices.Equal(digests(t, stateOf(m)), digests(t, stateOf(lazy))) {
					t.Fatalf("seed %d: after %s, one has %v and another %v", seed, line, entries(stateOf(lazy)), entries(stateOf(m)))
				}
			}
			if v := lazy.store.ValueOf([]byte("k")); v.ParkedMs != 0 && v.Holds.Any() {
				parked++
			}
		}
	}
	if parked < 100 {
		t.Errorf("only %d barriers met a parked expiry beside holds", parked)
	}
}

func TestNoCommitCrossesTheActivationOfFormat11(t *testing.T) {
	m := machineIn(format.Ten)
	commit := commitOf(m, parse("add k 1"), 0)
	m.SetFormat(format.Eleven)
	if got := apply(m, commit, epoch); !got.NeedsRunner() {
		t.Errorf("it gets %v", got)
	}
}
