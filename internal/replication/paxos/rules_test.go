package paxos

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// These rules matter only after several accidents in a row. Each test puts one
// replica straight into the last of them.

func TestAPromiseWaitsForItsSync(t *testing.T) {
	s := member(t)
	s.Step(0, 1, &Frame{incarnation: nth(1), messages: []message{&prepare{ballotOf(1, 1)}}})
	s.Flush()
	s.require(told[*promise](s, 1) == nil, "it promised what a power cut could take back")
	s.hear(1)
	s.require(told[*promise](s, 1) != nil, "it never promised")
}

func TestANewBallotsHistoryIsAcceptedWhole(t *testing.T) {
	s, old, next := member(t), ballotOf(1, 1), ballotOf(2, 2)
	run := chain(old, 2)
	s.hear(1, &extend{old, 1, run})
	run = append(run, &extension{index: 3, origin: next, previous: old})

	s.hear(2, &extend{next, 3, run[:1]})
	s.require(s.announced() == acceptance{old, 2} && len(s.acceptor.tail) == 2, "it gave up an extension that may be chosen")
	s.hear(2, &extend{next, 3, run[1:]})
	s.require(s.announced() == acceptance{next, 3}, "it never accepted")
}

func TestAnExtensionIsAcceptedOnlyWithItsBatches(t *testing.T) {
	s, b, batch := member(t), ballotOf(1, 1), debitBy(2)
	s.hear(1, &extend{b, 1, []*extension{{index: 1, origin: b, parts: through(batch)}}})
	s.require(s.announced().length == 0, "it accepted a command that it does not have")
	s.hear(2, batch)
	s.require(s.announced() == acceptance{b, 1}, "it never accepted")
}

// standHigh has replica 0 start a ballot above those that the tests use.
func (s *stage) standHigh() ballot {
	s.promise(ballotOf(8, 4))
	s.stand()
	return s.election.campaign.ballot
}

func TestPhaseOneAdoptsTheHighestBallotAndNotTheLongestTail(t *testing.T) {
	s, low, high := member(t), ballotOf(1, 1), ballotOf(2, 2)
	b := s.standHigh()
	s.hear(1, &promise{ballot: b, accepted: low, tail: chain(low, 3)})
	s.hear(2, &promise{ballot: b, accepted: high, tail: chain(high, 1)})
	s.require(s.acceptor.accepted == b && len(s.acceptor.tail) == 1 && s.acceptor.tail[0].origin == high, "it did not continue the highest ballot's history")
}

func TestAPromiseFromBeyondTheBaseIsNotCounted(t *testing.T) {
	s := member(t)
	b := s.standHigh()
	s.hear(1, &promise{ballot: b})
	s.hear(2, &promise{ballot: b, base: 1})
	s.require(s.coordinator.lead == nil, "it leads without an extension that replica 2 knows to be chosen")
	s.hear(3, &promise{ballot: b})
	s.require(s.coordinator.lead != nil, "it never led")
}

func TestASupersededPromiseIsNotCounted(t *testing.T) {
	s := member(t)
	b := s.standHigh()
	s.hear(1, &promise{ballot: b})
	s.hear(2, &promise{ballot: b, joined: rejoin.Incarnations{1: nth(2)}})
	s.require(s.coordinator.lead == nil, "it leads on a promise that replica 1's next incarnation knows nothing of")
	s.hear(3, &promise{ballot: b})
	s.require(s.coordinator.lead != nil, "it never led")
}

// Failure 3 of journal entry 02. Ballot 5 adopts and chooses the Join that
// ballot 3 had placed. What else ballot 3 had proposed then arrives.
func TestARejoinedReplicaRefusesBallotsBelowItsJoin(t *testing.T) {
	s, old, chooser := starting(t), ballotOf(3, 1), ballotOf(5, 2)
	s.self = selfAs(s.cfg, rejoin.Untrusted, 2)
	join := joinOf(s.ownLane())
	s.hear(2, join, &chosen{chooser, &extension{index: 1, origin: old, parts: through(join)}})
	s.require(s.self.Member(), "it never joined")
	s.hear(1, &extend{old, 1, []*extension{{index: 2, origin: old, previous: old}}})
	s.require(s.announced().length == 0, "it accepted what its last incarnation may have promised to refuse")
}

func TestNoVoteIsCleanBeforeTheJoin(t *testing.T) {
	s := votingFromDisk(t, Founding())
	s.hear(1, debitBy(1))
	s.require(len(s.acceptor.votes.cast) == 1, "it never voted")
	s.require(s.acceptor.votes.cast[0].clean.empty(), "it voted clean, and may have forgotten a vote on a conflicting command")
}

func TestVotesOfDifferentErasAreNotAddedUp(t *testing.T) {
	s, b, join := member(t), ballotOf(1, 1), joinOf(LaneID{4, nth(2)})
	s.hear(1, join, &chosen{b, &extension{index: 1, origin: b, parts: through(join)}})
	batch := s.proposeDebit(0)
	s.hear(4, voteLogOf(cleanOn(batch, 0)))
	s.hear(1, voteLogOf(cleanOn(batch, 1)))
	s.hear(2, voteLogOf(cleanOn(batch, 1)))
	s.require(s.applied == 0, "it counted a vote from which a Join has released its voter")
	s.hear(3, voteLogOf(cleanOn(batch, 1)))
	s.require(s.applied == 1, "it never learned")
}

// leading returns a coordinator.
func leading(t *testing.T) *stage {
	s := member(t)
	b := s.standHigh()
	s.hear(1, &promise{ballot: b})
	s.hear(2, &promise{ballot: b})
	return s
}

func (s *stage) placed(b *Batch) bool { return s.lanes.find(b.Lane).placed >= b.Position }

func TestAPlacedJoinVoidsTheOldVoteLog(t *testing.T) {
	s, batch, join := leading(t), debitBy(1), joinOf(LaneID{4, nth(2)})
	s.hear(2, join, voteLogOf(uncleanOn(join)))
	s.hear(3, voteLogOf(uncleanOn(join)))
	s.require(s.placed(join), "it never placed the Join")
	s.hear(1, batch, voteLogOf(uncleanOn(batch)))
	s.hear(4, voteLogOf(uncleanOn(batch)))
	s.require(!s.placed(batch), "it relied on a pending set that replica 4 is about to clear")
	s.hear(2, voteLogOf(uncleanOn(join), uncleanOn(batch)))
	s.require(s.placed(batch), "it never placed the command")
}

func TestANewVoteLogVoidsTheOldOne(t *testing.T) {
	s, batch := leading(t), debitBy(1)
	s.hear(4, batch, voteLogOf(uncleanOn(batch)))
	s.hearFrom(LaneID{4, nth(2)}, voteLogOf())
	s.hear(1, voteLogOf(uncleanOn(batch)))
	s.require(!s.placed(batch), "it took a vote of replica 4's last incarnation for one of this")
	s.hear(2, voteLogOf(uncleanOn(batch)))
	s.require(s.placed(batch), "it never placed the command")
}

func abstainingOn(b *Batch, base uint64) vote {
	return vote{lane: b.Lane, position: b.Position, base: base, abstains: true}
}

func barrierBy(replica int) *Batch {
	return new(BatchBuilder).finish(Batch{Lane: LaneID{replica, nth(1)}, Position: 2, Kind: Routine}, newDecoder())
}

// ledByAbstainers returns a coordinator to which replicas 1 and 2 have said that they abstain.
func ledByAbstainers(t *testing.T) *stage {
	s, first := leading(t), debitBy(1)
	s.hear(1, first, voteLogOf(abstainingOn(first, 0)))
	s.hear(2, voteLogOf(abstainingOn(first, 0)))
	return s
}

func TestAnAbstentionCountsAsAVoteOnWhatIsStillToCome(t *testing.T) {
	s, batch := ledByAbstainers(t), debitBy(3)
	s.hear(3, batch)
	s.require(s.placed(batch), "it waited for votes that could not be clean")
}

func TestAPlacedBarrierEndsAnAbstention(t *testing.T) {
	s, barrier, batch := ledByAbstainers(t), barrierBy(3), debitBy(4)
	s.hear(3, barrier)
	s.require(s.placed(barrier), "it never placed the barrier")
	s.hear(4, batch)
	s.require(!s.placed(batch), "it relied on replicas that may vote clean again once they have applied the barrier")
}

func TestAnAdoptedBarrierEndsAnAbstention(t *testing.T) {
	s, old, barrier, batch := member(t), ballotOf(1, 1), barrierBy(3), debitBy(4)
	s.hear(1, barrier, voteLogOf(abstainingOn(barrier, 0)))
	s.hear(2, voteLogOf(abstainingOn(barrier, 0)))
	b := s.standHigh()
	s.hear(1, &promise{ballot: b, accepted: old, tail: []*extension{{index: 1, origin: old, parts: through(barrier)}}})
	s.hear(2, &promise{ballot: b})
	s.require(s.placed(barrier), "it never adopted the barrier")
	s.hear(4, batch)
	s.require(!s.placed(batch), "it relied on replicas that may vote clean again once they have applied the barrier")
}

func TestAnAbstentionEndsWithItsVoteLog(t *testing.T) {
	s, batch := ledByAbstainers(t), debitBy(3)
	s.hearFrom(LaneID{2, nth(2)}, &votes{start: 1, first: 1})
	s.hear(3, batch)
	s.require(!s.placed(batch), "it kept replica 2's abstention, and forgot the votes before it")
}

func TestAnAbstentionIsReadAfterTheVotesBeforeIt(t *testing.T) {
	s, missing, later := leading(t), debitBy(4), debitBy(1)
	s.hear(1, later, voteLogOf(cleanOn(missing, 0), abstainingOn(later, 0)))
	s.hear(2, voteLogOf(cleanOn(missing, 0), abstainingOn(later, 0)))
	s.require(!s.placed(later), "it placed a command before one that may be chosen")
	s.hear(4, missing)
	s.require(s.placed(later), "it never placed the command")
}

func TestAnAbstainerVotesNothingCleanUntilTheNextBarrier(t *testing.T) {
	s, b, first, barrier := member(t), ballotOf(1, 1), debitBy(1), barrierBy(2)
	lastVote := func() vote { return s.acceptor.votes.cast[len(s.acceptor.votes.cast)-1].vote }
	s.acceptor.abstain()
	s.hear(1, &chosen{b, &extension{index: 1, origin: b}})
	s.hear(1, first)
	s.require(lastVote() == abstainingOn(first, 1), "it went back on its word")
	s.hear(2, barrier, &chosen{b, &extension{index: 2, origin: b, previous: b, parts: append(through(first), through(barrier)...)}})
	s.hear(3, debitBy(3))
	s.require(lastVote() == cleanOn(debitBy(3), 2), "it never voted clean again")
}

// Operators are told of a vote from disk, and an empty disk must never cast one.
func TestAJoinThatIsNotYetDurableIsNoVoteFromDisk(t *testing.T) {
	s := starting(t)
	s.self = selfAs(s.cfg, rejoin.Untrusted, 2)
	s.becomeMember()
	s.require(!s.State().Member && !s.State().FromDisk, "it serves too soon, or says that it votes from an empty disk")
	s.require(votingFromDisk(t, Founding()).State().FromDisk, "it does not say that it votes from its disk")
}

func TestNothingIsAcceptedBelowThePromise(t *testing.T) {
	s, low, high := member(t), ballotOf(1, 1), ballotOf(2, 3)
	s.hear(3, &prepare{high})
	s.require(len(told[*promise](s, 3)) == 1, "it never promised")
	s.hear(1, &extend{low, 1, chain(low, 1)})
	s.require(len(s.acceptor.tail) == 0 && s.log.durable.accepted == acceptance{}, "it broke its promise")
}

func TestARestatedAcceptanceIsAnnouncedAgain(t *testing.T) {
	s, b := member(t), ballotOf(1, 1)
	s.hear(1, &extend{b, 1, chain(b, 2)})
	s.groups = nil
	s.Restate()
	s.sync()

	s = votingFromDisk(t, s.groups...)
	s.hear(1)
	s.require(s.announced() == acceptance{b, 2}, "it does not announce what it had accepted")
}

// After an install the log starts at a restatement, in the middle of an era.
func TestARestatementIsAllThatAnAcceptorNeeds(t *testing.T) {
	s, b, batch := member(t), ballotOf(1, 1), debitBy(2)
	s.hear(1, batch, &extend{b, 1, chain(b, 2)})
	s.hear(3, &prepare{ballotOf(2, 3)})
	s.groups = nil
	s.Restate()
	s.sync()

	s = votingFromDisk(t, s.groups...)
	s.require(s.acceptor.promised == ballotOf(2, 3), "it forgot its promise")
	s.require(len(s.acceptor.votes.cast) == 1 && s.acceptor.votes.cast[0].vote == cleanOn(batch, 0), "it forgot a clean vote")
	s.require(s.log.durable.accepted == acceptance{b, 2}, "it could not announce what it had accepted")
	s.hear(3, &prepare{ballotOf(2, 3)})
	promises := told[*promise](s, 3)
	s.require(len(promises) == 1 && promises[0].accepted == b && len(promises[0].tail) == 2, "its promise leaves that out")
}

// A peer's log can bring the Join before any answer brings the reservation.
func TestADiskThatAppliesItsReplacementsJoinIsDistrusted(t *testing.T) {
	const anotherDisk = 1 << 31
	for by, replaced := range map[rejoin.Incarnation]bool{nth(2) + anotherDisk: true, nth(2): false} {
		s, b, join := starting(t, Founding()), ballotOf(1, 1), joinOf(LaneID{0, by})
		s.Tick(0)
		s.hear(1, join, &chosen{b, &extension{index: 1, origin: b, parts: through(join)}})
		s.Tick(0)
		if untrusted := s.self.Standing() == rejoin.Untrusted; untrusted != replaced {
			t.Fatalf("after the Join of %x, it is %v", by, s.self.Standing())
		}
	}
}

// An empty vote log would say that its replica has voted on nothing, though it may have helped to choose commands.
func TestAnEmptyDiskOffersNoVoteLogBeforeItsJoin(t *testing.T) {
	s := starting(t)
	s.self = selfAs(s.cfg, rejoin.Untrusted, 2)
	s.hear(1, debitBy(1))
	s.require(told[*votes](s, 1) == nil, "it voted, and has forgotten its earlier votes")
}

func TestADiskThatAPeerRemembersMoreOfIsDistrusted(t *testing.T) {
	for remembered, stale := range map[rejoin.Progress]bool{{}: false, {Incarnation: nth(1), Syncs: 9}: true} {
		s := starting(t, Founding())
		if s.hear(1, &status{yours: remembered}); s.State().Stale != stale || (s.self.Standing() == rejoin.Untrusted) != stale {
			t.Fatalf("a peer remembers %v of it, and it is %v", remembered, s.self.Standing())
		}
	}
}

// The peer has forgotten the term in which this base ends, so only the whereabouts tell.
func TestAHistoryThatLastSawAReplicaElsewhereIsAnother(t *testing.T) {
	s := starting(t, Founding())
	s.base.length, s.base.terms = 8, terms{{first: 1, mark: 1}, {first: 3, mark: 2}, {first: 5, mark: 3, holders: 1}}
	theirs := Witness{Joined: s.base.joined[0], Base: 60}
	theirs.terms = terms{{first: 1, mark: 1, holders: 1}, {first: 3, mark: 2}, {first: 5}, {first: 50, mark: 9}}
	s.require(s.Contradicts(theirs), "it takes a history that has not seen it since the first term for its own future")
	s.base.terms = terms{{first: 1, mark: 1, holders: 1}, {first: 3, mark: 2}, {first: 5, mark: 3}}
	s.require(!s.Contradicts(theirs), "it rejects a history that last saw it where its own did")
}

// The terms show nearly every fork first. This is for one that they miss.
func TestAReplicaStopsIfALaterStateLacksItsBatches(t *testing.T) {
	s, id := member(t), LaneID{Replica: 2, Incarnation: 9 << 32}
	s.lanes.open(id).settled = 5
	peer := &s.peers.list[1].status
	peer.base, peer.taken = s.base.length+100, []lanePosition{{id, 5}}
	s.require(!s.StopIfLeftOut(), "it stops for a peer that has all its batches")
	peer.taken[0].position = 4
	s.require(s.StopIfLeftOut() && errors.Is(s.err, ErrForked), "it would give up the only copy of a batch")
}
