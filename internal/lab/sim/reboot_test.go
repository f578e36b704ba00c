package sim

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// This is the price of allowing for an old disk. Journal 134 shows that both cannot be had.
func TestABareMajorityServesAgainAfterAReboot(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart = true
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash 34", "wait 100ms", "restart 2")
		serves := s.waitFor(s.machines[2].ready)
		knownbug.Expect(t, "With two replicas down, a reboot of a third stops service.", func() error {
			if !serves {
				return errors.New("three sound replicas are connected, and answer nothing")
			}
			return nil
		})
	})
}

// A replica that has rebooted needs every peer's own answer, and none passes on another's.
func TestAColdStartServesThoughOneLinkIsBroken(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.strictStart = true
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "crash 01234", "cut 0 <> 1", "start 01234")
		serves := s.waitFor(s.machines[2].ready)
		knownbug.Expect(t, "After all replicas have rebooted, one broken link keeps them down.", func() error {
			if !serves {
				return errors.New("three sound replicas reach all five, and answer nothing")
			}
			return nil
		})
		s.do("mend * <> *", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}
