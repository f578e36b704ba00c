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
	knownbug.Expect(t, "If most replicas start with clocks that are ahead, keys end early.", func() error {
		c := newCluster(t, 5)
		c.set(h, h, h)
		c.restartAll()
		c.run(5 * s)
		return c.checkTrueTime()
	})
}

// No replica can tell this from a short stop after which two clocks are a minute ahead.
func TestASlowClockStartsInABareMajority(t *testing.T) {
	knownbug.Expect(t, "If replicas with slow clocks start while two others are down, time may lag.", func() error {
		c := newCluster(t, 5)
		c.restartAll()
		c.elapsed += time.Minute
		c.set(0, -time.Minute)
		c.machines[3].down, c.machines[4].down = true, true
		c.run(5 * s)
		return c.checkTrueTime()
	})
}

// No replica can tell this from a stop of two hours after which one clock is slow.
func TestTwoFastClocksStartWhileTimeLeads(t *testing.T) {
	knownbug.Expect(t, "While the cluster's time is ahead of right clocks, two fast ones can take it further.", func() error {
		c := newCluster(t, 5)
		c.set(h, h, h)
		c.run(3 * s)
		c.set(0, 3*h, 3*h)
		c.machines[3].down, c.machines[4].down = true, true
		c.restartAll()
		c.run(5 * s)
		if lead := time.Duration(c.stamp(c.machines[0])-noon) - c.elapsed; lead > h+s {
			return fmt.Errorf("a lead of an hour has become %v", lead)
		}
		return nil
	})
}

// One fast clock among three looks like two slow ones, and no agreed time limits how wrong a guess would be.
func TestABareMajorityFoundsAClusterWithAWrongClock(t *testing.T) {
	knownbug.Expect(t, "A new cluster with a wrong clock may wait for more replicas.", func() error {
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

// With the two silent machines, it might be one of a majority that is at its time.
func TestOneOfABareMajorityRemembersAFastStart(t *testing.T) {
	knownbug.Expect(t, "After a start with clocks that were ahead, one replica's time can stand still.", func() error {
		c := newCluster(t, 5)
		c.leaderless = true
		c.set(h, h, h, h, h)
		c.run(3 * readEvery)
		c.set(0, 0, 0, 0, 0)
		c.machines[3].down, c.machines[4].down = true, true
		for _, m := range c.machines[:2] {
			m.Clock = New(5, readEvery)
		}
		c.run(6 * s)
		before := c.stamp(c.machines[2])
		c.run(6 * s)
		if moved := time.Duration(c.stamp(c.machines[2]) - before); moved < 5*s {
			return fmt.Errorf("in six seconds its time moved by %v", moved)
		}
		return nil
	})
}
