package resp

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestACounterPast64BitsStaysOne(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	dial(t, addr).play(`
		TH.ADD n 9223372036854775807     → OK
		TH.ADD n 9223372036854775807     → OK
		GETEX n PERSIST                  → "18446744073709551614"
		GETEX n EX 100                   → "18446744073709551614"
		TTL n                            → 100
		GETEX n PERSIST                  → "18446744073709551614"
		TTL n                            → -1
		RENAME n m                       → -WRONGTYPE…
		TH.ADD n -4                      → OK
		GET n                            → "18446744073709551610"`)
}

func TestAChangeToACountersTextDoesNotDropItsHolds(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	dial(t, addr).play(`
		MSET n 100 m 1          → OK
		TH.RESERVE n h 60 1000  → [1 40]
		TH.RESERVE n z 0 1000   → [1 40]
		INCRBYFLOAT n 0.5       → -WRONGTYPE the counter has open holds…
		APPEND n x              → -WRONGTYPE…
		SET n x                 → -WRONGTYPE…
		SET n 040 KEEPTTL GET   → -WRONGTYPE…
		SETEX n 9 x             → -WRONGTYPE…
		PSETEX n 9 x            → -WRONGTYPE…
		GETSET n x              → -WRONGTYPE…
		MSET m 2 n x            → -WRONGTYPE…
		RENAME n o              → -WRONGTYPE…
		RENAMENX n o            → -WRONGTYPE…
		RENAME m n              → -WRONGTYPE…
		EVAL "return redis.call('SET', KEYS[1], 'x')" 1 n → -WRONGTYPE…
		MULTI                   → OK
		APPEND n x              → QUEUED
		GET m                   → QUEUED
		EXEC                    → [-WRONGTYPE the counter has open holds, which this would lose; settle them first "1"]
		SET n x NX              → nil
		RENAMENX m n            → 0
		RENAME n n              → OK
		APPEND n 0              → 3
		INCRBYFLOAT n -360.0    → "40"
		GETEX n EX 100          → "40"
		TH.SETTLE n h 0         → [1 100]
		APPEND n x              → -WRONGTYPE…
		MULTI                   → OK
		TH.SETTLE n z 1         → QUEUED
		INCRBYFLOAT n 0.5       → QUEUED
		EXEC                    → [[1 99] "99.5"]
		MULTI                   → OK
		TH.RESERVE m h 1 1000   → QUEUED
		RENAME m o              → QUEUED
		DEL m                   → QUEUED
		SET m x                 → QUEUED
		EXEC                    → [[1 0] -WRONGTYPE the counter has open holds, which this would lose; settle them first 1 OK]`)
}

func TestNoNameInTheFirstDatabaseIsAKeyOfAnother(t *testing.T) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	w, alias := dial(t, addr), string(command.DatabasePrefix(1))+"k"
	w.play(`
		SELECT 1  → OK
		SET k 1   → OK
		SELECT 0  → OK`)
	for _, args := range [][]string{{"GET", alias}, {"SET", alias, "2"}, {"APPEND", alias, "x"}, {"DEL", "a", alias}, {"EVAL", "return 1", "1", alias}, {"WATCH", "a", alias}} {
		fmt.Fprintf(w, "*%d\r\n", len(args))
		for _, arg := range args {
			fmt.Fprintf(w, "$%d\r\n%s\r\n", len(arg), arg)
		}
		w.expect("-ERR in database 0…")
	}
	// A transaction does not run without the watch that it asked for. One that was set in another database holds.
	w.play(`
		MULTI     → OK
		SET a 1   → QUEUED
		EXEC      → nil
		SELECT 1  → OK
		GET k     → "1"
		WATCH k   → OK
		SELECT 0  → OK
		MULTI     → OK
		SET a 1   → QUEUED
		EXEC      → [OK]`)
}
