//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// keepOneSpare switches the other followers off, and returns the voters with the coordinator first.
func (c *changes) keepOneSpare() (voters []*machine, spare *machine) {
	c.settle()
	c.unattended = true
	for _, m := range c.all {
		switch s := m.process.node.Status(); {
		case s.Coordinator:
			voters = slices.Insert(voters, 0, m)
		case s.Following == nil:
			voters = append(voters, m)
		case spare == nil:
			spare = m
		default:
			m.kill()
		}
	}
	return voters, spare
}

func withSpares(t *testing.T, story func(c *changes)) {
	withPool(t, func(c *changes) { c.spareAfter = 2 * time.Second }, story)
}

func TestAVoterThatWasAwayAtAHealingKeepsItsDisk(t *testing.T) {
	for name, writes := range map[string]int{"by the log": 1, "by a state": 300} {
		t.Run(name, func(t *testing.T) {
			withPool(t, func(c *changes) { c.spareAfter, c.logBytes, c.checkpointBytes = time.Second, 64<<10, 1<<10 }, func(c *changes) {
				c.mustSet(0, 1, 2, 3, 4)
				voters, spare := c.keepOneSpare()
				voters[4].crash()
				c.runFor(200 * ms)
				away := voters[3]
				away.kill()
				c.await("the spare takes no place", func() bool { return slices.Contains(c.voters(), spare) })
				for range writes {
					c.requireAnswers(voters[:1])
				}
				voters[1].crash()
				voters[2].crash()
				away.start()
				c.requireAnswers([]*machine{voters[0], away, spare})
			})
		})
	}
}

func TestASpareHealsThoughALinkBetweenTwoVotersIsBroken(t *testing.T) {
	withPool(t, func(c *changes) { c.spareAfter, c.leastSilence = time.Second, c.electionTimeout }, func(c *changes) {
		c.mustSet(0, 1, 2, 3, 4)
		voters, spare := c.keepOneSpare()
		c.sever(voters[1].id, voters[2].id)
		voters[4].crash()
		c.await("the spare takes no place", func() bool { return slices.Contains(c.voters(), spare) })
		c.requireAnswers(c.voters())
		c.mendAll()
	})
}

func TestHealingWaitsUntilMostOfTheNextVotersCanServe(t *testing.T) {
	withPool(t, func(c *changes) {
		c.spareAfter, c.barrierEvery, c.logBytes, c.checkpointBytes = 10*time.Second, time.Hour, 64<<10, 1<<10
	}, func(c *changes) {
		c.mustSet(0, 1, 2, 3, 4, 5, 6)
		voters, _ := c.keepOneSpare()
		stalled, fetching := voters[2:4], voters[4:6]
		due := c.now + c.spareAfter
		voters[6].kill()
		for _, m := range fetching {
			for other := range c.pool {
				c.sever(m.id, other)
			}
		}
		for range 300 {
			c.requireAnswers(voters[:1])
		}
		for _, m := range fetching {
			m.snapshotsStalledUntil = due + 3*time.Second
		}
		c.mendAll()
		c.runFor(due - c.now - 300*ms)
		for _, m := range stalled {
			m.process.paused = true
		}
		c.runFor(time.Second)
		if c.reached["began to heal"] == 0 {
			t.Error("no spare fell due, so this proves nothing")
		}
		if c.reached["proposed a Stop"] > 1 {
			t.Error("it proposed voters of whom only three of seven could serve")
		}
		for _, m := range stalled {
			m.process.resume()
		}
		c.await("it never heals", func() bool { return !slices.Contains(c.voters(), voters[6]) })
	})
}

func TestAVoterThatFetchesAcrossAStopKeepsItsPlace(t *testing.T) {
	withSpares(t, func(c *changes) {
		c.mustSet(0, 1, 3)
		voters, _ := c.keepOneSpare()
		m := voters[1]
		m.wipe()
		m.start()
		c.await("it fetches nothing", func() bool { return m.process.node.Fetching() })
		m.snapshotsStalledUntil = c.now + 3*c.spareAfter
		if c.runFor(2 * c.spareAfter); !slices.Contains(c.voters(), m) {
			t.Error("a spare has taken its place")
		}
		if progress := m.process.node.Status().CatchUp; progress.Stage != "snapshot" {
			t.Errorf("its status says %+v", progress)
		}
	})
}

// killAsCandidates moves the cluster to machines 3 to 5, and kills the last two at some step of that.
func (c *changes) killAsCandidates(step string, after time.Duration) {
	c.unattended = true
	c.trap = func(_ *machine, path string) {
		if path == step {
			c.trap = nil
			c.after(after, c.all[4].kill)
			c.after(after, c.all[5].kill)
		}
	}
	c.outcomeOf(c.set(c.all[0], time.Second, 3, 4, 5))
}

func TestACandidateThatIsOnlyKilledCountsInABareMajority(t *testing.T) {
	t.Parallel()
	for after := range 10 {
		withFounders(t, 3, func(c *changes) {
			c.killAsCandidates("proposed a Stop", time.Duration(after)*ms)
			c.all[4].start()
			c.requireAnswers(c.all[3:5])
		})
	}
}

func TestACandidateThatIsKilledAndInvitedAgainCountsInABareMajority(t *testing.T) {
	t.Parallel()
	withFounders(t, 3, func(c *changes) {
		m := c.all[4]
		c.set(c.all[0], time.Second, 3, 4, 5)
		c.await("no Stop is proposed", func() bool { return c.reached["proposed a Stop"] > 0 })
		for _, voter := range c.machines {
			voter.diskStalledUntil = c.now + 100*ms
		}
		c.all[5].kill()
		m.kill()
		m.start()
		c.set(c.all[1], time.Second, 3, 4, 5)
		c.await("the Stop is not chosen", func() bool { return c.roster.Epoch > 0 })
		c.requireAnswers(c.all[3:5])
	})
}

func TestACandidatesMarkerDoesNotSpeakForAnOlderDisk(t *testing.T) {
	t.Parallel()
	withFounders(t, 3, func(c *changes) {
		c.killAsCandidates("proposed a Stop", 0)
		m, old := c.all[4], c.all[4].disk.Clone()
		m.start()
		c.requireAnswers(c.all[3:5])
		c.all[3].kill()
		m.kill()
		m.disk, m.damaged, m.spoiled = old, true, true
		m.start()
		if c.all[5].start(); c.runUntil(5*time.Second, func() bool { return m.ready() && m.process.ties.ID >= 0 }) {
			t.Error("an old disk and one other took themselves for a majority")
		}
	})
}

func TestAVoterWhoseDiskHangsSaysSoAndIsReplaced(t *testing.T) {
	withPool(t, func(c *changes) { c.spareAfter = timeouts.Unready + time.Second }, func(c *changes) {
		voters, spare := c.keepOneSpare()
		hung, began := voters[1], c.now
		hung.diskStalledUntil = began + 2*c.spareAfter
		for ; c.now < began+timeouts.Unready+100*ms; c.runFor(100 * ms) {
			s := incrBy("p0", int64(len(c.requests)+1))
			c.dial(hung).send(s.args, s.command)
		}
		if reason := hung.process.node.Status().NotReady; reason != health.DiskStalled {
			t.Errorf("it says %q", reason)
		}
		if !c.runUntil(4*time.Second, func() bool { return slices.Contains(c.voters(), spare) }) || slices.Contains(c.voters(), hung) {
			t.Errorf("the voters are %v", c.roster.Addresses())
		}
	})
}

func TestAFollowerAtAFirstVotersAddressIsNoSignOfItsLife(t *testing.T) {
	withSpares(t, func(c *changes) {
		voters, spare := c.keepOneSpare()
		m := voters[1]
		m.wipe()
		m.follows = addressesOf(voters[:1])
		m.start()
		c.await("the spare takes no place", func() bool { return slices.Contains(c.voters(), spare) })
	})
}

func TestAVoterWhoseDiskHangsBeforeItHasJoinedIsReplaced(t *testing.T) {
	withSpares(t, func(c *changes) {
		voters, spare := c.keepOneSpare()
		m := voters[1]
		m.kill()
		m.diskStalledUntil = c.now + 2*timeouts.Unready
		m.start()
		if c.runFor(timeouts.Unready + time.Second); m.process.node.NotReady() != health.DiskStalled {
			t.Errorf("it says %q", m.process.node.NotReady())
		}
		if c.runFor(c.spareAfter); !slices.Contains(c.voters(), spare) {
			t.Error("the spare takes no place")
		}
	})
}

func TestAFollowerWhoseDiskHangsIsNotReady(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		m := c.followers[0]
		m.diskStalledUntil = c.now + 2*timeouts.Unready
		if c.runFor(timeouts.Unready + 2*c.barrierEvery); m.process.node.NotReady() != health.DiskStalled {
			t.Errorf("it says %q", m.process.node.NotReady())
		}
	})
}
