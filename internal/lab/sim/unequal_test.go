//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const raisedDiskBytes = 256 * leastDiskBytes

// underLeastDisk runs a story on three replicas that answer.
func underLeastDisk(seed uint64, story func(s *storm)) error {
	return underLeastDiskIn(format.Supported.Newest, seed, story)
}

func underLeastDiskIn(f format.Number, seed uint64, story func(s *storm)) error {
	rng := rand.New(rand.NewPCG(seed, 1))
	shape := randomShape(rng).withRealBounds(rng)
	shape.replicas, shape.scrubPeriod, shape.loss, shape.strictStart = 3, time.Hour, 0, false
	shape.maxDiskBytes, shape.maxMemoryBytes = leastDiskBytes, 4<<30
	shape.deadline, shape.delay, shape.foundedIn = time.Second, 2*ms, f
	w := newWorld(shape, rng, nil)
	return errors.Join(w.run(seed, func() {
		s := &storm{world: w, copies: make([]*disktest.Memory, w.replicas)}
		s.heal(w.machines)
		s.requireAnswers(w.machines)
		story(s)
		w.finish()
	}).Failures...)
}

// runUp is the commands that come before the disks stall. With a pause, they are all settled by then.
type runUp struct {
	commands int
	pause    time.Duration
}

// outrunPeers has the first replica propose all that it may, while the others' disks stall.
func (s *storm) outrunPeers(group, kind command.Kind, first runUp) {
	b, sent, stopped := s.newBallast(), 0, false
	var send func([]command.Reply)
	send = func([]command.Reply) {
		if sent++; !stopped {
			s.submitRaw(s.machines[0], []command.Command{b.command(group, kind, mostBatches+sent)}, send)
		}
	}
	flood := func() {
		for range 250 {
			send(nil)
		}
	}
	flood()
	s.runUntil(time.Second, func() bool { return sent > first.commands })
	if first.pause > 0 {
		stopped = true
		s.runFor(first.pause)
		stopped = false
		flood()
	}
	for _, m := range s.machines[1:] {
		m.diskStalledUntil = s.now + time.Second
	}
	s.runFor(50 * ms)
	stopped = true
	s.runFor(20 * ms)
}

// The large replica could propose more at once than the whole of the small one's log.
func TestABareMajorityWithUnequalBoundsKeepsAnswering(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	outrunASmallPeer(t, format.Eight, command.KindMDel, command.KindDel)
}

// Reads change nothing, so only the cap on a lane's bytes holds them back. That is most needed
// in format 7, where a bare majority answers them before they are settled.
func TestReadsOfLongKeysDoNotFillASmallerPeersLog(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	outrunASmallPeer(t, format.First, command.KindMGet, command.KindGet)
	outrunASmallPeer(t, format.Eight, command.KindMGet, command.KindGet)
}

func outrunASmallPeer(t *testing.T, f format.Number, group, kind command.Kind) {
	for seed := range uint64(6) {
		err := underLeastDiskIn(f, seed, func(s *storm) {
			large, small := s.machines[0], s.machines[2]
			small.maxDiskBytes = leastDiskBytes
			s.restartWith(raisedDiskBytes)
			s.machines[1].kill()
			s.outrunPeers(group, kind, runUp{commands: 500})
			s.requireAnswers([]*machine{large, small})
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// Both of a bare majority are lowered. Neither may stop.
func TestAFolderThatHasShrunkToALoweredBoundStaysWithinIt(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < 40 && err == nil; seed++ {
		err = underLeastDisk(seed, func(s *storm) {
			s.crashUnderARaisedBound(runUp{commands: 500})
			s.formerDiskBytes, s.maxDiskBytes = raisedDiskBytes, leastDiskBytes
			s.machines[0].start()
			s.startAndWatchFolder(s.machines[2])
		})
	}
	expectRefusal(t, err)
}

// The replica has none of the large batches, so nothing at its start tells it that it will need room for them.
// Its peer has kept the old bounds, or it would refuse to start itself.
func TestAReplicaWhoseLogHasShrunkStopsRatherThanGrowIt(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed, wedged := uint64(0), 0; wedged < 2; seed++ { // nearly every seed is
		if seed == 20 {
			t.Fatal("the peer's batches seldom fill the log")
		}
		err := underLeastDisk(seed, func(s *storm) {
			s.lowerOneOfABareMajority(runUp{500, 100 * ms})
			wedged += s.reached["refused a wedged log"]
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// Here the replica mostly has some of the large batches.
func TestAFolderStaysWithinABoundThatWasLoweredAmidABurst(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	lower := func(seed uint64, commands int) error {
		return underLeastDisk(seed, func(s *storm) { s.lowerOneOfABareMajority(runUp{commands: commands}) })
	}
	for seed := range uint64(4) {
		if err := lower(seed, 500); err != nil {
			t.Error(err)
		}
	}
	knownbug.Expect(t, "K17", `grown again, to 1[67]\d{6} bytes$`, func() (err error) {
		for seed := uint64(10); seed < 60 && err == nil; seed++ {
			err = lower(seed, 1500)
		}
		return err
	})
}

func (s *storm) crashUnderARaisedBound(first runUp) {
	s.newBallast().add(mostBatches)
	s.saveCheckpoint()
	s.restartWith(raisedDiskBytes)
	s.outrunPeers(command.KindMDel, command.KindDel, first)
	for _, m := range s.machines {
		m.crash()
		m.diskStalledUntil = 0
	}
}

// startAndWatchFolder requires that a folder which has once been within the least bound stays there.
func (s *storm) startAndWatchFolder(m *machine) {
	m.start()
	shrunk := false
	s.runUntil(5*time.Second, func() bool {
		bytes := m.disk.Bytes()
		if shrunk = shrunk || bytes <= leastDiskBytes; shrunk && bytes > leastDiskBytes {
			s.failf("the folder has grown again, to %d bytes", bytes)
		}
		return m.outgrown != nil
	})
}

func (s *storm) lowerOneOfABareMajority(first runUp) {
	s.crashUnderARaisedBound(first)
	large, small := s.machines[0], s.machines[2]
	small.maxDiskBytes, s.formerDiskBytes, s.mayBeTooLow = leastDiskBytes, raisedDiskBytes, true
	large.start()
	s.startAndWatchFolder(small)
	if small.outgrown != nil {
		small.maxDiskBytes, small.outgrown = raisedDiskBytes, nil
		small.start()
	}
	s.requireAnswers([]*machine{large, small})
}

// floodWithChanges has the first two replicas propose all that they may of commands that are small, and may change much.
func (s *storm) floodWithChanges() {
	cmd, sent := command.AppendGroup(nil, command.KindMulti, 60), 0
	for i := range 60 {
		cmd = command.Op{Kind: command.KindSet, Key: []byte{0xff, byte(i)}, N: 1}.Append(cmd)
	}
	for _, m := range s.machines[:2] {
		var send func([]command.Reply)
		send = func([]command.Reply) {
			if sent++; sent < 4000 {
				s.submitRaw(m, []command.Command{cmd}, send)
			}
		}
		for range 250 {
			send(nil)
		}
	}
	s.runFor(2 * time.Second)
}

func TestALargeReplicaKeepsToASmallOnesMemoryForChanges(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range uint64(3) {
		err := underLeastDisk(seed, func(s *storm) {
			small := s.machines[2]
			small.maxDiskBytes = leastDiskBytes
			s.restartWith(raisedDiskBytes)
			s.runFor(time.Second)
			s.floodWithChanges()
			s.requireAnswers(s.machines)
			if small.outgrown != nil {
				s.failf("%v", small.outgrown)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// While there is no coordinator nothing is settled. The small replica is needed for a fast quorum, and takes only so much of a lane.
func TestNoMoreReadsAreProposedThanASmallerPeerTakes(t *testing.T) {
	t.Parallel()
	shape := plainShape(5)
	shape.maxDiskBytes, shape.maxMemoryBytes = leastDiskBytes, 4<<30
	shape.electionTimeout, shape.leastSilence = time.Second, time.Second
	s := newStory(shape)
	for _, m := range s.machines[:4] {
		m.maxDiskBytes = raisedDiskBytes
	}
	s.play(t, func() {
		s.do("kill 0")
		b, outcomes := s.newBallast(), map[command.Code]int{}
		for batch := range 10 {
			s.submitRaw(s.machines[1], []command.Command{b.command(command.KindMGet, command.KindGet, batch)}, func(replies []command.Reply) {
				outcomes[replies[0].Code()]++
			})
			s.runFor(5 * ms)
		}
		s.runFor(600 * ms)
		if answered, refused := outcomes[0], outcomes[command.CodeTryAgain]; answered == 0 || refused == 0 || answered+refused < 10 {
			s.failf("of ten reads, %d were answered and %d refused", answered, refused)
		}
	})
}
