package sim

import (
	"strings"
	"testing"
)

// Every start logs a little, and these all end before a barrier is chosen.
func TestEndlessRestartsDoNotFillTheLog(t *testing.T) {
	shape := plainShape(3)
	shape.logBytes = 32 << 10
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "ask via 1 INCRBY k 2", "wait 50ms", "crash 012")
		for range 300 {
			s.do("start 012", "until named 012", "crash 012")
		}
		s.do("start 012", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "3"`)
}

// These starts last long enough to spread a Join, which no checkpoint can free
// until a later one is chosen.
func TestStartsThatEndBeforeAnyoneVotesLeaveNoJoins(t *testing.T) {
	shape := plainShape(3)
	shape.logBytes = 32 << 10
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "wait 50ms", "crash 012")
		for range 200 {
			s.do("start 012", "wait 50ms", "crash 012")
		}
		s.do("start 012", "ask via 2 GET k")
	})
	requireLastLine(t, s, `GET k via 2: "1"`)
}

// Whoever sees a rebuilt replica answer may count on its disk again.
func TestARebuiltReplicaAnswersOnlyOnceItIsDurablyTrusted(t *testing.T) {
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("crash 4", "wipe 4", "start 4", "until named 4", "stall log 4 1s", "until ready 4")
		s.do("crash 01234", "start 234", "ask via 4 GET k")
	})
	requireLastLine(t, s, "GET k via 4: nil")
}

func requireLastLine(t *testing.T, s *story, want string) {
	t.Helper()
	if got := s.out.String(); !strings.HasSuffix(got, want+"\n") {
		t.Errorf("the story ends in something other than %s:\n%s", want, got)
	}
}

// A start during a checkpoint must log nothing that the next checkpoint has no
// room for, however often it fails before the snapshot is written.
func TestRestartsDuringACheckpointLeaveRoomForTheNext(t *testing.T) {
	shape := plainShape(1)
	shape.logBytes = 32 << 10
	s := newStory(shape)
	s.play(t, func() {
		s.do("ask via 0 INCRBY k 1", "stall snapshots 0 1h", "checkpoint 0", "wait 10ms")
		for range 600 {
			s.do("restart 0", "wait 2ms")
		}
		s.do("stall snapshots 0 0ms", "restart 0", "ask via 0 GET k")
	})
	requireLastLine(t, s, `GET k via 0: "1"`)
}
