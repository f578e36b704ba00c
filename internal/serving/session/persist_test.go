package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// cutOff breaks every link under load, so that some commands have run unheard, and others never arrived.
func cutOff(t *testing.T, persistent bool, outage time.Duration) (w *world, unknown int) {
	w = newWorld(t, 1, Config{Deadline: second, SessionLife: horizon / 2})
	w.persistent = persistent
	for i := range w.replicas {
		w.kill(i, 100*ms, 100*ms+outage)
	}
	w.offer(0, 100*ms, 50_000)
	w.offer(outage+200*ms, outage+second, 1000)
	w.run(outage + 3*second) // which checks each reply against how often its command ran
	for _, r := range w.requests {
		if r.reply == nil {
			t.Fatalf("%s got no reply", r.key)
		} else if r.reply.Code() == command.CodeUnknown {
			unknown++
		}
	}
	if after := w.tally(outage+200*ms, never, ""); after.missed > 0 {
		t.Errorf("after the outage: %+v", after)
	}
	return w, unknown
}

func TestAPersistentCommandGetsItsOutcomeAfterAnOutage(t *testing.T) {
	t.Parallel()
	if _, unknown := cutOff(t, false, horizon/2); unknown == 0 {
		t.Fatal("the outage left no ordinary command in doubt")
	}
	if w, unknown := cutOff(t, true, horizon/2); unknown > 0 {
		t.Errorf("%d stayed in doubt: %+v", unknown, w.stats)
	}
}

func TestAPersistentCommandThatOutlivesItsSessionIsNotRunAgain(t *testing.T) {
	t.Parallel()
	if _, unknown := cutOff(t, true, 2*horizon); unknown == 0 {
		t.Error("no command was said to be in doubt")
	}
}

// persistentInDoubt has the first copy of command 1 lost with its connection.
func persistentInDoubt(t *testing.T) (s *script, lost wired) {
	s = newScriptIn(t, format.Eight, Config{Replicas: 2})
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, add("k")), submit.Terms{Persistent: true})
	s.flush()
	lost = s.takeOne()
	s.LinkDown(s.now, lost.replica)
	s.flush()
	return s, lost
}

// answerAll gives every copy one reply, until command 1 has its answer or a minute has passed.
func (s *script) answerAll(reply command.Reply) {
	for end := s.now + time.Minute; s.answers[1] == nil && s.now < end; s.wait(10 * ms) {
		for _, w := range s.take() {
			s.reply(w, reply)
		}
	}
}

func TestAPersistentCommandInDoubtOutlastsAFullRoomForSessions(t *testing.T) {
	for _, last := range []struct {
		reply command.Reply
		want  command.Code
	}{{ok, ok.Code()}, {command.Withdrawn, command.CodeTryAgain}} {
		s, _ := persistentInDoubt(t)
		s.answerAll(command.SessionsCrowded)
		s.wantNoAnswer(1)
		s.answerAll(last.reply)
		s.wantAnswer(1, last.want)
	}
}

func TestAPersistentCommandThatHoldsBackRepliesOutlastsAFullRoomForSessions(t *testing.T) {
	s, _ := persistentInDoubt(t)
	second := s.takeOne()
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(2, add("later")), submit.Terms{})
	s.flush()
	s.reply(s.takeOne(), ok)
	s.reply(second, command.SessionsCrowded)
	s.answerAll(command.SessionsCrowded)
	s.wantNoAnswer(1)
	s.answerAll(ok)
	s.wantAnswer(1, ok.Code())
}

func TestNoReplyPilesUpBehindAPersistentCommandInDoubt(t *testing.T) {
	s := newScriptIn(t, format.Nine, Config{Replicas: 2})
	send := func(tag uint64, persistent bool) wired {
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(tag, add("k")), submit.Terms{Persistent: persistent})
		s.wait(ms)
		return s.takeOne()
	}
	lost, ordinary := send(1, true), send(2, false)
	s.reply(ordinary, ok)
	s.LinkDown(s.now, lost.replica)
	s.flush()
	s.take()
	for name, later := range map[string]wired{"an ordinary command": ordinary, "a later persistent one": send(3, true)} {
		if later.numbering().Session == lost.numbering().Session {
			t.Errorf("%s shares its session", name)
		}
	}
}

func TestAPersistentCommandThatAFullStoreLeftInDoubtOutlastsAnOutage(t *testing.T) {
	for _, refusal := range []command.Reply{failure(command.CodeOOM), command.SessionsCrowded} {
		s, lost := persistentInDoubt(t)
		s.reply(s.takeOne(), refusal)
		s.LinkDown(s.now, 1-lost.replica)
		s.wait(time.Minute)
		s.wantNoAnswer(1)

		s.take()
		s.LinkUp(s.now, lost.replica, Pong{Clock: epoch.Add(s.now), Ready: true, Format: format.Eight})
		s.wait(time.Minute)
		sent := s.take()
		s.reply(sent[len(sent)-1], ok)
		s.wantAnswer(1, ok.Code())
	}
}
