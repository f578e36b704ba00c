package paxos

import (
	"errors"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

func TestAnExtensionOfAnotherHistoryStopsTheReplica(t *testing.T) {
	b, debit := ballotOf(1, 1), debitBy(1)
	picking := func(position uint64, commands int) []part {
		return []part{{lane: debit.Lane, through: 1, picks: []pick{{position, firstBits(commands)}}}}
	}
	for name, e := range map[string]*extension{
		"it follows another":           {previous: ballotOf(7, 3)},
		"it continues a closed lane":   {parts: []part{{lane: LaneID{1, 1}, through: 1}}},
		"it picks a settled batch":     {parts: picking(1, 1)},
		"it picks more than there are": {parts: picking(2, 2)},
	} {
		t.Run(name, func(t *testing.T) {
			s := member(t)
			e.index, e.origin = 1, b
			s.hear(1, debit, &chosen{b, e})
			s.require(errors.Is(s.Err(), ErrForked) && s.Base() == 0 && s.applied == 0, "it did not stop before that extension")
		})
	}
}

func TestABarrierThatLeavesOutAnAppliedCommandStopsTheReplica(t *testing.T) {
	s, b, join := member(t), ballotOf(1, 1), joinOf(LaneID{4, nth(2)})
	debit := s.proposeDebit(0)
	for id := 1; id <= 3; id++ {
		s.hear(id, voteLogOf(cleanOn(debit, 0)))
	}
	s.require(s.applied == 1, "the fast path did not choose the command")
	s.hear(1, join, &chosen{b, &extension{index: 1, origin: b, parts: through(join)}})
	s.require(errors.Is(s.Err(), ErrForked) && s.Base() == 0, "it passed a barrier in another state than the others")
}

func TestATailOfAnotherHistoryIsNotAdopted(t *testing.T) {
	s, old := member(t), ballotOf(1, 1)
	b := s.standHigh()
	settled := []part{{lane: LaneID{1, nth(1)}, through: 1, picks: []pick{{1, firstBits(1)}}}}
	s.hear(1, &promise{ballot: b, accepted: old, tail: []*extension{{index: 1, origin: old, parts: settled}}})
	s.hear(2, &promise{ballot: b})
	s.require(s.coordinator.lead == nil, "it leads with a tail that names a settled batch")
}

func TestAMemberStopsIfAPeerRemembersMoreOfIt(t *testing.T) {
	for name, heard := range map[string]*status{
		"a sync":  {yours: rejoin.Progress{Incarnation: nth(1), Syncs: 100}},
		"a batch": {taken: []lanePosition{{LaneID{0, nth(1)}, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			s := member(t)
			s.hear(1, &status{taken: []lanePosition{{LaneID{0, nth(1)}, 1}}})
			s.require(s.Err() == nil, "it stopped for what it knows itself")
			s.hear(1, heard)
			s.require(errors.Is(s.Err(), ErrRewound), "it goes on as a member")
		})
	}
}

// Its owner marks the folder only after a sync, and whoever sees it serve may kill it at once.
func TestAnUnverifiedReplicaServesOnlyOnceItsJoinIsSynced(t *testing.T) {
	s := member(t)
	s.log.durable.unverified = true
	s.require(!s.State().Member, "it serves, and a restart would still find it unverified")
	s.promise(ballotOf(1, 1))
	s.sync()
	s.require(s.State().Member, "it never served")
}
