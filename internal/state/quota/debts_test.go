package quota

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
)

func TestADebtFallsOnTheKeyWhoseOverdraftWasUsed(t *testing.T) {
	const hold, closeAll = "hold h 1000 spend 150 month=p prepaid; ", "; close h 30000 spend 150 month=p prepaid"
	for story, want := range map[string]string{
		hold + "spend 50 month=p" + closeAll:                                                            `["-50" "-50"]`,
		hold + "hold g 1000 spend 50 month=p; close g 30000 spend 50 month=p" + closeAll:                `["-50" "-50"]`,
		hold + "spend 50 month=p; close h 30000 spend 50 month=p prepaid":                               `[nil nil]`,
		hold + "plan set p 50 50 month1" + closeAll:                                                     `[nil "-100"]`,
		"spend 1 month=p; " + strings.ReplaceAll(hold+"plan set p 50 50 month1"+closeAll, "150", "149"): `[nil "-100"]`,
		hold + "spend 10 month=p; plan set p 50 50 month1" + closeAll:                                   `["-10" "-100"]`,
	} {
		m := NewMachine(worldConfig)
		for line := range strings.SplitSeq("plan set p 100 50 month1; "+story, "; ") {
			m = twinOf(t, m)
			apply(m, parse(line), epoch)
		}
		if err := errUnlessReplyBegins(m, "multi get month; get prepaid", epoch, want); err != nil {
			t.Errorf("after %s: %v", story, err)
		}
	}
}

func TestALoanEndsWithTheHoldThatLackedIt(t *testing.T) {
	const lend = "hold g 1000 spend 100 month=p prepaid; spend 50 month=p; "
	const hold = "hold h 9000 spend 50 month=p prepaid; "
	const both = "hold g 1000 spend 50 month=p prepaid; " + hold + "spend 50 month=p; "
	for story, want := range map[string]string{
		lend + "close g 30000 spend 0 month=p prepaid; " + hold: `[nil "-50"]`,
		lend + "wait; " + hold:                                   `[nil "-50"]`,
		both + "close g 30000 spend 0 month=p prepaid; ":         `[nil "-50"]`,
		both + "close g 30000 spend 20 month=p prepaid; ":        `["-20" "-30"]`,
		both + "close g 30000 spend 50 month=p prepaid; " + hold: `["-50" nil]`,
	} {
		m, now := NewMachine(worldConfig), epoch
		for line := range strings.SplitSeq("plan set p 100 50 month1; "+story+"plan set p 50 0 month1; close h 30000 spend 50 month=p prepaid", "; ") {
			if m = twinOf(t, m); line == "wait" {
				now = now.PlusMs(2000)
			} else {
				apply(m, parse(line), now)
			}
		}
		if err := errUnlessReplyBegins(m, "multi get month; get prepaid", now, want); err != nil {
			t.Errorf("after %s%v", story, err)
		}
	}
}

func TestADebtOutlivesTheExpiryOfItsKey(t *testing.T) {
	const later = 3 * money.DebtGraceMs
	for name, c := range map[string]struct {
		lines []string
		want  string
	}{
		"a close":                    {[]string{"hold x 50 spend 60 k", "close x 30000 spend 500 k"}, `"-400"`},
		"an overdraft":               {[]string{"spend 130 a=p k"}, `"-30"`},
		"a forced charge":            {[]string{"spend 130 k force"}, `"-30"`},
		"beside a hold":              {[]string{"hold x 5000 spend 40 k", "spend 80 k force", "close x 30000 spend 40 k"}, `"-20"`},
		"a hold makes good":          {[]string{"hold x 5000 spend 40 k", "spend 80 k force", "close x 30000 spend 0 k"}, "nil"},
		"a settle beside it":         {[]string{"reserve k r 40 5000", "spend 80 k force", "settle k r 40"}, `"-20"`},
		"a later expiry":             {[]string{"spend 130 k force", "add k 10", "expire k 100"}, `"-20"`},
		"a paid debt":                {[]string{"spend 130 k force", "add k 100", "expire k 100"}, "nil"},
		"a debt that is overwritten": {[]string{"spend 130 k force", "set k 5", "expire k 100"}, "nil"},
		"no debt":                    {[]string{"spend 100 k"}, "nil"},
		"a counter of Redis":         {[]string{"incrby k -130", "spend 0 k", "spend 1 k"}, "nil"},
	} {
		m := NewMachine(worldConfig)
		for _, line := range []string{"plan set p 0 50 1000", "set k 100", "expire k 100"} {
			apply(m, parse(line), epoch)
		}
		for i, line := range c.lines {
			ask(m, line, at(1+200*int64(i/2))) // the third comes after the expiry
		}
		m.Barrier(at(later))
		if got := ask(restore(t, worldConfig, stateOf(m)), "get k", at(later)).String(); got != c.want {
			t.Errorf("%s: the balance is %s, and not %s", name, got, c.want)
		}
	}
}

func TestADebtOutlastsTheHoldsThatMightHaveCoveredIt(t *testing.T) {
	const hourMs = money.DebtGraceMs / 24
	for name, story := range map[string]map[int64]string{
		"a long hold":   {0: "hold x 200000000 spend 40 k; spend 80 k force", 40: "close x 30000 spend 40 k"},
		"a raised hold": {0: "hold x 80000000 spend 40 k; spend 80 k force", 20: "hold x 80000000 spend 40 k", 40: "close x 30000 spend 40 k"},
	} {
		m := NewMachine(worldConfig)
		story[0] = "set k 100; expire k 100; " + story[0]
		for _, hour := range slices.Sorted(maps.Keys(story)) {
			for line := range strings.SplitSeq(story[hour], "; ") {
				m = twinOf(t, m)
				apply(m, parse(line), at(hour*hourMs))
			}
		}
		if got := ask(m, "get k", at(200*hourMs)).String(); got != `"-20"` {
			t.Errorf("after %s the balance is %s", name, got)
		}
	}
}
