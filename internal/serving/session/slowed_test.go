package session

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// submitCalls sends a deep pipeline, in which each call's key is its tag.
func (s *script) submitCalls(calls int) {
	var pack submit.Pack
	for tag := range uint64(calls) {
		pack = pack.Append(tag, command.Call{Program: []byte("script")}.Append(nil, [][]byte{fmt.Append(nil, tag)}))
	}
	s.Submit(s.now, &s.source, pack, submit.Terms{Patient: true})
}

func (s *script) wantAllRan(calls int) {
	s.Helper()
	for tag := range uint64(calls) {
		s.wantAnswer(tag, 0)
	}
}

// Quick calls let thousands be in flight. The runner refuses those that have waited a second.
func TestADeepPipelineThatTurnsToSlowCallsIsNotRefused(t *testing.T) {
	const quick, slow = 20_000, 3000
	s := newScript(t, Config{Replicas: 1})
	s.submitCalls(quick + slow)
	type job struct {
		wired
		cameAt time.Duration
	}
	var jobs []job
	var freeAt time.Duration
	ran := map[command.Numbering]bool{}
	for ; len(s.answers) < quick+slow && s.now < time.Minute; s.wait(ms) {
		for _, w := range s.take() {
			jobs = append(jobs, job{w, s.now})
		}
		for ; len(jobs) > 0 && freeAt <= s.now && jobs[0].cameAt+2*ms <= s.now; jobs = jobs[1:] {
			id, reply := jobs[0].numbering(), ok
			switch id.Acked = 0; {
			case ran[id]:
			case s.now-jobs[0].cameAt > time.Second:
				reply = command.RunnerBusy
			default:
				if ran[id] = true; len(ran) > quick {
					freeAt = s.now + 5*ms
				}
			}
			s.reply(jobs[0].wired, reply)
		}
	}
	if s.wantAllRan(quick + slow); len(ran) != quick+slow {
		t.Errorf("%d ran", len(ran))
	}
}

// The sessions have room for a few long replies at each barrier.
func TestADeepPipelineWaitsForRoomInItsSession(t *testing.T) {
	const calls, perBarrier = 200, 2
	s := newScript(t, Config{Replicas: 1})
	s.submitCalls(calls)
	ran := 0
	for ; len(s.answers) < calls && s.now < 5*time.Minute; s.wait(ms) {
		for _, w := range s.take() {
			if ran < perBarrier*int(s.now/time.Second+1) {
				ran++
				s.reply(w, ok)
			} else {
				s.reply(w, command.SessionsCrowded)
			}
		}
	}
	if s.wantAllRan(calls); ran != calls {
		t.Errorf("%d ran", ran)
	}
}

func TestADeepPipelineIsRefusedOnceNothingIsServed(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.submitCalls(1)
	for ; s.answers[0] == nil && s.now < 10*time.Second; s.wait(ms) {
		for _, w := range s.take() {
			s.reply(w, command.SessionsCrowded)
		}
	}
	s.wantAnswer(0, command.CodeTryAgain)
}

// Were it numbered anew, the copy that was lost with its link could run as well.
func TestACommandInDoubtDoesNotGoBackToTheQueue(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.submitCalls(1)
	first := s.waitForOne()
	s.LinkDown(s.now, first.replica)
	for range 3 {
		again := s.waitForOne()
		if again.numbering().Number != first.numbering().Number {
			t.Fatalf("it was sent as %+v, and then as %+v", first.numbering(), again.numbering())
		}
		s.reply(again, command.RunnerBusy)
	}
}

func TestAnOutageFailsOnlyThoseWhosePatienceItOutlasts(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.wait(time.Minute)
	s.LinkDown(s.now, 0)
	s.wait(1500 * ms)
	for tag, terms := range []submit.Terms{{}, {Timeout: 3 * time.Second}, {Patient: true}} {
		s.Submit(s.now, new(Source), submit.Pack(nil).Append(uint64(tag), add("k")), terms)
	}
	for tag, more := range []time.Duration{sweepEvery, 1600 * ms, time.Second} {
		s.wantNoAnswer(uint64(tag))
		s.wait(more)
		s.wantAnswer(uint64(tag), command.CodeClusterDown)
	}
}

// refuseWhileItsUserIsServed gives every copy of a pipeline's call the same refusal, while
// another connection of that user has its reads answered. It returns how many copies there were.
func (s *script) refuseWhileItsUserIsServed(refusal command.Reply, until time.Duration) (copies int) {
	for other := new(Source); s.answers[0] == nil && s.now < until; s.wait(10 * ms) {
		s.Submit(s.now, other, submit.Pack(nil).Append(uint64(s.now)+1, get("k")), submit.Terms{})
		for _, w := range s.take() {
			if w.command.IsRead() {
				s.reply(w, ok)
			} else {
				copies++
				s.reply(w, refusal)
			}
		}
	}
	return copies
}

// It keeps its time of arrival, so every later try would be held up too.
func TestADeepPipelineHearsAtOnceThatACommandWasHeldUp(t *testing.T) {
	s := newScript(t, Config{Replicas: 3})
	s.submitCalls(1)
	if copies := s.refuseWhileItsUserIsServed(command.HeldUp, time.Minute); copies > len(s.links.all) {
		t.Errorf("it was sent %d times", copies)
	}
	s.wantAnswer(0, command.CodeTryAgain)
	for i := range s.links.all {
		if s.links.all[i].health(s.now) == Shedding {
			t.Errorf("replica %d is blamed", i)
		}
	}
}

// It keeps its number, which holds back the very acknowledgements that would make room for it.
func TestACommandInDoubtDoesNotWaitForRoomForEver(t *testing.T) {
	s := newScript(t, Config{Replicas: 2})
	s.submitCalls(1)
	s.LinkDown(s.now, s.waitForOne().replica)
	s.refuseWhileItsUserIsServed(command.SessionsCrowded, s.now+s.config.Deadline+time.Second)
	s.wantAnswer(0, command.CodeUnknown)
}
