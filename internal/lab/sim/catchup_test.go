package sim

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// A piece of history is large, and a busy donor or a thin link makes it late.
// If late ones were always given up, asking again would never help.
func TestHistoryThatIsAlwaysLateStillArrives(t *testing.T) {
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("crash 4", "ask via 0 INCRBY k 1", "ask via 1 INCRBY k 2", "wait 50ms")
		for donor := range 4 {
			s.links[donor][4].slow = 3 * s.electionTimeout
		}
		s.do("start 4", "until someone read a peer's log")
	})
}

func TestHistoryStaysOnOfferAcrossADonorsRestart(t *testing.T) {
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("crash 2", "repeat 50 via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "repeat 50 via 1 INCRBY k 1", "checkpoint 0", "wait 50ms")
		s.do("restart 01", "start 2", "until ready 2", "ask via 2 GET k")
		if s.reached["stored a bundle"] > 0 {
			s.failf("it fetched a state, although its peers' logs reach back far enough")
		}
	})
}

// The machine stops after a fraction of the history, until its changes are saved. None of it may come twice.
func TestHistoryWaitsForABusyMachine(t *testing.T) {
	shape := plainShape(3)
	shape.changesBytes = 4 << 10
	s := newStory(shape)
	s.play(t, func() {
		s.do("crash 2", "repeat 1000 via 0 INCRBY key-# 1", "wait 50ms")
		s.thin = &thinWay{id: 2, bytesPerSecond: 1 << 30}
		s.do("stall snapshots 2 1s", "start 2", "wait 200ms")
		held, base := s.thin.bulkBytes, s.machines[2].process.node.Status().Base
		s.do("until ready 2")
		if base > 500 || s.thin.bulkBytes > held+held/10 {
			s.failf("at base %d it had been sent %d bytes, and in the end %d", base, held, s.thin.bulkBytes)
		}
	})
}

// Replica 1 is ahead and sends heartbeats, but can neither give history nor say that it has none.
func TestAPeerWhoseDiskHasHungDoesNotKeepAnotherFromFetchingAState(t *testing.T) {
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("crash 2", "repeat 50 via 0 INCRBY k 1", "checkpoint 0", "wait 50ms", "repeat 50 via 1 INCRBY k 1", "checkpoint 0", "wait 50ms")
		s.do("truncate 0", "until ready 01", "stall log 1 1h", "stall snapshots 1 1h", "stall reads 1 1h")
		s.do("start 2", "until someone installed a snapshot", "until ready 02", "ask via 2 GET k")
		s.do("stall log 1 0ms", "stall snapshots 1 0ms", "stall reads 1 0ms", "restart 1")
	})
}

// A snapshot points at a restatement in the log, so it may be installed only once that is durable. Here the transfer
// is far quicker than the log, and the replica is needed for a majority, so it cannot afford to forget anything.
//
// Its last restatement must be too old to be used again. With a log as large as the others', every delta would bring a
// new one before that. With a small log it depends on the size of records, so histories of many lengths are tried.
func TestAnInstallWaitsForASlowLog(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seen := 30; seen <= 120; seen += 10 {
		shape := plainShape(5)
		shape.logBytes = 64 << 10
		s := newStory(shape)
		s.play(t, func() {
			s.do("shrink 2 24576", "start 2", "until ready 2", "checkpoint 0", fmt.Sprint("repeat ", seen, " via 1 TH.ADD k 1"))
			s.do("partition 0134", "repeat 600 via 1 TH.ADD k 1")
			s.do("stall log 2 300ms", "partition 234", "until someone installed a snapshot", "restart 2", "ask via 2 GET k")
		})
		requireLastLine(t, s, fmt.Sprintf(`GET k via 2: "%d"`, seen+600))
	}
}
