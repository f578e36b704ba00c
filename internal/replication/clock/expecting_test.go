package clock

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// This machine does not hear the anchor, and its peer has yet to read that one's clocks.
func TestAMachineWaitsForAnAnchorThatItsPeerExpects(t *testing.T) {
	for _, expected := range []bool{false, true} {
		c := New(3, readEvery)
		for now := time.Minute; now < time.Minute+timeouts.MoreClocks*3/2; now += readEvery {
			wall := noon.Plus(command.Time(now))
			c.Advance(noon, wall, now)
			c.Heard(1, Reading{Wall: wall, Floor: noon, Starting: true, MayRelapse: expected}, now)
			c.Echoed(1, wall, now, now)
		}
		if c.Known() == expected {
			t.Errorf("its peer expects an anchor: %v; it knows the time: %v", expected, c.Known())
		}
	}
}
