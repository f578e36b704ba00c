package session

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// connectToEdges has links lead to edges of one store, whose second group is that cluster.
func (s *script) connectToEdges(second uint64, replicas ...int) {
	for _, i := range replicas {
		pong := Pong{Clock: epoch.Add(s.now), Ready: true, Cluster: ourCluster, Format: format.First, Members: []Member{{1, 5}, {2, second}}}
		pong.Cluster = s.NameOf(s.now, i, pong)
		s.LinkUp(s.now, i, pong)
	}
}

func TestAnEdgeOfARestoredCopyIsOfAnotherCluster(t *testing.T) {
	for _, named := range []uint64{0, ourCluster} {
		s := unlinked(t, 3)
		s.config.Cluster = named
		s.connectToEdges(99, 2)
		s.connectToEdges(6, 0, 1)
		if !s.Ready() || !s.Foreign(2) || s.Foreign(0) {
			t.Fatal("the copy is in use")
		}
		tag := s.submit(add("k"))
		s.takeOne()
		s.connectToEdges(99, 0, 1)
		s.wait(ms)
		s.wantAnswer(tag, command.CodeUnknown)
	}
}

func TestAnotherEdgeIsTriedForAGroupThatOneCannotReach(t *testing.T) {
	s := unlinked(t, 2)
	s.connectToEdges(6, 0, 1)
	tag := s.submit(add("k"))
	first := s.takeOne()
	s.reply(first, command.GroupDown)
	second := s.takeOne()
	if second.replica == first.replica {
		t.Error("it asks the same edge again")
	}
	s.reply(second, command.GroupDown)
	s.wantAnswer(tag, command.CodeTryAgain)
}

func TestARefusalIsMadeSureThroughAnEdgeWithGroups(t *testing.T) {
	s := unlinked(t, 1)
	s.connectToEdges(6, 0)
	tag := s.submit(add("k"))
	s.takeOne()
	s.connectToEdges(6, 0)
	s.wait(100 * ms)
	for _, again := range s.take() {
		s.reply(again, command.AppendError(nil, command.CodeOOM, "full"))
	}
	withdrawal := s.takeOne()
	if !withdrawal.command.IsWithdrawal() {
		t.Fatalf("it sends %v", withdrawal.command)
	}
	s.reply(withdrawal, command.Withdrawn)
	s.wantAnswer(tag, command.CodeOOM)
}

func TestAnEdgeThatIsDownDoesNotOutvoteTheRestoreOfAGroup(t *testing.T) {
	s := unlinked(t, 2)
	s.connectToEdges(6, 0, 1)
	s.LinkDown(s.now, 1)
	tag := s.submit(add("k"))
	s.takeOne()
	s.connectToEdges(99, 0)
	s.wait(ms)
	if s.wantAnswer(tag, command.CodeUnknown); !s.Ready() {
		t.Error("it uses no edge")
	}
}

func TestAStoresNameAloneChoosesNoCopyOfIt(t *testing.T) {
	s := unlinked(t, 3)
	s.config.Cluster = ourCluster
	if s.connectToEdges(99, 2); s.Ready() {
		t.Error("it uses the first copy that answers")
	}
}

func TestAnEdgeThatKnowsNoAccountsDecidesNothing(t *testing.T) {
	ran := command.AppendInt(nil, 1)
	for _, c := range []struct {
		name string
		// hedged has the second copy leave before any reply.
		hedged        bool
		first, second command.Reply
		want          command.Reply
	}{
		{"another is asked", false, replyUnknownKind, ran, ran},
		{"all are old", false, replyUnknownKind, replyUnknownKind, command.NeedsFormat10},
		{"the other copy runs", true, replyUnknownKind, ran, ran},
	} {
		s := unlinked(t, 2)
		s.connectToEdges(6, 0, 1)
		s.wait(ms)
		tag := s.submit(onAccount(t, "th.charge", "acme", "cost", "1"))
		first := s.takeOne()
		var second wired
		if c.hedged {
			second = s.waitForOne()
		}
		s.reply(first, c.first)
		if s.wantNoAnswer(tag); !c.hedged {
			second = s.takeOne()
		}
		if s.reply(second, c.second); string(s.answers[tag]) != string(c.want) || first.replica == second.replica {
			t.Errorf("%s: edges %d and %d give %q", c.name, first.replica, second.replica, s.answers[tag])
		}
	}
}
