//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/lineage"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/roster"
)

// These tests hold a replica whose voters have changed to all that one of a new cluster does.

// withFounders is withPool for any number of first voters.
func withFounders(t *testing.T, founders int, story func(c *changes)) {
	t.Helper()
	s := plainShape(founders)
	s.diskTime, s.barrierEvery = ms, time.Second
	c := newChanges(s, rand.New(rand.NewPCG(1, 0)), nil)
	c.clients, c.unattended = &clients{}, true
	if c.settle(); c.err == nil {
		story(c)
	}
	c.settle()
	if c.conclude(); c.err != nil {
		t.Fatal(c.err)
	}
}

func (m *machine) damageLabel() {
	m.spoiled, m.damaged = true, true
	f := must(m.disk.Open(label.File))
	must(f.WriteAt([]byte("damage"), 8))
	must(0, f.Sync())
}

func TestTheFirstVoterOfAGrownClusterDoubtsItsDiskAfterAReboot(t *testing.T) {
	t.Parallel()
	withFounders(t, 1, func(c *changes) {
		c.mustSet(0, 1, 2)
		first, absent := c.all[0], c.all[2]
		absent.kill()
		c.runFor(100 * ms)
		old := first.disk.Clone()
		c.requireAnswers(c.all[:2])
		for _, m := range c.all {
			m.kill()
		}
		first.crash()
		first.disk, first.damaged, first.spoiled = old, true, true
		first.start()
		absent.start()
		if c.runUntil(5*time.Second, absent.ready) {
			t.Error("an old disk and one other took themselves for a majority")
		}
	})
}

func TestAVoterThatIsLeftAloneSyncsAsOftenAsOneThatStartsAlone(t *testing.T) {
	t.Parallel()
	withFounders(t, 3, func(c *changes) {
		if c.syncsTwice(c.all[0], 20) {
			t.Fatal("one of three voters syncs twice, so this proves nothing")
		}
		if c.mustSet(0); !c.syncsTwice(c.all[0], 20) {
			t.Error("a lone voter has answered after one sync")
		}
	})
}

func TestANewDiskJoinsAShrunkClusterWithFlagsThatAreUpToDate(t *testing.T) {
	t.Parallel()
	withFounders(t, 5, func(c *changes) {
		c.requireAnswers(c.machines)
		// The retired voters would ask for a checkpoint, and the saved state is to be from before the Stop.
		c.trap = func(m *machine, path string) {
			if path == "passed a Stop" && m.id > 2 {
				c.after(0, m.kill)
			}
		}
		c.mustSet(0, 1, 2)
		m := c.all[1]
		m.wipe()
		m.peers = c.roster.Addresses()
		clear(c.reached)
		m.start()
		if c.requireAnswers(c.voters()); c.err == nil && c.reached["passed a Stop"] == 0 {
			t.Error("it read nothing of the first epoch, so this proves nothing")
		}
	})
}

func TestANewDiskOfTheFirstVoterWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	withFounders(t, 1, func(c *changes) {
		c.mustSet(0, 1, 2)
		for _, m := range c.all {
			m.kill()
		}
		c.all[0].wipe()
		c.all[0].start()
		c.runFor(time.Minute)
	})
}

func TestTheFirstVoterOfAGrownClusterIsRefilled(t *testing.T) {
	t.Parallel()
	for _, harm := range []func(*machine){(*machine).wipe, (*machine).damageLabel} {
		withFounders(t, 1, func(c *changes) {
			c.mustSet(0, 1, 2)
			c.all[0].kill()
			harm(c.all[0])
		})
	}
}

func TestTheFirstVoterOfAGrownClusterDoesNotFoundAnother(t *testing.T) {
	t.Parallel()
	withFounders(t, 1, func(c *changes) {
		c.mustSet(0, 1, 2)
		m := c.all[0]
		c.formatForFounder(m)
		m.start()
		if c.runUntil(time.Second, m.ready) || c.err == nil || !strings.Contains(c.err.Error(), "empty the folder to join") {
			t.Fatalf("it ended with %v", c.err)
		}
		c.err = nil
		m.wipe()
	})
}

// answerAsAnotherCluster has one of the addresses that a machine dials answer for other voters, for a while.
func (c *changes) answerAsAnotherCluster(m *machine) (believed bool) {
	name, theirs := lineage.Name{Founding: c.name.Founding, Cluster: c.name.Cluster + 1}, roster.Of(9, []string{address(7)})
	ours := c.roster
	defer func() { c.roster = ours }()
	return c.runUntil(5*time.Second, func() bool {
		m.process.node.Notified(name, theirs.Encode(), true)
		return m.process.node.Status().Epoch == theirs.Epoch
	})
}

func TestAFolderWithADamagedLabelIsNotGivenToAnotherCluster(t *testing.T) {
	t.Parallel()
	for _, alsoLost := range [][]string{nil, {"state-catalog"}} {
		withFounders(t, 5, func(c *changes) {
			c.mustSet(0, 1, 2)
			for _, m := range c.all {
				m.kill()
			}
			m := c.all[0]
			m.damageLabel()
			for _, name := range alsoLost {
				must(0, m.disk.Remove(name))
			}
			if m.start(); c.answerAsAnotherCluster(m) {
				t.Fatalf("without the files %v it took the other cluster's voters for its own", alsoLost)
			}
		})
	}
}

func TestANewDiskPrefersTheClusterInWhichItVotes(t *testing.T) {
	t.Parallel()
	for _, voters := range [][]int{{0, 1, 2, 3, 4}, {0, 1, 2}, {5, 1, 2}} {
		withFounders(t, 5, func(c *changes) {
			c.mustSet(voters...)
			m := c.all[voters[0]]
			m.wipe()
			if m.start(); c.answerAsAnotherCluster(m) {
				t.Fatalf("one of the voters %v took the other cluster's for its own", voters)
			}
			if !m.ready() || !slices.Contains(c.voters(), m) {
				t.Errorf("it is not among the voters %v", voters)
			}
		})
	}
}

func TestANewDiskJoinsHoweverManyTermsOldTheSavedStateIs(t *testing.T) {
	t.Parallel()
	shape := strictShape()
	shape.readAheadBytes = 1 << 10 // so that beacons come before the history does
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "checkpoint 0", "wait 1s")
		s.changeCoordinator(s.machines, allTerms+3)
		s.do("wipe 4", "start 4", "until someone installed a snapshot", "stall reads 0123 300ms", "until ready 4", "ask via 4 GET k")
	})
	requireLastLine(t, s, `GET k via 4: "1"`)
}

func TestANewVoterThatHasOnlyHeardOfItsStopRemembersWhoHasIt(t *testing.T) {
	withPool(t, func(c *changes) { c.all[4].knowsOneVoter = true }, func(c *changes) {
		m, inItsFlags := c.all[4], c.all[1]
		o := c.set(c.all[0], time.Second, m.id)
		c.await("no Stop is proposed", func() bool { return c.reached["proposed a Stop"] > 0 })
		m.diskStalledUntil = c.now + time.Second
		c.runFor(200 * ms)
		inItsFlags.crash()
		m.crash()
		m.start()
		c.outcomeOf(o)
		c.requireAnswers([]*machine{m})
	})
}

func TestAFollowerDoesNotTakeItsFlagsForTheVoters(t *testing.T) {
	withPool(t, func(c *changes) { c.all[3].follows = []string{address(6), address(0), address(7)} }, func(c *changes) {
		if known := c.all[3].process.ties.Voters.Addresses(); !slices.Equal(known, addressesOf(c.machines)) {
			t.Errorf("it takes the voters for %v", known)
		}
	})
}

func TestAFollowerCallsTheVotersByTheNamesInItsFlags(t *testing.T) {
	// The simulated network reads these as machines 2, 0 and 1.
	withPool(t, func(c *changes) { c.all[3].follows = []string{"machine:02", "machine:00", "machine:01"} }, func(c *changes) {
		if known := c.all[3].process.ties.Voters.Addresses(); !slices.Equal(known, slices.Sorted(slices.Values(c.all[3].follows))) {
			t.Errorf("it calls them %v", known)
		}
	})
}

func TestALoneReplicaWithADamagedLabelKeepsItsFolderFromOldVotersThatCall(t *testing.T) {
	t.Parallel()
	w := newWorld(plainShape(1), rand.New(rand.NewPCG(1, 0)), nil)
	m := w.machines[0]
	m.start()
	w.requireAnswers(w.machines)
	m.kill()
	m.damageLabel()
	m.start()
	old := roster.Of(1, []string{address(0), address(1), address(2)})
	if w.runUntil(5*time.Second, func() bool {
		m.process.node.Notified(lineage.Name{Founding: 1, Cluster: 1}, old.Encode(), false)
		return m.process.node.Status().Epoch == old.Epoch
	}) {
		t.Fatal("it took the callers for its own cluster")
	}
	if w.err == nil || !strings.Contains(w.err.Error(), "restore a backup") {
		t.Errorf("it ended with %v", w.err)
	}
}

// A process opens its marker by that id, once.
func TestAFolderKeepsItsIDHoweverOftenItIsRebuilt(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		c.mustSet(0, 1, 3)
		m := c.all[1]
		m.wipe()
		c.settle()
		m.kill()
		m.spoiled, m.damaged = true, true
		must(0, m.disk.Remove("state-catalog"))
		c.settle()
		if l := must(label.Read(m.disk, m.formats())); l.ID != m.id || c.reached["found its disk damaged"] == 0 {
			t.Errorf("its label has the id %d", l.ID)
		} else if err := roster.CheckSize(l.Replicas); err != nil {
			t.Errorf("version 0.2 could not salvage its log: %v", err)
		}
	})
}

func TestANewDiskThatHearsItsOwnPeerIgnoresOldVotersThatCall(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		m, old := c.all[0], roster.Of(9, []string{address(0), address(6), address(7)})
		c.all[2].kill()
		m.wipe()
		m.start()
		if c.runUntil(5*time.Second, func() bool {
			m.process.node.Notified(lineage.Name{Founding: 1, Cluster: 1}, old.Encode(), false)
			return m.process.node.Status().Epoch == old.Epoch
		}) {
			t.Fatal("it took the callers for its own cluster")
		}
	})
}

func TestAFirstVoterThatIsFoundedAgainStopsWhenTheOthersReturn(t *testing.T) {
	t.Parallel()
	withFounders(t, 1, func(c *changes) {
		c.mustSet(0, 1, 2)
		for _, m := range c.all {
			m.kill()
		}
		// It has a world of its own meanwhile, since the oracle knows only one history.
		alone := newWorld(plainShape(1), c.rand, nil)
		second, m := alone.machines[0], c.all[0]
		second.start()
		alone.requireAnswers(alone.machines)
		second.kill()
		m.wipe()
		m.disk, m.marker = second.disk, second.marker
		ours := c.name
		c.name, c.unobserved = lineage.Name{}, true
		m.start()
		c.await("it does not serve", m.ready)
		c.children = map[uint64]*oracle{ours.Cluster: {}}
		c.all[1].start()
		for _, when := range []string{"it was called", "it restarted"} {
			if c.runFor(time.Second); !errors.Is(c.err, paxos.ErrForked) {
				t.Fatalf("after %s, it ended with %v", when, c.err)
			}
			c.err = nil
			c.all[1].kill()
			m.start()
		}
		c.err, c.name, c.children = nil, ours, nil
		m.wipe()
	})
}
