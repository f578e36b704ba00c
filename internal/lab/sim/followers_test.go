//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/datadir"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/discovery"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

func TestFollowerSeeds(t *testing.T) {
	t.Parallel()
	seeds := 300
	if testing.Short() {
		seeds = 20
	}
	result := Campaign(RunFollowers, 1, seeds, 1)
	for _, err := range result.Failures {
		t.Fatalf("%v\nreplay it: go run ./internal/lab/sim/simulate -followers -trace -seed N", err)
	}
	for _, path := range []string{"asked a follower", "checked a ready follower's lag", "took a checkpoint for a follower"} {
		if result.Reached[path] == 0 {
			t.Errorf("no run %s, so this proves nothing about that", path)
		}
	}
}

// A machine starts again beside its replacement, and is then cut off for all terms.
func TestFollowerSeed1831(t *testing.T) {
	t.Parallel()
	for _, err := range RunFollowers(1831, nil).Failures {
		t.Error(err)
	}
}

// withFollower runs a story in a calm cluster that serves, and whose follower has yet to start.
func withFollower(t *testing.T, s shape, story func(w *world, f *machine)) error {
	t.Parallel()
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	f := w.addFollower()
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	story(w, f)
	return w.err
}

func withReadyFollower(t *testing.T, story func(w *world, f *machine)) {
	err := withFollower(t, plainShape(3), func(w *world, f *machine) {
		if w.healFollowers(); w.err == nil {
			story(w, f)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFollowerRefusesAClusterThatCanBeRolledBack(t *testing.T) {
	s := plainShape(3)
	s.foundedIn = format.Supported.Oldest
	err := withFollower(t, s, func(w *world, f *machine) {
		f.start()
		if w.runFor(time.Second); f.disk.Bytes() != 0 {
			t.Error("it has touched its folder")
		}
	})
	if !errors.Is(err, discovery.ErrNoFollowersYet) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAFollowerIsNotReadyUntilItsDigestIsConfirmed(t *testing.T) {
	err := withFollower(t, plainShape(3), func(w *world, f *machine) {
		for _, m := range w.machines {
			m.snapshotsStalledUntil = w.now + 2*time.Second
		}
		f.start()
		if w.runFor(time.Second); f.process.node.NotReady() != health.Unconfirmed {
			t.Errorf("it is %q, and no voter has merged a checkpoint", f.process.node.NotReady())
		}
		w.healFollowers()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFollowerThatDiffersRebuildsAndTroublesNoVoter(t *testing.T) {
	withReadyFollower(t, func(w *world, f *machine) {
		miscount(f)
		w.requireAnswers(w.machines)
		w.saveCheckpoint()
		w.runFor(time.Second)
		w.healFollowers()
		if _, err := disk.ReadChecked(f.disk, "diverged"); err != nil || w.reached["diverged"] != 1 || w.reached["disputed a state"] != 0 {
			t.Errorf("its evidence: %v; the paths: %v", err, w.reached)
		}
	})
}

func TestAFollowerThatIsCutOffSaysSo(t *testing.T) {
	withReadyFollower(t, func(w *world, f *machine) {
		// It still hears one voter, which is cut off with it.
		for _, id := range []int{1, 2} {
			for _, other := range []int{0, f.id} {
				w.links[id][other].cut, w.links[other][id].cut = true, true
			}
		}
		w.runFor(5 * time.Second)
		if s := f.process.node.Status(); s.NotReady != health.NoMajority || s.Following.LagSeconds < 4.5 {
			t.Errorf("after 5 s it says %+v", s.Following)
		}
		if seen := w.machines[1].process.node.Status().Followers; len(seen) != 1 || seen[0].NotReady == health.None || seen[0].LagSeconds < 4.5 {
			t.Errorf("after 5 s a voter says %+v", seen)
		}
	})
}

func TestAFollowerKeepsWhatAllTheVotersHaveForgotten(t *testing.T) {
	forgetBesideAFollower(t, func(*world) {})
}

func TestAFollowerKeepsWhatTheVotersForgotManyTermsAgo(t *testing.T) {
	forgetBesideAFollower(t, func(w *world) { w.changeCoordinator(w.machines, 2*allTerms) })
}

func TestAFollowerKeepsWhatTheVotersForgotManyColdStartsAgo(t *testing.T) {
	forgetBesideAFollower(t, (*world).forgetColdStarts)
}

func TestASoundFollowerReturnsAfterManyColdStarts(t *testing.T) {
	err := withFollower(t, plainShape(3), func(w *world, f *machine) {
		w.healFollowers()
		f.kill()
		w.forgetColdStarts()
		w.healFollowers()
	})
	knownbug.Expect(t, "K9", "away for too many elections", func() error { return err })
}

func (w *world) forgetColdStarts() {
	for range 2 * allTerms {
		for _, m := range w.machines {
			m.kill()
		}
		w.heal(w.machines)
		w.requireAnswers(w.machines)
	}
}

func TestANewFollowerCatchesUpHoweverManyColdStartsOldTheSavedStateIs(t *testing.T) {
	s := plainShape(3)
	s.readAheadBytes = 1 << 10 // so that bulletins come before the history does
	err := withFollower(t, s, func(w *world, f *machine) {
		w.saveCheckpoint()
		w.forgetColdStarts()
		f.start()
		w.runUntil(time.Second, func() bool { return w.reached["installed a snapshot"] > 0 })
		for _, m := range w.machines {
			m.readsStalledUntil = w.now + 300*ms
		}
		w.healFollowers()
	})
	if err != nil {
		t.Error(err)
	}
}

// That voter has never restarted, so no term of the other history has a coordinator that votes from its disk.
func TestAFollowerKeepsWhatWasForgottenUnderAVoterThatWasCutOff(t *testing.T) {
	s := plainShape(3)
	s.logBytes, s.recentTerms, s.strictStart = 32<<10, 64, true
	err := withFollower(t, s, func(w *world, f *machine) {
		absent := w.coordinator()
		present := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == absent })
		w.runFor(100 * ms)
		absent.process.paused = true
		(&lagTrial{world: w}).isolate(absent.id)
		old := []*disktest.Memory{present[0].disk.Clone(), present[1].disk.Clone()}
		for range 20 {
			w.requireAnswers(present)
		}
		w.healFollowers()
		f.kill()
		for i, m := range present {
			m.crash()
			m.disk = old[i]
		}
		w.unobserved = true
		w.heal(w.machines)
		w.links[present[0].id][present[1].id].cut, w.links[present[1].id][present[0].id].cut = true, true
		w.requireAnswers([]*machine{absent})
		w.runFor(time.Second)
		w.heal(w.machines)
		for range 100 { // elections without a restart
			w.requireAnswers(w.machines)
			p := w.coordinator().process
			p.paused = true
			w.requireAnswers([]*machine{w.machines[(p.id+1)%w.replicas]})
			w.runFor(2 * w.electionTimeout)
			p.resume()
		}
		f.start()
		w.runFor(2 * time.Second)
	})
	if !errors.Is(err, paxos.ErrForked) || !strings.Contains(err.Error(), "follower") {
		t.Errorf("it ended with %v", err)
	}
}

// forgetBesideAFollower puts all the voters' disks back, and has them go on while their follower is away.
func forgetBesideAFollower(t *testing.T, goOn func(*world)) {
	if err := forgetInFormat(t, format.Supported.Newest, goOn); err != nil {
		t.Error(err)
	}
}

func TestAFollowerBesideVotersThatForgotManyTermsAgoInFormat8(t *testing.T) {
	if err := forgetInFormat(t, format.Eight, func(w *world) { w.changeCoordinator(w.machines, 2*allTerms) }); err != nil {
		t.Error(err)
	}
}

func forgetInFormat(t *testing.T, in format.Number, goOn func(*world)) error {
	s := plainShape(3)
	s.logBytes, s.foundedIn = 32<<10, in
	err := withFollower(t, s, func(w *world, f *machine) {
		var old []*disktest.Memory
		for _, m := range w.machines {
			old = append(old, m.disk.Clone())
		}
		w.requireAnswers(w.machines)
		w.healFollowers()
		f.kill()
		for id, m := range w.machines {
			m.crash()
			m.disk = old[id]
		}
		w.unobserved = true
		w.heal(w.machines)
		goOn(w)
		for range 200 { // so that only their state is left to fetch
			w.requireAnswers(w.machines)
		}
		f.start()
		w.runFor(2 * time.Second)
	})
	if !errors.Is(err, paxos.ErrForked) || !strings.Contains(err.Error(), "follower") {
		return fmt.Errorf("it ended with %v", err)
	}
	return nil
}

// worstLag keeps a machine writing for a while.
func (w *world) worstLag(through, follower *machine, d time.Duration) (worst time.Duration) {
	for end := w.now + d; w.now < end && w.err == nil; w.runFor(5 * ms) {
		w.requireAnswers([]*machine{through})
		worst = max(worst, time.Duration(follower.process.node.Status().Following.LagSeconds*float64(time.Second)))
	}
	return worst
}

func TestADistantFollowerLagsByLittleMoreThanARoundTrip(t *testing.T) {
	withReadyFollower(t, func(w *world, f *machine) {
		for id := range w.replicas {
			w.links[id][f.id].slow, w.links[f.id][id].slow = 40*ms, 40*ms
		}
		w.runFor(3 * time.Second) // an idle stream must stay open
		if lag := w.worstLag(w.machines[0], f, 2*time.Second); lag > 80*ms+2*heartbeat {
			t.Errorf("it was %v behind", lag)
		}
		for id, m := range w.machines {
			m.process.paused = true
			if lag := w.worstLag(w.machines[(id+1)%w.replicas], f, time.Second); lag > 400*ms {
				t.Errorf("it was %v behind while replica %d was frozen", lag, id)
			}
			m.process.resume()
			w.requireAnswers(w.machines)
		}
	})
}

func TestADeposedReplicaNeverStartsAgain(t *testing.T) {
	err := withFollower(t, plainShape(3), func(w *world, _ *machine) {
		m := w.machines[0]
		m.process.do(m.process.node.Depose)
		if w.runFor(time.Second); !errors.Is(w.err, datadir.ErrDeposed) {
			t.Errorf("it ended with %v", w.err)
		}
		w.err = nil
		m.crash()
		m.start()
	})
	if !errors.Is(err, datadir.ErrDeposed) {
		t.Errorf("its next start ended with %v", err)
	}
}
