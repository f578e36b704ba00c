package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

const ourCluster, theirCluster = 11, 22

// unlinked returns a script whose replicas say only what the test has them say.
func unlinked(t *testing.T, replicas int) *script {
	s := &script{T: t, Client: New(Config{Replicas: replicas}), frozen: map[int]bool{}, answers: map[uint64]command.Reply{}}
	for i := range replicas {
		s.frozen[i] = true
	}
	return s
}

func (s *script) connectTo(cluster uint64, replicas ...int) {
	for _, i := range replicas {
		s.LinkUp(s.now, i, Pong{Clock: epoch.Add(s.now), Ready: true, Cluster: cluster})
	}
}

func TestOnlyTheClusterOfMostAddressesIsUsed(t *testing.T) {
	s := unlinked(t, 5)
	s.LinkUp(0, 4, Pong{Clock: epoch.Add(time.Hour), Ready: true, Cluster: theirCluster})
	s.connectTo(ourCluster, 0, 1)
	s.submit(add("k"))
	if s.wait(10 * ms); s.Ready() || len(s.wire) > 0 {
		t.Fatalf("with no cluster at most addresses, ready is %t and %d copies were sent", s.Ready(), len(s.wire))
	}
	s.connectTo(ourCluster, 2)
	s.LinkDown(s.now, 1) // which still counts
	s.Pong(s.now, 4, Pong{Clock: epoch.Add(time.Hour), Ready: true, Cluster: theirCluster})
	for range 50 {
		s.submit(add("k"))
		s.wait(10 * ms) // nobody answers, so the client tries every way that it has
	}
	if len(s.wire) < 50 || !s.Foreign(4) || s.Clock(0) != epoch {
		t.Fatalf("%d copies were sent, foreign is %t, and the clock began at %v", len(s.wire), s.Foreign(4), s.Clock(0))
	}
	for _, w := range s.take() {
		if w.replica == 4 {
			t.Fatal("a command went to the other cluster")
		}
	}
}

func TestNothingInFlightFollowsTheAddressesToAnotherCluster(t *testing.T) {
	s := unlinked(t, 3)
	s.connectTo(ourCluster, 0, 1, 2)
	tag := s.submit(add("k"))
	before := s.takeOne()
	others := []int{(before.replica + 1) % 3, (before.replica + 2) % 3}
	s.connectTo(theirCluster, others...)
	s.wait(ms)
	s.wantAnswer(tag, command.CodeUnknown)
	s.submit(add("k"))
	s.wait(ms)
	for _, after := range append(s.take(), s.waitForOne()) {
		if after.replica == before.replica || after.numbering().Session == before.numbering().Session {
			t.Fatalf("%+v was sent after %+v", after, before)
		}
	}
}

func TestTwoAddressesAreUsedOnlyWhileTheyAgree(t *testing.T) {
	s := unlinked(t, 2)
	for _, step := range []struct {
		act   func()
		ready bool
	}{
		{func() { s.connectTo(ourCluster, 0) }, false},
		{func() { s.connectTo(theirCluster, 1) }, false},
		{func() { s.LinkDown(s.now, 1) }, false},
		{func() { s.connectTo(ourCluster, 1) }, true},
		{func() { s.LinkDown(s.now, 1) }, true},
	} {
		if step.act(); s.Ready() != step.ready {
			t.Fatalf("ready is %t with %+v and %+v", s.Ready(), s.links.all[0].said, s.links.all[1].said)
		}
	}
}

func TestHalfOfTheAddressesAreWrongAndTheRestAreDown(t *testing.T) {
	s := unlinked(t, 2)
	s.connectTo(theirCluster, 0)
	s.submit(add("k"))
	if s.wait(10 * ms); len(s.wire) > 0 {
		t.Error("a command went to the other cluster")
	}
}

func TestAClientThatKnowsItsClusterNeedsOneAddressAndFollowsNoMajority(t *testing.T) {
	s := unlinked(t, 4)
	s.config.Cluster = ourCluster
	s.connectTo(0, 3)
	if s.Ready() {
		t.Fatal("it uses a server that names no cluster")
	}
	s.connectTo(theirCluster, 0, 1, 3)
	s.submit(add("k"))
	if s.wait(10 * ms); len(s.wire) > 0 || !s.Foreign(0) {
		t.Fatalf("%d commands went to the other cluster", len(s.wire))
	}
	s.connectTo(ourCluster, 2)
	if s.wait(ms); s.takeOne().replica != 2 {
		t.Error("the command went elsewhere")
	}
}
