package rejoin

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// Whole clusters are tested in package sim. These rules matter only after several
// accidents in a row, so each test puts one replica straight into the last of them.

func nth(count int) Incarnation { return Incarnation(count) << 32 }

// onAnotherDisk is an incarnation of the given count on a disk that is not the stage's.
func onAnotherDisk(count int) Incarnation { return nth(count) + 1<<randomBits }

var (
	firstIncarnations = Incarnations{nth(1), nth(1), nth(1), nth(1), nth(1)}
	soundDisk         = Record{Trusted: true}
)

// stage is replica 0 of five, whose first incarnations have all joined. The test plays the
// other four, and the disk.
type stage struct {
	*Replica
	t   *testing.T
	now time.Duration
}

func starting(t *testing.T, disk Record) *stage {
	r := New(Config{
		Replicas: 5, Timeouts: timeouts.Protocol{Heartbeat: time.Second, Dead: time.Hour},
		Rand: rand.New(rand.NewPCG(1, 1)),
	}, firstIncarnations)
	r.Restore(disk)
	r.Start(0, Progress{})
	return &stage{Replica: r, t: t}
}

func (s *stage) sync() { s.Synced(s.Record()) }

// tick is a turn in which three others vote and have a coordinator.
func (s *stage) tick() {
	three := Headcount{present: 0b1110}
	s.Tick(s.now, Cluster{Joined: firstIncarnations, Voters: three, Led: three, Room: true})
	s.sync()
}

func (s *stage) pass(d time.Duration) {
	for end := s.now + d; s.now < end; s.tick() {
		s.now += s.cfg.Timeouts.Dead / 2
	}
}

// answer is that of a peer's first incarnation, with what it has reserved for replicas 0 and 1.
func (s *stage) answer(from int, forUs, forFirst Incarnation) {
	s.answerAs(from, nth(1), forUs, forFirst)
}

func (s *stage) answerAs(from int, as, forUs, forFirst Incarnation) {
	s.HearAnswer(from, as, &Answer{Reserved: Incarnations{forUs, forFirst, nth(1), nth(1), nth(1)}})
	s.sync()
	s.tick()
}

func (s *stage) require(ok bool, complaint string) {
	if s.t.Helper(); !ok {
		s.t.Fatal(complaint)
	}
}

// Three others work, but the grant of one never comes, or does not count. They
// will never be asked to choose this replica's Join unless it takes a name.
func TestAStartThatIsOneGrantShortVotesFromItsDisk(t *testing.T) {
	for _, c := range []struct {
		name   string
		disk   Record
		strict bool
		grants int
		votes  bool
	}{
		{"one short", soundDisk, false, 2, true},
		{"none short", soundDisk, false, 3, false},
		{"two short", soundDisk, false, 1, false},
		{"one short and strict", soundDisk, true, 2, false},
		{"one short and untrusted", Record{}, false, 2, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := starting(t, c.disk)
			s.cfg.Strict = c.strict
			s.tick()
			for id := 1; id <= c.grants; id++ {
				s.answer(id, s.search.wanted, nth(1))
			}
			s.pass(20 * s.cfg.Timeouts.Dead)
			s.require(!s.Voting(), "it did not wait for a grant that may only be slow")
			s.pass(20 * s.cfg.Timeouts.Dead)
			if s.Voting() != c.votes {
				t.Fatalf("with %d grants, it is %v", c.grants, s.Standing())
			}
		})
	}
}

// Replica 1's two disks have asked for one count, and the new one has won it.
func TestACountThatTwoIncarnationsAskedForIsGrantedToNeither(t *testing.T) {
	old, replacement := nth(2), onAnotherDisk(2)
	for _, heard := range [][2]Incarnation{{old, replacement}, {replacement, old}} {
		s := starting(t, soundDisk)
		s.tick()
		s.HearAnswer(2, nth(1), &Answer{Reserved: Incarnations{1: heard[0]}})
		s.Logged()
		s.HearAnswer(3, nth(1), &Answer{Reserved: Incarnations{1: heard[1]}})
		s.require(s.Unlogged() == AtOnce, "a restart would forget that the count is contested")
		s = starting(t, s.Record())
		s.require(s.reserved[1] != old && s.reserved[1] != replacement, "it would grant a count that the other disk may have won")
		s.HearRequest(1, &Request{Incarnation: nth(3), Voted: nth(1), Trusted: true}, true)
		s.require(s.reserved[1].Count() == 2, "it let the old disk outbid its replacement")
	}
}

// Replica 1 holds the count, is wiped, and recovers from peers that do not.
func TestASupersededHolderDoesNotLetTheCountRise(t *testing.T) {
	s := starting(t, Record{Trusted: true, Reserved: Incarnations{nth(2)}}) // asked for by an incarnation that came to nothing
	s.answer(1, nth(2), nth(1))
	s.answer(2, nth(2), nth(2))
	s.require(s.search.wanted == 0, "it raised a count that only one living replica holds")
	s.answer(3, nth(2), nth(2))
	s.require(s.search.wanted.Count() == 3, "it never asked")
}

func TestASupersededGrantIsNotCounted(t *testing.T) {
	s := starting(t, soundDisk)
	s.tick()
	s.answer(1, s.search.wanted, nth(1))
	s.answer(2, s.search.wanted, nth(2))
	s.answer(3, s.search.wanted, nth(2))
	s.require(s.incarnation == 0, "it took a name that only two living replicas know of")
	s.answer(4, s.search.wanted, nth(2))
	s.require(s.incarnation != 0, "it never took a name")
}

// Replica 1 grants while it is still asking for its second incarnation. It is wiped, and its
// successor wins that same count.
func TestAGrantOfAnIncarnationThatLostItsCountIsNotCounted(t *testing.T) {
	s := starting(t, soundDisk)
	s.tick()
	s.answerAs(1, 0, s.search.wanted, nth(2)+9)
	s.answer(2, s.search.wanted, nth(2))
	s.answer(3, s.search.wanted, nth(2))
	s.require(s.incarnation == 0, "it took a name that only two living replicas know of")
	s.answerAs(1, nth(2), s.search.wanted, nth(2))
	s.require(s.incarnation != 0, "it never took a name")
}

// Peers let an untrusted disk outbid its replacement, and so forget the replacement.
func TestDistrustIsAnnouncedOnlyOnceItIsDurable(t *testing.T) {
	s := starting(t, soundDisk)
	s.tick()
	s.HearAnswer(1, 0, &Answer{Reserved: Incarnations{onAnotherDisk(2)}})
	s.require(s.Standing() == Untrusted, "it did not see that it had been replaced")
	s.require(s.request().Trusted, "it announced a distrust that a power cut could take back")
	s.sync()
	s.require(!s.request().Trusted, "it never announced it")
}

func TestAStrictStartAsksBeforeItDrawsAName(t *testing.T) {
	s := starting(t, soundDisk)
	s.cfg.Strict = true
	s.answer(1, nth(1), nth(1))
	s.answer(2, nth(1), nth(1))
	s.require(s.search.wanted == 0, "it drew a name that a forgotten incarnation may have had")
	s.answer(3, nth(2), nth(1))
	s.answer(1, nth(2), nth(1))
	s.require(s.search.wanted.Count() == 3, "it did not count on from that incarnation")
}

func verified(t *testing.T) *stage {
	s := starting(t, soundDisk)
	s.cfg.Strict = true
	s.Verify()
	return s
}

func TestAVerifiedDiskVotesWithTwoGrants(t *testing.T) {
	s := verified(t)
	s.answer(1, nth(1), nth(1))
	s.require(s.search.wanted == 0, "it drew a name that a copy of its disk may have had")
	s.answer(2, nth(1), nth(1))
	s.answer(1, s.search.wanted, nth(1))
	s.answer(2, s.search.wanted, nth(1))
	s.pass(40 * s.cfg.Timeouts.Dead)
	s.require(s.Voting() && !s.Unverified(), "a mere restart has cost it its vote")
}

func TestAnIncarnationThatTheDiskDoesNotKnowEndsItsVerification(t *testing.T) {
	for name, hear := range map[string]func(*stage){
		"a reservation": func(s *stage) { s.answer(1, nth(2), nth(1)) },
		"a Join":        func(s *stage) { s.NoteJoin(0, nth(2)) },
		"a rival for its count": func(s *stage) {
			s.answer(1, nth(1), nth(1))
			s.answer(2, nth(1), nth(1))
			s.answer(3, s.search.wanted^1, nth(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := verified(t)
			hear(s)
			s.require(s.Unverified(), "it relies on a disk of which a copy has run elsewhere")
		})
	}
}

// Replica 1 may have been rolled back, and have forgotten that it gave this count to a predecessor.
func TestAnUnverifiedGrantNeedsOneMore(t *testing.T) {
	s := starting(t, Record{})
	s.tick()
	s.HearAnswer(1, nth(1), &Answer{Reserved: Incarnations{s.search.wanted, nth(1)}, Needs: Everybody(5)})
	s.answer(2, s.search.wanted, nth(1))
	s.answer(3, s.search.wanted, nth(1))
	s.require(s.incarnation == 0, "it took a name that a predecessor may have had")
	s.answer(4, s.search.wanted, nth(1))
	s.require(s.incarnation != 0, "it never took a name")
}

// Two of three that have rebooted may be old, and the third may never have heard of the count.
func TestUnverifiedGrantsNeedAllTheOthers(t *testing.T) {
	s := starting(t, Record{})
	s.tick()
	for id := 1; id < 5; id++ {
		s.require(s.incarnation == 0, "it took a name that a predecessor may have had")
		s.HearAnswer(id, nth(1), &Answer{Reserved: Incarnations{s.search.wanted, nth(1), nth(1), nth(1), nth(1)}, Needs: Everybody(5)})
		s.tick()
	}
	s.require(s.incarnation != 0, "it never took a name")
}
