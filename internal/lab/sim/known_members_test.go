//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

func TestANewVoterThatIsKilledAndSkipsItsOwnChangeTrustsItsDisk(t *testing.T) {
	if err := skipChanges(t, func(*changes) {}); err != nil {
		t.Error(err)
	}
}

func TestANewVoterThatIsKilledAndSkipsAHealingToo(t *testing.T) {
	err := skipChanges(t, func(c *changes) {
		c.all[6].kill() // so there is one spare for two dead voters
		c.all[7].kill()
		c.all[(c.coordinator().id+1)%3].crash()
		c.await("no spare takes its place", func() bool { return c.roster.Epoch == 2 })
	})
	knownbug.Expect(t, "K12", "replica 4 doubts its disk, and has only been killed", func() error { return err })
}

// skipChanges kills machine 4 as it is made a voter, and starts it once only a fetched state can bring it up to date.
func skipChanges(t *testing.T, meanwhile func(*changes)) error {
	t.Parallel()
	s := plainShape(3)
	s.diskTime, s.barrierEvery, s.logBytes, s.checkpointBytes = ms, time.Second, 64<<10, 1<<10
	c := newChanges(s, rand.New(rand.NewPCG(1, 0)), nil)
	c.clients, c.spareAfter = &clients{}, 3*time.Second
	c.settle()
	away := c.all[4]
	c.set(c.all[c.coordinator().id], time.Second, 0, 1, 2, 3, 4)
	c.await("no Stop is proposed", func() bool { return c.reached["proposed a Stop"] > 0 })
	away.kill()
	meanwhile(c)
	c.await("the other new voter does not serve", func() bool { return c.roster.Epoch > 0 && c.all[3].ready() })
	for _, spare := range c.all[5:] {
		if !slices.Contains(c.voters(), spare) {
			spare.kill()
		}
	}
	for range 300 {
		c.requireAnswers(c.all[3:4])
	}
	if c.err != nil || !slices.Contains(c.voters(), away) {
		t.Fatalf("the voters are %v: %v", c.roster.Addresses(), c.err)
	}
	clear(c.reached)
	away.start()
	if c.await("it does not serve", away.ready); c.reached["installed a snapshot"] == 0 {
		t.Fatalf("it fetched no state: %v", c.err)
	}
	return c.err
}
