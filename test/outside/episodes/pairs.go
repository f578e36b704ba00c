package episodes

import (
	"os"
	"time"
)

// These have faults of different kinds at once.
var pairs = []Episode{
	{"pair-of-bad-machines", badMachines}, {"pair-folder-gone-where-needed", folderGone},
	{"pair-old-disk-and-clock", oldDiskAndClock}, {"pair-rot-in-the-donor", rotInTheDonor},
	{"pair-storm-and-power-cut", stormAndPowerCut}, {"pair-most-clocks-and-kills", mostClocksAndKills},
}

// badMachines does all that can befall a disk or a clock to the same two replicas, while anybody is killed, frozen or cut off.
func badMachines(s *Stage) {
	w, pair := s.witness(replicas, 2, 26, 91), s.r[:2]
	copied := map[int]bool{}
	for range 50 {
		switch bad := pair[s.dice.IntN(2)]; s.dice.IntN(14) {
		case 0:
			s.Kill(s.some(2)...)
		case 1:
			s.Freeze(s.some(1)...)
		case 2:
			s.CutOneWay(s.some(2), s.some(3))
		case 3:
			s.Reboot(bad)
		case 4:
			s.SetClock([]string{"2h", "-2h", "3s", "9600h", "0s"}[s.dice.IntN(5)], bad)
		case 5, 6, 7:
			if s.Kill(bad); copied[bad] {
				s.PutCopyBack(bad)
			} else {
				s.CopyDisk(bad)
			}
			copied[bad] = !copied[bad]
		case 8:
			s.Kill(bad)
			s.Damage(bad, s.dice)
		default:
			s.mend()
			s.Thaw(everybody...)
			s.Start(s.some(5)...)
		}
		time.Sleep(s.between(5*time.Millisecond, time.Second))
	}
	s.SetClock("0s", pair...)
	s.Heal()
	w.mustSurvive()
}

// folderGone deletes the folder of a running replica, which goes on to acknowledge the witness if it can.
func folderGone(s *Stage) {
	victim := s.r[2]
	s.Suspect(victim, true)
	forgetting{forgetful: []int{victim}, promises: []int{2, 3}, forget: func(witness) {
		os.RemoveAll(s.Data(victim))
		time.Sleep(s.aWhile())
		s.killAll()
		s.Suspect(victim, false)
	}}.play(s)
}

// oldDiskAndClock brings a machine back with its disk and its clock in the past, or with its clock far ahead.
func oldDiskAndClock(s *Stage) {
	defer s.SetClock("0s", s.r[2])
	s.rollBack(s.r[2:3], func() {
		s.rebootAll()
		s.SetClock([]string{"2h", "-2h", "-5s"}[s.dice.IntN(3)], s.r[2])
	})
}

// rotInTheDonor damages a replica's files while an empty one may be fetching them, and then needs the one that fetched.
func rotInTheDonor(s *Stage) {
	w, donor := s.witness(replicas, 2, 5), s.r[1]
	s.Suspect(donor, true)
	s.Wipe(s.r[0])
	for _, id := range s.r[2:] {
		s.Delay(id, s.r[0], 100*time.Millisecond)
	}
	s.Start(s.r[0])
	for range 3 {
		time.Sleep(s.between(10*time.Millisecond, 300*time.Millisecond))
		s.Damage(donor, s.dice)
	}
	s.mend()
	s.mustServe(38, 0, s.r[0])
	s.Kill(donor, s.r[2])
	s.Suspect(donor, false)
	s.mustServe(35, time.Second, s.r[0])
	w.question(time.Second, s.r[0])
}

func stormAndPowerCut(s *Stage) {
	w, over := s.witness(replicas, 1, 2), make(chan struct{})
	go func() {
		defer close(over)
		s.load.Storm(4 * time.Second)
	}()
	time.Sleep(s.between(500*time.Millisecond, 2*time.Second))
	s.rebootAll()
	s.Wipe(s.r[0])
	s.Start(replicas...)
	<-over
	w.mustSurvive()
}

// mostClocksAndKills is brief, since the cluster's time runs 1% fast to meet such clocks.
func mostClocksAndKills(s *Stage) {
	w := s.witness(replicas, 6, 102)
	s.SetClock("2h", s.r[:1+2*s.few]...)
	time.Sleep(s.between(10*time.Millisecond, time.Second))
	s.killAll()
	s.Start(replicas...)
	w.question(2*time.Second, replicas...)
	s.SetClock("0s", replicas...)
	w.mustSurvive()
}
