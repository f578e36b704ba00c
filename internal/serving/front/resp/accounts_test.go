package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

// accountScripts are among the seeds of FuzzConnection.
var accountScripts = map[string]string{
	"a call": `
		TH.TIER SET key requests/minute 2             → OK
		TH.TIER SET pro allowance 100 members key     → OK
		TH.TIER LIST                                  → ["key" "pro"]
		TH.TIER GET key                               → ["requests/minute" "2"]
		TH.TIER GET none                              → nil
		TH.CHARGE acme/k                              → [0 "unknown" 1 -1 0]
		TH.ACCOUNT SET acme tier pro                  → OK
		TH.BEGIN acme/k one cost 60 LEFT              → [1 "" 0 0 40 [2 1 30000]]
		TH.CHARGE acme/k cost 50                      → [0 "money" 1 1000 40]
		TH.END acme/k one cost 10                     → 1
		TH.END acme/k one cost 10                     → 0
		TH.TIER SET pro allowance 20                  → OK
		th.charge acme/k id two COST 10               → [1 "" 0 0 0]
		TH.GRANT acme paid 7                          → 1
		TH.GRANT acme paid 8                          → -ERR that id belongs to a different payment
		TH.REFUND acme back 1                         → -ERR more would be refunded…
		TH.ACCOUNT GET acme/k                         → ["options" [] "tier" "key" "calls" 0 "used" ["cost" 20 …
		TH.ACCOUNT LIST acme/ 0 SPENT 100             → ["0" ["acme"]]
		TH.ACCOUNT LIST acme/k/ 0                     → ["0" ["acme/k"]]
		TH.ACCOUNT LIST acme/ 0 BELOW 7               → ["0" []]
		TH.ACCOUNT DEL acme/k                         → 1`,
	"accounts stand alone": `
		TH.ACCOUNT SET acme                           → OK
		TH.ONCE id 1000 TH.CHARGE acme                → -ERR 'th.charge' is not allowed inside 'th.once'
		TH.ONCE id 1000 TH.TIER SET t                 → -ERR 'th.tier' is not allowed inside 'th.once'
		EVAL RELAY 0 TH.CHARGE acme                   → -ERR 'th.charge' is not allowed inside a script…
		EVAL RELAY 0 TH.TIER SET t                    → -ERR 'th.tier' is not allowed inside a script…
		MULTI                                         → OK
		TH.CHARGE acme                                → -ERR …
		TH.ACCOUNT GET acme                           → -ERR …
		TH.ACCOUNT LIST a 0                           → -ERR …
		TH.TIER SET t                                 → -ERR …
		EXEC                                          → -EXECABORT…
		TH.TIER LIST                                  → []
		TH.ACCOUNT GET acme                           → …"used" ["cost" 0 "requests" 0 …`,
	"accounts are in no database": `
		TH.ACCOUNT SET acme allowance 5               → OK
		SELECT 3                                      → OK
		TH.CHARGE acme cost 2                         → [1 "" 0 0 3]
		FLUSHALL                                      → OK
		TH.ACCOUNT LIST acme/ 0                       → ["0" ["acme"]]`,
	"bad input to accounts": `
		TH.CHARGE                                     → -ERR wrong number of arguments…
		TH.CHARGE a//b                                → -ERR a path has…
		TH.CHARGE a cost -1                           → -ERR cost must be…
		TH.CHARGE a cost 1 cost 1                     → -ERR cost is given twice
		TH.END a id LEFT                              → -ERR the meters are…
		TH.ACCOUNT DROP a                             → -ERR the commands are…
		TH.ACCOUNT LIST a                             → -ERR the syntax is…
		TH.ACCOUNT LIST a x                           → -ERR invalid cursor
		TH.ACCOUNT LIST a 18446744073709551615        → -ERR invalid cursor
		TH.ACCOUNT LIST a 0 SPENT 101                 → -ERR SPENT must be…
		TH.TIER SET t every month                     → -ERR a tier cannot have every
		TH.TIER DEL t                                 → -ERR the commands are…
		TH.PLAN SET @t                                → -ERR a plan's name…
		TH.PLAN GET @                                 → -ERR a plan's name…
		TH.PURGE ACCOUNTS a 9223372036854775808       → -ERR invalid cursor
		TH.LIST ACCOUNTS a 0                          → -ERR syntax error
		TH.TIER LIST                                  → []`,
}

func TestAccounts(t *testing.T) {
	for name, script := range accountScripts {
		t.Run(name, func(t *testing.T) {
			_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
			dial(t, addr).play(script)
		})
	}
}

func TestRESP3ShowsAnAccountAsAMap(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	dial(t, addr).play(`
		HELLO 3                     → …
		TH.TIER SET t calls 1       → OK
		TH.TIER GET t               → {"calls" "1"}
		TH.ACCOUNT SET a tier t     → OK
		TH.ACCOUNT GET a            → {"options" {"tier" "t"} …"left" {"calls" 1}…`)
}

func TestRightsGoByThePathAndASlash(t *testing.T) {
	g := startGuarded(t, Config{})
	g.login("default").play(`
		TH.ACCOUNT SET a:x        → OK
		TH.ACCOUNT SET a          → OK
		TH.ACCOUNT SET b:x        → OK
		TH.TIER SET secret        → OK`)
	g.login("viewer").play(`
		TH.ACCOUNT LIST a 0       → ["0" ["a:x"]]
		TH.ACCOUNT LIST b 0       → -NOPERM…
		TH.ACCOUNT GET a          → -NOPERM…
		TH.TIER LIST              → ["secret"]
		TH.CHARGE a:x             → -NOPERM…`)
	// In a key, these bytes would mark a database, and be passed over.
	manager := g.login("manager")
	manager.Write([]byte(frame("TH.ACCOUNT", "SET", "\xff\x00db\x01a:x")))
	manager.expect("-NOPERM…")
}

func TestATierWaitsForTheCommandsBeforeIt(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock, MaxDelay: time.Millisecond})})
	script := "TH.TIER SET pro → OK\nTH.ACCOUNT SET acme tier pro → OK\n"
	for n := range 20 {
		script += fmt.Sprintf("TH.TIER SET pro allowance %d → OK\nTH.CHARGE acme → [1 \"\" 0 0 %[1]d]\n", n)
	}
	dial(t, addr).play(script)
}

func TestAShedRequestCountsForItsCustomersTenant(t *testing.T) {
	byHand, meter := &manual{}, meterOf("acme/")
	onFakeClock(t, Config{Backend: byHand, Usage: meter, Limits: Limits{MaxPipeline: 1}}, func(t *testing.T, _ *Server, dial func() *wire) {
		w := dial()
		w.play("TH.DEADLINE 200 → OK")
		w.send("GET a", "TH.CHARGE acme", "TH.BEGIN acme/k id", "TH.CHARGE acme2", "GET acme")
		first := byHand.take(t, "get a")[0]
		time.Sleep(200 * time.Millisecond)
		first.answer(1)
		w.expect("1", "-TRYAGAIN: …", "-TRYAGAIN: …", "-TRYAGAIN: …", "-TRYAGAIN: …")
		for _, counts := range meter.Own {
			if counts.Failed != 2 {
				t.Errorf("it has %d failures", counts.Failed)
			}
		}
	})
}

func TestAPurgeTakesAccountsWithTheirLevelsAndPayments(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	w, removed := dial(t, addr), 0
	w.play("TH.ACCOUNT SET acme → OK\nTH.ACCOUNT SET acme2 → OK\nTH.ACCOUNT SET acme/k calls 1 → OK\nTH.GRANT acme paid 7 → 1")
	for cursor, more := "0", true; more; more = cursor != "0" {
		var count int
		w.send("TH.PURGE ACCOUNTS acme/ " + cursor)
		must(fmt.Sscanf(w.reply(), "[%q %d]", &cursor, &count))
		removed += count
	}
	if w.play(`TH.ACCOUNT LIST acme 0 → ["0" ["acme2"]]`); removed != 3 {
		t.Errorf("%d were removed", removed)
	}
}
