package clock

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func (c *cluster) checkTrueTime() error {
	if lead := time.Duration(c.stamp(c.machines[0])-noon) - c.elapsed; lead.Abs() > s {
		return fmt.Errorf("the cluster's time leads by %v", lead)
	}
	return nil
}

// No replica can tell this from an hour for which all were down.
func TestMostClocksAreAheadAtAStart(t *testing.T) {
	knownbug.Expect(t, "A8", "the cluster's time leads by 1h0m0s", func() error {
		c := newCluster(t, 5)
		c.set(h, h, h)
		c.restartAll()
		c.run(5 * s)
		return c.checkTrueTime()
	})
}

// No replica can tell this from a short stop after which two clocks are a minute ahead.
func TestASlowClockStartsInABareMajority(t *testing.T) {
	knownbug.Expect(t, "A9", "the cluster's time leads by -1m0s", func() error {
		c := newCluster(t, 5)
		c.restartAll()
		c.elapsed += time.Minute
		c.set(0, -time.Minute)
		c.machines[3].down, c.machines[4].down = true, true
		c.run(5 * s)
		return c.checkTrueTime()
	})
}

// One fast clock among three looks like two slow ones, and no agreed time limits how wrong a guess would be.
func TestABareMajorityFoundsAClusterWithAWrongClock(t *testing.T) {
	knownbug.Expect(t, "A10", "three connected replicas have no time", func() error {
		c := newCluster(t, 5)
		c.restartAll()
		c.set(0, h)
		c.agreed, c.machines[3].down, c.machines[4].down = 0, true, true
		if c.run(10 * s); !c.machines[0].Known() {
			return errors.New("three connected replicas have no time")
		}
		return nil
	})
}
