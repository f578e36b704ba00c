package load

import (
	"fmt"
	"strings"
	"time"
)

// refundToABusyBucket empties a bucket of 1,000 with a hold of 100 and another caller, in either order. It regains the oldest tokens
// first, and a close of nothing gives back just those of the hold that it still lacks. A look in the same transaction tells how many.
func refundToABusyBucket(at attempt) {
	defer call{attempt: at}.forget()
	const hold, other = "TH.HOLD $ 86400000 TAKE $ 100 1000 5000", "TH.TAKE $ 900 1000 5000"
	ahead, takes := 0, hold+"|"+other
	if Pick(true, false) {
		ahead, takes = 900, other+"|"+hold
	}
	if replies, clean := at.on(at.a, "MULTI|"+takes+"|EXEC"); !clean || !strings.HasPrefix(replies[3], "[") {
		return
	}
	time.Sleep(Pick[time.Duration](250, 600) * time.Millisecond)
	replies, clean := at.on(at.b, "MULTI|TH.TAKE $ 0 1000 5000|TH.CLOSE $ TAKE $ 0 1000 5000|EXEC")
	if !clean {
		return
	}
	var regained, left, resetMs int
	_, err := fmt.Sscanf(replies[3], "[ [ 1 %d 0 %d ] [ 1 [ 1 %d ", &regained, &resetMs, &left)
	due := regained + min(max(ahead+100-regained, 0), 100)
	at.ledger.Of(118).Expect(err == nil && (left == due || left == due-1), "behind %d tokens, the hold of %s was closed with %s, and not with %d left", ahead, at.key, replies[3], due)
}
