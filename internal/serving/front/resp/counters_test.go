package resp

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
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
	w := dial(t, addr)
	w.play(`
		SET n 100               → OK
		TH.RESERVE n h 60 1000  → [1 40]
		INCRBYFLOAT n 0.5       → "40.5"
		INCRBYFLOAT n 0.5       → "41"`)
	knownbug.Expect(t, "A counter that becomes a string loses its holds.", func() error {
		w.send("TH.SETTLE n h 0")
		if reply := w.reply(); reply != "[1 101]" {
			return fmt.Errorf("settling 60 of 101 for nothing gave %s", reply)
		}
		return nil
	})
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
