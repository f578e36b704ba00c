//go:build !race

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/quota"
)

// A stall keeps the next voters from passing a Stop for a while after it is chosen.
var stalls = map[string]func(c *changes, m *machine, length time.Duration){
	"paused": func(c *changes, m *machine, length time.Duration) {
		m.process.paused = true
		c.after(length, m.process.resume)
	},
	"killed": func(c *changes, m *machine, length time.Duration) {
		m.kill()
		c.after(length, m.start)
	},
}

func TestAStalledChangeDoesNotMoveTime(t *testing.T) {
	for how, stall := range stalls {
		for _, skew := range []time.Duration{50 * ms, time.Hour, -time.Hour} {
			for _, length := range []time.Duration{time.Second, 6 * time.Second} {
				t.Run(fmt.Sprint(how, " for ", length, " with clocks out by ", skew), func(t *testing.T) {
					withPool(t, func(c *changes) {
						for _, m := range c.followers {
							m.skew = skew
						}
					}, func(c *changes) {
						c.leap = time.Second // they approach their calendars, 1% fast
						c.moveAmid(3, func(m *machine) { stall(c, m, length) })
						if lag := time.Duration(c.trueTime() - c.all[3].process.node.Stamp()); lag.Abs() > 20*ms+length/50 {
							t.Errorf("the cluster's time is behind by %v", lag)
						}
					})
				})
			}
		}
	}
}

func TestAStalledChangeDoesNotMakeUpALag(t *testing.T) {
	for how, stall := range stalls {
		t.Run(how, func(t *testing.T) {
			withPool(t, nil, func(c *changes) {
				const outage = 5 * time.Second
				lag := func() time.Duration { return time.Duration(c.trueTime() - c.voters()[0].process.node.Stamp()) }
				c.mustSet(3, 4, 5)
				c.leap, c.clockError = time.Second, 2*outage
				for _, m := range c.voters() {
					m.crash()
					m.skew = -outage
				}
				c.runFor(outage)
				c.settle()
				c.runFor(time.Second)
				before := lag()
				if c.moveAmid(0, func(m *machine) { stall(c, m, 3*time.Second) }); before < outage/2 || (before-lag()).Abs() > 100*ms {
					t.Errorf("time lagged by %v, and now by %v", before, lag())
				}
			})
		})
	}
}

// moveAmid makes three machines the voters, from the given one on. They meet with an accident as the Stop is proposed, while bulletins are on their way to them.
func (c *changes) moveAmid(first int, accident func(*machine)) {
	next, stops := c.all[first:][:3], c.reached["proposed a Stop"]
	for _, m := range next {
		for i, from := range c.voters() {
			c.links[from.id][m.id].slow = heartbeat / 2 * time.Duration(i)
		}
	}
	o := c.set(c.voters()[0], time.Second, first, first+1, first+2)
	c.await("no Stop is proposed", func() bool { return c.reached["proposed a Stop"] > stops })
	for _, m := range next {
		accident(m)
	}
	c.outcomeOf(o)
	c.mendAll()
	c.requireAnswers(next)
}

// Edges date their tries by what a ready replica says, and a hold's life counts from that date.
func TestAWrongClockTellsTheClustersTimeThroughoutAChange(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			withPool(t, func(c *changes) { c.all[1].skew = skew }, func(c *changes) {
				var worst time.Duration
				for _, voters := range [][]int{{0, 1, 3}, {0, 2, 3}, {0, 1, 2}} {
					c.runFor(1500 * ms)
					c.all[1].executorStalledUntil = c.now + 100*ms
					o := c.set(c.all[0], time.Second, voters...)
					for end := c.now + time.Second; c.now < end; c.runFor(100 * us) {
						worst = max(worst, time.Duration(c.trueTime()-c.all[1].process.node.Stamp()).Abs())
					}
					if err := c.outcomeOf(o); err != nil {
						t.Fatal(err)
					}
				}
				if worst > 20*ms {
					t.Errorf("it was out by %v", worst)
				}
			})
		})
	}
}

func TestAVoterThatStaysCanBeBrowsedThroughoutAChange(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		p := c.all[0].process
		for o := c.set(c.all[0], time.Second, 0, 1, 3); !o.ended; c.runFor(100 * us) {
			p.do(func() {
				if joined := p.node.Browse(func(*quota.Machine) {}, func(bool) {}); !joined {
					t.Fatal("it refuses")
				}
			})
		}
	})
}

func TestASlowFollowersTimeGoesOnWithoutVoters(t *testing.T) {
	withPool(t, func(c *changes) { c.all[3].skew = -time.Hour }, func(c *changes) {
		for _, m := range c.machines {
			m.kill()
		}
		c.runFor(5 * time.Second)
		if lag := time.Duration(c.trueTime() - c.all[3].process.node.Stamp()); lag.Abs() > 20*ms {
			t.Errorf("it is behind by %v", lag)
		}
	})
}
