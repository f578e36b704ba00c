package resp

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit/submittest"
)

func TestATransactionRunsOnlyIfItsWatchedKeysAreUnchanged(t *testing.T) {
	const runs, fails = `[7]`, "nil"
	// Each step is another client's, or with > the watcher's own.
	for steps, want := range map[string]string{
		"":                                 runs,
		"GET k; > GET k; SET other 1":      runs,
		"HSET k2 f 1; > UNWATCH":           runs,
		"TH.ADD k 1":                       fails,
		"SET k 5":                          fails, // the value that it had
		"DEL k; SET k 5":                   fails,
		"EXPIRE k 100":                     fails,
		"HSET k2 f 1":                      fails,
		"> INCR k":                         fails,
		"TH.ADD k 1; TH.ADD k -1":          fails,
		"SET k2 1; DEL k2":                 fails,
		"HSET k2 f 1; DEL k2":              fails,
		"DECR k; INCR k; > WATCH k":        fails,
		"MULTI; GET k; GET k2; EXEC":       runs,
		"WATCH k k2; TH.DEBIT k 6; DEL k2": runs,
		"TH.ADD k 1; > GET k; TH.ADD k -1": fails,
	} {
		_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
		watcher, other := dial(t, addr), dial(t, addr)
		watcher.play("SET k 5 → OK\nWATCH k k2 → OK")
		for step := range strings.SplitSeq(steps, "; ") {
			if own, ok := strings.CutPrefix(step, "> "); ok {
				watcher.play(own + " → …")
			} else if step != "" {
				other.play(step + " → …")
			}
		}
		watcher.play("MULTI → OK\nWATCH k → -ERR WATCH inside MULTI is not allowed\nINCRBY n 7 → QUEUED")
		if watcher.send("EXEC"); watcher.reply() != want {
			t.Errorf("after %q, EXEC should give %s", steps, want)
		}
		watcher.play("MULTI → OK\nEXISTS n → QUEUED\nEXEC → " + map[string]string{runs: "[1]", fails: "[0]"}[want])
	}
}

// A pipeline sends its transaction before it hears that the WATCH has failed.
func TestATransactionDoesNotRunAfterAWatchThatPassedALimit(t *testing.T) {
	for _, keys := range []string{"k a b c d e f g h i j l m n o p q", "k " + strings.Repeat("x", 513)} {
		_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
		watcher := dial(t, addr)
		watcher.play("WATCH " + keys + " → -ERR…\nMULTI → OK\nINCR k → QUEUED\nEXEC → nil")
		watcher.play("MULTI → OK\nINCR k → QUEUED\nEXEC → [1]")
	}
}

func TestAWriteThatChangesNothingFailsATransaction(t *testing.T) {
	for _, write := range []string{"LTRIM list 0 -1", "PEXPIREAT list 4000000000000"} {
		_, addr := start(t, Config{Backend: submittest.New(submittest.Options{})})
		dial(t, addr).play("RPUSH list a → 1\nPEXPIREAT list 4000000000000 → 1\nWATCH list → OK\n" + write + " → …\nMULTI → OK\nEXEC → nil")
	}
}
