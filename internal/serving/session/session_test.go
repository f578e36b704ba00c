package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/room"
)

func TestAcknowledgementStopsAtTheOldestUnansweredNumber(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 3 {
		s.submit(add("k"))
	}
	sent := s.take()
	s.reply(sent[0], ok)
	s.reply(sent[2], ok)
	s.submit(add("k"))
	if n := s.takeOne().numbering(); n.Number != 4 || n.Acked != 1 {
		t.Errorf("with 2 unanswered, got %+v", n)
	}
	s.reply(sent[1], ok)
	s.submit(add("k"))
	if n := s.waitForOne().numbering(); n.Number != 5 || n.Acked != 3 {
		t.Errorf("with 4 unanswered, got %+v", n)
	}
}

func TestSessionIsBornInClusterTimeAndRenewedAfterIdleness(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 3 {
		s.submit(add("k"))
		w := s.takeOne()
		s.reply(w, ok)
		if got, want := w.numbering().Session.Birth(), epoch.Add(s.now).UnixNano(); int64(got) != want {
			t.Errorf("at %v the session was born at %d; want %d", s.now, got, want)
		}
		s.now += time.Hour // with no Flush, as in a process that was stopped
	}
}

func TestACommandIsTimedFromArrivalToOutcome(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.submit(add("k"))
	w := s.takeOne()
	s.now += 30 * time.Millisecond
	s.reply(w, ok)
	if waits := s.Stats(s.now).Waits; waits.Counts.Total() != 1 || waits.Mean() != 30*time.Millisecond {
		t.Errorf("got %v", waits)
	}
}

func TestSessionInUseIsKept(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 30 {
		s.submit(add("k"))
		s.reply(s.takeOne(), ok)
		s.wait(time.Minute)
	}
	if s.stats.Sessions != 1 {
		t.Errorf("%d sessions, and the replicas must store each", s.stats.Sessions)
	}
}

func TestExpiredCommandIsRenumberedOnlyIfItNeverRan(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	clean := s.submit(add("k"))
	first := s.takeOne()
	s.reply(first, failure(command.CodeSessionExpired))
	second := s.takeOne()
	if second.numbering().Session == first.numbering().Session {
		t.Fatal("the expired session was used again")
	}
	s.LinkDown(s.now, second.replica)
	s.flush()
	s.reply(s.takeOne(), failure(command.CodeSessionExpired))
	s.wantAnswer(clean, command.CodeUnknown)
	if s.wait(time.Second); len(s.wire) > 0 {
		t.Errorf("a command that may have run was sent again: %v", s.wire[0].command)
	}
}

func TestNumberedCommandPassesThrough(t *testing.T) {
	numbered := command.AppendNumbered(nil, add("k"), command.NewSessionID(1e18, 7), 9, 3)
	s := newScript(t, Config{Replicas: 2})
	tag := s.submit(numbered)
	w := s.takeOne()
	if !bytes.Equal(w.command, numbered) {
		t.Errorf("sent %v; want %v", w.command, numbered)
	}
	s.reply(w, failure(command.CodeSessionExpired))
	s.wantAnswer(tag, command.CodeSessionExpired)

	// Its owner would renumber it on hearing that, so it must not hear that here.
	tag = s.submit(numbered)
	s.LinkDown(s.now, s.takeOne().replica)
	s.refuseAll(tag, command.CodeSessionExpired)
	s.wantAnswer(tag, command.CodeUnknown)
}

func TestStuckCommandDoesNotHoldUpOthers(t *testing.T) {
	s := newScript(t, Config{Replicas: 1, Pace: 1})
	stuckTag := s.submit(add("stuck"))
	stuck := s.takeOne()
	next := func() command.Numbering {
		s.now += time.Microsecond
		s.submit(add("k"))
		w := s.takeOne()
		if err := w.command.Validate(); err != nil {
			t.Fatal(err)
		}
		s.reply(w, ok)
		return w.numbering()
	}
	for range command.MaxUnacked + 10 {
		next()
	}
	s.reply(stuck, ok)
	s.wantAnswer(stuckTag, 0)

	// Both sessions go on, so that neither leaves replies stored for nothing.
	acked := map[command.SessionID]bool{}
	for range 4 {
		s.now += sweepEvery
		n := next()
		acked[n.Session] = n.Acked == n.Number-1
	}
	if len(acked) != 2 || !acked[stuck.numbering().Session] {
		t.Errorf("sessions fully acknowledged: %v", acked)
	}
}

func TestARefusedSessionAsksForTheTime(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(3*timeouts.LongestPing + timeouts.LongestPing/10) // just after a ping
	tag := s.submit(add("k"))
	s.leap = time.Hour
	for start := s.now; s.answers[tag] == nil; {
		w := s.waitForOne()
		if s.now-start > timeouts.LongestPing/10 {
			t.Fatalf("%v after the cluster's time leapt, sessions are still dated before it", s.now-start)
		}
		if int64(w.numbering().Session.Birth()) < epoch.Add(s.leap).UnixNano() {
			s.reply(w, failure(command.CodeSessionExpired))
		} else {
			s.reply(w, ok)
		}
	}
	s.wantAnswer(tag, 0)
}

// crowdedReply gets the real refusal, from a machine with no room for sessions.
func crowdedReply(t *testing.T) command.Reply {
	m := quota.NewMachine(quota.Config{Chunks: 1, MaxSnapshotBytes: 16 << 10})
	for i := range uint64(100) {
		a, c := m.NewAdmission(0, 1), command.AppendNumbered(nil, add("k"), command.NewSessionID(1e18, i), 1, 0)
		a.Begin(new(room.Allotment), 1e18, m.Summary())
		a.Consult(m.Finder())
		if refusal := a.Admit(c.Decoded()).Refusal; refusal.IsCrowded() {
			return refusal
		}
		m.Apply([]command.Command{c}, 1e18, nil)
	}
	t.Fatal("no session was refused")
	return nil
}

func TestAnotherUsersFullShareIsNotTheEdgesProblem(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	tag := s.submit(command.AppendNumbered(nil, add("k"), command.NewSessionID(1e18, 7), 9, 3))
	w := s.takeOne()
	s.reply(w, crowdedReply(t))
	s.wantAnswer(tag, command.CodeTryAgain)
	if health := s.Stats(s.now).Links[w.replica].Health; health >= Shedding {
		t.Errorf("the replica is taken to be %v", health)
	}
}

func TestOneTenantsHasteIsNotTheEdgesProblem(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	tag := s.submit(add("k"))
	w := s.takeOne()
	s.reply(w, command.TenantHurried)
	s.wantAnswer(tag, command.CodeTryAgain)
	if health := s.Stats(s.now).Links[w.replica].Health; health >= Shedding {
		t.Errorf("the replica is taken to be %v", health)
	}
}

func TestARefusedNumberDoesNotHoldBackAcknowledgements(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	s.submit(add("k"))
	first := s.takeOne()
	s.reply(first, crowdedReply(t))
	second := s.takeOne()
	if n := second.numbering(); n.Acked != first.numbering().Number {
		t.Errorf("after the refusal it is sent as %+v", n)
	}
	s.LinkDown(s.now, second.replica)
	s.flush()
	s.reply(s.takeOne(), crowdedReply(t))
	if n := s.waitForOne().numbering(); n != second.numbering() {
		t.Errorf("a command that may have run as %+v is sent as %+v", second.numbering(), n)
	}
}

func TestSessionsBelongToTheUser(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for _, user := range []string{"edge", "renamed"} {
		s.SetUser(user)
		s.submit(add("k"))
		w := s.takeOne()
		if s.reply(w, ok); w.command.Owner() != command.OwnerOf(user) {
			t.Errorf("%v is not in a session of %s", w.command, user)
		}
	}
}
