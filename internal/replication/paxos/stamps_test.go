package paxos

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// A batch that is stamped at noon is late by a second later.
const noon, later = int64(12 * time.Hour), int64(12*time.Hour + time.Second)

// at puts the stage in format 8, and sets its clocks.
func (s *stage) at(now int64) *stage {
	s.base.format = format.Eight
	s.SetTime(Time{Own: now, Cluster: now})
	return s
}

// debitAt is debitBy with a stamp.
func debitAt(replica int, stamp int64) *Batch {
	var d BatchBuilder
	d.Add(commandOn(command.KindDebit, "k"))
	return d.finish(Batch{Lane: LaneID{replica, nth(1)}, Position: 2, Stamp: stamp}, newDecoder())
}

// votesAt is voteLogOf, sent at a time.
func votesAt(time int64, cast ...vote) *votes {
	m := voteLogOf(cast...)
	m.time = time
	return m
}

func wordOn(b *Batch, answered bool) *word {
	w := &word{lane: b.Lane, through: b.Position}
	if answered {
		w.picks = []pick{{b.Position, firstBits(1)}}
	}
	return w
}

// timeGiven returns the time that the coordinator's history gives to a batch of one command, or zero if it has not placed it.
func (s *stage) timeGiven(b *Batch) int64 {
	for index := s.base.length + 1; s.learner.proposal.extensions[index] != nil; index++ {
		e := s.learner.proposal.extensions[index]
		for _, p := range e.parts {
			switch {
			case p.lane != b.Lane:
			case slices.ContainsFunc(p.picks, func(f pick) bool { return f.position == b.Position }):
				return b.Stamp
			case p.through >= b.Position:
				return e.moment.timeOf(b)
			}
		}
	}
	return 0
}

func (s *stage) lastVote() vote { return s.acceptor.votes.cast[len(s.acceptor.votes.cast)-1].vote }

// hearAlive has some peers say that they vote, and hear this replica.
func (s *stage) hearAlive(ids ...int) {
	for _, id := range ids {
		s.hear(id, &status{voting: true, hears: 1})
	}
}

// closeStamps has the coordinator propose the barrier that it wants, if any, and some peers vote on that.
func (s *stage) closeStamps(voters ...int) {
	if s.WantsBarrier() {
		position := s.ProposeBarrier(Routine, later)
		s.hearVoteOf(vote{lane: s.ownLane(), position: position}, voters...)
	}
}

// hearVoteOf adds a vote to some peers' logs.
func (s *stage) hearVoteOf(v vote, voters ...int) {
	for _, id := range voters {
		m := votesAt(later, v)
		m.first = max(1, s.fastLearner.voters[id].next)
		s.hear(id, m)
	}
}

func TestALateBatchIsUncleanUnlessDistanceExplainsIt(t *testing.T) {
	for _, distance := range []time.Duration{0, time.Second} {
		s := member(t).at(later)
		s.SetDistance(distance)
		s.hear(1, debitAt(1, noon))
		s.require(s.lastVote().clean.empty() == (distance == 0), "the vote does not go by the batch's age")
	}
}

func TestAFrozenVoterGoesByTheExtensionsThatItHasApplied(t *testing.T) {
	s, b := member(t).at(noon), ballotOf(1, 1)
	s.hear(1, &chosen{b, &extension{index: 1, origin: b, moment: moment{time: later, lateBefore: later}}})
	s.hear(1, debitAt(1, noon))
	s.require(s.lastVote().clean.empty(), "it would let a command run before those that it follows")

	join := joinOf(LaneID{4, nth(2)})
	s.hear(1, join, &chosen{b, &extension{index: 2, origin: b, previous: b, parts: through(join)}})
	s.require(s.LatestTime() == noon, "it keeps a time from before a reboot, which the cluster may never reach again")
}

// frozenPair returns a coordinator that was frozen together with the proposer of a batch. The only other voter finds that late.
func frozenPair(t *testing.T) (*stage, *Batch) {
	s, batch := leading(t).at(noon), debitAt(1, noon)
	s.hearAlive(1, 2)
	s.hear(1, batch, votesAt(noon, cleanOn(batch, 0)))
	s.hear(2, votesAt(later, uncleanOn(batch)))
	return s, batch
}

func TestALateCommandThatIsMaybeChosenGoesByItsProposersWord(t *testing.T) {
	for answered, want := range map[bool]int64{true: noon, false: later} {
		s, batch := frozenPair(t)
		s.require(s.timeGiven(batch) == 0, "two frozen machines bore out each other's time")
		s.at(later).hearAlive(1)
		s.require(s.timeGiven(batch) == 0, "one unclean vote ruled out a fast quorum")
		s.require(len(told[*askWord](s, 1)) == 1, "it did not ask the proposer")
		s.hear(1, wordOn(batch, answered))
		s.closeStamps(1, 2)
		s.require(s.timeGiven(batch) == want, "it did not go by the proposer's word")
	}
}

func TestALostRequestForAWordIsRepeated(t *testing.T) {
	s, _ := frozenPair(t)
	s.at(later).hearAlive(1)
	told[*askWord](s, 1)
	for now := time.Duration(0); now < stageTimeouts.Heartbeat; now += stageTimeouts.Turn() {
		s.peers.Tick(now, true)
	}
	s.Flush()
	s.require(len(told[*askWord](s, 1)) == 1, "it asked only once")
}

func TestTwoUncleanVotesFreeALateCommandUnlessOneIsUnverified(t *testing.T) {
	for _, unverified := range []bool{false, true} {
		s, batch := frozenPair(t)
		f := &Frame{incarnation: nth(1), messages: []message{votesAt(later, uncleanOn(batch))}}
		if unverified {
			f.needs = 0b11111
		}
		s.at(later).Step(0, 3, f)
		s.Flush()
		s.closeStamps(1, 2)
		s.require(unverified || s.timeGiven(batch) == later, "it waits for a command that cannot have been answered")
		s.require(!unverified || s.timeGiven(batch) == 0, "it relied on a disk that may have forgotten a clean vote")
	}
}

// The votes were held up, so later commands may have overtaken this one.
func TestOldVotesDoNotLetALateCommandKeepItsStamp(t *testing.T) {
	s, batch := leading(t).at(later), debitAt(1, noon)
	s.hearAlive(1)
	for _, id := range []int{1, 2, 3} {
		s.hear(id, batch, votesAt(noon, cleanOn(batch, 0)))
	}
	s.require(s.timeGiven(batch) == 0, "it kept the stamp without asking")
}

func TestALateCommandKeepsItsStampIfNobodyCanTellWhetherItWasAnswered(t *testing.T) {
	s, batch := leading(t).at(later), debitAt(1, noon)
	s.hearAlive(2, 3, 4)
	s.hear(2, batch, votesAt(noon, cleanOn(batch, 0)))
	s.hear(3, votesAt(noon, cleanOn(batch, 0)))
	s.require(s.timeGiven(batch) == 0, "it did not wait for a voter that could tell")
	s.hear(4, votesAt(noon, cleanOn(batch, 0)))
	s.require(s.timeGiven(batch) == noon, "it waits for a proposer that is gone, or moved what that may have answered")
}

func TestAnUndecidedCommandIsNotOvertaken(t *testing.T) {
	s, first, rival := leading(t).at(noon), debitAt(1, noon), debitAt(2, noon)
	s.hear(1, first, votesAt(noon, cleanOn(first, 0)))
	s.hear(1, rival, votesAt(noon, cleanOn(first, 0), uncleanOn(rival)))
	s.hear(2, votesAt(noon, cleanOn(rival, 0)))
	s.require(!s.placed(rival), "it placed a command before one that replicas 3 and 4 may have chosen")
	s.hear(3, votesAt(noon, cleanOn(first, 0)))
	s.require(s.placed(rival) && s.timeGiven(first) == noon, "it never placed them")
}

// Replica 3 votes too late to bear the first stamp out, which leaves that command undecided.
func TestARenumberedVoteKeepsItsPlace(t *testing.T) {
	s, first, rival := leading(t).at(noon), debitAt(1, noon), debitAt(2, noon)
	s.hear(3, first, rival, votesAt(later, cleanOn(first, 0), uncleanOn(rival)))
	s.hear(3, &votes{member: true, start: 9, first: 9, time: later, votes: []vote{cleanOn(first, 0)}})
	s.hear(2, votesAt(noon, cleanOn(rival, 0)))
	s.hear(4, votesAt(noon, uncleanOn(rival)))
	s.require(!s.placed(rival), "a vote lost its place in the log")
}

func TestAnUndecidedCommandDoesNotCutItsProposersLog(t *testing.T) {
	s, first, rival := leading(t).at(noon), debitAt(1, noon), debitAt(2, noon)
	s.hear(1, first, rival, votesAt(noon, cleanOn(first, 0), uncleanOn(rival)))
	s.hear(2, votesAt(noon, cleanOn(rival, 0)))
	s.hear(3, votesAt(noon, uncleanOn(rival)))
	s.require(s.placed(rival) && !s.placed(first), "it waits, though two voters met the rival first")
}

// Among three replicas one vote places a command, so the proposer's log is cut like any other.
func TestAmongThreeAnUndecidedCommandCutsItsProposersLog(t *testing.T) {
	s, first, rival := member(t), debitAt(1, noon), debitAt(2, noon)
	s.cfg.Replicas = 3
	s.hear(1, &promise{ballot: s.standHigh()})
	s.at(noon).SetTime(Time{Own: noon})
	s.hearAlive(1, 2)
	s.hear(1, first, rival, votesAt(noon, cleanOn(first, 0), uncleanOn(rival)))
	s.at(later).hearAlive(1)
	s.require(!s.placed(first) && !s.placed(rival), "it did not wait to hear whether the first was answered")
	s.hear(1, wordOn(first, true))
	s.closeStamps(1, 2)
	s.require(s.placed(rival) && s.timeGiven(first) == noon, "it never placed them")
}

func TestAFrozenCoordinatorGivesNoTimeThatAMajorityHasPassed(t *testing.T) {
	s, batch := leading(t).at(noon), debitAt(1, noon)
	for _, id := range []int{2, 3} {
		s.hear(id, batch, votesAt(later, uncleanOn(batch)))
	}
	s.require(s.timeGiven(batch) == 0, "it placed a batch at its own old time")
	s.SetTime(Time{Own: later})
	s.hear(2)
	s.require(s.timeGiven(batch) == 0, "it placed a batch without knowing the cluster's time")
	s.at(later).hear(2)
	s.require(s.timeGiven(batch) == 0, "it may have been sent after a stamp that is still open")
	s.closeStamps(2, 3)
	s.require(s.timeGiven(batch) == later, "it never placed the batch")
}

func TestAVoterWhoseClockIsPutRightConfirmsWhatItHasVotedOn(t *testing.T) {
	s, batch := leading(t).at(noon), debitAt(1, noon)
	s.hear(1, batch, votesAt(noon, uncleanOn(batch)))
	s.hear(2, votesAt(later, uncleanOn(batch)))
	s.hear(2, votesAt(noon))
	s.require(s.timeGiven(batch) == 0, "it took a time from before the vote")
	s.hear(2, votesAt(noon, uncleanOn(batch)))
	s.require(s.timeGiven(batch) == noon, "it waits for a time that the voter has given up")
}

func TestAnExtensionsTimeIsNotBeforeAStampThatItsCoordinatorHasSeen(t *testing.T) {
	s, old, fresh := leading(t).at(noon), debitAt(1, noon), debitAt(2, later)
	s.hear(2, fresh)
	for _, id := range []int{1, 3} {
		s.hear(id, old, votesAt(noon, uncleanOn(old)))
	}
	s.hearVoteOf(uncleanOn(fresh), 1, 3)
	s.require(s.timeGiven(old) == later, "a command could run before one that it follows")
}

func TestAProposerKeepsItsWord(t *testing.T) {
	for _, askedAfter := range []int{2, 3} {
		s := member(t).at(noon)
		batch := s.proposeDebit(noon)
		for id := 1; id <= 4; id++ {
			if s.hear(id, votesAt(noon, cleanOn(batch, 0))); id == askedAfter {
				s.hear(1, &askWord{batch.Lane, batch.Position})
			}
		}
		words := told[*word](s, 1)
		s.require(len(words) == 1 && len(words[0].picks) == s.applied, "it learned something other than it said")
		s.require(s.applied == askedAfter-2, "it did not learn until it was asked")
	}
}

func TestOnlyItsProposerLearnsACommandByTheFastPath(t *testing.T) {
	s, batch := member(t).at(noon), debitAt(1, noon)
	for id := 1; id <= 4; id++ {
		s.hear(id, batch, votesAt(noon, cleanOn(batch, 0)))
	}
	s.require(s.applied == 0, "it applied a command that its proposer may yet give up")
	s.hear(2, &askWord{batch.Lane, batch.Position})
	s.require(len(told[*word](s, 2)) == 0, "it spoke for another's lane")
}

func TestNoExtensionFollowsAnActivationUntilThatIsChosen(t *testing.T) {
	s, batch := leading(t), debitAt(2, noon)
	s.base.format = format.First
	s.SetTime(Time{Own: later, Cluster: later})
	activation := new(BatchBuilder).finish(Batch{Lane: LaneID{1, nth(1)}, Position: 2, Kind: Routine, format: format.Eight, inEra: true}, newDecoder())
	for _, id := range []int{1, 2} {
		s.hear(id, activation, voteLogOf(uncleanOn(activation)))
	}
	for _, id := range []int{1, 2} {
		s.hear(id, batch, voteLogOf(uncleanOn(activation), uncleanOn(batch)))
	}
	s.require(s.placed(activation) && !s.placed(batch), "it placed a batch in format 8 by the rules of format 7")
	for _, id := range []int{1, 2} {
		s.hear(id, &acceptance{s.coordinator.lead.ballot, s.coordinator.lead.length}, votesAt(later, uncleanOn(activation), uncleanOn(batch)))
	}
	s.announce() // its own time comes with its next heartbeat
	s.Flush()
	s.closeStamps(1, 2)
	s.require(s.timeGiven(batch) == later, "a batch that was in flight across the activation kept its old stamp")
}
