//go:build !race

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestFailedStartsAtRandom(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryFailedStarts, 12)
}

func TestSlowCoordinatorsAtRandom(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).trySlowCoordinator, 12)
}

// It once killed a lone replica 200 times before its Join. The next test keeps that, however the seeds are dealt.
func TestSeed7261(t *testing.T) {
	t.Parallel()
	for _, err := range Run(7261, nil).Failures {
		t.Error(err)
	}
}

// The looper is needed for the majority, so nothing is chosen until the loop ends. It dies
// with its Join just proposed, or a little later, when a ballot has begun.
func TestNoNumberOfFailedStartsFillsALog(t *testing.T) {
	longtest.Mark(t)
	for _, c := range []struct {
		replicas, starts int
		down, end        string
		after            time.Duration
	}{
		{1, 600, "", "kill", ms / 4},
		{3, 200, "2", "crash", ms},
		{5, 200, "34", "kill", 0},
		{5, 200, "34", "crash", 0},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			shape := plainShape(c.replicas)
			if shape.logBytes = 32 << 10; c.replicas == 1 {
				shape.diskTime = ms
			}
			s := newStory(shape)
			s.play(t, func() {
				s.do("ask via 0 INCRBY k 3", "wait 50ms", "kill 0"+c.down)
				for range c.starts {
					s.do("start 0", "until named 0", "wait "+c.after.String(), c.end+" 0")
				}
				s.do("start 0", "ask via 0 GET k", "restart *", "ask via 0 GET k")
			})
			requireLastLine(t, s, `GET k via 0: "3"`)
		})
	}
}

// Replica 0 is heard on time, and counts on replica 1, which is fetching a state and accepts nothing.
func TestACoordinatorThatGetsNothingChosenIsReplaced(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("cut 1 <> *", "repeat 20 via 0 TH.ADD k# 1", "checkpoint 0", "wait 1s")
		for _, id := range []string{"2", "3", "4", "0"} { // so that no log reaches back to replica 1's base
			s.do("truncate "+id, "until ready "+id, "wait 300ms")
		}
		s.do("kill coordinator", "until coordinator 0", "start *", "until ready 0234")
		s.do("stall snapshots 1 5s", "mend 1 <> *", "wait 1s", "cut 0 <> 34")
		if !s.machines[1].process.node.Fetching() {
			s.failf("replica 1 is not fetching:%s", s.describe())
		}
		s.do("ask via 3 INCRBY k 1")
	})
	requireLastLine(t, s, "INCRBY k 1 via 3: 1")
}

// Its heartbeats still say that it votes, and `status --wait` must not go by that alone.
func TestAPeerThatFetchesAStateIsNotReportedAsAVoter(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.do("cut 1 <> *", "repeat 20 via 0 TH.ADD k# 1", "checkpoint 0", "wait 1s")
		for _, id := range []string{"2", "3", "4", "0"} { // so that no log reaches back to replica 1's base
			s.do("truncate "+id, "until ready "+id, "wait 300ms")
		}
		s.do("stall snapshots 1 5s", "mend 1 <> *", "wait 1s")
		if !s.machines[1].process.node.Fetching() {
			s.failf("replica 1 is not fetching:%s", s.describe())
		}
		for _, peer := range s.machines[0].process.node.Status().Peers {
			if !peer.Reachable || peer.Voter != (peer.ID != 1) {
				s.failf("replica 0 reports %+v", peer)
			}
		}
	})
}

// No batch is ever overdue, and the coordinator is never silent. But each collision waits for its links.
func TestACoordinatorThatIsSlowForEverythingIsReplaced(t *testing.T) {
	longtest.Mark(t)
	for _, replicas := range []int{3, 5, 7} {
		for _, longest := range []time.Duration{15 * ms, 40 * ms, 70 * ms} {
			t.Run(fmt.Sprint(replicas, " ", longest), func(t *testing.T) {
				t.Parallel()
				s := newStory(plainShape(replicas))
				s.play(t, func() {
					slow := s.coordinator()
					for lag := ms; lag <= longest; lag += ms {
						s.do(fmt.Sprintf("lag %d <> * %v", slow.id, lag), "wait 10ms")
					}
					others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == slow })
					s.collideFor(3*time.Second, others)
					before := s.elections()
					if wait := s.collideFor(10*time.Second, others); wait >= longest || s.elections() > before {
						s.failf("writes still take up to %v, after %d more elections:%s", wait, s.elections()-before, s.describe())
					}
				})
			})
		}
	}
}

// Its votes are as slow as its settling, so no coordinator is to blame.
func TestAnEvenlySlowClusterHoldsNoElection(t *testing.T) {
	for _, slowness := range []string{"links", "disks"} {
		t.Run(slowness, func(t *testing.T) {
			t.Parallel()
			s := newStory(plainShape(5))
			s.play(t, func() {
				before := s.elections()
				for lag := ms; lag <= 30*ms; lag += ms {
					if slowness == "disks" {
						s.diskTime = lag
					} else {
						s.do("lag * <> * " + lag.String())
					}
					s.collideFor(50*ms, s.machines)
				}
				if s.collideFor(10*time.Second, s.machines); s.elections() > before {
					s.failf("there were %d elections", s.elections()-before)
				}
			})
		})
	}
}

// collideFor has two machines write one key at once, again and again, and returns the longest wait.
func (s *story) collideFor(span time.Duration, machines []*machine) (longest time.Duration) {
	var sent []*request
	for end := s.now + span; s.now < end && s.err == nil; s.runFor(50 * ms) {
		for _, m := range machines[:2] {
			sent = append(sent, s.sendVia(m, []string{"INCRBY", "k", "1"}))
		}
	}
	s.runFor(500 * ms)
	for _, r := range sent {
		if !r.ran() {
			s.failf("%v got %s", r.args, outcome(r))
		}
		longest = max(longest, r.answeredAt-r.sentAt)
	}
	return longest
}

// Settling takes longer here than a coordinator is first given. No other would do better.
func TestASlowClusterKeepsItsCoordinator(t *testing.T) {
	keepsItsCoordinator(t, func(s *story, lag time.Duration) { s.do("lag * <> * " + lag.String()) })
}

// The distance does not explain that, so only the doubling of the wait ends the elections.
func TestAClusterWithSlowDisksKeepsItsCoordinator(t *testing.T) {
	keepsItsCoordinator(t, func(s *story, lag time.Duration) { s.diskTime = lag })
}

func keepsItsCoordinator(t *testing.T, slowDown func(s *story, lag time.Duration)) {
	t.Parallel()
	shape := plainShape(5)
	shape.barrierEvery = 200 * ms
	s := newStory(shape)
	s.play(t, func() {
		for lag := ms; lag <= 400*ms; lag += ms {
			slowDown(s, lag)
			s.do("wait 10ms")
		}
		s.do("wait 30s")
		before := s.elections()
		s.do("wait 10s")
		if lost := s.reached["lost patience with a coordinator"]; lost == 0 || s.elections() > before {
			s.failf("patience was lost %d times, and %d elections followed the first %d", lost, s.elections()-before, before)
		}
	})
}

func (s *story) elections() (won uint64) {
	for _, m := range s.machines {
		if m.process != nil {
			won += m.process.node.Status().Elections
		}
	}
	return won
}

// Replica 0 knows that extensions are chosen, has none of them, and campaigns more often than replica 1.
// It takes format 7, in which a coordinator of three places a batch on its own vote.
func TestACandidateThatIsBehindDoesNotBlockElections(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.logBytes, shape.electionTimeout, shape.foundedIn = 128<<10, 120*ms, format.First
	s := newStory(shape)
	s.play(t, func() {
		s.do("crash 0", "until coordinator 1")
		s.electionTimeout = 50 * ms
		s.do("start 0", "until ready 0", "ask via 0 INCRBY k 1", "wait 500ms", "cut 1 > 0", "cut 2 > 1", "cut 0 > 2")
		for range 4 {
			s.do("send x via 1 INCRBY k 1", "wait 3ms")
		}
		s.do("crash 2", "wait 1s", "mend * <> *", "until coordinator 0", "ask via 0 GET k")
	})
	requireLastLine(t, s, `GET k via 0: "5"`)
}

func TestReplicasThatAreOverASecondApart(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.electionTimeout, shape.leastSilence, shape.deadline = 2*time.Second, 2*time.Second, 10*time.Second
	s := newStory(shape)
	s.heal(s.machines)
	s.requireAnswers(s.machines)
	for _, lag := range []string{"400ms", "600ms", "1600ms"} {
		s.do("lag * <> * "+lag, "wait 5s")
		r := s.sendVia(s.machines[0], []string{"INCRBY", "k", "1"})
		if s.runFor(15 * time.Second); s.err != nil || !r.ran() {
			t.Fatalf("at %s each way a write got %v: %v", lag, r.reply, s.err)
		}
	}
}
