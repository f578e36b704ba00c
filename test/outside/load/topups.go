package load

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// A topUp is what an admin does to a balance of 20: its commands, their replies, and the balance that they leave.
type topUp struct {
	commands, replies string
	left              int
}

var topUps = []topUp{
	{"SET $ 70", "OK", 70}, {"SET $ 70 XX GET", "20", 70}, {"GETSET $ 70", "20", 70}, {"DEL $|SET $ 70 NX", "1 OK", 70},
	{"DEL $", "1", 0}, {"GETDEL $", "20", 0}, {"PEXPIRE $ 1", "1", 0}, {"GETEX $ PX 1", "20", 0},
	{"GETEX $ EX 86400", "20", 20}, {"INCRBYFLOAT $ 50", "70", 70}, {"INCREX $ BYINT 50", "[ 70 50 ]", 70}, {"APPEND $ 0", "3", 200},
}

// topUpInACall changes a balance while a call holds 40 of its key's allowance of 50. The
// hold must change no reply about the balance, and the close must take from that only what is beyond 50.
func topUpInACall(at attempt) {
	at.withPlan("ALLOWANCE 50 EVERY 3150000000000", func(at attempt) {
		meter := func(head string, n int) bool {
			return strings.HasPrefix(call{attempt: at}.race(talk.Commands(fmt.Sprint(head, " SPEND $ ", n, " PLAN $"), at.key)[0]), "[ 1 ")
		}
		if at.a.Do("SET", at.key, "20") != "OK" || !meter("TH.HOLD $ 86400000", 40) {
			return
		}
		change, cost := Pick(topUps...), 1+rand.N(70)
		replies, clean := at.on(at.b, change.commands)
		if clean {
			at.ledger.Of(153).Expect(strings.Join(replies, " ") == change.replies, "under a held allowance, %s on %s got %v", change.commands, at.key, replies)
		}
		time.Sleep(5 * time.Millisecond)
		hasEnded := change.left > 0 || at.a.Do("EXISTS", at.key) == "0"
		if closed := meter("TH.CLOSE $ KEEP 86400000", cost); !closed || !clean || !hasEnded {
			return
		}
		balance, allowance := change.left-max(cost-50, 0), max(50-cost, 0)
		if looks, clean := at.on(at.a, "INCRBY $ 0|TH.SPEND $ 0 PLAN $"); clean {
			at.ledger.Of(150, 153).Expect(looks[0] == fmt.Sprint(balance) && strings.HasPrefix(looks[1], fmt.Sprint("[ 1 ", max(balance, 0)+allowance, " ")),
				"after %s and a cost of %d, %s has %v, and not a balance of %d and an allowance of %d", change.commands, cost, at.key, looks, balance, allowance)
		}
	})
}
