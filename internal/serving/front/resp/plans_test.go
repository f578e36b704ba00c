package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestPlansAndBooks(t *testing.T) {
	now := func() time.Time { return time.UnixMilli(1_800_000_000_400) }
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: now})})
	dial(t, addr).play(`
		TH.PLAN SET pro ALLOWANCE 10 EVERY 1000 → OK
		TH.SPEND a:1 4 PLAN pro           → [1 6 4 600 4]
		TH.PLAN SET pro ALLOWANCE 20 EVERY 1000 ALERT 80 → OK
		TH.SPEND a:2 25 UPTO PLAN pro     → [1 0 20 600 20]
		TH.SPEND b 9 PLAN pro             → [1 11 9 600 9]
		TH.TOP a: 1                       → [["a:2" 1800000000000 1800000001000 0 20 20 0 0]]
		TH.TOP a: 5 AT 1800000001000      → []
		TH.LIST PLANS p 0 COUNT 100       → ["0" [["pro"]]]
		TH.LIST IDS p 0 COUNT 100         → ["0" []]
		TH.PURGE IDS p 0                  → ["0" 0]
		FLUSHALL                          → OK
		TH.BOOKS b 0                      → ["0" [["b" 1800000000000 1800000001000 0 9 9 0 0]]]
		SELECT 1                          → OK
		TH.BOOKS b 0                      → ["0" []]
		TH.SPEND x 1 THEN b PLAN pro      → [1 19 1 600 0 1]
		TH.PURGE BOOKS b 0                → ["0" 1]
		TH.SPEND b 0 PLAN pro             → [1 20 0 600 0]
		SELECT 0                          → OK
		TH.SPEND b 0 PLAN pro             → [1 11 0 600 0]
		TH.PLAN SET pro ALLOWANCE         → -ERR ALLOWANCE is missing
		TH.PLAN SET pro ALLOWANCE -1      → -ERR the allowance must not be negative
		TH.PLAN SET pro EVERY YEAR        → -ERR EVERY takes DAY, WEEK, MONTH or milliseconds, not 'YEAR'
		TH.PLAN SET pro EVERY WEEK FROM 8 → -ERR from must be a day of the week…
		TH.PLAN SET pro ZONE Mars/Olympus → -ERR the zone "Mars/Olympus" is unknown…
		TH.PLAN SET pro ZONE Local        → -ERR the zone "Local" is unknown…
		TH.PLAN SET a@b                   → -ERR a plan's name must be…
		TH.PLAN GET pro                   → ["name" "pro" "allowance" 20 "every" "fixed" "period_ms" 1000 "overdraft" 0 "prefix" "" "alerts" [80]]
		TH.TOP a: 0                       → -ERR n must be 1 to 1000
		TH.PLAN DEL pro                   → 1`)
}

func TestOneKeysBooksAreReadAndPurgedAlone(t *testing.T) {
	now := func() time.Time { return time.UnixMilli(1_800_000_000_400) }
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: now})})
	dial(t, addr).play(`
		TH.PLAN SET pro ALLOWANCE 10 EVERY 1000 → OK
		TH.SPEND c:7 4 PLAN pro            → [1 6 4 600 4]
		TH.SPEND c:70 5 PLAN pro           → [1 5 5 600 5]
		TH.HOLD x 9000 SPEND c:7 1 PLAN pro → [1 [1 5 1 600 1]]
		TH.INSPECT c:7                     → ["kind" "books" "ttl_ms" -2 "held_of_plan" 1 "periods" [[1800000000000 1800000001000 0 4 4 0 0]]]
		TH.BOOKS c:7 0 EXACT               → ["0" [["c:7" 1800000000000 1800000001000 0 4 4 0 0]]]
		TH.BOOKS c:7 0 AT 5 exact          → ["0" []]
		TH.BOOKS c: 0 EXACT                → ["0" []]
		SELECT 1                           → OK
		TH.BOOKS c:7 0 EXACT               → ["0" []]
		TH.PURGE BOOKS c:7 0 EXACT         → ["0" 0]
		SELECT 0                           → OK
		TH.PURGE BOOKS c:7 0 EXACTLY       → -ERR only EXACT may follow the cursor…
		TH.PURGE IDS c:7 0 EXACT           → -ERR only EXACT may follow the cursor…
		TH.PURGE BOOKS c:7 9 EXACT         → -ERR with EXACT there is one page…
		TH.BOOKS c:7 9 EXACT               → -ERR with EXACT there is one page…
		TH.PURGE BOOKS c:7 0 EXACT         → ["0" 1]
		TH.BOOKS c: 0                      → ["0" [["c:70" 1800000000000 1800000001000 0 5 5 0 0]]]`)
}

func TestOnlyAnAdminOfEveryKeyChangesAPlan(t *testing.T) {
	g := startGuarded(t, Config{})
	for _, name := range []string{"viewer", "gateway"} {
		g.login(name).play(`
			TH.PLAN SET a:plan ALLOWANCE 9     → -NOPERM…needs an admin of every key
			TH.PLAN SET usage:plan ALLOWANCE 9 → -NOPERM…needs an admin of every key
			TH.PLAN DEL a:plan                 → -NOPERM…needs an admin of every key
			TH.PURGE BOOKS a: 0                → -NOPERM…
			TH.BOOKS b: 0                      → -NOPERM…
			TH.TOP a: 1                        → []`)
	}
	w := g.login("default")
	w.send("TH.FORGET kb\xff\x00tally", "TH.ONCE prop\xff\x00tally 1 GET k")
	w.expect("-ERR an id may not end in…", "-ERR an id may not end in…")
}

func TestASpenderCannotHelpItselfToAPlan(t *testing.T) {
	g := startGuarded(t, Config{})
	g.login("default").play(`TH.PLAN SET max ALLOWANCE 9 → OK`)
	g.login("gateway").play(`
		TH.SPEND a:k 1 PLAN max                     → -NOPERM…under the plan 'max'…
		TH.ONCE a:id 99 TH.ALL SPEND a:k 1 PLAN max → -NOPERM…under the plan 'max'…
		TH.HOLD a:call 99 SPEND a:k 1 PLAN max      → -NOPERM…under the plan 'max'…
		TH.CLOSE a:call SPEND a:k 1 PLAN max        → -NOPERM…under the plan 'max'…
		TH.SPEND usage:k 1 PLAN max THEN a:k        → -NOPERM…under the plan 'max'…
		TH.TOP a: 1                                 → []`)
	w := g.login("gateway")
	w.send("EVAL "+relay+" 1 a:k TH.SPEND a:k 1 PLAN max", "EVAL "+relay+" 1 usage:k TH.SPEND usage:k 1 PLAN max")
	w.send("EVAL " + relay + " 2 usage:k a:k TH.SPEND usage:k 1 PLAN max THEN a:k")
	w.expect("-NOPERM…", "-NOPERM…under the plan 'max'…", "-NOPERM…")
}

func TestASpenderHasOneAllowanceWhateverItSelects(t *testing.T) {
	g := startGuarded(t, Config{})
	g.login("default").play(`TH.PLAN SET p ALLOWANCE 9 → OK`)
	w := g.login("gateway")
	for database, want := range []string{"[1 …", "-NOPERM…plan_databases…"} {
		w.send(fmt.Sprint("SELECT ", database), "TH.SPEND a:k 1 PLAN p", "EVAL "+relay+" 1 usage:k TH.SPEND usage:k 1 PLAN p")
		w.expect("OK", want, want)
	}
}

func TestAQueuedScriptLosesAPlanThatIsRevokedBeforeExec(t *testing.T) {
	g := startGuarded(t, Config{})
	g.login("default").play(`TH.PLAN SET p ALLOWANCE 9 → OK`)
	w := g.login("gateway")
	w.send("MULTI", "EVAL "+relay+" 1 usage:k TH.SPEND usage:k 1 PLAN p")
	w.expect("OK", "QUEUED")
	g.write("users.yaml", "users: [{name: gateway, role: spend, prefixes: [], owns: ['usage:'], secret_file: s}]")
	if err := g.server.config.Users.Reload(); err != nil {
		t.Fatal(err)
	}
	w.play("EXEC → [-NOPERM…under the plan 'p'…")
}

// The hold gives that key empty books, which only keep its name.
func TestAHoldOnAKeyTooLongForAPlanStopsNoPurgeOfBooks(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
	long := strings.Repeat("c", 505)
	dial(t, addr).play(`
		TH.PLAN SET pro ALLOWANCE 10 OVERDRAFT 9 → OK
		TH.SPEND c:7 4 PLAN pro → [1 15 4 …
		TH.HOLD x 9000 SPEND c:7 9 PLAN pro THEN ` + long + ` → [1 [1 …
		TH.PURGE BOOKS c 0 → ["0" 1]
		TH.PURGE BOOKS ` + long + ` 0 EXACT → -ERR a key with a plan has at most 504 bytes`)
}
