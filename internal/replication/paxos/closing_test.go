package paxos

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// unrelatedAt conflicts with no debitAt.
func unrelatedAt(replica int, stamp int64) *Batch {
	var d BatchBuilder
	d.Add(commandOn(command.KindDebit, "other"))
	return d.finish(Batch{Lane: LaneID{replica, nth(1)}, Position: 2, Stamp: stamp}, newDecoder())
}

func TestAnOutdatedStampIsUncleanAtAnyDistance(t *testing.T) {
	s := member(t).at(later)
	s.SetDistance(time.Minute)
	s.hear(2, unrelatedAt(2, later))
	s.hear(1, debitAt(1, noon))
	s.require(s.lastVote().clean.empty(), "it could help to answer a command whose stamp has been closed")
}

func TestAClosedStampIsNotKeptEvenAfterARestart(t *testing.T) {
	s, b := member(t).at(later), ballotOf(1, 1)
	s.hear(1, &chosen{b, &extension{index: 1, origin: b, moment: moment{later, later, later}}})
	cover, err := ParseCover(s.Cover().Encode())
	s.require(err == nil && cover.base().closedBefore == later, "a snapshot forgets which stamps are closed")

	s, fresh, old := leading(t).at(later), unrelatedAt(3, later), debitAt(1, noon)
	s.hear(3, fresh)
	s.hearVoteOf(cleanOn(fresh, 0), 3, 4)
	s.hear(2, old, votesAt(noon, cleanOn(old, 0)))
	s.hearFrom(LaneID{1, nth(2)}, votesAt(noon, cleanOn(old, 0)))
	s.closeStamps(2, 3)
	s.require(s.timeGiven(old) == later, "it kept a stamp that a majority had passed without the batch")
}

func TestAStampInDoubtIsNeitherClosedNorOvertaken(t *testing.T) {
	s, old, fresh := leading(t).at(later), debitAt(1, noon), unrelatedAt(3, later)
	s.hearAlive(1)
	for _, id := range []int{1, 2} {
		s.hear(id, old, votesAt(noon, cleanOn(old, 0)))
	}
	s.hear(3, fresh)
	s.hearVoteOf(cleanOn(fresh, 0), 3, 4)
	s.require(s.timeGiven(fresh) == 0, "a later command went ahead of one that may keep its stamp")
	s.hear(1, wordOn(old, false))
	s.require(s.timeGiven(old) == later && s.timeGiven(fresh) == later, "it never placed them")
}

func TestABarrierDoesNotConfirmAFrozenCoordinatorsTime(t *testing.T) {
	s, batch := leading(t).at(noon), debitAt(1, noon)
	s.hear(1, batch)
	s.hearVoteOf(uncleanOn(batch), 2, 3)
	s.hearVoteOf(vote{lane: s.ownLane(), position: s.ProposeBarrier(Routine, noon)}, 2, 3)
	s.require(s.coordinator.lead.eraStart > 0 && s.timeGiven(batch) == 0, "it placed a batch at its own old time")
}
