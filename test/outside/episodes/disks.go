package episodes

import (
	"slices"
	"time"
)

var disks = []Episode{
	{"wipe", wipe}, {"wipe-and-kill-all", wipeAndKillAll}, {"wipe-two-during-catch-up", wipeTwoDuringCatchUp},
	{"damage", damage}, {"rot", rot}, {"salvage", salvage}, {"old-disk", oldDisk},
	{"old-disk-after-reboots", oldDiskAfter((*Stage).rebootAll)}, {"old-disk-after-kills", oldDiskAfter((*Stage).killAll)},
	{"old-disk-behind-a-cut", oldDiskBehindACut}, {"two-old-disks", twoOldDisks},
	{"lost-tail", lostTail}, {"garbled-sector", garbledSector}, {"garbled-sectors-everywhere", garbledSectorsEverywhere},
}

func (s *Stage) rebootAll() { s.Reboot(replicas...) }
func (s *Stage) killAll()   { s.Kill(replicas...) }

func wipe(s *Stage) {
	s.Wipe(s.minority()...)
	s.Start(s.minority()...)
	s.mustHide(s.aWhile(), s.majority())
	s.mustServe(71, 0, s.minority()...)
}

func wipeAndKillAll(s *Stage) {
	w := s.witness(replicas, 2)
	s.Kill(everybody...)
	s.Wipe(s.minority()...)
	w.mustSurvive()
}

func wipeTwoDuringCatchUp(s *Stage) {
	s.Kill(s.minority()...)
	time.Sleep(s.between(2*time.Second, 8*time.Second))
	w := s.witness(s.majority(), 2)
	s.Start(s.minority()...)
	time.Sleep(s.between(100*time.Millisecond, time.Second))
	s.Kill(s.r[s.dice.IntN(4):]...)
	s.Wipe(s.r[3:]...)
	w.mustSurvive()
}

func damage(s *Stage) {
	s.Kill(s.minority()...)
	for _, id := range s.minority() {
		s.Damage(id, s.dice)
	}
	s.Start(s.minority()...)
	s.mustHide(s.aWhile(), s.majority())
	s.mustServe(5, 0, s.minority()...)
}

// rot damages a replica that runs. It may exit, since its own disk has failed.
func rot(s *Stage) {
	victim := s.r[0]
	s.Suspect(victim, true)
	s.Damage(victim, s.dice)
	s.mustHide(3*s.aWhile(), s.r[1:])
	s.Kill(victim)
	s.Suspect(victim, false)
	s.Start(victim)
	s.mustServe(5, 0, victim)
}

func salvage(s *Stage) {
	s.Kill(s.r[0])
	s.load.Salvage(s.r[0])
}

// snapshot copies the disks of replicas that run.
func (s *Stage) snapshot(ids ...int) {
	s.Freeze(ids...)
	time.Sleep(200 * time.Millisecond) // for the writes that are under way
	for _, id := range ids {
		s.CopyDisk(id)
	}
	s.Thaw(ids...)
}

func oldDisk(s *Stage) {
	s.snapshot(s.r[0])
	time.Sleep(2 * s.aWhile())
	w := s.witness(replicas, 3)
	s.PutCopyBack(s.r[0])
	s.Start(s.r[0])
	w.question(time.Second, s.r[0])
	s.mustHide(s.aWhile(), s.r[1:])
}

// A forgetting is the hardest case for a disk that has lost something. The first three replicas acknowledge
// a witness alone. Some of them forget it, and then meet only the two that never knew it.
type forgetting struct {
	forgetful []int // the last one or two of the three
	before    func()
	forget    func(witness)
	after     func() // when the ignorant have been questioned
	promises  []int
}

func (f forgetting) play(s *Stage) {
	s.Kill(s.r[3:]...)
	s.mustServe(35, 500*time.Millisecond, s.r[:3]...)
	if f.before != nil {
		f.before()
	}
	w := s.witness(s.r[:3], f.promises...)
	f.forget(w)
	ignorant := s.r[3-len(f.forgetful):]
	s.Start(ignorant...)
	w.question(4*time.Second, ignorant...)
	s.mend()
	if f.after != nil {
		f.after()
	}
	if len(f.forgetful) == 2 { // only a bare majority is left with sound disks, so the runbook asks for an operator
		s.Start(everybody...)
		w.question(4*time.Second, replicas...)
		s.vouch(slices.Concat(s.r[:1], s.r[3:]))
	}
	w.mustSurvive()
}

// rollBack is a forgetting by old copies, which are put back after something has stopped the replicas.
func (s *Stage) rollBack(forgetful []int, stop func()) {
	forgetting{
		forgetful: forgetful, promises: []int{1, 3, 97},
		before: func() { s.snapshot(forgetful...) },
		forget: func(witness) {
			stop()
			s.PutCopyBack(forgetful...)
		},
	}.play(s)
}

func oldDiskAfter(stop func(*Stage)) func(*Stage) {
	return func(s *Stage) { s.rollBack(s.r[2:3], func() { stop(s) }) }
}

func twoOldDisks(s *Stage) { s.rollBack(s.r[1:3], s.rebootAll) }

// oldDiskBehindACut leaves those who know better alive. The old disk starts twice, which may make it look current.
func oldDiskBehindACut(s *Stage) {
	victim := s.r[2]
	forgetting{
		forgetful: []int{victim}, promises: []int{1, 3},
		before: func() { s.snapshot(victim) },
		forget: func(witness) {
			s.Cut(s.r[:2], s.r[2:])
			s.Reboot(victim)
			s.PutCopyBack(victim)
			s.Start(victim)
			time.Sleep(time.Second)
			s.Kill(victim)
		},
	}.play(s)
}

func lostTail(s *Stage) {
	forgetting{forgetful: s.r[2:3], promises: []int{1, 5}, forget: func(w witness) {
		s.rebootAll()
		s.LoseTail(s.r[2], w.value)
	}}.play(s)
}

// garble cuts the power of all replicas while some are writing their logs. To learn which sector
// each writes next, it copies the folder and lets the replica run on, where nobody hears it.
func (s *Stage) garble(victims []int) {
	s.Freeze(victims...)
	s.CutOneWay(victims, slices.Concat(replicas, proxies))
	time.Sleep(200 * time.Millisecond) // for the writes that are under way
	for _, id := range victims {
		s.RESP(id).Gag.Toggle()
		defer s.RESP(id).Gag.Toggle()
		s.CopyDisk(id)
	}
	s.load.Lull(false)
	s.Thaw(victims...)
	time.Sleep(300 * time.Millisecond)
	s.rebootAll()
	for _, id := range victims {
		s.GarbleCopy(id)
	}
	s.PutCopyBack(victims...)
	s.Mend(func() bool { return true })
}

func garbledSector(s *Stage) {
	forgetting{forgetful: s.r[2:3], promises: []int{1}, forget: func(witness) { s.garble(s.r[2:3]) }}.play(s)
}

func garbledSectorsEverywhere(s *Stage) {
	s.load.Lull(s.coin()) // in a lull, the sector may also hold what was acknowledged
	time.Sleep(300 * time.Millisecond)
	w := s.witness(replicas, 1)
	s.garble(replicas)
	w.mustSurvive()
}
