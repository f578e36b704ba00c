//go:build !race

package sim

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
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
	if !errors.Is(err, replica.ErrNoFollowersYet) {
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

func TestAFollowerKeepsWhatAllTheVotersHaveForgotten(t *testing.T) { forgetBesideAFollower(t, 0) }

func TestAFollowerKeepsWhatTheVotersForgotManyTermsAgo(t *testing.T) {
	forgetBesideAFollower(t, 2*allTerms)
}

// forgetBesideAFollower puts all the voters' disks back, and has them go on through some elections while their follower is away.
func forgetBesideAFollower(t *testing.T, elections int) {
	s := plainShape(3)
	s.logBytes = 32 << 10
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
		w.changeCoordinator(w.machines, elections)
		for range 200 { // so that only their state is left to fetch
			w.requireAnswers(w.machines)
		}
		f.start()
		w.runFor(2 * time.Second)
	})
	if !errors.Is(err, paxos.ErrForked) || !strings.Contains(err.Error(), "follower") {
		t.Errorf("it ended with %v", err)
	}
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
		if w.runFor(time.Second); !errors.Is(w.err, replica.ErrDeposed) {
			t.Errorf("it ended with %v", w.err)
		}
		w.err = nil
		m.crash()
		m.start()
	})
	if !errors.Is(err, replica.ErrDeposed) {
		t.Errorf("its next start ended with %v", err)
	}
}
