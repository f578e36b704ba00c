//go:build !race

package sim

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk/disktest"
)

func servingWorld(s shape) *world {
	w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
	w.heal(w.machines)
	w.requireAnswers(w.machines)
	w.runFor(100 * ms)
	return w
}

func TestADiskThatHasOnlyVotedForWhatCopiesLack(t *testing.T) {
	err := returnBesideCopies(t, func(w *world, returning *machine) {
		others := w.machines[1:]
		r := w.dial(others[0]).send(add("paid", 500).args, add("paid", 500).command)
		w.runUntil(time.Second, func() bool { return returning.loggedUntil > r.sentAt+w.delay })
		returning.process.paused = true
		if !w.runUntil(time.Second, r.ran) {
			t.Fatal("the others do not answer without it")
		}
	})
	knownbug.Expect(t, "A4", "it has joined the copies", func() error { return err })
}

func TestADiskThatHasJustAnsweredWhatCopiesLack(t *testing.T) {
	err := returnBesideCopies(t, func(w *world, returning *machine) {
		w.insist(returning, func() spoken { return add("paid", 500) })
	})
	knownbug.Expect(t, "K100", "it has joined the copies", func() error { return err })
}

// So no replica can tell the two apart unless it syncs once more before each answer, after the others have synced.
func TestADiskThatHasAnsweredCanLookLikeOneThatHasNot(t *testing.T) {
	t.Parallel()
	diskAfterPayment := func(reachesOthers bool) map[string]string {
		w := servingWorld(plainShape(3))
		m := w.machines[0]
		m.diskStalledUntil = w.now + time.Hour
		for id := range w.machines {
			w.links[0][id].cut = !reachesOthers
		}
		r := w.dial(m).send(add("paid", 500).args, add("paid", 500).command)
		if w.runUntil(100*ms, r.ran) != reachesOthers {
			t.Fatalf("it has reached the others: %v; and has run: %v", reachesOthers, r.ran())
		}
		m.kill()
		return filesOf(t, m.disk)
	}
	if answered := diskAfterPayment(true); len(answered) == 0 || !maps.Equal(answered, diskAfterPayment(false)) {
		t.Error("the disks differ, so a replica could notice that it has answered")
	}
}

func filesOf(t *testing.T, d *disktest.Memory) map[string]string {
	names, err := d.List()
	if err != nil {
		t.Fatal(err)
	}
	files := map[string]string{}
	for _, name := range names {
		file, err := d.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		contents, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
		if err != nil {
			t.Fatal(err)
		}
		files[name] = string(contents)
	}
	return files
}

// returnBesideCopies cuts the power after one more command, runs copies of all disks from before that, and puts one original back.
func returnBesideCopies(t *testing.T, lastCommand func(w *world, returning *machine)) error {
	t.Parallel()
	w := servingWorld(plainShape(3))
	var copies []*disktest.Memory
	for _, m := range w.machines {
		copies = append(copies, m.disk.Clone())
	}
	returning, original := w.machines[0], w.machines[0].disk
	lastCommand(w, returning)
	for id, m := range w.machines {
		m.crash()
		m.disk = copies[id]
	}
	w.unobserved = true
	w.heal(w.machines)
	if w.requireAnswers(w.machines); w.err != nil {
		t.Fatal(w.err)
	}
	returning.crash()
	returning.disk = original
	returning.start()
	joined := w.runUntil(2*time.Second, returning.ready)
	if !joined && !errors.Is(w.err, paxos.ErrForked) {
		t.Fatalf("it has neither joined nor stopped: %v", w.err)
	}
	if joined {
		return errors.New("it has joined the copies")
	}
	return nil
}

func TestAKillAfterAnOverloadThatLeftAReplicaBehind(t *testing.T) {
	t.Parallel()
	d := newFrontEnd(t, 1, false)
	g, slow, victim := d.newGateways(4, gateways{loaders: true, insist: true}), d.machines[2], d.machines[0]
	if slow == d.coordinator() {
		slow, victim = victim, slow
	}
	g.load(100)
	for range 30 { // it has a fifth of the others' time
		slow.executorStalledUntil = d.now + 80*ms
		d.runFor(100 * ms)
	}
	g.loaders = false
	victim.kill()
	killedAt := d.now
	d.requireAnswers(d.machines[1:2])
	knownbug.Expect(t, "K5", `for (\d(\.\d+)?s|\d+ms)`, func() error {
		if waited := d.now - killedAt; waited > time.Second {
			return fmt.Errorf("a write waited for %v", waited)
		}
		return nil
	})
}

func TestAFollowerThatFellBehindInAnOverload(t *testing.T) {
	t.Parallel()
	d := newFrontEnd(t, 1, false)
	f, g := d.addFollower(), d.newGateways(4, gateways{loaders: true, insist: true})
	d.healFollowers()
	g.load(100)
	f.executorStalledUntil = d.now + 1500*ms
	d.runFor(1500 * ms)
	knownbug.Expect(t, "K11", `it is "behind"`, func() error {
		if !d.runUntil(2*time.Second, f.ready) {
			return fmt.Errorf("it is %q", f.process.node.NotReady())
		}
		return nil
	})
	g.loaders = false
	d.healFollowers()
}

func TestAFollowerThatMissesItsLastPieceOfHistory(t *testing.T) {
	t.Parallel()
	w := servingWorld(plainShape(1))
	f := w.addFollower()
	w.healFollowers()
	w.links[0][f.id].cut = true
	w.requireAnswers(w.machines)
	w.runFor(20 * ms)
	w.connectFollower(f)
	knownbug.Expect(t, "K14", `it is "behind"`, func() error {
		if w.runUntil(time.Second, func() bool { return !f.ready() }) {
			return fmt.Errorf("it is %q", f.process.node.NotReady())
		}
		return nil
	})
	if w.healFollowers(); w.err != nil {
		t.Error(w.err)
	}
}
