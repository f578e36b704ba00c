//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAnyFourResumeEarlyAndOneOldDiskDoesNoHarm(t *testing.T) {
	longtest.Mark(t)
	wantTrialToPass(t, (*world).tryResumingEarly, 100)
}

func (w *world) tryResumingEarly() {
	s := randomShape(w.rand)
	s.replicas, s.strictStart, s.resumeEarly, s.loss = 5, true, true, 0
	trial := w.newTrial(s)
	storm := trial.rollBackEach((*storm).oldDiskInAColdStart, (*storm).copyThatRanElsewhere, (*storm).oldDiskInAColdStart)
	storm.coldStartOfFour()
	if storm.endRollbacks(); trial.err != nil {
		w.failf("in the cluster that resumes early, %w", trial.err)
	}
}

// coldStartOfFour cuts the power after a bare majority has gone on alone. One of its disks may be put back, and any one machine stays off.
func (s *storm) coldStartOfFour() {
	victim := pick(s.rand, s.machines...)
	side, old := s.bareMajorityWith(victim), victim.disk.Clone()
	s.cutAlso(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	s.collide(victim)
	s.runFor(s.upTo(200 * ms))
	for _, m := range s.machines {
		m.crash()
	}
	if s.chance(0.7) {
		old.Crash(s.rand)
		victim.disk, victim.damaged, victim.spoiled = old, true, true
	}
	const noticed = "found its disk stale"
	before := s.reached[noticed]
	s.eachLink(s.mend)
	absent := s.rand.IntN(s.replicas)
	four := slices.Delete(slices.Clone(s.machines), absent, absent+1)
	s.unattended = true
	for _, m := range four {
		s.after(s.upTo(600*ms), m.start)
	}
	// A disk that is known to be old does not count, which leaves three.
	if s.runFor(2 * time.Second); s.reached[noticed] == before {
		s.requireAnswers(four)
	}
	s.unattended = false
}
