package quota

import (
	"strings"
	"testing"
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
