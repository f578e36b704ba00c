package paxos

import (
	"testing"
	"time"
)

// onAnotherDisk is a life of the given count on a disk that is not the stage's.
func onAnotherDisk(count int) Incarnation { return life(count) + 1<<randomBits }

// answerWith is a first life's answer to the stage, with its reservation for it.
func answerWith(yours Incarnation) *reservations {
	return &reservations{reserved: incarnations{yours, life(1), life(1), life(1), life(1)}}
}

// passBesideVoters lets time pass, in which three others vote and follow a coordinator.
func (s *stage) passBesideVoters(d time.Duration) {
	for end := s.now + d; s.now < end; {
		now := s.now + s.cfg.ElectionTimeout/2
		for id := 1; id <= 3; id++ {
			s.Step(now, id, &Frame{incarnation: life(1), messages: []message{&status{voting: true, follows: true, hears: 0xff}}})
		}
		s.Tick(now)
	}
}

// Three others work, but the grant of one never comes, or does not count. They
// will never be asked to choose this replica's Join unless it takes a name.
func TestAStartThatIsOneGrantShortVotesFromItsDisk(t *testing.T) {
	for _, c := range []struct {
		name   string
		log    [][]byte
		strict bool
		grants int
		votes  bool
	}{
		{"one short", [][]byte{Founding()}, false, 2, true},
		{"none short", [][]byte{Founding()}, false, 3, false},
		{"two short", [][]byte{Founding()}, false, 1, false},
		{"one short and strict", [][]byte{Founding()}, true, 2, false},
		{"one short and marked", nil, false, 2, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := starting(t, c.log...)
			s.cfg.StrictStart = c.strict
			s.Tick(0)
			for id := 1; id <= c.grants; id++ {
				s.hear(id, answerWith(s.joining.wanted))
			}
			s.passBesideVoters(20 * s.cfg.ElectionTimeout)
			s.require(!s.voting, "it did not wait for a grant that may only be slow")
			s.passBesideVoters(20 * s.cfg.ElectionTimeout)
			if s.voting != c.votes {
				t.Fatalf("with %d grants, voting is %v", c.grants, s.voting)
			}
		})
	}
}

// Replica 1's two disks have asked for one count, and the new one has won it.
func TestACountThatTwoLivesAskedForIsGrantedToNeither(t *testing.T) {
	old, replacement := life(2), onAnotherDisk(2)
	for _, heard := range [][2]Incarnation{{old, replacement}, {replacement, old}} {
		s := starting(t, Founding())
		s.Tick(0)
		s.hear(2, &reservations{reserved: incarnations{1: heard[0]}})
		s.hear(3, &reservations{reserved: incarnations{1: heard[1]}})
		s = starting(t, s.groups...)
		s.require(s.reserved[1] != old && s.reserved[1] != replacement, "it would grant a count that the other disk may have won")
		s.hear(1, &reserve{incarnation: life(3), voted: life(1), trusted: true})
		s.require(s.reserved[1].Count() == 2, "it let the old disk outbid its replacement")
	}
}

// Replica 1 holds the count, is wiped, and recovers from peers that do not.
func TestASupersededHolderDoesNotLetTheCountRise(t *testing.T) {
	s := starting(t, Founding())
	s.reserved[0] = life(2) // asked for by a life that came to nothing
	successor := answerWith(life(2))
	successor.reserved[1] = life(2)
	s.hear(1, answerWith(life(2)))
	s.hear(2, successor)
	s.Tick(0)
	s.require(s.joining.wanted == 0, "it raised a count that only one living replica holds")
	s.hear(3, successor)
	s.Tick(0)
	s.require(s.joining.wanted.Count() == 3, "it never asked")
}

// A peer's log can bring the Join before any answer brings the reservation.
func TestADiskThatAppliesItsReplacementsJoinIsMarked(t *testing.T) {
	for by, replaced := range map[Incarnation]bool{onAnotherDisk(2): true, life(2): false} {
		s, b, join := starting(t, Founding()), ballotOf(1, 1), joinOf(LaneID{0, by})
		s.Tick(0)
		s.hear(1, join, &chosen{b, &extension{index: 1, origin: b, parts: through(join)}})
		s.Tick(0)
		if s.trusted == replaced {
			t.Fatalf("after the Join of %x, trusted is %v", by, s.trusted)
		}
	}
}
