package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/talk"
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

// refundedSpend draws on an allowance of 50 and then on a credit of 30. It gives some back, and then asks to give back more than
// is left. Each command has an id and races a copy. The credit must get its part first, and nothing may be made.
func refundedSpend(at attempt) {
	at.withPlan("ALLOWANCE 50 EVERY 3150000000000", func(at attempt) {
		defer at.on(at.a, "TH.FORGET $0|TH.FORGET $1|TH.FORGET $2")
		if _, clean := at.on(at.b, "TH.ADD $x 30"); !clean {
			return
		}
		cost, used := 1+rand.N(80), 0
		for i, n := range []int{cost, -1 - rand.N(cost), -99} {
			then := max(used+n, 0)
			command := fmt.Sprint("TH.ONCE $", i, " 86400000 TH.SPEND $ ", max(n, -n), " PLAN $ THEN $x")
			want := [...]int{1, 80 - then, then - used, min(then, 50) - min(used, 50), max(then, 50) - max(used, 50)}
			if used = then; n < 0 {
				command, want[2], want[3], want[4] = command+" REFUND", -want[2], -want[3], -want[4]
			}
			reply := call{attempt: at}.race(talk.Commands(command, at.key)[0])
			var got [len(want)]int
			_, err := fmt.Sscanf(reply, "[ %d %d %d %d %d %d ]", &got[0], &got[1], &got[2], new(int64), &got[3], &got[4])
			if !talk.Answered(reply) || !at.ledger.Of(153).Expect(err == nil && got == want, "%s for %s got %s, and not %v", command, at.key, reply, want) {
				return
			}
			at.expectUse(used)
		}
	})
}

// expectUse reads the credit and the books of refundedSpend.
func (at attempt) expectUse(used int) {
	replies, clean := at.on(at.b, "GET $x|TH.BOOKS $ 0 EXACT")
	credit := max(used-50, 0)
	want := fmt.Sprint("[ 0 [ [ ", at.key, " 0 3150000000000 0 ", used, used-credit, 0, credit, " ] ] ]")
	if clean {
		at.ledger.Of(153, 154).Expect(replies[0] == fmt.Sprint(30-credit) && (replies[1] == want || used == 0 && replies[1] == "[ 0 [ ] ]"),
			"with %d used after refunds, the credit and the books of %s are %v", used, at.key, replies)
	}
}
