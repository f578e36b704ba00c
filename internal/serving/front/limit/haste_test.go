package limit

import (
	"testing"
	"time"
)

func TestHasteRefusesOnlyWhatWaitsWhileCallersGiveUp(t *testing.T) {
	var h Haste
	now := time.Now()
	expect := func(what string, waited time.Duration, want bool) {
		t.Helper()
		if got := h.Refuses(now, func() time.Duration { return waited }); got != want {
			t.Errorf("%s: refused is %v", what, got)
		}
	}
	send := func(requests, oneIn int) {
		for i := range requests {
			if h.Begin(); i%oneIn == 0 {
				h.GiveUp(now)
			}
		}
	}
	send(100*hasteRequests, 3)
	expect("a long wait, while only a third give up", time.Minute, false)

	send(2*hasteRequests, 1)
	expect("a short wait in a storm", StaleWait, false)
	expect("a longer one", StaleWait+1, true)
	expect("the short one, before the line has been worked off", StaleWait, true)
	expect("hardly any", freshWait, false)
	expect("the short one again", StaleWait, false)

	now = now.Add(hasteLasts)
	expect("a long wait after the storm", time.Minute, false)
}
