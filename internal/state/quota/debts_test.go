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
