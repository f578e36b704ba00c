//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// p99 sends a command every millisecond while busy says so, and returns the wait that 99% of them stay under.
func (s *story) p99(busy func() bool) time.Duration {
	var sent []*request
	for ; busy() && s.err == nil; s.runFor(ms) {
		sent = append(sent, s.sendVia(s.machines[len(sent)%s.replicas], []string{"INCRBY", fmt.Sprint("k", len(s.requests)), "1"}))
	}
	s.runFor(s.electionTimeout)
	var waits []time.Duration
	for _, r := range sent {
		if !r.ran() {
			s.failf("%v got %s", r.args, outcome(r))
		}
		waits = append(waits, r.answeredAt-r.sentAt)
	}
	if slices.Sort(waits); len(waits) < 100 {
		s.failf("only %d commands were timed", len(waits))
		return 0
	}
	return waits[len(waits)*99/100]
}

// storeNoise adds so many long keys that do not compress, fifty to a command.
func (s *story) storeNoise(keys int) {
	const each, keyBytes = 50, 500
	for range keys / each {
		wide := command.AppendGroup(nil, command.KindMulti, each)
		for range each {
			key := make([]byte, keyBytes)
			for i := range key {
				key[i] = byte(s.rand.Uint32())
			}
			wide = command.Op{Kind: command.KindAdd, Key: key, N: 1}.Append(wide)
		}
		s.runRaw(wide)
	}
}

// checkpointSlowdown returns p99 before a checkpoint and during it, on disks that take so many bytes a second.
func checkpointSlowdown(t *testing.T, replicas int, diskBytesPerSecond int64) (usual, during time.Duration) {
	shape := plainShape(replicas)
	shape.maxDiskBytes = 256 << 20
	s := newStory(shape)
	s.play(t, func() {
		s.delay, s.diskTime = 100*us, 500*us
		s.storeNoise(20_000)
		s.do("checkpoint 0", "wait 2s")
		s.diskBytesPerSecond = diskBytesPerSecond
		end := s.now + 500*ms
		usual = s.p99(func() bool { return s.now < end })
		merged := s.machines[0].status().CheckpointID
		s.do("checkpoint 0")
		during = s.p99(func() bool { return s.machines[0].status().CheckpointID == merged })
	})
	t.Logf("on %d disks of %d MiB a second, p99 went from %v to %v", replicas, diskBytesPerSecond>>20, usual, during)
	return usual, during
}

func TestP99StaysWithinTwiceTheUsualDuringACheckpoint(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const fastDisk, commonVolume, slowDisk = 2000 << 20, 125 << 20, 25 << 20
	for _, speed := range []int64{fastDisk, commonVolume, slowDisk} {
		if usual, during := checkpointSlowdown(t, 3, speed); during > 2*usual {
			t.Errorf("at %d MiB a second, p99 more than doubled", speed>>20)
		}
	}
	if usual, during := checkpointSlowdown(t, 5, slowDisk); during > usual*3/2 {
		t.Error("four other disks did not hide one replica's writes")
	}
	knownbug.Expect(t, "K19", `to \d\d\.\d+ms`, func() error {
		const littleToSpare = 8 << 20
		if usual, during := checkpointSlowdown(t, 3, littleToSpare); during > 2*usual {
			return fmt.Errorf("p99 went from %v to %v", usual, during)
		}
		return nil
	})
}

// The disks become slow, and then the coordinator is lost too. A command needs a few syncs, one
// after another. Whatever it waits beyond those is a backlog that the edge or a replica has made.
func TestAFailoverOnSlowDisksLeavesNoBacklog(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const longestSync, perSecond = 40 * ms, 40_000
	shape := slowShape()
	shape.replicas, shape.commandCost, shape.diskTime, shape.maxDiskBytes, shape.maxMemoryBytes = 5, us, 2*ms, 4<<30, 4<<30
	shape.electionTimeout, shape.leastSilence, shape.barrierEvery, shape.checkpointBytes = 100*ms, 8*ms, time.Second, 0
	s := &story{world: newWorld(shape, rand.New(rand.NewPCG(1, 0)), nil)}
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	front := frontEnd{s.world, s.newEdge(), new(admit.Pipes)}
	front.edge.loss = 0
	g := front.newGateways(12, gateways{})
	g.offer(0, 1600*ms, perSecond)
	s.do("wait 600ms")
	s.diskTime = longestSync
	s.do("wait 150ms", "kill coordinator", "wait 2s")
	if sent, _, good := g.outcome(0, s.now, 4*longestSync); s.err != nil || good < sent*99/100 {
		t.Errorf("%d of %d commands were answered within four of the longest syncs: %v", good, sent, s.err)
	}
}
