//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica"
)

// withQuestions gives acts five replicas in the format whose proposers ask for the time.
func withQuestions(t *testing.T, acts func(*lagTrial)) { withLagTrialIn(t, format.First, acts) }

// The freeze begins as a question leaves. By the machine's clock, the next command comes at that very moment.
func TestAQuestionFromBeforeAFreezeConfirmsNothingAfterIt(t *testing.T) {
	const frozenFor, life = 400 * ms, 600 * ms
	withQuestions(t, func(t *lagTrial) {
		m, first, askedAt := t.machines[4], psetex("first", life), time.Duration(0)
		t.tap = func(from, _ int, frame []byte) {
			if from == m.id && askedAt == 0 && replica.IsQuestion(frame) {
				askedAt, m.process.paused = t.now, true
			}
		}
		t.dial(m).send(first.args, first.command)
		t.runFor(5 * ms)
		t.isolate(m.id)
		t.runFor(frozenFor)
		m.gained -= t.now - askedAt
		sentAt, s := t.now, psetex("k", life)
		m.process.resume()
		t.sendFirst(m, s)
		t.runFor(sentAt + life - frozenFor/2 - t.now)
		if got := t.replyTo(get("k")); got.String() != `"1"` {
			t.failf("a key of %v is gone after %v", life, t.now-sentAt)
		}
	})
}

func TestOnlyCommandsThatGoByTheTimeAskForIt(t *testing.T) {
	withQuestions(t, func(t *lagTrial) {
		asked := false
		t.tap = func(_, _ int, frame []byte) { asked = asked || replica.IsQuestion(frame) }
		for _, s := range []spoken{add("k", 2), debit("k", 1), incrBy("k", 1), get("k"), all(debit("k", 1), debit("j", 1)), psetex("k", time.Hour)} {
			if t.replyTo(s); asked != (s.args[0] == "PSETEX") {
				t.failf("%v asked for the time: %v", s.args, asked)
			}
		}
	})
}

// No clock jumps here, so nothing but the missing answer can bring a second question.
func TestALostQuestionIsAskedAgain(t *testing.T) {
	withQuestions(t, func(t *lagTrial) {
		t.serve(t.machines)
		t.runFor(time.Second)
		m, s := t.machines[4], psetex("k", time.Minute)
		t.isolate(m.id)
		r := t.dial(m).send(s.args, s.command)
		t.runFor(10 * ms)
		t.heal(t.machines)
		if !t.runUntil(300*ms, r.ran) {
			t.failf("the key was not made: %v", r.reply)
		}
	})
}
