package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/localcopy"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/shared"
)

// spoilTheOnlyDonor has replica 0 miscount a blind add, which no sum of writes shows. It then
// saves the wrong value at a cut of its own, and is the only one with a state to give.
func (s *story) spoilTheOnlyDonor() {
	s.scrubPeriod = 50 * ms
	s.do("restart 0", "until ready 0")
	s.scrubPeriod = time.Hour
	s.do("miscount 0", "ask via 1 TH.ADD k 5", "wait 200ms")
}

func (s *story) wantEverywhere(key, value string) {
	for _, m := range s.machines {
		s.out.Reset()
		if s.ask([]string{"via", string(rune('0' + m.id)), "GET", key}); !strings.HasSuffix(s.out.String(), `: "`+value+"\"\n") {
			s.failf("%s should be %s:%s", key, value, s.describe())
		}
	}
}

func (s *story) wantEvidence(want string) {
	s.out.Reset()
	if s.do("evidence"); !strings.Contains(s.out.String(), "replicas "+want+": no evidence") {
		s.failf("only replicas %s should have kept their states", want)
	}
}

func (s *story) waitForDispute() {
	answers := func(m *machine) bool { return m.process.node.NotReady() != health.StateDiffers }
	if !s.waitFor(func() bool { return !slices.ContainsFunc(s.machines, answers) }) {
		s.failf("not all know that their states differ:%s", s.describe())
	}
}

func TestCopiesOfAWrongStateDoNotOutvoteTheSoundReplicas(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.spoilTheOnlyDonor()
		s.do("stall snapshots 12 500ms", "wipe 34", "start 34", "wait 2s")
		if s.reached["diverged"] < 3 {
			s.failf("only %d wrong states were given up", s.reached["diverged"])
		}
		s.wantEverywhere("k", "5")
		s.wantEvidence("12")
	})
}

// outvoteAMajorityThatIsAhead has the sound two, 1 and 2, give their verdict and then be cut off.
// The wrong three hear of it only after they have acknowledged and saved one more command.
func (s *story) outvoteAMajorityThatIsAhead() {
	s.spoilTheOnlyDonor()
	s.do("stall snapshots 12 500ms", "wipe 34", "start 34", "until member 3", "until member 4", "hold 12 > 034", "wait 1s")
	s.do("cut 034 > 12", "ask via 0 INCRBY late 7", "checkpoint 0", "wait 100ms", "mend 12 > 034", "wait 1s")
}

func TestAnOutvotedMajorityKeepsWhatTheSoundReplicasLack(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.outvoteAMajorityThatIsAhead()
		for _, m := range s.some("034") {
			if storeOn(m).View().Hollow {
				s.failf("replica %d has given up a command that no sound replica has", m.id)
			}
			if m.ready() {
				s.failf("replica %d answers from a state that is outvoted", m.id)
			}
		}
		s.do("mend * <> *", "wait 6s")
		s.wantEverywhere("k", "5")
		s.wantEverywhere("late", "7")
		s.wantEvidence("12")
	})
}

// The sound replicas would become copies of the wrong state, and its one witness would then be believed.
func TestAnOutvotedStateIsNotOffered(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(5))
	s.play(t, func() {
		s.outvoteAMajorityThatIsAhead()
		installs := s.reached["installed a snapshot"]
		s.do("wipe 2", "cut 1 <> 2", "mend 034 > 2", "start 2", "wait 1s")
		if s.reached["installed a snapshot"] > installs {
			s.failf("an empty replica has fetched a state that is known to be wrong")
		}
		s.do("mend * <> *", "wait 6s")
		s.wantEverywhere("k", "5")
	})
}

// Of three, one has gone wrong and another is its copy. Only an operator can tell which of the two witnesses is right.
func TestWitnessesThatTieAnswerNothingUntilOneIsEmptied(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.spoilTheOnlyDonor()
		s.do("wipe 2", "start 2")
		s.waitForDispute()
		s.do("wait 2s", "restart 1")
		s.waitForDispute()
		s.do("wipe 0", "start 0", "wait 2s")
		s.wantEverywhere("k", "5")
	})
}

func TestDigestsWithNoMajorityStopEveryReplica(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("miscount 0", "ask via 2 TH.ADD k 5", "wait 20ms", "miscount 1", "ask via 2 TH.ADD other 5", "wait 20ms", "checkpoint 2")
		s.waitForDispute()
		s.do("wipe 0", "start 0", "until member 0", "wait 200ms", "wipe 1", "start 1", "wait 2s")
		s.wantEverywhere("k", "5")
		s.wantEverywhere("other", "5")
	})
}

func TestADisputeEndsWhenAnAbsentWitnessReturns(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("crash 2", "miscount 0", "ask via 1 TH.ADD k 5", "wait 20ms", "checkpoint 1", "until someone disputed a state")
		s.do("wait 3s", "start 2", "wait 3s")
		s.wantEverywhere("k", "5")
		s.wantEvidence("12")
	})
}

func TestACopyThatHasMatchedIsAWitnessForGood(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("ask via 0 TH.ADD k 5", "checkpoint 0", "wait 100ms")
		for _, id := range []string{"1", "2"} {
			s.do("wipe "+id, "start "+id, "until someone became a witness", "restart "+id, "until ready "+id)
		}
		s.do("miscount 0", "ask via 1 TH.ADD k 5", "wait 20ms", "checkpoint 1", "until someone diverged")
		s.wantEverywhere("k", "10")
		s.wantEvidence("12")
	})
}

func TestAWrongWriteIsFoundWithoutWaitingForACheckpoint(t *testing.T) {
	t.Parallel()
	shape := plainShape(3)
	shape.barrierEvery = 200 * ms
	s := newStory(shape)
	s.play(t, func() {
		s.do("wait 500ms", "miscount 0", "ask via 1 INCRBY k 5", "until someone diverged")
		s.wantEverywhere("k", "5")
		s.wantEvidence("12")
	})
}

// backUp returns once a backup at a replica could be made whole, or has failed.
func (s *story) backUp(m *machine) (err error) {
	var request replica.BackupRequest
	var agreed bool
	s.waitFor(func() bool { return request.Advance(m.process.node).Digest != 0 })
	if !s.waitFor(func() bool { agreed, err = request.Agreed(m.process.node); return agreed || err != nil }) {
		s.failf("the backup at replica %d has neither ended nor failed:%s", m.id, s.describe())
	}
	return err
}

func TestABackupEndsOnlyOnceThePeersHaveItsDigest(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("miscount 0", "ask via 1 TH.ADD k 5", "wait 20ms", "stall snapshots 12 500ms")
		if err := s.backUp(s.machines[0]); !errors.Is(err, localcopy.ErrStateDiffers) && !errors.Is(err, shared.ErrLoading) {
			s.failf("a backup of the wrong state gave %v", err)
		}
		s.wantEverywhere("k", "5")
		// One witness and a copy that nobody can confirm are all that is left, and a backup is then most needed.
		s.do("wait 200ms", "stall snapshots 1 1s", "wipe 0", "start 0", "until member 0", "crash 1")
		if err := s.backUp(s.machines[2]); err != nil {
			s.failf("a backup of the right state gave %v", err)
		}
	})
}

// The slow peers skip the backup's checkpoint, and by the next a write has covered the wrong value up.
func TestALaterCheckpointDoesNotVouchForABackup(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("miscount 0", "ask via 1 TH.ADD k 5", "wait 20ms", "stall snapshots 12 500ms")
		s.after(100*ms, func() { s.do("send over via 1 PSETEX k 3600000 1") })
		s.after(200*ms, func() { askForCheckpoint(s.machines[0]) })
		if err := s.backUp(s.machines[0]); !errors.Is(err, localcopy.ErrUnmatched) {
			s.failf("a backup of the wrong state gave %v", err)
		}
		if err := s.backUp(s.machines[0]); err != nil {
			s.failf("the next backup gave %v", err)
		}
	})
}

// The replica itself is ready and has sent every chunk, so nothing else would end the wait.
func TestABackupEndsThoughThePeersNeverMerge(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.do("ask via 1 TH.ADD k 5", "stall snapshots 12 70s")
		var request replica.BackupRequest
		var err error
		node := s.machines[0].process.node
		s.waitFor(func() bool { return request.Advance(node).Digest != 0 })
		if s.runUntil(69*time.Second, func() bool { _, err = request.Agreed(node); return err != nil }); !errors.Is(err, localcopy.ErrUnmatched) {
			s.failf("the backup gave %v", err)
		}
	})
}

func TestAReplicaThatMisreadsACommandGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.setScene()
	s.do("miscount 0", "ask via 1 TH.ADD k 5", "wait 100ms")
	s.out.Reset()
	s.do("ask via 0 GET k")
	if s.err != nil {
		t.Fatal(s.err)
	}
	knownbug.Expect(t, "A12", `via 0: "13"`, func() error {
		if got := s.out.String(); strings.Contains(got, `"`) && !strings.Contains(got, `"5"`) {
			return errors.New(got)
		}
		return nil
	})
}

// refillBesideADispute has replica 2 fetch the state from two that differ in many chunks.
func (s *story) refillBesideADispute() {
	s.do("crash 2")
	for key := range 12 {
		s.do("miscount 0", fmt.Sprint("ask via 1 TH.ADD k", key, " 5"), "wait 20ms")
	}
	s.do("checkpoint 1", "until someone disputed a state", "wait 1s", "wipe 2", "start 2")
}

func TestADisputeOfTwoEndsOnceTheThirdHasFetchedTheState(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.refillBesideADispute()
		s.do("wait 5s")
		knownbug.Expect(t, "K101", "no replica answers", func() error {
			if !slices.ContainsFunc(s.machines, (*machine).ready) {
				return errors.New("no replica answers")
			}
			return nil
		})
		s.do("wipe 0", "start 0", "wait 3s")
	})
}

func TestAStateIsNotPiecedTogetherFromDonorsThatDiffer(t *testing.T) {
	t.Parallel()
	s := newStory(plainShape(3))
	s.play(t, func() {
		s.refillBesideADispute()
		s.waitForDispute()
		digests := map[string]bool{}
		for _, m := range s.machines {
			digests[m.process.node.Status().CheckpointDigest] = true
		}
		if len(digests) != 2 {
			s.failf("the replicas have the digests %v, though only two states were ever made", digests)
		}
		s.do("wipe 0", "start 0", "wait 3s")
		s.wantEverywhere("k0", "5")
	})
}
