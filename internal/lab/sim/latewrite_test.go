//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// seenFor makes a key through a replica whose messages are slow, and returns for how long another's reads can have found it.
func seenFor(t *testing.T, life, slow time.Duration) (seen time.Duration) {
	withLagTrial(t, func(t *lagTrial) {
		t.serve(t.machines)
		m := t.machines[4]
		if m.process.node.Status().Coordinator {
			m = t.machines[3]
		}
		for to := range t.replicas {
			t.links[m.id][to].slow = slow
		}
		t.runFor(2 * time.Second)
		set := psetex("k", life)
		write := t.dial(m).send(set.args, set.command)
		for end, missedAt := t.now+3*time.Second, t.now; t.now < end && t.err == nil; t.runFor(20 * ms) {
			sentAt := t.now
			found := t.replyTo(get("k")).String() != "nil"
			if seen = max(seen, t.now-missedAt); !found {
				missedAt = sentAt
			}
		}
		if !write.ran() {
			t.failf("the write got %v", write.reply)
		}
	})
	return seen
}

func TestAKeyWhoseWriteIsHeldUpLivesItsTime(t *testing.T) {
	const life = 400 * ms
	if seen := seenFor(t, life, 0); seen < life {
		t.Fatalf("even with no delay, the key lived for at most %v", seen)
	}
	for _, slow := range []time.Duration{60 * ms, 450 * ms} {
		if seen := seenFor(t, life, slow); seen < life {
			t.Errorf("held up for %v, a key of %v lived for at most %v", slow, life, seen)
		}
	}
}

// holdUp has a replica's messages held from the moment at which it proposes a write, and returns when they were let go.
func (t *lagTrial) holdUp(m *machine, s spoken, heldFor time.Duration) (write *request, releasedAt time.Duration) {
	for to := range t.replicas {
		t.links[m.id][to].held = true
	}
	t.scripted = true
	write = t.dial(m).send(s.args, s.command)
	t.runFor(heldFor)
	t.heal(t.machines)
	return write, t.now
}

// requireWholeLife has the key k, which nobody could see before a time, live from then on.
func (t *lagTrial) requireWholeLife(write *request, unseenUntil, life time.Duration) {
	if !t.runUntil(time.Second, write.ran) {
		t.failf("the write got %v", write.reply)
	}
	t.runFor(unseenUntil + life - 5*ms - t.now)
	if got := t.replyTo(get("k")).String(); got != `"1"` {
		t.failf("a key of %v is gone after %v", life, t.now-unseenUntil)
	}
}

func relayed(s spoken) spoken {
	return spoken{s.args, eval(check.RelayScript, []string{"k"}, s.args...)}
}

// tellingTime writes the key k, and answers the time that it was told, in microseconds.
func tellingTime(value string) spoken {
	return spoken{[]string{"SET", "k", value}, eval(takeTurnScript, []string{"k"}, value)}
}

// requireToldTime has a tellingTime, which nobody could see before a time, be told no earlier one. A second such script reads the cluster's clock.
func (t *lagTrial) requireToldTime(write *request, unseenUntil time.Duration) {
	if !t.runUntil(time.Second, write.ran) {
		t.failf("the write got %v", write.reply)
	}
	s, sentAt := tellingTime("2"), t.now
	later := t.dial(t.machines[0]).send(s.args, s.command)
	if !t.runUntil(time.Second, later.ran) {
		t.failf("the later write got %v", later.reply)
	}
	first, _, _ := write.reply.CutInt()
	second, _, _ := later.reply.CutInt()
	if apart := time.Duration(second-first) * time.Microsecond; first == 0 || apart > t.now-unseenUntil {
		t.failf("it was told a time %v before that of a script which was sent %v after it could first be seen", apart, sentAt-unseenUntil)
	}
}

func TestAScriptThatIsHeldUpIsToldTheTimeAgain(t *testing.T) {
	withShapedLagTrial(t, plainShape(5), func(t *lagTrial) {
		t.requireToldTime(t.holdUp(t.machines[4], tellingTime("1"), 60*ms))
	})
}

func TestAScriptThatWasDraftedBeforeAPauseIsToldTheTimeAgain(t *testing.T) {
	shape := plainShape(5)
	shape.deadline = time.Second // as in production
	withShapedLagTrial(t, shape, func(t *lagTrial) {
		m, s := t.machines[4], tellingTime("1")
		t.scripted = true
		m.process.observer = &pauseAtDraft{observer: m.process.observer, process: m.process}
		write := t.dial(m).send(s.args, s.command)
		if t.runFor(200 * ms); !m.process.paused || write.reply != nil {
			t.failf("it did not stop at its draft")
		}
		m.process.resume()
		t.requireToldTime(write, t.now-timeouts.LateStamp)
	})
}

func TestAScriptWhoseCommitIsHeldUpRunsAgain(t *testing.T) {
	fromFormat8(t, func(t *testing.T, f format.Number) {
		const life = 400 * ms
		shape := plainShape(5)
		shape.foundedIn = f
		withShapedLagTrial(t, shape, func(t *lagTrial) {
			write, releasedAt := t.holdUp(t.machines[4], relayed(psetex("k", life)), 60*ms)
			t.requireWholeLife(write, releasedAt, life)
		})
	})
}

// The replica stops between the script's run and its proposal, so the batch itself is not late. A frozen one learns the time first.
func TestAScriptThatWasDraftedBeforeAPauseRunsAgain(t *testing.T) {
	fromFormat8(t, func(t *testing.T, f format.Number) {
		const life = 400 * ms
		for stoppedFor, frozen := range map[time.Duration]bool{200 * ms: false, 95 * ms: true} {
			shape := plainShape(5)
			shape.foundedIn = f
			shape.deadline = time.Second // as in production
			withShapedLagTrial(t, shape, func(t *lagTrial) {
				m, s := t.machines[4], relayed(psetex("k", life))
				t.scripted = true
				m.process.observer = &pauseAtDraft{observer: m.process.observer, process: m.process}
				write := t.dial(m).send(s.args, s.command)
				if t.runFor(stoppedFor); !m.process.paused || write.reply != nil {
					t.failf("it did not stop at its draft")
				}
				if frozen { // its calendar has run on, and it believes its peers
					m.gained, m.skew = m.gained-stoppedFor, m.skew+stoppedFor
				}
				m.process.resume()
				t.requireWholeLife(write, t.now, life-timeouts.LateStamp)
			})
		}
	})
}

// pauseAtDraft pauses a process when it has first run a script.
type pauseAtDraft struct {
	observer
	process *process
	done    bool
}

func (p *pauseAtDraft) drafted(call, commit command.Command) {
	p.observer.drafted(call, commit)
	p.process.paused, p.done = !p.done, true
}

func TestAKeyWithAnEndTakesTwoDelaysAtAnyDistance(t *testing.T) {
	for _, oneWay := range []time.Duration{0, 80 * ms} {
		withLagTrial(t, func(t *lagTrial) {
			t.eachLink(func(from, to int) { t.links[from][to].slow = oneWay })
			t.runFor(3 * time.Second)
			s := psetex("k", time.Minute)
			r := t.dial(t.machines[3]).send(s.args, s.command)
			if t.runUntil(time.Second, r.ran); !r.ran() || r.answeredAt-r.sentAt > 2*(oneWay+t.delay) {
				t.failf("at %v each way it got %v after %v", oneWay, r.reply, r.answeredAt-r.sentAt)
			}
		})
	}
}

// lifeLostWithItsProposer has replicas 3 and 4 alone vote on a key, and acts while they are cut off from the rest.
// Then 4 restarts, and 0 and 1 stop. It returns how much of the key's life was gone when it could first be seen.
func lifeLostWithItsProposer(t *testing.T, f format.Number, before, meanwhile func(*lagTrial)) (lost time.Duration, made bool) {
	const life = time.Hour
	withLagTrialIn(t, f, func(t *lagTrial) {
		before(t)
		t.isolate(3)
		t.isolate(4)
		t.heal(t.machines[3:])
		s := psetex("k", life)
		t.dial(t.machines[4]).send(s.args, s.command)
		t.runFor(10 * ms)
		meanwhile(t)
		unseenUntil := t.now
		for _, id := range []int{0, 1, 4} {
			t.machines[id].kill()
		}
		t.heal(t.machines[2:])
		t.runFor(time.Second)
		t.heal(t.machines)
		t.runFor(3 * time.Second)
		leftMs, _, _ := t.replyTo(say(command.Op{Kind: command.KindPTTL, Key: []byte("k")}, "PTTL", "k")).CutInt()
		lost, made = life-time.Duration(leftMs)*ms-(t.now-unseenUntil), leftMs >= 0
	})
	return lost, made
}

func TestAKeyThatIsHeldUpAndLosesItsProposer(t *testing.T) {
	for f := format.Eight; f <= format.Supported.Newest; f++ {
		lost, made := lifeLostWithItsProposer(t, f, func(*lagTrial) {}, func(t *lagTrial) {
			t.runFor(300 * ms)
			t.replyTo(get("k"))
		})
		if !made || lost > 2*timeouts.LateStamp {
			t.Errorf("format %d, made: %t; the key lost %v of its life", f, made, lost)
		}
	}
}

// Nobody has answered the write, so it need not run at all.
func TestAKeyFromAFrozenPairThatLosesItsProposer(t *testing.T) {
	lost, made := lifeLostWithItsProposer(t, format.Nine, func(t *lagTrial) { t.freeze(300*ms, t.machines[3:]...) }, func(*lagTrial) {})
	if made && lost > 2*timeouts.LateStamp {
		t.Errorf("the key lost %v of its life", lost)
	}
}

func TestAKeyFromAFrozenMinorityMeetsAPowerCut(t *testing.T) {
	const life = time.Hour
	for _, replicas := range []int{3, 5, 7} {
		shape := plainShape(replicas)
		shape.strictStart = true
		w := newWorld(shape, rand.New(rand.NewPCG(1, 0)), nil)
		w.leap, w.clockError = life, life
		trial := &lagTrial{world: w}
		result := w.run(1, func() {
			w.healAll()
			frozen := w.machines[replicas/2+1:]
			trial.freeze(time.Minute, frozen...)
			for _, m := range frozen {
				trial.isolate(m.id)
			}
			trial.heal(frozen)
			s := psetex("k", life)
			w.dial(frozen[0]).send(s.args, s.command)
			w.runFor(10 * ms)
			for _, m := range w.machines {
				m.crash()
				m.gained = 0
			}
			trial.serve(w.machines)
			leftMs, _, _ := trial.replyTo(say(command.Op{Kind: command.KindPTTL, Key: []byte("k")}, "PTTL", "k")).CutInt()
			if lost := life - time.Duration(leftMs)*ms; leftMs >= 0 && lost > time.Minute/2 {
				w.failf("the key lost %v of its life", lost)
			}
		})
		for _, err := range result.Failures {
			t.Errorf("%d replicas: %v", replicas, err)
		}
	}
}
