// The race detector makes these ten times slower, and a cluster here is one
// goroutine. `make test-all` runs them without it.

//go:build !race

package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Replica 2 is away. Replica 1 accepts the last extensions, and loses its power before it
// hears that they were chosen. Replica 0 comes back first, cuts, and starts again.
func TestAReplicaThatLacksOnlyTheNewsKeepsItsState(t *testing.T) {
	t.Parallel()
	s := newStory(seldomCutting(3))
	s.play(t, func() {
		s.newCrowd()
		s.cutAheadOfTheOthers("0", "crash 2", "ask via 0 INCRBY k 1", "checkpoint 0", "wait 100ms")
		// Replica 0's acceptance waits for its disk, and is then lost on its way.
		s.do("stall log 0 20ms", "send last via 0 INCRBY last 7", "wait 10ms", "cut 0 > 1", "replies last", "wait 20ms", "crash 01")
		s.scrubPeriod = 50 * ms
		s.do("start 0", "wait 200ms")
		s.scrubPeriod = time.Hour
		s.do("truncate 0", "mend 0 > 1", "truncate 1")
		m := s.machines[1]
		if !s.waitFor(func() bool { return m.ready() || m.hollow }) {
			s.failf("replica 1 never hears the news:%s", s.describe())
		}
		s.destroyAllBut(s.machines[1:])
		s.do("ask via 2 GET last")
		requireLastLine(t, s, `GET last via 2: "7"`)
	})
}

// The whole survivors have each applied a command of their own by the fast path, so they can cut only at a
// barrier. None can be chosen without replica 2, which is hollow and waits for their cut.
func TestADonorCutsForAHollowReplicaWithoutABarrier(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		firstSurvivor int
		cut           string
	}{{1, "cut 0 > *"}, {0, "cut 0 > 34"}} { // the second keeps the coordinator
		s := newStory(seldomCutting(5))
		s.play(t, func() {
			s.newCrowd()
			s.cutAheadOfTheOthers("4", "crash 2")
			s.do("truncate 4", "until ready 4", "partition 0134 24", "start 2", "until someone gave up its only copy", "cut 2 <> 4")
			s.do("send a via 0 TH.ADD fast 1", "send b via 1 TH.ADD fast 2", "send c via 3 TH.ADD fast 4")
			s.do("wait 1500us", c.cut, "replies a b c")
			s.destroyAllBut(s.machines[c.firstSurvivor:][:3])
			s.do("ask via 2 GET fast")
			requireLastLine(t, s, `GET fast via 2: "7"`)
		})
	}
}

// Replica 4 has begun a transfer when the extensions that it lacked arrive after all, and
// one more. Any bundle may take its state, so it cannot be one of the three that hold that one.
func TestAReplicaAcceptsNothingDuringATransfer(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("hold 01 > 4", "cut 23 > 4", "ask via 0 INCRBY k 1", "checkpoint 0", "wait 20ms", "truncate 1", "until ready 1", "wait 20ms")
		// Replicas 1 and 3 vote on the last command, and never hear of its extension.
		s.do("send last via 0 INCRBY k 1", "wait 1500us", "crash 3", "cut 1 <> 02", "mend 1 > 4", "stall snapshots 4 300ms")
		base := s.machines[0].status().Base
		s.waitFor(func() bool { return s.machines[4].status().FetchedBytes > 0 })
		if s.do("mend 0 > 4", "wait 100ms"); s.machines[0].status().Base != base {
			s.failf("an extension was chosen with the help of a replica that was replacing its state")
		}
	})
}

// seldomCutting is a full store with so long a log that a few commands make no cut due.
func seldomCutting(replicas int) shape {
	s := plainShape(replicas).crowd()
	s.logBytes = 1 << 20
	return s
}

// cutAheadOfTheOthers gives the donor a quick scrub, which takes it so many cuts beyond
// the last checkpoint that it can send only whole chunks. No other replica has room for
// those beside its own. What happens meanwhile begins just after that checkpoint.
func (s *story) cutAheadOfTheOthers(donor string, meanwhile ...string) {
	s.scrubPeriod = 50 * ms
	s.do("restart "+donor, "until ready "+donor)
	s.scrubPeriod = time.Hour
	s.do("checkpoint 0", "wait 100ms", "ask via 0 INCRBY k 1", "wait 50ms")
	s.do(meanwhile...)
	for range 40 {
		s.do("repeat 1 via 0 INCRBY k 1", "wait 30ms")
	}
}

// The logs still go back to the founding, and hold some thousand times what the state does.
func TestAnEmptyReplicaFetchesASmallStateRatherThanALongHistory(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.logBytes, shape.queueBytes, shape.keysBytes, shape.stateBytes = 64<<20, 1<<20, 4<<20, 8<<20
	s := newStory(shape)
	s.play(t, func() {
		const adds = 100
		wide := command.AppendGroup(nil, command.KindMulti, adds)
		for range adds {
			wide = command.Op{Kind: command.KindAdd, Key: bytes.Repeat([]byte("k"), 500), N: 1}.Append(wide)
		}
		for range 400 {
			s.runRaw(wide)
		}
		s.do("checkpoint 0", "wait 100ms", "wipe 2", "start 2", "until ready 2")
		s.require("installed a snapshot")
	})
}
