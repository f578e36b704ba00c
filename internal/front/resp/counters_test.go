package resp

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/submit/submittest"
)

func playOnAStoppedClock(t *testing.T, script string) {
	_, addr := start(t, Config{Backend: submittest.New(submittest.Options{Now: stoppedClock})})
	dial(t, addr).play(script)
}

func TestACounterPast64BitsStaysOne(t *testing.T) {
	playOnAStoppedClock(t, `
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
	playOnAStoppedClock(t, `
		SET n 100                        → OK
		TH.RESERVE n h 60 1000           → [1 40]
		INCRBYFLOAT n 0.5                → -WRONGTYPE…
		APPEND n x                       → -WRONGTYPE…
		INCRBYFLOAT n 2                  → "42"
		TH.RESERVE n other 2 1000        → [1 40]
		EVAL "redis.call('TH.SETTLE', KEYS[1], 'h', 0) return redis.call('APPEND', KEYS[1], 'x')" 1 n → -WRONGTYPE…
		EVAL "redis.call('TH.SETTLE', KEYS[1], 'other', 0) return redis.call('INCRBYFLOAT', KEYS[1], 0.5)" 1 n → "102.5"
		SET m 5                          → OK
		EVAL "redis.call('TH.RESERVE', KEYS[1], 'h', 1, 1000) return redis.call('APPEND', KEYS[1], 'x')" 1 m → -WRONGTYPE…
		TH.SETTLE m h 0                  → [1 5]`)
}
