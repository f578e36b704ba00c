package paxos

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/replication/liveness"
)

const ms = time.Millisecond

// following returns a member that has heard coordinator 1 every millisecond.
func following(t *testing.T, commandWaits bool) *stage {
	s := member(t)
	s.cfg.Timeouts = timeouts.Protocol{Heartbeat: 10 * ms, CoordinatorSilent: 8 * ms, Dead: 100 * ms}
	s.peers.Detector = liveness.NewDetector(s.cfg.Replicas, s.cfg.Timeouts)
	if commandWaits {
		s.hear(2, debitBy(2))
	}
	s.hearEvery(ms, 20*ms)
	return s
}

func (s *stage) hearEvery(gap, span time.Duration) {
	for range span / gap {
		s.quiet(gap)
		s.Step(s.now, 1, &Frame{messages: []message{&status{voting: true, hears: 1, leads: acceptance{ballotOf(1, 1), 1}}}})
		s.Tick(s.now)
	}
}

func (s *stage) quiet(span time.Duration) {
	for range span / ms {
		s.Tick(s.now + ms)
	}
}

func TestASilentCoordinatorIsGivenUpSoonIfCommandsWait(t *testing.T) {
	s := following(t, true)
	s.quiet(7 * ms)
	s.require(s.election.following == 1, "it gave up too soon")
	s.quiet(ms)
	s.require(s.election.following == nobody, "it still follows")

	s = following(t, false)
	s.quiet(90 * ms)
	s.require(s.election.following == 1, "it gave up a coordinator that had nothing to say")
}

func TestAReplicasOwnStallIsNotTheCoordinatorsSilence(t *testing.T) {
	s := following(t, true)
	s.Tick(s.now + 50*ms)
	s.require(s.election.following == 1, "it blames the coordinator")
}

func TestTimeoutFollowsTheNoise(t *testing.T) {
	s := following(t, true)
	s.hearEvery(30*ms, 30*ms)
	s.quiet(40 * ms)
	s.require(s.election.following == 1, "a false alarm taught it nothing")

	for range 1000 {
		s.hearEvery(ms, 10*ms)
		s.Flush()
	}
	s.hearEvery(time.Second, time.Second)
	s.quiet(8 * ms)
	s.require(s.election.following == nobody, "old noise, or a real outage, keeps it waiting")
}
