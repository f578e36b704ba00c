package admit

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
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

// A pause leaves each connection a batch, and batches are served far faster than lone requests. If that rate were taken
// for the usual load, the storm that follows would pass for a stall, and be excused for as long as it lasted.
func TestTheRateAtWhichAStallsBacklogLeavesIsNotTheUsualLoad(t *testing.T) {
	const usual, stall, age = 200, 2 * second, 400 * ms
	var a arrears
	for range usualIntervals {
		a.follow(&interval{ended: intervalLength}, &tally{asked: usual, taken: usual}, ms)
	}
	a.follow(&interval{ended: stall, overtime: stall - 2*intervalLength}, &tally{}, 0)
	for range 3 {
		a.follow(&interval{ended: intervalLength, limited: true}, &tally{taken: 20 * usual}, age)
	}
	for range 10 {
		a.follow(&interval{ended: intervalLength}, &tally{asked: 3 * usual, taken: 3 * usual}, age)
	}
	if excuse := a.excuse(time.Second); excuse > 0 {
		t.Errorf("%v of a storm's %v is excused, and %.0f a second is usual", excuse, age, a.usual)
	}
}

func TestAPauseOfTheProcessDoesNotMakeItForgetTheUsualLoad(t *testing.T) {
	q := New(Config{Deadline: time.Second, Bytes: 1 << 20, Turn: 1, StartingCredit: 128})
	var source Source
	for now := time.Duration(0); now <= second; now += 10 * ms {
		q.Submit(now, &source, packOf(100, "a"), submit.Terms{})
		serve(q, now, 100)
	}
	q.Tend(second+2*memory, Overloaded)
	if q.Submit(second+2*memory, &source, packOf(1, "a"), submit.Terms{}); q.standing.arrears.usual < 5000 {
		t.Errorf("of 10,000 a second, %.0f are usual", q.standing.arrears.usual)
	}
}
