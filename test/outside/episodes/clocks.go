package episodes

import (
	"fmt"
	"strings"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/history"
)

var clocks = []Episode{
	{"clocks-jump", wrongClocks(clocksJump)},
	{"clocks-and-restarts", wrongClocks(clocksAndRestarts)},
	{"clocks-in-a-bare-majority", wrongClocks(clocksInABareMajority)},
	{"clock-where-needed", wrongClocks(clockWhereNeeded)},
	{"clocks-of-the-dead", wrongClocks(clocksOfTheDead)},
}

// wrongClocks makes an episode of a fault in which at most two running clocks are wrong. A key of an hour must outlive it.
func wrongClocks(fault func(s *Stage, offset string)) func(*Stage) {
	return func(s *Stage) {
		w := s.witness(replicas, 6, 22, 26)
		fault(s, []string{"2h", "2h", "9600h", "9600h", "-2h"}[s.dice.IntN(5)])
		w.question(2*time.Second, replicas...)
		s.SetClock("0s", replicas...)
		time.Sleep(time.Second)
		w.mustSurvive()
		if now := strings.Fields(s.load.Insist(replicas, "TIME")); len(now) == 4 {
			lead := int64(history.Int(now[1])) - time.Now().Unix()
			s.ledger.Of(26, 95).Expect(lead <= 1, "the cluster's time leads by %d s", lead)
		}
	}
}

func clocksJump(s *Stage, _ string) {
	for range 10 {
		offset := s.between(10*time.Millisecond, 9600*time.Hour)
		if s.coin() {
			offset = -offset
		}
		s.SetClock(fmt.Sprint(offset), s.r[s.dice.IntN(2)])
		s.mustServe(26, s.aWhile()/4, everybody...)
	}
}

func clocksAndRestarts(s *Stage, offset string) {
	s.SetClock(offset, s.r[:2]...)
	time.Sleep(time.Second)
	for range 2 {
		s.killAll()
		for _, id := range s.r {
			s.Start(id)
			time.Sleep(100 * time.Millisecond)
		}
		s.mustServe(37, time.Second, replicas...)
	}
}

func clocksInABareMajority(s *Stage, offset string) {
	s.SetClock(offset, s.r[:2]...)
	time.Sleep(time.Second)
	s.Kill(s.r[3:]...)
	for _, id := range s.r[:3] {
		s.Kill(id)
		s.Start(id)
		time.Sleep(2 * time.Second)
	}
}

// clockWhereNeeded leaves a bare majority with one clock that has gone wrong, which must serve also after that replica's restart.
func clockWhereNeeded(s *Stage, offset string) {
	s.SetClock(offset, s.r[0])
	time.Sleep(time.Second)
	if s.coin() {
		s.Reboot(s.r[0])
		s.Heal()
	}
	s.Kill(s.r[3:]...)
	s.mustServe(26, time.Second, s.r[:3]...)
	s.Kill(s.r[0])
	s.Start(s.r[0])
	s.mustServe(26, time.Second, s.r[:3]...)
}

// clocksOfTheDead switches off each machine whose clock goes wrong. What it last said must not add up to a majority.
func clocksOfTheDead(s *Stage, offset string) {
	for _, id := range s.r[:2] {
		s.SetClock(offset, id)
		time.Sleep(2 * time.Second)
		s.Kill(id)
		time.Sleep(2 * time.Second)
	}
	s.SetClock(offset, s.r[2])
	time.Sleep(2 * time.Second)
}
