package paxos

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

func TestBallotsThatChooseNothingDoNotLengthenTheTail(t *testing.T) {
	s := member(t)
	for range 10 {
		s.stepDown()
		b := s.standHigh()
		s.hear(1, &promise{ballot: b})
		s.hear(2, &promise{ballot: b})
		s.require(s.acceptor.accepted == b, "it did not accept its own ballot")
	}
	s.require(len(s.acceptor.tail) == 1, "each ballot added an extension")
}

func TestAnAdoptedHistoryOfAnyLengthIsAccepted(t *testing.T) {
	const length = maxAhead + 1
	s, b := member(t), ballotOf(2, 1)
	s.hear(1, &extend{b, length, chain(ballotOf(1, 2), length)})
	s.require(s.announced() == acceptance{b, length}, "it never accepted")
}

func TestAnAcceptorHoldsOneUnplacedJoinOfAReplica(t *testing.T) {
	s, b := member(t), ballotOf(1, 1)
	for count := 3; count < 10; count++ {
		s.hear(2, joinOf(LaneID{2, nth(count)}))
	}
	s.require(s.lanes.unsettled() == 1, "it took a Join for each start")
	s.hear(3, joinOf(LaneID{2, nth(2)}))
	s.require(s.lanes.unsettled() == 2, "it refused the earliest, which the others may be holding out for")
	s.hear(1, &extend{b, 1, []*extension{{index: 1, origin: b, parts: through(joinOf(LaneID{2, nth(9)}))}}})
	s.require(s.announced() == acceptance{b, 1}, "it refused a Join that was placed")
}

// Its own disk may have lost that Join, and a coordinator takes whatever it votes on.
func TestAJoinWaitsForAnEarlierOneAtAPeer(t *testing.T) {
	s := starting(t, Founding())
	s.self = selfAs(s.cfg, rejoin.VotingFromDisk, 3)
	s.hear(1, &status{voting: true, hears: 1, taken: []lanePosition{{LaneID{0, nth(2)}, 1}}})
	s.Tick(0)
	s.require(s.lanes.taken(s.ownLane()) == 0, "it proposed a second Join")
	s.hear(1, &status{voting: true, hears: 1})
	s.Tick(0)
	s.require(s.lanes.taken(s.ownLane()) == 1, "it waits for a Join that nobody has")
}

func TestARivalThatKeepsCampaigningDoesNotPutOffOurTurn(t *testing.T) {
	s := member(t)
	s.hear(1, &prepare{ballotOf(1, 1)})
	s.hear(2, &prepare{ballotOf(2, 2)})
	turn := s.election.notBefore
	for round := range uint64(10) {
		rival := 1 + int(round%2)
		s.Step(time.Duration(round)*time.Hour, rival, &Frame{incarnation: nth(1), messages: []message{&prepare{ballotOf(3+round, rival)}}})
	}
	s.require(turn > 0 && s.election.watch(turn, true), "it is still waiting for its rivals")
}
