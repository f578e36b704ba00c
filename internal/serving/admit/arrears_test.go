package admit

import (
	"testing"
	"time"
)

// A stall of 0.8 s leaves a queue of that age. How fast it is worked off shows how much was asked meanwhile.
func TestAStallExcusesOnlyTheUsualLoadsBacklog(t *testing.T) {
	const usual, stall = 200, 800 * ms
	for _, c := range []struct {
		leaving int
		excused bool
	}{{usual * 5 / 4, true}, {3 * usual, false}} {
		var a arrears
		for range usualIntervals {
			a.follow(&interval{ended: intervalLength}, &tally{asked: usual, taken: usual}, ms)
		}
		a.follow(&interval{ended: stall, overtime: stall - 2*intervalLength}, &tally{}, stall)
		age := stall
		for range 20 {
			age -= intervalLength / 4
			a.follow(&interval{ended: intervalLength}, &tally{taken: c.leaving}, age)
		}
		if excuse := a.excuse(time.Second); (excuse >= age) != c.excused {
			t.Errorf("with %d leaving in an interval, %v of %v was excused", c.leaving, excuse, age)
		}
	}
}
