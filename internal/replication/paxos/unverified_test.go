package paxos

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

func (s *stage) hearUnverified(from int, messages ...message) {
	s.Step(0, from, &Frame{incarnation: nth(1), needs: rejoin.Everybody(5), messages: messages})
	s.hear(4)
}

func TestAQuorumReachesAsFarAsThoseWhomItNeeds(t *testing.T) {
	all, withoutLast := rejoin.Everybody(5), rejoin.Everybody(4)
	for want, claims := range [][]claim{
		0: {{0, 9, 0}, {1, 9, 0}, {2, 9, all}, {3, 9, all}},
		1: {{0, 9, 0}, {1, 9, 0}, {2, 9, all}, {3, 1, all}, {4, 9, all}},
		2: {{0, 9, 0}, {1, 9, 0}, {2, 9, all}, {3, 2, 0}, {4, 1, all}},
		3: {{0, 3, 0}, {1, 9, 0}, {2, 9, withoutLast}, {3, 9, withoutLast}},
		4: {{0, 9, 0}, {1, 9, 0}, {2, 9, rejoin.Everybody(3)}, {3, 4, 0}},
	} {
		if got := reachedBy(3, claims); got != uint64(want) {
			t.Errorf("%v reach %d, not %d", claims, got, want)
		}
	}
}

// That is so whoever is taken for lost.
func TestReachedByHoldsWhicheverUnverifiedClaimIsFalse(t *testing.T) {
	for range 2000 {
		claims := make([]claim, rand.IntN(MaxReplicas+1))
		for i := range claims {
			claims[i] = claim{i, rand.Uint64N(6), 0}
			if rand.IntN(3) == 0 {
				claims[i].needs = rejoin.Set(rand.IntN(1<<MaxReplicas))&rejoin.Everybody(len(claims)) | 1<<i
			}
		}
		size := 1 + rand.IntN(MaxReplicas)
		most, least := plainlyReached(size, claims), plainlyReached(size, slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return c.needs != 0 }))
		for i, c := range claims {
			if c.needs != 0 {
				most = min(most, plainlyReached(size, slices.Delete(slices.Clone(claims), i, i+1)))
			}
		}
		if got := reachedBy(size, claims); got < least || got > most {
			t.Fatalf("%d of %v reach from %d to %d, not %d", size, claims, least, most, got)
		}
	}
}

func plainlyReached(size int, claims []claim) (through uint64) {
	for len(slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return c.through <= through })) >= size {
		through++
	}
	return through
}

func TestAnUnverifiedPromiseNeedsAllTheOthers(t *testing.T) {
	s := member(t)
	b := s.standHigh()
	s.hear(1, &promise{ballot: b})
	s.hearUnverified(2, &promise{ballot: b})
	s.hearUnverified(3, &promise{ballot: b})
	s.require(s.coordinator.lead == nil, "it leads on promises that may leave out what was chosen")
	s.hearUnverified(4, &promise{ballot: b})
	s.require(s.coordinator.lead != nil, "it never led")
}

func TestAnUnverifiedAcceptanceNeedsAllTheOthers(t *testing.T) {
	s, b := member(t), ballotOf(1, 1)
	s.hear(1, &extend{b, 1, chain(b, 1)}, &acceptance{b, 1})
	s.hearUnverified(2, &acceptance{b, 1})
	s.hearUnverified(3, &acceptance{b, 1})
	s.require(s.Base() == 0, "it learned from acceptors that may have forgotten a higher promise")
	s.hearUnverified(4, &acceptance{b, 1})
	s.require(s.Base() == 1, "it never learned")
}

func TestAnUnverifiedVoteLogNeedsAllTheOthers(t *testing.T) {
	s, batch := leading(t), debitBy(1)
	s.hear(1, batch, voteLogOf(uncleanOn(batch)))
	s.hearUnverified(2, voteLogOf(uncleanOn(batch)))
	s.hearUnverified(3, voteLogOf(uncleanOn(batch)))
	s.require(!s.placed(batch), "it relied on vote logs that may have lost a clean vote")
	s.hearUnverified(4, voteLogOf(uncleanOn(batch)))
	s.require(s.placed(batch), "it never placed the batch")
}

func TestAnAcceptanceBelowThePromiseIsNotRepeated(t *testing.T) {
	s, b := member(t), ballotOf(1, 1)
	s.hear(1, &extend{b, 1, chain(b, 1)})
	s.require(s.announced() == acceptance{b, 1}, "it never accepted")
	s.promise(ballotOf(2, 2))
	s.announce()
	s.hear(1)
	s.require(s.announced() == acceptance{}, "it vouches for what it may have accepted while unverified")
}

// Replica 2's disk is from before its last Join, and offers that incarnation's clean vote. Its
// next incarnation may have helped to choose a command that conflicts.
func TestAnUnverifiedCleanVoteFromBeforeAJoinIsNotCounted(t *testing.T) {
	for base, counts := range map[uint64]bool{1: false, 2: true} {
		s, batch, other, join := leading(t), debitBy(4), debitBy(3), joinOf(LaneID{2, nth(2)})
		s.hear(1, join, voteLogOf(uncleanOn(join)))
		s.hear(3, voteLogOf(uncleanOn(join)))
		s.require(s.placed(join) && s.coordinator.lead.length == 2 && s.Base() == 0, "the Join is not the second extension, or is applied")

		s.hear(1, other, voteLogOf(uncleanOn(join), uncleanOn(other)))
		fromDisk := &votes{start: 1, first: 1, votes: []vote{cleanOn(batch, base)}}
		s.hear(4, batch, voteLogOf(cleanOn(batch, base)))
		s.Step(0, 2, &Frame{incarnation: nth(3), needs: rejoin.Everybody(5), messages: []message{fromDisk}})
		s.hear(3, voteLogOf(uncleanOn(join), uncleanOn(other)))
		s.require(s.placed(other), "it never extended")
		if first := !s.lanes.find(batch.Lane).slot(2).placed.empty(); first != counts {
			t.Fatalf("an unverified clean vote at base %d counts: %v", base, first)
		}
	}
}

// A snapshot may be taken between barriers. Votes from before it then still count.
func TestACoverKeepsTheStartOfItsEra(t *testing.T) {
	s, b, join := member(t), ballotOf(1, 1), joinOf(LaneID{4, nth(2)})
	s.hear(1, join, &chosen{b, &extension{index: 1, origin: b, parts: through(join)}})
	s.hear(1, &chosen{b, &extension{index: 2, origin: b, previous: b}})
	restarted := New(*s.cfg, s.Cover())
	s.require(restarted.Base() == 2 && restarted.base.eraStart == 1, "as coordinator it would ignore votes that may have chosen a command")
}
