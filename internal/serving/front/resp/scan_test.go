package resp

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestAListingBeginsWithAFenceUnlessItAsksForStaleKeys(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{}), Fence: func(context.Context) error { return errors.New("cut off") }})
	dial(t, addr).play(`
		SET k 1                          → OK
		DBSIZE                           → -TRYAGAIN: cannot read the keys now: cut off
		SCAN 0 MATCH stale               → -TRYAGAIN: … cut off
		TH.LIST IDS stale 0              → -TRYAGAIN: … cut off
		TH.PURGE HOLDS k 0               → -TRYAGAIN: … cut off
		DBSIZE stale                     → 1
		SCAN 0 STALE COUNT 100           → ["0" ["k"]]
		TH.LIST IDS k 0 COUNT 100 STALE  → ["0" []]
		SCAN 1 MATCH none COUNT 100      → ["0" []]
		DBSIZE FRESH                     → -ERR wrong number of arguments…
		TH.PURGE IDS k 0 STALE           → -ERR only EXACT may follow the cursor…`)
}

func TestAPurgeIsNotMadeLateByItsOwnFence(t *testing.T) {
	fence := func(context.Context) error {
		time.Sleep(time.Second)
		return nil
	}
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{}), Fence: fence})
	dial(t, addr).play(`
		TH.DEADLINE 1000  → OK
		TH.PURGE IDS k 0  → ["0" 0]`)
}
