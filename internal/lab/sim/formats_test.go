//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/label"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// The next release here differs only in its number. Package test/upgrade runs one that really differs.

const thisRelease, nextRelease, releaseAfterNext = 0, 1, 2

var nextFormat = format.Supported.Newest + 1

// install cuts some machines' power, and starts them with some release.
func (s *story) install(word string, release format.Number) {
	s.releasesDiffer = true
	for _, m := range s.some(word) {
		m.crash()
		m.release = release
		m.start()
	}
}

func (s *story) upgradeAll() {
	s.install("*", nextRelease)
	s.requireAnswers(s.machines)
	s.runFor(2 * s.electionTimeout)
}

// propose returns as soon as a replica has proposed the next format.
func (s *story) propose(via *machine) *replica.Activation { return s.proposeFormat(via, nextFormat) }

func (s *story) requireFormat(word string, f format.Number) {
	for _, m := range s.some(word) {
		if !s.waitFor(func() bool { return m.format() == f }) {
			s.failf("replica %d is in format %d, and should be in %d", m.id, m.format(), f)
		}
	}
}

func (s *story) requireRefusal(word, thing string) {
	for _, m := range s.some(word) {
		if !s.waitFor(func() bool { return m.process == nil }) || m.refusal == nil || m.refusal.Thing != thing {
			s.failf("replica %d should have refused %s, and gave %v", m.id, thing, m.refusal)
		}
	}
}

func TestAnActivationNeedsEveryReplica(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		requireObstacle := func(want string) {
			s.runFor(10 * s.electionTimeout)
			if got := s.machines[1].advance(&replica.Activation{Format: nextFormat}); !strings.Contains(fmt.Sprint(got), want) {
				s.failf("the activation gave %q, and not %q", got, want)
			}
		}
		s.install("0123", nextRelease)
		requireObstacle("replica 4 does not have")
		s.install("4", nextRelease)
		s.do("until ready *", "wait 100ms", "crash 4")
		requireObstacle("replica 4 is not voting")
		s.do("start 4", "until ready *")
		s.requireFormat("*", format.Supported.Newest)
		s.install("*", thisRelease)
	})
}

// Its oldest format is newer than the cluster's, and must not spread to the others.
func TestAReleaseCannotBeSkipped(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.upgradeAll()
		s.install("2", releaseAfterNext)
		s.requireRefusal("2", "the folder")
		s.do("wipe 2", "start 2", "wait 1s")
		if bytes := s.machines[2].disk.Bytes(); bytes > 0 {
			s.failf("replica 2 has written %d bytes in a cluster whose format it lacks", bytes)
		}
		s.requireFormat("01", format.Supported.Newest)

		s.upgradeAll()
		s.propose(s.machines[0])
		s.requireFormat("*", nextFormat)
		s.do("wait 50ms")
		s.install("*", releaseAfterNext) // on a log that begins in a format that it no longer has
		s.requireFormat("*", nextFormat)
	})
}

// It could be sent batches of the new format long before it reaches the barrier.
func TestAReplicaThatLagsIsLabelledByWhatItHears(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.upgradeAll()
		s.propose(s.machines[1])
		s.do("crash 4")
		s.requireFormat("0123", nextFormat)
		s.do("repeat 3 via 1 INCRBY k 1", "stall reads 0123 1s", "start 4", "wait 100ms")
		if f := s.machines[4].format(); f == nextFormat {
			s.failf("replica 4 has reached the barrier after all")
		}
		s.install("4", thisRelease)
		s.requireRefusal("4", "the folder")
		s.install("4", nextRelease)
	})
}

// No peer can tell them, so it is the barrier itself that they meet.
func TestReplicasThatAreRolledBackDuringAnActivationStopAtIt(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.upgradeAll()
		s.do("hold 12 > *")
		s.propose(s.machines[0])
		s.do("send late via 0 INCRBY k 1", "wait 10ms", "crash *", "mend 12 > *")
		s.install("*", thisRelease)
		s.waitFor(func() bool { return s.reached["lacked the cluster's format"] > 0 })
		s.runFor(20 * s.electionTimeout)
		for _, m := range s.machines {
			if m.format() == nextFormat {
				s.failf("replica %d runs in a format that it does not have", m.id)
			}
		}
		if s.reached["lacked the cluster's format"] == 0 {
			s.failf("the barrier was never chosen")
		}
		s.install("*", thisRelease) // now it is in their logs
		s.runFor(20 * s.electionTimeout)
		s.upgradeAll()
		s.requireFormat("*", nextFormat)
	})
}

// Its proposer was cut off and crashed. The operator sees the old format in force, and rolls back.
func TestAnActivationThatWasStrandedNeverComesIntoForce(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.upgradeAll()
		s.do("cut 0 > *")
		s.propose(s.machines[0])
		s.do("wait 10ms", "kill 0", "mend 0 > *")
		for _, id := range []string{"1", "2", "3", "4", "0"} {
			s.install(id, thisRelease)
			s.do("until ready " + id)
		}
		s.do("wait 500ms")
		s.requireFormat("*", format.Supported.Newest)
	})
}

func TestAnActivationThatIsOvertakenIsProposedAgain(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.upgradeAll()
		via, other := s.machines[(s.coordinator().id+1)%3], s.coordinator()
		s.do(fmt.Sprint("hold ", via.id, " > *"))
		a := s.propose(via)
		s.do(fmt.Sprint("checkpoint ", other.id), "wait 10ms", "mend * <> *")
		if !s.waitFor(func() bool { return via.advance(a) == nil }) || s.reached["had a format's barrier overtaken"] == 0 {
			s.failf("the activation gave %v, and was overtaken %d times", via.advance(a), s.reached["had a format's barrier overtaken"])
		}
	})
}

func TestAFormatOutlastsTheLogThatActivatedIt(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.upgradeAll()
		s.propose(s.machines[2])
		s.requireFormat("*", nextFormat)
		s.do("checkpoint 0", "wait 100ms", "truncate *", "until ready *", "wipe 1", "start 1")
		s.requireFormat("*", nextFormat)
	})
}

// Afterwards this release must refuse a folder by its label, or else find nothing in it that it lacks.
func TestACrashAtEveryDiskOperationOfAnActivation(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.diskTime = 500 * us
	operation := 1
	for crashed := true; crashed; operation++ {
		s := newStory(shape)
		s.play(t, func() {
			s.upgradeAll()
			victim := s.machines[2]
			s.do("load via 1")
			s.propose(s.machines[0])
			victim.disk.FailAfter(operation)
			end := s.now + 40*ms
			s.waitFor(func() bool { return victim.process == nil || s.now > end })
			crashed = victim.process == nil
			if s.install("2", thisRelease); victim.refusal != nil && victim.refusal.Thing != "the folder" {
				s.failf("after a crash at operation %d, the label did not say that %v", operation, victim.refusal)
			}
			s.install("2", nextRelease)
			s.requireFormat("*", nextFormat)
		})
	}
	if operation < 10 {
		t.Errorf("the work cannot have been done in %d operations", operation)
	}
}

// An operator upgrades, rolls back and activates at random, among other faults. The oracle
// requires that all replicas pass each barrier in one format, and that no command is lost.
func TestRecklessUpgrades(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	activations, refusals := 0, 0
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			shape := plainShape(3 + 2*int(seed%2))
			shape.logBytes, shape.diskTime = 32<<10, 500*us
			s := newStory(shape)
			s.play(t, func() {
				if s.upgradeRecklessly(rand.New(rand.NewPCG(seed, 0))) {
					activations++
				}
				refusals += s.reached["refused a format"]
			})
		})
	}
	if activations < 10 || refusals < 10 {
		t.Errorf("only %d runs activated the format, and only %d starts were refused", activations, refusals)
	}
}

func (s *story) upgradeRecklessly(random *rand.Rand) (activated bool) {
	s.loading = true
	var load func()
	load = func() {
		if m := s.machines[random.IntN(s.replicas)]; m.process != nil {
			s.sendVia(m, []string{"INCRBY", fmt.Sprint("k", random.IntN(8)), fmt.Sprint(len(s.requests))})
		}
		if s.loading {
			s.after(5*ms, load)
		}
	}
	load()
	proposed := false
	for range 60 {
		m := s.machines[random.IntN(s.replicas)]
		switch id := fmt.Sprint(m.id); random.IntN(10) {
		case 0:
			s.install(id, thisRelease)
		case 1:
			s.do("cut "+id+" <> *", "wait 30ms", "mend "+id+" <> *")
		case 2, 3, 4, 5:
			if m.release == thisRelease || m.process == nil {
				s.install(id, nextRelease)
			}
		default:
			a := &replica.Activation{Format: nextFormat}
			for range 1 + random.IntN(8) {
				obstacle := m.advance(a)
				activated = activated || obstacle == nil
				proposed = proposed || strings.Contains(fmt.Sprint(obstacle), "has been proposed")
				s.runFor(ms)
			}
		}
		s.runFor(ms << random.IntN(9))
		if s.reached["refused a format"] > 0 && !proposed {
			s.failf("a roll back was refused before any activation")
		}
	}
	if s.upgradeAll(); activated {
		s.requireFormat("*", nextFormat)
	}
	return activated
}

func TestAStoryCanBeginInTheOldFormat(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.foundedIn = format.First
	s := newStory(shape)
	s.play(t, func() {
		s.do("send before via 1 INCRBY k 1", "replies before")
		s.requireFormat("*", format.First)
		s.do("activate via 2", "until activated *", "send after via 1 INCRBY k 1", "replies after")
		if before, after := s.oracle.formatAt(s.named["before"].answeredAt), s.oracle.formatAt(s.named["after"].sentAt); before != format.First || after != format.Supported.Newest {
			s.failf("the oracle puts the requests in formats %d and %d", before, after)
		}
	})
}

func TestFoundersOfTwoReleasesBeginInAFormatThatAllHave(t *testing.T) {
	t.Parallel()
	for old := range 3 {
		w := newWorld(plainShape(3), rand.New(rand.NewPCG(1, 0)), nil)
		for _, m := range w.machines {
			m.lacksNewest = m.id == old
		}
		w.heal(w.machines)
		if w.requireAnswers(w.machines); w.err != nil {
			t.Errorf("with the earlier release on replica %d: %v", old, w.err)
		}
	}
}

// A power cut can leave a founder's label with its cluster's format, and without its name.
func TestAFolderFromAnInterruptedFoundingStopsNoFounderOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	w := newWorld(plainShape(3), rand.New(rand.NewPCG(1, 0)), nil)
	leftOver, founders := w.machines[0], w.machines[1:]
	must(0, label.Keep(leftOver.disk, format.Supported, must(label.Read(leftOver.disk, format.Supported))).Raise(format.Supported.Newest))
	for _, m := range founders {
		m.lacksNewest = true
	}
	w.heal(w.machines)
	w.runFor(20 * w.electionTimeout)
	w.requireAnswers(founders)
	leftOver.wipe()
	if w.healAll(); w.err != nil {
		t.Error(w.err)
	}
}
