package quota

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestALoadKeepsABalanceWithStraysInFormat8(t *testing.T) {
	live, _ := withStrays()
	loaded, debit := twinOf(t, live), parse("debit k 90")
	knownbug.Expect(t, "Until format 9 is activated, a SET among holds under a plan can lose debits.", `gives \[0 55\] in a replay`, func() error {
		if answered, replayed := apply(live, debit, at(1)), apply(loaded, debit, at(1)); !slices.Equal(answered, replayed) {
			return fmt.Errorf("a debit gave %v, and gives %v in a replay from a checkpoint", answered, replayed)
		}
		return nil
	})
}
