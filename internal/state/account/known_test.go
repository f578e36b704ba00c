package account_test

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/account/accounttest"
)

const someDate = 1_800_000_000_000

func TestALoweredLeaseIsInForceForNewCalls(t *testing.T) {
	s := accounttest.New()
	do(s, someDate, "th.account set acme lease 86400000")
	do(s, someDate, "th.begin acme/ann abandoned")
	do(s, someDate, "th.account set acme lease 1000")
	for i := range int64(100) {
		do(s, someDate+20_000+100*i, fmt.Sprint("th.begin acme/bob call", i))
	}
	knownbug.Expect(t, "K70", `^calls=50 `, func() error {
		if open := pick(do(s, someDate+40_000, "th.account get acme/bob"), []string{"calls"}); open != "calls=0" {
			return fmt.Errorf("%s ten leases after the last has begun", open)
		}
		return nil
	})
}

func TestAnOutageUsesUpNothingOfAShortLease(t *testing.T) {
	s := accounttest.New()
	s.Barrier(someDate)
	do(s, someDate, "th.account set acme lease 1000")
	do(s, someDate, "th.begin acme call")
	knownbug.Expect(t, "K71", `^its end gets 2$`, func() error {
		if reply := do(s, someDate+60_000, "th.end acme call").String(); reply != "1" {
			return fmt.Errorf("its end gets %s", reply)
		}
		return nil
	})
}
