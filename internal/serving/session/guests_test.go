package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/health"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func newSharedEdge(t *testing.T, replicas int) *script {
	s := newScript(t, Config{Replicas: replicas, HasUsers: true})
	s.SetUser("edge")
	return s
}

// submitAs sends a command on a connection of its own, with a deadline.
func (s *script) submitAs(user string, cmd command.Command) (*Source, uint64) {
	source := new(Source)
	s.lastTag++
	s.Submit(s.now, source, submit.Pack(nil).Append(s.lastTag, cmd), submit.Terms{User: user, Timeout: 5 * time.Second})
	s.wait(ms)
	return source, s.lastTag
}

func callOf(programBytes int) command.Command {
	return command.Call{Program: make([]byte, programBytes)}.Append(nil, [][]byte{[]byte("k")})
}

func longString() command.Reply { return command.AppendBulk(nil, make([]byte, 10_000)) }

func TestAUsersScriptsHaveASessionOfTheirOwn(t *testing.T) {
	s := newSharedEdge(t, 1)
	s.submitAs("mallory", callOf(10))
	if stuck := s.takeOne(); stuck.command.Owner() != command.OwnerOf("mallory") {
		t.Errorf("%v takes another's room", stuck.command)
	}
	for i := range uint64(3) {
		s.submitAs("ann", add("k"))
		w := s.takeOne()
		if s.reply(w, ok); w.command.Owner() != command.OwnerOf("edge") || w.numbering().Acked != i {
			t.Errorf("a light user's write goes as %v", w.command)
		}
	}
}

func TestAUserWhoNeedsMuchIsNamed(t *testing.T) {
	for name, need := range map[string]func(*script){
		"a long reply": func(s *script) {
			s.submitAs("mallory", get("k"))
			s.reply(s.takeOne(), longString())
		},
		"many commands": func(s *script) {
			for range 25 {
				s.submitAs("mallory", get("k"))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSharedEdge(t, 1)
			need(s)
			s.take()
			for user, want := range map[string]command.Owner{"mallory": command.OwnerOf("mallory"), "ann": command.Nobody} {
				s.submitAs(user, get("k"))
				if w := s.takeOne(); w.sentFor != want {
					t.Errorf("the read of %s is sent for %d", user, w.sentFor)
				}
			}
			if s.submitAs("mallory", add("k")); s.takeOne().command.Owner() != command.OwnerOf("mallory") {
				t.Error("its write takes another's room")
			}
		})
	}
}

// Its own share may be full of what it has done elsewhere.
func TestTheStartOfALongRunStillUsesTheEdgesSession(t *testing.T) {
	s := newSharedEdge(t, 1)
	sent := s.burst(100)
	if first, last := sent[0].command.Owner(), sent[99].command.Owner(); first != command.OwnerOf("edge") || last == first {
		t.Errorf("the first is in a session of %d, and the last of %d", first, last)
	}
}

func TestAGuestWhomTheReplicasDoNotKnowIsServedAllTheSame(t *testing.T) {
	s := newSharedEdge(t, 1)
	_, tag := s.submitAs("ann", callOf(10))
	s.reply(s.takeOne(), command.AppendError(nil, command.CodeNoPerm, "User edge "+command.TextForeignSession))
	again := s.takeOne()
	s.reply(again, ok)
	s.wantAnswer(tag, 0)
	s.submitAs("ann", callOf(10))
	if next := s.takeOne(); again.command.Owner() != command.OwnerOf("edge") || next.command.Owner() != command.OwnerOf("edge") {
		t.Errorf("its commands go as %v and %v", again.command, next.command)
	}
}

// lodge has the replica disown mallory, whose first script then stays unanswered.
func (s *script) lodge() (stuck command.Numbering) {
	s.submitAs("mallory", callOf(10))
	s.reply(s.takeOne(), command.AppendError(nil, command.CodeNoPerm, "User edge "+command.TextForeignSession))
	w := s.takeOne()
	if w.sentFor != command.OwnerOf("mallory") {
		s.Errorf("its script is sent for %d", w.sentFor)
	}
	return w.numbering()
}

// pileUp answers mallory's scripts until the edge sends no more, and returns how many it has sent.
func (s *script) pileUp(stuck command.Numbering) (sent int) {
	for before := -1; sent > before && sent < 2*lodgerLongWrites; {
		before = sent
		s.submitAs("mallory", callOf(10))
		for _, w := range s.take() {
			if w.numbering().Number != stuck.Number {
				s.reply(w, longString())
				sent++
			}
		}
	}
	return sent
}

func TestGuestsWhomTheReplicasDoNotKnowAreKeptApart(t *testing.T) {
	s := newSharedEdge(t, 1)
	stuck := s.lodge()
	if sent := s.pileUp(stuck); sent != lodgerLongWrites-1 {
		t.Errorf("%d long replies are kept behind one slow script", sent)
	}
	for i := range uint64(3) {
		s.submitAs("ann", add("k"))
		w := s.takeOne()
		if s.reply(w, ok); w.numbering().Session == stuck.Session || w.numbering().Acked != i {
			t.Errorf("another user's write goes as %v", w.command)
		}
	}
}

// The replicas then hold it to a part of the edge's share.
func TestOnlyALodgersSessionIsMarked(t *testing.T) {
	s := newSharedEdge(t, 1)
	lodging := s.lodge().Session
	if s.submitAs("ann", add("k")); !lodging.IsLodging() || s.takeOne().numbering().Session.IsLodging() {
		t.Errorf("the lodger has the session %v", lodging)
	}
}

func TestAGuestsCommandThatMayHaveRunKeepsItsNumber(t *testing.T) {
	s := newSharedEdge(t, 3)
	s.submitAs("ann", callOf(10))
	first := s.takeOne()
	s.LinkDown(s.now, first.replica)
	s.flush()
	s.reply(s.takeOne(), command.AppendError(nil, command.CodeNoPerm, "User edge "+command.TextForeignSession))
	if n := s.waitForOne().numbering(); n != first.numbering() {
		t.Errorf("a command that may have run as %+v is sent as %+v", first.numbering(), n)
	}
}

func TestASilentGuestsLongRepliesAreAcknowledged(t *testing.T) {
	s := newSharedEdge(t, 1)
	s.submitAs("ann", callOf(10))
	call := s.takeOne()
	s.reply(call, longString())
	last := s.waitForOne()
	if n := last.numbering(); last.command.Validate() != nil || !last.command.IsAcknowledgement() || n.Session != call.numbering().Session || n.Acked != 1 {
		t.Errorf("after %v comes %v", call.command, last.command)
	}
	s.reply(last, ok)
	if s.wait(5 * time.Second); len(s.wire) > 0 || !s.Idle() {
		t.Errorf("then come %v", s.wire)
	}
}

func TestAnAcknowledgementThatAnOutageSwallowsIsSentAgain(t *testing.T) {
	s := newSharedEdge(t, 1)
	s.submitAs("ann", callOf(10))
	s.reply(s.takeOne(), longString())
	lost := s.waitForOne()
	s.LinkDown(s.now, 0)
	s.wait(30 * time.Second)
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now), Ready: true})
	copies := 0
	for end := s.now + 30*time.Second; s.now < end; s.wait(10 * time.Millisecond) {
		for _, sent := range s.take() {
			if copies++; sent.numbering() != lost.numbering() {
				t.Errorf("after %v comes %v", lost.command, sent.command)
			}
			s.reply(sent, ok)
		}
	}
	if copies != 1 || !s.Idle() {
		t.Errorf("after the outage it was sent %d times", copies)
	}
}

func TestOnlyAWorkingClustersRepliesAreVerdicts(t *testing.T) {
	for code, want := range map[command.Code]uint64{
		command.CodeErr: 1, command.CodeOOM: 1, command.CodeTryAgain: 0, command.CodeClusterDown: 0, command.CodeUnknown: 0,
	} {
		s := newSharedEdge(t, 1)
		s.submitAs("ann", callOf(10))
		if s.reply(s.takeOne(), command.AppendError(nil, code, "no")); s.Verdicts() != want {
			t.Errorf("%v counts as %d verdicts", code, s.Verdicts())
		}
	}
}

func TestACrowdedGuestLeavesTheEdgeReady(t *testing.T) {
	s := newSharedEdge(t, 1)
	for s.now < 30*time.Second {
		_, tag := s.submitAs("mallory", callOf(10))
		for ; s.answers[tag] == nil; s.wait(10 * ms) {
			for _, w := range s.take() {
				s.reply(w, command.SessionsCrowded)
			}
		}
		if reason := s.NotReady(s.now); reason != health.None {
			t.Fatalf("the edge is not ready: %v", reason)
		}
	}
}

// A replica reads nothing more from a link that is full, whoever it is from.
func TestSlowScriptsCannotFillALink(t *testing.T) {
	const roomBytes = 256 << 10
	for name, attack := range map[string]struct {
		users, mostBytes int
		hangsUp          bool
	}{"one user": {1, roomBytes / 8, false}, "ten users": {10, roomBytes / 2, false}, "one who hangs up": {1, roomBytes / 8, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSharedEdge(t, 1)
			s.frozen[0] = true // or its next pong would not tell its room
			s.Pong(0, 0, Pong{Clock: epoch, Ready: true, RoomBytes: roomBytes})
			calls := map[command.Numbering]bool{}
			for i := range 900 {
				if source, _ := s.submitAs(fmt.Sprint("mallory", i%attack.users), callOf(8000)); attack.hangsUp {
					s.Close(source)
				}
				for _, w := range s.take() {
					calls[w.numbering()] = true
				}
			}
			if bytes := 8000 * len(calls); bytes > attack.mostBytes {
				t.Errorf("the replica holds %d bytes of calls", bytes)
			}
			for _, cmd := range []command.Command{add("k"), callOf(8000)} {
				_, tag := s.submitAs("ann", cmd)
				for _, w := range s.take() {
					if !calls[w.numbering()] {
						s.reply(w, ok)
					}
				}
				s.wantAnswer(tag, 0)
			}
		})
	}
}

// Sessions outlast their use by minutes, and enough of them leave no room for anybody's writes.
func TestACrowdOfLightUsersDoesNotGetASessionEach(t *testing.T) {
	s := newSharedEdge(t, 1)
	call := func(user string, reply command.Reply) command.Owner {
		s.submitAs(user, callOf(10))
		w := s.waitForOne()
		s.reply(w, reply)
		return w.command.Owner()
	}
	owners := map[command.Owner]bool{}
	for i := range 4 * fewGuests {
		owners[call(fmt.Sprint("user", i), ok)] = true
	}
	if len(owners) > fewGuests+1 {
		t.Errorf("%d users have sessions", len(owners))
	}
	if s.wait(time.Minute); call("user0", ok) != command.OwnerOf("user0") {
		t.Error("a guest does not use the session that it has")
	}
	if call("mallory", longString()); call("mallory", ok) != command.OwnerOf("mallory") {
		t.Error("one who gets long replies takes another's room")
	}
}

func TestAUserIsNotTakenForTheNextOnItsConnection(t *testing.T) {
	s := newSharedEdge(t, 1)
	connection, _ := s.submitAs("mallory", get("k"))
	read := s.takeOne()
	s.Submit(s.now, connection, submit.Pack(nil).Append(99, get("other")), submit.Terms{User: "ann"})
	s.wait(ms)
	s.reply(s.takeOne(), ok)
	s.reply(read, longString())
	if s.submitAs("mallory", add("k")); s.takeOne().command.Owner() != command.OwnerOf("mallory") {
		t.Error("its write takes another's room")
	}
}
