package episodes

import (
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
	"github.com/tallyhouse/tallyhouse/test/outside/ledger"
	"github.com/tallyhouse/tallyhouse/test/outside/talk"
)

// In these, commands grow old between their replica and the votes.
var delays = []Episode{
	{"held-up-writes", heldUp(func(*Stage) {})},
	{"held-up-in-a-bare-majority", heldUp(func(s *Stage) { s.Kill(s.r[3:]...) })},
	{"held-up-and-killed", heldUp(func(s *Stage) { s.Kill(s.r[0]) })},
	{"held-up-and-frozen", heldUp(func(s *Stage) { s.Freeze(s.r[s.dice.IntN(3)]) })},
	{"held-up-and-all-killed", heldUp(func(s *Stage) { s.killAll(); s.Start(replicas...) })},
	{"held-up-by-pauses", pauses},
	{"held-up-at-random", heldUpAtRandom},
	{"tombstones", tombstones},
}

// tryTime aims at the first replica, mostly in a lull. Under load, frequent barriers move a stale time on by themselves.
func (s *Stage) tryTime() (stop func()) {
	s.load.Lull(s.dice.IntN(4) > 0)
	return s.load.TryTimeAt(s.r[0])
}

// heldUp slows what a replica sends to some of the others, or to all. Halfway through, something else happens.
func heldUp(also func(*Stage)) func(*Stage) {
	return func(s *Stage) {
		defer s.tryTime()()
		delay := s.between(150*time.Millisecond, 900*time.Millisecond)
		for _, to := range s.r[max(1, s.dice.IntN(4)):] {
			s.Delay(s.r[0], to, delay)
		}
		time.Sleep(2 * time.Second)
		also(s)
		time.Sleep(2 * time.Second)
	}
}

// pauses hold up some replicas again and again, or only what they send, and lose nothing.
func pauses(s *Stage) {
	defer s.tryTime()()
	for range 10 {
		who := s.r[s.dice.IntN(2):][:s.few]
		if s.coin() {
			s.Freeze(who...)
		} else {
			s.CutOneWay(who, replicas)
		}
		time.Sleep(s.between(30*time.Millisecond, time.Second))
		s.Thaw(who...)
		s.Mend(func() bool { return false })
		time.Sleep(100 * time.Millisecond)
	}
}

// heldUpAtRandom changes the delays of single links, while two replicas have fast clocks, and anybody may be paused or killed.
func heldUpAtRandom(s *Stage) {
	defer s.tryTime()()
	defer s.SetClock("0s", replicas...)
	for range 40 {
		switch pair := s.dice.Perm(len(replicas))[:2]; s.dice.IntN(10) {
		case 0:
			s.Kill(pair[0])
		case 1:
			s.Freeze(pair[0])
		case 2:
			s.CutOneWay(pair[:1], pair[1:])
		case 3:
			s.SetClock(s.between(20*time.Millisecond, time.Hour).String(), s.r[s.dice.IntN(2)])
		case 4, 5:
			s.Thaw(replicas...)
			s.Start(replicas...)
		case 6:
			s.mend()
		default:
			for _, to := range s.dice.Perm(len(replicas))[:1+s.dice.IntN(len(replicas))] {
				s.Delay(pair[0], to, s.between(20*time.Millisecond, 600*time.Millisecond))
			}
		}
		time.Sleep(s.between(20*time.Millisecond, 600*time.Millisecond))
	}
}

// tombstones wants a settled hold's name to stay closed for 30 seconds, through a restart of all and a new disk, and then to open again.
func tombstones(s *Stage) {
	key := s.load.Key("tombstone")
	reserve := []string{"TH.RESERVE", key, "h", "40", "3600000"}
	if s.load.Insist(everybody, "SET", key, "100") != "OK" || s.load.Insist(everybody, reserve...) != "[ 1 60 ]" {
		return
	}
	closedFor := 30 * time.Second
	if s.load.InFormat10() {
		closedFor = 10 * time.Second
	}
	closedUntil := ledger.Now() + closedFor - min(s.load.Tolerance, time.Second)
	if !talk.Answered(s.load.Insist(everybody, "TH.SETTLE", key, "h", "10")) {
		return
	}
	s.killAll()
	s.Wipe(s.r[0])
	s.Heal()
	reply := ""
	cluster.Eventually(closedFor+s.Patience, func() bool {
		reply = s.load.Insist(everybody, reserve...)
		if ledger.Now() < closedUntil {
			s.ledger.Of(20).Expect(reply == "-ERR" || !talk.Answered(reply), "a reserve of a hold that was just settled got %s", reply)
		}
		return reply != "-ERR"
	})
	s.ledger.Of(19, 51).Expect(reply == "[ 1 50 ]", "long after a hold of 40 on 100 was settled for 10, a reserve of its name gets %s", reply)
}
