package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Two peers that have been away may be an hour beyond the rest, who conceded together with the disk that is gone.
func TestACalendarNeedsAMajorityOfTheOthers(t *testing.T) {
	for _, c := range []struct {
		behind []time.Duration
		want   Verdict
	}{
		{[]time.Duration{0, 0}, Undecided},
		{[]time.Duration{0, 0, h}, Undecided},
		{[]time.Duration{0, 0, h, h}, Ahead},
		{[]time.Duration{0, 0, 0}, Plausible},
	} {
		clock := New(5, readEvery)
		clock.known = true
		for i, by := range c.behind {
			wall := noon - command.Time(by)
			clock.Heard(i+1, Reading{Wall: wall, Floor: wall}, s)
			clock.Echoed(i+1, wall, s, s)
		}
		if got := clock.Judge(noon, s); got != c.want {
			t.Errorf("with peers that are %v behind it, the verdict is %d, want %d", c.behind, got, c.want)
		}
	}
}
