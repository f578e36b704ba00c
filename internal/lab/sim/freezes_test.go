//go:build !race

package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/lab/check"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/script"
)

func psetex(key string, life time.Duration) spoken {
	return say(command.Op{Kind: command.KindSet, Key: []byte(key), N: 1, TTLMs: life.Milliseconds()}, "PSETEX", key, life.Milliseconds(), 1)
}

// freeze stops some machines with all their clocks. They wake cut off from the rest.
func (t *lagTrial) freeze(frozenFor time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.process.paused = true
		t.isolate(m.id)
	}
	t.runFor(frozenFor)
	for _, m := range machines {
		m.gained -= frozenFor
	}
	t.heal(machines)
}

// sendFirst has a machine that is cut off get a command before it hears from the others.
func (t *lagTrial) sendFirst(m *machine, s spoken) command.Reply {
	r := t.dial(m).send(s.args, s.command)
	t.runFor(10 * ms)
	if t.heal(t.machines); !t.runUntil(time.Second, r.ran) {
		t.failf("%v got %v", s.args, r.reply)
	}
	return r.reply
}

func (t *lagTrial) replyTo(s spoken) command.Reply {
	t.insist(t.machines[2], func() spoken { return s })
	return t.requests[len(t.requests)-1].reply
}

// Two machines are frozen together, so each bears out the other's old time. One of them coordinates.
func TestNoKindOfEndComesEarlyAfterAFreeze(t *testing.T) {
	const frozenFor, life = 400 * ms, 600 * ms
	k, lifeMs, set := []byte("k"), life.Milliseconds(), psetex("k", life)
	once := spoken{[]string{"TH.ONCE", "id", "600", "INCRBY", "k", "1"}, append(command.AppendOnce(nil, []byte("id"), lifeMs), incrBy("k", 1).command...)}
	take := say(command.Op{Kind: command.KindTake, Key: []byte("b"), N: 1, Limit: 1, PeriodMs: lifeMs}, "TH.TAKE", "b", 1, lifeMs)
	for name, c := range map[string]struct {
		first, then spoken
		want        string
	}{
		"key":         {set, get("k"), `"1"`},
		"expiry":      {say(command.Op{Kind: command.KindExpire, Key: k, TTLMs: lifeMs}, "PEXPIRE", "k", lifeMs), get("k"), `"5"`},
		"script":      {spoken{set.args, eval(check.RelayScript, []string{"k"}, set.args...)}, get("k"), `"1"`},
		"transaction": {spoken{set.args, append(command.AppendGroup(nil, command.KindMulti, 1), set.command...)}, get("k"), `"1"`},
		"hold":        {say(command.Op{Kind: command.KindReserve, Key: k, Hold: k, N: 2, TTLMs: lifeMs}, "TH.RESERVE", "k", "k", 2, lifeMs), get("k"), `"3"`},
		"id":          {once, once, "6"},
		"bucket":      {take, take, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inEachFormat(t, func(t *lagTrial) {
				t.scripted = true
				t.replyTo(incrBy("k", 5))
				t.freeze(frozenFor, t.machines[:2]...)
				sentAt := t.now
				first := t.sendFirst(t.machines[0], c.first)
				t.runFor(sentAt + life - frozenFor/2 - t.now)
				got := t.replyTo(c.then).String()
				if c.want == "" && got == first.String() || c.want != "" && got != c.want {
					t.failf("after %v, %v gets %s", t.now-sentAt, c.then.args, got)
				}
			})
		})
	}
}

func TestAnEndedKeyIsNotFoundJustAfterASuspension(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) { t.readAfterAFreeze(true, get("k"), 4) })
}

// Two machines that are frozen together bear out each other's old time.
func TestAnEndedKeyIsNotFoundJustAfterAFreeze(t *testing.T) {
	read := get("k")
	for _, s := range []spoken{read, relayed(read)} {
		for _, frozen := range [][]int{{4}, {0}, {0, 1}, {1, 0}, {3, 4}} {
			withLagTrial(t, func(t *lagTrial) { t.readAfterAFreeze(false, s, frozen...) })
		}
	}
}

// The frozen pair vote clean, and the only other replica does not. The two that are cut off might have made a fast quorum.
func TestAFrozenPairInABareMajorityFindsNoEndedKey(t *testing.T) {
	const frozenFor, life = 300 * ms, 100 * ms
	for _, through := range []int{0, 1} {
		withLagTrial(t, func(t *lagTrial) {
			t.replyTo(psetex("k", life))
			t.freeze(frozenFor, t.machines[:2]...)
			t.isolate(3)
			t.isolate(4)
			read := get("k")
			r := t.dial(t.machines[through]).send(read.args, read.command)
			t.runFor(10 * ms)
			t.heal(t.machines[:3])
			if t.runUntil(5*time.Second, func() bool { return r.reply != nil }); r.reply.String() != "nil" {
				t.failf("through replica %d, the read got %v", through, r.reply)
			}
			t.heal(t.machines)
		})
	}
}

// The replica cannot tell whether the try came before its freeze or after, so it must not be taken for a repeat.
func TestAnIDThatEndedDuringAFreezeIsNotFound(t *testing.T) {
	try := spoken{[]string{"TH.ONCE", "id", "100", "INCRBY", "k", "1"}, append(command.AppendOnce(nil, []byte("id"), 100), incrBy("k", 1).command...)}
	for _, s := range []spoken{try, {try.args, eval(check.RelayScript, []string{"id", "k"}, try.args...)}} {
		inEachFormat(t, func(t *lagTrial) {
			m := t.machines[4]
			t.scripted = true
			t.replyTo(s)
			t.freeze(300*ms, m)
			r := t.dial(m).send(s.args, s.command)
			t.runFor(10 * ms)
			t.heal(t.machines)
			if t.runUntil(time.Second, func() bool { return r.reply != nil }); !r.reply.IsHeldUp() && r.reply.String() != "2" {
				t.failf("a new use of the id got %v", r.reply)
			}
		})
	}
}

// readAfterAFreeze reads through the first of the frozen machines.
func (t *lagTrial) readAfterAFreeze(calendarRuns bool, read spoken, ids ...int) {
	const frozenFor, life = 300 * ms, 100 * ms
	var frozen []*machine
	for _, id := range ids {
		frozen = append(frozen, t.machines[id])
	}
	t.scripted = true
	t.replyTo(psetex("k", life))
	endsBy := t.now + life
	if t.freeze(frozenFor, frozen...); calendarRuns {
		frozen[0].skew += frozenFor
	}
	if late := t.now - endsBy; t.sendFirst(frozen[0], read).String() != "nil" {
		t.failf("with %v frozen, a key is found %v after its end", ids, late)
	}
}

// The try has come in its id's life, and waits in a machine that is frozen until after that.
func TestATryThatWaitedThroughAFreezeIsNoNewCommand(t *testing.T) {
	for _, frozenFor := range []time.Duration{900 * ms, 3 * time.Second, 20 * time.Second} {
		inEachFormat(t, func(t *lagTrial) {
			m := t.machines[4]
			try := spoken{[]string{"TH.ONCE", "id", "600", "INCRBY", "k", "1"}, append(command.AppendOnce(nil, []byte("id"), 600), incrBy("k", 1).command...)}
			t.replyTo(try)
			t.isolate(m.id)
			t.dial(m).send(try.args, try.command)
			t.runFor(ms)
			t.freeze(frozenFor, m)
			t.heal(t.machines)
			t.runFor(2 * time.Second)
			if got := t.replyTo(get("k")); got.String() != `"1"` {
				t.failf("after a freeze of %v, two tries with one id took the key to %v", frozenFor, got)
			}
		})
	}
}

// The replica reads its socket only after it has heard the time, and the kernel dates the try from before the freeze.
func TestATryThatLayInItsSocketThroughAFreezeIsNoNewCommand(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) {
		const unread = 400 * ms
		m := t.machines[4]
		try := spoken{[]string{"TH.ONCE", "id", "600", "INCRBY", "k", "1"}, append(command.AppendOnce(nil, []byte("id"), 600), incrBy("k", 1).command...)}
		t.replyTo(try)
		t.runFor(2 * ms)
		t.freeze(900*ms, m)
		t.heal(t.machines)
		t.runFor(unread)
		late := append(command.Command(nil), try.command...)
		late.Backdate(unread + ms)
		m.process.do(func() {
			m.process.node.Submit(&propose.Source{Deliver: func(submit.Pack) {}}, submit.Pack(nil).Append(1, late), submit.Terms{})
		})
		t.runFor(time.Second)
		if got := t.replyTo(get("k")); got.String() != `"1"` {
			t.failf("two tries with one id took the key to %v", got)
		}
	})
}

func TestAKeyWithAnEndIsMadeOverRoundTripsOfMoreThanASecond(t *testing.T) {
	for _, oneWay := range []time.Duration{300 * ms, 550 * ms, 1200 * ms} {
		s := plainShape(3)
		s.deadline = time.Second // as in production
		w := newWorld(s, rand.New(rand.NewPCG(1, 0)), nil)
		result := w.run(1, func() {
			w.healAll()
			w.eachLink(func(from, to int) { w.links[from][to].slow = oneWay })
			w.runFor(10 * time.Second)
			for _, m := range w.machines {
				w.insist(m, func() spoken { return psetex(fmt.Sprint("k", len(w.requests)), time.Hour) })
			}
		})
		for _, err := range result.Failures {
			t.Errorf("%v each way: %v", oneWay, err)
		}
	}
}

func TestAFreezeCastsNoDoubtOnALaterTry(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) {
		m := t.machines[4]
		t.serve(t.machines)
		t.freeze(10*time.Second, m)
		t.heal(t.machines)
		t.runFor(2 * time.Second)
		t.sendFirst(m, spoken{[]string{"TH.ONCE", "id", "600", "INCRBY", "k", "1"}, append(command.AppendOnce(nil, []byte("id"), 600), incrBy("k", 1).command...)})
	})
}

func TestAReserveThatWaitedThroughALongFreezeDoesNotRun(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) {
		const waited = 400 * ms
		m := t.machines[4]
		t.replyTo(incrBy("k", 100))
		t.freeze(7*time.Second, m)
		t.heal(t.machines)
		t.runFor(waited)
		var got command.Reply
		source := &propose.Source{Deliver: func(replies submit.Pack) {
			_, reply, _, _ := replies.Next()
			got = append(got, reply...)
		}}
		reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 60, TTLMs: 1}.Append(nil)
		m.process.do(func() {
			m.process.node.Submit(source, submit.Pack(nil).Append(1, reserve), submit.Terms{Age: waited + ms, Timeout: 3 * time.Second})
		})
		if t.runFor(time.Second); !got.IsHeldUp() {
			t.failf("it got %v", got)
		}
	})
}

// The date is what an edge sends that was frozen while the reserve waited, and has yet to learn of that.
func TestAReplicaJudgesAReserveByTheDateThatComesWithIt(t *testing.T) {
	inEachFormat(t, func(t *lagTrial) {
		p := t.machines[4].process
		t.replyTo(incrBy("k", 100))
		reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 60, TTLMs: 1}.Append(nil)
		// Only the runner can see what this one does.
		veiled := new(script.Builder).Eval([]byte("return redis.call('TH.RES' .. 'ERVE', KEYS[1], 'h', 1, 1)"), [][]byte{[]byte("k")}, nil, false)
		t.oracle.submitted[identity(reserve)], t.oracle.submitted[identity(veiled)] = true, true
		for _, age := range []command.Time{7 * command.Second, 3 * command.Second} {
			for _, cmd := range []command.Command{reserve, veiled} {
				if got := t.submitDated(p, cmd, age); got == nil || got.IsHeldUp() != (age > command.Grace) || age < command.Grace && got.Code() != 0 {
					t.failf("after %v, %v got %v", time.Duration(age), cmd, got)
				}
			}
		}
	})
}

// A transaction that gives a hash an expiry is proposed, and only then turns out to need the runner. Its replica pauses in between.
func TestAReserveThatIsPassedToTheRunnerKeepsItsDate(t *testing.T) {
	const pausedFor = 200 * ms
	for _, age := range []command.Time{command.Grace - command.Time(pausedFor/2), 3 * command.Second} {
		inEachFormat(t, func(t *lagTrial) {
			m, hset := t.machines[4], onValues("HSET hash f 1")
			cmd := command.AppendGroup(nil, command.KindMulti, 2)
			cmd = command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 60, TTLMs: 1}.Append(cmd)
			cmd = command.Op{Kind: command.KindExpire, Key: []byte("hash"), TTLMs: 60_000}.Append(cmd)
			t.oracle.submitted[identity(hset)], t.oracle.submitted[identity(cmd)] = true, true
			t.replyTo(incrBy("k", 100))
			t.submitDated(m.process, hset, 0)
			t.tap = func(from, _ int, frame []byte) {
				if from == m.id && bytes.Contains(frame, cmd) {
					t.tap, m.process.paused = nil, true
					t.after(pausedFor, m.process.resume)
				}
			}
			got, isLate := t.submitDated(m.process, cmd, age), age+command.Time(pausedFor) > command.Grace
			if t.tap != nil {
				t.failf("it was not proposed, and got %v", got)
			} else if got == nil || got.IsHeldUp() != isLate || !isLate && got.Code() != 0 {
				t.failf("after %v and a pause, %v got %v", time.Duration(age), cmd, got)
			}
		})
	}
}

// submitDated returns the reply to a command that is said to be of some age, or nil if there is none in a second.
func (t *lagTrial) submitDated(p *process, cmd command.Command, age command.Time) (got command.Reply) {
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		_, reply, _, _ := replies.Next()
		got = append(got, reply...)
	}}
	p.do(func() {
		p.node.Submit(source, submit.Pack(nil).Append(1, cmd), submit.Terms{Date: p.node.Stamp() - age})
	})
	t.runFor(time.Second)
	return got
}

// The reserve is cut off as it is proposed. In format 7 it is judged by the clock of the last barrier, which is up to a second old.
func TestAReserveThatIsStrandedForJustOverItsGraceDoesNotRun(t *testing.T) {
	strandForJustOverTheGrace(t, format.First)
	strandForJustOverTheGrace(t, format.Eight)
}

func strandForJustOverTheGrace(t *testing.T, f format.Number) {
	const strandedFor = time.Duration(command.Grace) + 100*ms
	s := plainShape(5)
	s.barrierEvery, s.foundedIn = timeouts.BarrierEvery, f
	for phase := 0 * ms; phase < s.barrierEvery; phase += 100 * ms {
		withShapedLagTrial(t, s, func(t *lagTrial) {
			m := t.machines[1]
			reserve := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 60, TTLMs: 60_000}.Append(nil)
			t.oracle.submitted[identity(reserve)] = true
			t.replyTo(incrBy("k", 100))
			t.runFor(phase)
			t.tap = func(from, _ int, frame []byte) {
				if from == m.id && bytes.Contains(frame, reserve) {
					t.tap = nil
					t.isolate(m.id)
				}
			}
			healAt := t.now + strandedFor
			t.submitDated(m.process, reserve, 0)
			t.runFor(healAt - 50*ms - t.now)
			if left := t.replyTo(get("k")).String(); left != `"100"` {
				t.failf("the reserve was not stranded, and left %s", left)
			}
			t.runFor(healAt - t.now)
			t.heal(t.machines)
			t.runFor(time.Second)
			if left := t.replyTo(get("k")).String(); left != `"100"` {
				t.failf("it ran after %v, and left %s", strandedFor, left)
			}
		})
	}
}
