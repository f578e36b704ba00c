package session

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var refusals = []command.Code{command.CodeTryAgain, command.CodeLoading, command.CodeClusterDown, command.CodeOOM, command.CodeNoPerm}

func TestRefusalOfEveryCopyIsPassedUp(t *testing.T) {
	for _, code := range refusals {
		s := newScript(t, Config{Replicas: 5})
		tag := s.submit(add("k"))
		s.refuseAll(tag, code)
		s.wantAnswer(tag, code)
		if s.now > 1100*ms {
			t.Errorf("%v was passed up only after %v", code, s.now)
		}
	}
}

func TestRefusalIsNotPassedUpIfAnotherCopyMayRun(t *testing.T) {
	doubts := map[string]func(*script, wired){
		"its link broke":           func(s *script, w wired) { s.LinkDown(s.now, w.replica) },
		"its replica said UNKNOWN": func(s *script, w wired) { s.reply(w, failure(command.CodeUnknown)) },
		"its replica is frozen":    func(s *script, w wired) { s.frozen[w.replica] = true },
		"its reply is still due":   func(*script, wired) {},
	}
	for name, doubt := range doubts {
		for _, code := range append(refusals, command.CodeSessionExpired) {
			t.Run(name+"/"+code.String(), func(t *testing.T) {
				s := newScript(t, Config{Replicas: 5})
				tag := s.submit(add("k"))
				doubt(s, s.takeOne())
				s.refuseAll(tag, code)
				s.wantAnswer(tag, command.CodeUnknown)
			})
		}
	}
}

func TestSlowCopyStillWinsAfterItsHedgeIsRefused(t *testing.T) {
	for _, code := range append(refusals, command.CodeSessionExpired) {
		s := newScript(t, Config{Replicas: 2})
		tag := s.submit(add("k"))
		first := s.takeOne()
		s.reply(s.waitForOne(), failure(code))
		s.wantNoAnswer(tag)
		s.reply(first, ok)
		s.wantAnswer(tag, 0)
	}
}

func TestRepeatedRefusalDoesNotCloseAnotherCopy(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	tag := s.submit(add("k"))
	first := s.takeOne()
	s.reply(first, failure(command.CodeTryAgain))
	s.waitForOne() // to the same replica, and never answered
	s.reply(first, failure(command.CodeTryAgain))
	s.wait(6 * time.Second)
	s.wantAnswer(tag, command.CodeUnknown)
}

func TestLostReadIsSafeToRepeat(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	tag := s.submit(get("k"))
	if kind := s.takeOne().command.Kind(); kind != command.KindGet {
		t.Errorf("a read was sent as %v", kind)
	}
	s.wait(6 * time.Second)
	s.wantAnswer(tag, command.CodeTryAgain)
}

func TestRefusedCommandMovesAtOnceWithoutBudget(t *testing.T) {
	for _, code := range []command.Code{command.CodeLoading, command.CodeClusterDown, command.CodeTryAgain} {
		s := newScript(t, Config{Replicas: 2})
		s.retrier.budget = bucket{refillEvery: time.Hour}
		s.submit(add("k"))
		first := s.takeOne()
		s.reply(first, failure(code))
		if second := s.takeOne(); second.replica == first.replica || second.numbering() != first.numbering() {
			t.Errorf("after %v, %+v was followed by %+v", code, first, second)
		}
		for range 2 {
			if s.submit(add("k")); s.takeOne().replica == first.replica {
				t.Errorf("after %v, the replica got a new command", code)
			}
		}
	}
}

func TestCommandsWaitOutAShortOutageAndFailFastInALongOne(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(time.Minute)
	s.LinkDown(s.now, 0)
	s.submit(add("k"))
	s.wait(900 * ms)
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now), Ready: true})
	s.flush()
	s.reply(s.takeOne(), ok)

	s.LinkDown(s.now, 0)
	patient := s.submit(add("k"))
	s.wait(1010 * ms)
	s.wantAnswer(patient, command.CodeClusterDown)
	late := s.submit(add("k"))
	s.wait(sweepEvery)
	s.wantAnswer(late, command.CodeClusterDown)
}

func TestALongDeadlineIsKeptInAnOutage(t *testing.T) {
	const deadline = 20 * time.Second
	for _, sent := range []bool{false, true} {
		s := newScript(t, Config{Replicas: 1})
		if !sent {
			s.LinkDown(s.now, 0)
		}
		began := s.now
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, add("k")), submit.Terms{Timeout: deadline})
		s.flush()
		s.refuseAll(1, command.CodeClusterDown)
		if s.wantAnswer(1, command.CodeClusterDown); (s.now - began - deadline).Abs() > time.Second {
			t.Errorf("sent %v: it was refused after %v", sent, s.now-began)
		}
	}
}

func TestAClientThatLeavesWaitsOutNoOutage(t *testing.T) {
	for _, sent := range []bool{false, true} {
		s := newScript(t, Config{Replicas: 1})
		if !sent {
			s.LinkDown(s.now, 0)
		}
		began := s.now
		s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, add("k")), submit.Terms{Timeout: time.Minute})
		s.flush()
		s.Leave()
		s.refuseAll(1, command.CodeClusterDown)
		if s.wantAnswer(1, command.CodeClusterDown); s.now-began >= timeouts.ShutdownStep {
			t.Errorf("sent %v: it was refused after %v", sent, s.now-began)
		}
	}
}

func TestAReserveDoesNotOutwaitItsRetry(t *testing.T) {
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("j"), Hold: []byte("h"), N: 1, TTLMs: 1000}.Append(nil)
	s := newScript(t, Config{Replicas: 1})
	s.LinkDown(s.now, 0)
	s.Submit(s.now, &s.source, submit.Pack(nil).Append(1, reserve).Append(2, add("k")), submit.Terms{Timeout: 20 * time.Second})
	s.wait(7 * time.Second)
	s.LinkUp(s.now, 0, Pong{Clock: epoch.Add(s.now), Ready: true})
	s.flush()
	s.wantAnswer(1, command.CodeTryAgain)
	s.reply(s.takeOne(), ok)
	s.wantAnswer(2, 0)
}

func TestAbandonTellsTheTruth(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	sent := s.submit(add("k"))
	s.Pong(s.now, 0, Pong{})
	queued := s.submit(add("k"))
	s.Abandon(s.now)
	s.flush()
	s.wantAnswer(sent, command.CodeUnknown)
	s.wantAnswer(queued, command.CodeClusterDown)
	if !s.Idle() {
		t.Error("commands are left")
	}
}
