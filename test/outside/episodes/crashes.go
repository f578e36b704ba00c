package episodes

import (
	"slices"
	"time"

	"github.com/tallyhouse/tallyhouse/test/outside/cluster"
)

var crashes = []Episode{
	{"kill", kill}, {"kill-three", killThree}, {"kill-all", killAll}, {"kill-edge", killEdge},
	{"reboot", reboot}, {"reboot-all", rebootAll}, {"reboot-all-and-lose-one", rebootAllAndLoseOne}, {"reboot-all-and-vouch", rebootAllAndVouch},
	{"long-absence", longAbsence}, {"rolling-restart", rollingRestart},
	{"freeze", freeze}, {"freeze-any", freezeAny}, {"stutter", stutter},
	{"crash-loop", crashLoop}, {"crash-loop-cut-off", crashLoopCutOff}, {"crash-loop-needed", crashLoopNeeded},
	{"chaos", chaos},
}

func kill(s *Stage) {
	s.Kill(s.minority()...)
	s.mustHide(2*s.aWhile(), s.majority())
}

func killThree(s *Stage) {
	s.Kill(s.r[:3]...)
	left := slices.Concat(s.r[3:], edges)
	s.silent(94, left, func() {
		time.Sleep(s.aWhile())
		for _, id := range left {
			unready := cluster.Eventually(s.Patience, func() bool { return !s.isReady(id) })
			s.ledger.Of(45).Expect(unready, "process %d stays ready without a majority", id)
		}
	})
	s.Start(s.r[s.dice.IntN(3)])
	s.mustServe(37, s.aWhile(), left...)
}

func killAll(s *Stage) {
	w := s.witness(replicas, 1)
	s.Kill(everybody[:3+2*s.few]...)
	back := slices.Concat(s.r[:3], edges)
	s.Start(back...)
	s.mustServe(37, s.aWhile(), back...)
	w.mustSurvive()
}

func killEdge(s *Stage) {
	s.Kill(edges[s.few-1], s.r[0])
	s.mustServe(35, s.aWhile(), edges[2-s.few])
}

func reboot(s *Stage) {
	s.Reboot(s.minority()...)
	s.Start(s.minority()...)
	s.mustHide(s.aWhile(), s.majority())
}

// rebootAll may lose two disks. The other three then cannot show that they are current (journal/842).
func rebootAll(s *Stage) {
	w := s.witness(replicas, 1, 97)
	s.Reboot(replicas...)
	lost := s.dice.IntN(3)
	s.Wipe(s.r[:lost]...)
	if lost == 2 {
		s.Start(replicas...)
		s.mustWait(replicas)
		s.vouch(s.r[2:])
		s.mustServe(37, 0, s.r[2:]...)
	}
	w.mustSurvive()
}

// rebootAllAndLoseOne starts four. Two of their disks could be old, so they may serve only if told to resume early.
func rebootAllAndLoseOne(s *Stage) {
	w, four := s.witness(replicas, 1, 4), s.r[:4]
	s.Reboot(replicas...)
	s.Start(four...)
	s.mustWait(four)

	s.Reboot(four...)
	for _, id := range four {
		s.StartWith(id, "--resume-early")
	}
	s.mustServe(4, s.aWhile(), four...)
	s.Kill(four...) // to be rid of the flag
	w.mustSurvive()
}

// mustWait wants no answer from replicas whose disks could be too old to have every command.
func (s *Stage) mustWait(ids []int) {
	s.silent(97, ids, func() { time.Sleep(3*time.Second + s.aWhile()) })
}

func rebootAllAndVouch(s *Stage) {
	w := s.witness(replicas, 1)
	s.Reboot(replicas...)
	s.Start(s.r[:3]...)
	s.vouch(s.r[:3])
	s.mustServe(37, s.aWhile(), s.r[:3]...)
	w.mustSurvive()
}

func (s *Stage) vouch(ids []int) {
	for _, id := range ids {
		cluster.Eventually(s.Patience, func() bool {
			_, err := s.Tool("vouch", s.HTTP(id).Address)
			return err == nil || s.isReady(id)
		})
	}
}

// longAbsence outlasts the history that the others keep. One of those then fails during the catch-up.
func longAbsence(s *Stage) {
	s.Kill(s.minority()...)
	s.mustHide(s.between(6*time.Second, 15*time.Second), s.majority())
	s.Start(s.minority()...)
	time.Sleep(s.between(100*time.Millisecond, time.Second))
	s.Kill(s.r[2])
	s.mustServe(35, s.aWhile(), edges...)
}

func rollingRestart(s *Stage) {
	s.unnoticed(42, func() {
		for _, id := range s.r {
			s.ledger.Of(43).Expect(s.Stop(id), "replica %d did not stop cleanly", id)
			s.Start(id)
			s.allServe()
		}
	})
}

func freeze(s *Stage) {
	s.Freeze(s.minority()...)
	s.mustHide(s.between(10*time.Millisecond, 15*time.Second), s.majority())
}

func freezeAny(s *Stage) {
	s.Freeze(s.some(1 + s.dice.IntN(len(everybody)))...)
	time.Sleep(s.between(100*time.Millisecond, 15*time.Second))
}

func stutter(s *Stage) {
	for range 40 {
		frozen := s.some(1 + s.dice.IntN(3))
		s.Freeze(frozen...)
		time.Sleep(s.between(10*time.Millisecond, 300*time.Millisecond))
		s.Thaw(frozen...)
	}
}

func (s *Stage) restartAgainAndAgain(ids []int) {
	for range 5 + s.dice.IntN(25) {
		s.Kill(ids...)
		s.Start(ids...)
		time.Sleep(s.between(10*time.Millisecond, 600*time.Millisecond))
	}
}

func crashLoop(s *Stage) {
	s.restartAgainAndAgain(s.minority())
	s.mustHide(0, s.majority())
}

func crashLoopCutOff(s *Stage) {
	s.Cut(s.minority(), s.majority())
	s.silent(9, s.minority(), func() { s.restartAgainAndAgain(s.minority()) })
}

func crashLoopNeeded(s *Stage) {
	s.Kill(s.r[3:]...)
	s.restartAgainAndAgain(s.minority())
}

// chaos mixes anything, but only the same two replicas ever lose their disks.
func chaos(s *Stage) {
	for range 40 {
		switch victim := s.some(1); s.dice.IntN(10) {
		case 0:
			s.Kill(victim...)
		case 1:
			s.Freeze(victim...)
		case 2:
			s.CutOneWay(victim, s.some(3))
		case 3:
			s.Cut(victim, s.some(4))
		case 4:
			s.Wipe(s.r[s.dice.IntN(2)])
		case 5, 6:
			s.mend()
		default:
			s.Thaw(everybody...)
			s.Start(s.some(4)...)
		}
		time.Sleep(s.between(5*time.Millisecond, time.Second))
	}
}
