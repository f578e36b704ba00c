//go:build !race

package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/members"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestMemberSeeds(t *testing.T) {
	t.Parallel()
	seeds, paths := 40, []string{"changed its voters", "replaced dead voters by spares", "put back a disk from before a change", "was asked for two changes at once",
		"put back a disk from after a change", "had its flags brought up to date", "rehearsed the loss of a minority", "compared a replica's duties with a copy's"}
	if !testing.Short() {
		seeds, paths = 300, append(paths, "had its Stop voided", "refused what a Stop had left out")
		for _, step := range steps {
			paths = append(paths, "had an accident when it "+step)
		}
	}
	result := Campaign(RunMembers, 1, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -members -trace -seed N", err)
	}
	for _, path := range paths {
		if result.Reached[path] == 0 {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}

// withPool runs a story among three voters and their followers, and then judges what the clients have seen.
func withPool(t *testing.T, prepare, story func(c *changes)) {
	t.Parallel()
	s := plainShape(3)
	s.diskTime, s.barrierEvery = ms, time.Second
	c := newChanges(s, rand.New(rand.NewPCG(1, 0)), nil)
	if c.clients = (&clients{}); prepare != nil {
		prepare(c)
	}
	if c.settle(); c.err == nil {
		story(c)
	}
	c.settle()
	if c.conclude(); c.err != nil {
		t.Fatal(c.err)
	}
}

func (c *changes) outcomeOf(o *operation) error {
	c.runUntil(recoveryLimit, func() bool { return o.ended })
	return o.outcome
}

func (c *changes) mustSet(machines ...int) {
	if err := c.outcomeOf(c.set(c.voters()[0], 5*time.Second, machines...)); err != nil {
		c.failf("the voters did not become %v: %w", machines, err)
	}
}

func (c *changes) sever(a, b int) { c.links[a][b].cut, c.links[b][a].cut = true, true }

func (c *changes) mendAll() {
	for from := range c.pool {
		for to := range c.pool {
			c.mend(from, to)
		}
	}
}

func TestCommandsInFlightAtAStopRunOnceAndInOrderOrAreRefused(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		staying, leaving := c.dial(c.all[2]), c.dial(c.all[1])
		var kept, left []*request
		for o := c.set(c.all[0], time.Second, 2, 3, 4); !o.ended; c.runFor(500 * us) {
			s, other := incrBy("p1", int64(len(kept)+1)), incrBy("p0", int64(len(kept)+1))
			kept, left = append(kept, staying.send(s.args, s.command)), append(left, leaving.send(other.args, other.command))
		}
		c.runFor(100 * ms)
		for i, r := range kept {
			if sum := int64((i + 1) * (i + 2) / 2); !bytes.Equal(r.reply, command.AppendInt(nil, sum)) || r.answeredAt-r.sentAt > 50*ms {
				t.Errorf("raise %d got %v after %v", i, r.reply, r.answeredAt-r.sentAt)
			}
			if left[i].lost() {
				t.Errorf("raise %d at the voter that left got %v", i, left[i].reply)
			}
		}
		if c.reached["proposed a batch again after a Stop"] == 0 || c.reached["refused what a Stop had left out"] == 0 {
			t.Errorf("the Stop left nothing out: %v", c.reached)
		}
	})
}

// moveUnderAnEdge reports a command that waited for longer than the limit.
func (c *changes) moveUnderAnEdge(limit time.Duration) error {
	e := c.newEdge()
	e.loss, e.shunsFollowers = 0, true
	var sent []*request
	for o := c.set(c.all[0], time.Second, 3, 4, 5, 6, 7); !o.ended; c.runFor(5 * ms) {
		s := add("p0", int64(len(sent)+1))
		sent = append(sent, e.dial().send(s.args, s.command))
	}
	c.runFor(time.Second)
	for _, r := range sent {
		if !r.ran() || r.answeredAt-r.sentAt > limit {
			return fmt.Errorf("%v got %v after %v", r.args, r.reply, r.answeredAt-r.sentAt)
		}
	}
	return nil
}

func TestAMoveToOtherMachinesHoldsAnEdgeUpOnlyBriefly(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		if err := c.moveUnderAnEdge(50 * ms); err != nil {
			t.Error(err)
		}
	})
}

func TestAMoveBetweenMachinesWithSlowerDisks(t *testing.T) {
	withPool(t, func(c *changes) { c.diskTime = 3 * ms }, func(c *changes) {
		knownbug.Expect(t, "K25", `got OK after \d\d(\.\d+)?ms`, func() error { return c.moveUnderAnEdge(20 * ms) })
	})
}

// forgetADebit has machines 3 and 4 answer without 5. Machine 3 then loses that, and is left with 5.
func (c *changes) forgetADebit(t *testing.T, instead *disktest.Memory) {
	c.mustSet(3, 4, 5)
	c.all[5].process.paused = true
	c.sever(5, 3)
	c.sever(5, 4)
	c.requireAnswers(c.all[3:4])
	for _, m := range c.all[:5] {
		m.crash()
	}
	c.mendAll()
	c.all[3].disk, c.all[3].spoiled, c.unattended = instead, true, true
	c.all[3].start()
	c.all[5].process.resume()
	c.runFor(time.Second) // it has yet to notice that it is alone
	if c.runUntil(5*time.Second, func() bool { return c.all[3].ready() || c.all[5].ready() }) || c.reached["was seeded"] != 3 {
		t.Error("the two took themselves for a majority")
	}
	if s := c.all[3].process.node.Status(); s.Epoch != 1 {
		t.Errorf("it never heard of the change: %+v", s)
	}
	c.all[4].attended = true
}

func TestADiskFromBeforeAStopIsNotSeededAgain(t *testing.T) {
	withPool(t, nil, func(c *changes) { c.forgetADebit(t, c.all[3].disk.Clone()) })
}

func TestAnotherDiskAtAVotersAddressIsNotTrusted(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		if c.forgetADebit(t, c.all[6].disk.Clone()); c.all[3].vouch() {
			t.Error("an operator could vouch for it")
		}
		if c.reached["found its disk replaced"]+c.reached["found its disk stale"] > 0 {
			t.Error("it was trusted until a peer knew better")
		}
	})
}

func TestNewVotersThatAllMissTheStopGetItFromTheRetired(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		o := c.set(c.all[0], time.Second, 3, 4, 5)
		c.runUntil(time.Second, func() bool { return c.reached["proposed a Stop"] > 0 })
		for _, m := range c.followers {
			m.crash()
		}
		if err := c.outcomeOf(o); err == nil || c.roster.Epoch != 1 || c.reached["was seeded"] != 0 {
			t.Errorf("the change ended with %v in epoch %d", err, c.roster.Epoch)
		}
		for _, m := range c.machines {
			m.crash()
			m.start()
		}
		if c.runUntil(5*time.Second, c.all[0].ready) {
			t.Error("the retired voters serve again")
		}
	})
}

func TestAVoterThatSkipsAStopByAFetchedStateForgetsItsOldPromises(t *testing.T) {
	withPool(t, func(c *changes) { c.logBytes, c.checkpointBytes = 64<<10, 1<<10 }, func(c *changes) {
		away := c.all[2]
		away.kill()
		c.mustSet(0, 1, 3)
		disk := away.disk
		away.wipe()
		c.settle()
		c.mustSet(0, 1, 2)
		away.crash()
		for range 300 {
			c.requireAnswers(c.all[:1])
		}
		away.disk, away.spoiled = disk, true
		clear(c.reached)
		if c.settle(); c.reached["installed a snapshot"] == 0 || c.reached["found its disk replaced"]+c.reached["found its disk stale"] > 0 {
			t.Errorf("it fetched no state, or trusted its disk: %v", c.reached)
		}
	})
}

func TestAChangeToVotersThatAreNotReadyIsRefused(t *testing.T) {
	for reason, harm := range map[string]func(c *changes){
		"machine:3 cannot reach machine:4": func(c *changes) { c.sever(3, 4) },
		"machine:4 is not ready (behind": func(c *changes) {
			c.all[4].process.paused = true
			c.after(2*time.Second, c.all[4].process.resume)
		},
		"machine:3 is not ready (behind": func(c *changes) {
			for _, m := range c.machines {
				m.readsStalledUntil = c.now + 2*time.Second
			}
			c.requireAnswers(c.machines)
			c.runFor(100 * ms)
		},
		"the voter machine:2 does not answer": func(c *changes) { c.all[2].kill() },
	} {
		t.Run(reason, func(t *testing.T) {
			withPool(t, nil, func(c *changes) {
				c.runFor(time.Second)
				harm(c)
				if err := c.outcomeOf(c.set(c.all[0], time.Second, 2, 3, 4)); !strings.Contains(fmt.Sprint(err), reason) || c.reached["proposed a Stop"] > 0 {
					t.Errorf("it ended with %v", err)
				}
				c.mendAll()
			})
		})
	}
}

func TestOfTwoChangesAtOnceOneTakesEffectAndTheOtherSaysSo(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		first, second := c.set(c.all[0], time.Second, 0, 3, 4), c.set(c.all[1], time.Second, 1, 5, 6)
		a, b := c.outcomeOf(first), c.outcomeOf(second)
		if (a == nil) == (b == nil) || !errors.Is(cmp.Or(a, b), members.ErrUnchanged) || c.roster.Epoch != 1 {
			t.Errorf("they ended with %v and %v, in epoch %d", a, b, c.roster.Epoch)
		}
	})
}

func TestNewVotersWhoseClocksAreAllFastKeepTheClustersTime(t *testing.T) {
	withPool(t, func(c *changes) {
		for _, m := range c.followers {
			m.skew = time.Hour
		}
	}, func(c *changes) {
		c.leap = time.Second // they approach their calendars, 1% fast
		c.mustSet(3, 4, 5)
		c.requireAnswers(c.voters())
		if lag := time.Duration(c.trueTime() - c.all[3].process.node.Stamp()); lag.Abs() > 20*ms {
			t.Errorf("the cluster's time is behind by %v", lag)
		}
		c.doWithoutTheRetired()
	})
}

func TestASpareWaitsItsTimeAndOnlyForAVoterThatNobodyHears(t *testing.T) {
	withPool(t, func(c *changes) { c.spareAfter = 3 * time.Second }, func(c *changes) {
		victim := c.all[(c.coordinator().id+1)%3]
		c.sever(c.coordinator().id, victim.id)
		c.runFor(2 * c.spareAfter)
		victim.crash()
		if c.runFor(c.spareAfter - 100*ms); c.roster.Epoch != 0 {
			t.Error("it was replaced early")
		}
		if c.runFor(time.Second); slices.Contains(c.voters(), victim) || len(c.voters()) != 3 {
			t.Errorf("the voters are %v", c.roster.Addresses())
		}
		c.mendAll()
	})
}

func TestAChangeNeedsTheNewFormat(t *testing.T) {
	t.Parallel()
	s := plainShape(3)
	s.foundedIn = format.Supported.Oldest
	c := newChanges(s, rand.New(rand.NewPCG(1, 0)), nil)
	c.heal(c.machines)
	c.requireAnswers(c.machines)
	if err := c.outcomeOf(c.set(c.all[0], time.Second, 0)); !errors.Is(err, members.ErrUnchanged) || !strings.Contains(err.Error(), "activate") {
		t.Errorf("it ended with %v", err)
	}
}

func TestASpareThatCannotBeReachedKeepsNoOtherFromItsPlace(t *testing.T) {
	withPool(t, func(c *changes) { c.spareAfter = time.Second }, func(c *changes) {
		first := c.coordinator().id
		victim, other := c.all[(first+1)%3], (first+2)%3
		c.sever(other, 3)
		victim.crash()
		c.await("no spare takes its place", func() bool { return c.roster.Epoch == 1 })
		if slices.Contains(c.voters(), c.all[3]) {
			t.Errorf("the voters are %v", c.roster.Addresses())
		}
		c.mendAll()
	})
}

func TestTheSecondVoterToDieDoesNotWaitTwice(t *testing.T) {
	withPool(t, func(c *changes) { c.spareAfter = 3 * time.Second }, func(c *changes) {
		c.mustSet(0, 1, 2, 3, 4)
		first := c.coordinator().id
		for _, m := range []*machine{c.all[(first+1)%5], c.all[(first+2)%5]} {
			m.crash()
			c.runFor(time.Second)
		}
		if c.runFor(c.spareAfter); c.roster.Epoch != 3 {
			t.Errorf("the voters are %v", c.roster.Addresses())
		}
		c.mendAll()
	})
}

// growAndGoBack makes one voter three, and starts the first again on the disk that it had while alone.
func (c *changes) growAndGoBack() *machine {
	c.mustSet(0)
	c.settle()
	m, old := c.all[0], c.all[0].disk.Clone()
	c.mustSet(0, 1, 2)
	c.requireAnswers(c.all[:3])
	m.crash()
	old.Crash(c.rand)
	m.disk, m.damaged, m.spoiled = old, true, true
	m.start()
	return m
}

func TestALoneVoterThatHasServedFromAnOldDiskStopsWhenItHearsTheOthers(t *testing.T) {
	t.Parallel()
	c := newChanges(plainShape(3), rand.New(rand.NewPCG(1, 0)), nil)
	c.clients = &clients{}
	c.settle()
	m := c.growAndGoBack()
	for other := range c.pool {
		c.sever(0, other)
	}
	c.unobserved = true
	served := c.runUntil(time.Second, m.ready)
	c.mendAll()
	if c.runFor(time.Second); !errors.Is(c.err, paxos.ErrForked) || c.all[0].ready() || !c.all[1].ready() {
		t.Errorf("it ended with %v", c.err)
	}
	knownbug.Expect(t, "A2", "it served while it was cut off", func() error {
		if served {
			return errors.New("it served while it was cut off")
		}
		return nil
	})
}

func TestADiskFromWhenItsVoterWasAloneOnlyFollowsTheOthers(t *testing.T) {
	withPool(t, nil, func(c *changes) {
		m := c.growAndGoBack()
		if c.await("it never serves", m.ready); m.process.node.Status().Epoch != 2 {
			t.Error("it serves alone")
		}
	})
}
