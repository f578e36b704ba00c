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
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/propose"
	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// slowShape is a cluster whose loops are so slow that it can be overloaded cheaply.
func slowShape() shape {
	s := plainShape(3)
	s.delay, s.jitter, s.diskTime, s.pace = 500*us, 200*us, 500*us, 300*us
	s.electionTimeout = 400 * ms // longer than the longest turn
	s.barrierEvery, s.checkpointBytes = 20*ms, 64<<10
	s.commandCost, s.queueBytes, s.deadline = 100*us, 8<<20, timeouts.DefaultDeadline
	s.keysBytes, s.stateBytes, s.logBytes = 4<<20, 8<<20, 4<<20
	return s
}

// frontEnd is where gateways connect: an edge, or replica 1.
type frontEnd struct {
	*world
	edge  *edge
	pipes *admit.Pipes
}

func newFrontEnd(t *testing.T, seed uint64, viaEdge bool) frontEnd {
	return newFrontEndIn(t, format.Supported.Newest, seed, viaEdge)
}

func newFrontEndIn(t *testing.T, f format.Number, seed uint64, viaEdge bool) frontEnd {
	s := slowShape()
	s.foundedIn = f
	return newFrontEndOf(t, s, seed, viaEdge)
}

func newFrontEndOf(t *testing.T, s shape, seed uint64, viaEdge bool) frontEnd {
	d := frontEnd{world: newWorld(s, rand.New(rand.NewPCG(seed, 0)), nil), pipes: new(admit.Pipes)}
	d.heal(d.machines)
	d.requireAnswers(d.machines)
	if viaEdge {
		d.edge = d.newEdge()
		d.edge.loss = 0
	}
	t.Cleanup(func() {
		if d.err != nil {
			t.Error(d.err)
		}
	})
	return d
}

// line is one connection through a front end.
type line struct {
	submit func(submit.Pack, submit.Terms)
	reset  func()
}

// open finds a pipe, as the RESP server does.
func (d frontEnd) open(hear func(submit.Pack)) line {
	var pipe admit.Pipe
	var owed admit.Backlog
	l := d.openSource(func(replies submit.Pack) {
		owed.Commands -= replies.Count()
		hear(replies)
	})
	return line{func(commands submit.Pack, terms submit.Terms) {
		pipe.Begin(d.now, owed)
		pipe.Add(admit.Backlog{Commands: commands.Count(), Bytes: len(commands)})
		owed.Commands += commands.Count()
		terms.Patient = terms.Patient || terms.Timeout == 0 && pipe.Judge(d.now, d.pipes, terms.User, false)
		l.submit(commands, terms)
	}, l.reset}
}

func (d frontEnd) openSource(hear func(submit.Pack)) line {
	if e := d.edge; e != nil {
		source := &session.Source{Owner: hear}
		return line{
			func(commands submit.Pack, terms submit.Terms) {
				e.cluster.Submit(d.now, source, commands, terms)
				e.wake(0)
			},
			func() { e.cluster.Close(source) },
		}
	}
	p := d.machines[1].process
	source := &propose.Source{Deliver: func(replies submit.Pack) {
		replies = bytes.Clone(replies)
		d.after(0, func() { hear(replies) })
	}}
	return line{
		func(commands submit.Pack, terms submit.Terms) {
			p.do(func() { p.node.Submit(source, commands, terms) })
		},
		func() { p.do(func() { p.node.CloseSource(source) }) },
	}
}

// gateways are one user's callers. Each try adds a number of its own to a key.
type gateways struct {
	frontEnd
	terms submit.Terms
	// After giveUp they try twice more, on a new connection if they hangUp.
	giveUp time.Duration
	hangUp bool
	// Loaders send another command for each answer, and for each refusal if they insist.
	loaders, insist bool
	// expiring has each try set its key for an hour instead.
	expiring bool
	lines    []*line
	tries    []*try
}

type try struct {
	command                     command.Command
	line                        *line
	number                      int
	firstAt, sentAt, answeredAt time.Duration
	// goneAt is when its connection was reset.
	goneAt  time.Duration
	reply   command.Reply
	settled bool
}

func (d frontEnd) newGateways(lines int, g gateways) *gateways {
	g.frontEnd = d
	for range lines {
		g.lines = append(g.lines, g.dial())
	}
	return &g
}

func (g *gateways) dial() *line {
	l := g.open(func(replies submit.Pack) {
		for tag, reply, rest, ok := replies.Next(); ok; tag, reply, rest, ok = rest.Next() {
			t := g.tries[tag]
			if t.reply != nil {
				g.failf("%v was answered twice", t.command)
			}
			t.reply, t.answeredAt = reply, g.now
			if g.loaders && (t.reply.Code() == 0 || g.insist) {
				g.send(try{line: t.line, firstAt: g.now})
			} else if t.reply.Code() != 0 {
				g.retry(t)
			}
			t.settled = true
		}
	})
	return &l
}

func (g *gateways) send(next try) {
	t := &next
	g.scheduled++
	t.command, t.sentAt = add(fmt.Sprint(g.terms.User, g.scheduled%50), int64(g.scheduled)).command, g.now
	if g.expiring {
		t.command = command.Op{Kind: command.KindSet, Key: fmt.Append(nil, g.scheduled%500), N: int64(g.scheduled), TTLMs: time.Hour.Milliseconds()}.Append(nil)
	}
	g.oracle.submitted[identity(t.command)] = true
	g.tries = append(g.tries, t)
	t.line.submit(submit.Pack(nil).Append(uint64(len(g.tries)-1), t.command), g.terms)
	if g.giveUp > 0 {
		g.after(g.giveUp, func() {
			if g.hangUp && t.reply == nil {
				g.redial(t)
			}
			g.retry(t)
		})
	}
}

func (g *gateways) redial(late *try) {
	if late.goneAt != 0 {
		return
	}
	late.line.reset()
	for i := len(g.tries) - 1; i >= 0 && g.tries[i].sentAt >= late.sentAt; i-- {
		if t := g.tries[i]; t.line == late.line && t.reply == nil {
			t.goneAt = g.now
		}
	}
	*late.line = *g.dial()
}

func (g *gateways) retry(t *try) {
	if !t.settled && t.number < 2 && g.giveUp > 0 {
		t.settled = true
		g.send(try{line: t.line, number: t.number + 1, firstAt: t.firstAt})
	}
}

// offer sends requests at random moments between two times from now.
func (g *gateways) offer(from, to time.Duration, perSecond float64) {
	for at := from; at < to; at += g.upTo(time.Duration(2 * float64(time.Second) / perSecond)) {
		g.after(at, func() { g.send(try{line: pick(g.rand, g.lines...), firstAt: g.now}) })
	}
}

// load keeps so many commands unanswered on each connection.
func (g *gateways) load(depth int) {
	for _, l := range g.lines {
		for range depth {
			g.send(try{line: l, firstAt: g.now})
		}
	}
}

// outcome counts, of the tries sent in a span, all, the refused, and those answered within a time.
func (g *gateways) outcome(from, to, within time.Duration) (sent, refused, good int) {
	for _, t := range g.tries {
		if t.sentAt < from || t.sentAt >= to {
			continue
		}
		if sent++; t.reply.Code() != 0 {
			refused++
		} else if t.reply != nil && t.answeredAt-t.sentAt <= within {
			good++
		}
	}
	return sent, refused, good
}

// checkCharges fails if a try ran that was refused, or long after its caller had gone.
func (g *gateways) checkCharges() {
	for _, t := range g.tries {
		at, ran := g.oracle.appliedAt[identity(t.command)]
		// What had been sent on may take this long. What was queued would take longer.
		const inFlight = 200 * ms
		switch code := t.reply.Code(); {
		case code == 0 && t.reply != nil && !ran:
			g.failf("%v was acknowledged, and never ran", t.command)
		case !ran:
		case code != 0 && code != command.CodeUnknown:
			g.failf("%v ran, and its reply was %v", t.command, t.reply)
		case t.goneAt != 0 && at > t.goneAt+inFlight, g.terms.Timeout > 0 && at > t.sentAt+g.terms.Timeout+inFlight:
			g.failf("%v, sent at %v, ran at %v, when its caller had long gone", t.command, t.sentAt, at)
		}
	}
}

// capacityOf is what a front end answers in a second, for callers that wait.
func capacityOf(t *testing.T, viaEdge bool) float64 {
	d := newFrontEnd(t, 1, viaEdge)
	g := d.newGateways(4, gateways{loaders: true})
	g.load(50)
	start := d.now
	d.runFor(600 * ms)
	_, _, good := g.outcome(start+100*ms, start+500*ms, time.Second)
	return float64(good) / 0.4
}

func eachFrontEnd(t *testing.T, test func(t *testing.T, viaEdge bool, capacity float64)) {
	t.Parallel()
	for name, viaEdge := range map[string]bool{"at a replica": false, "through an edge": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			capacity := capacityOf(t, viaEdge)
			t.Logf("the capacity is %.0f a second", capacity)
			test(t, viaEdge, capacity)
		})
	}
}

func TestARetryStormKeepsGoodputAndEnds(t *testing.T) {
	longtest.Mark(t)
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		for i, callers := range []gateways{
			{giveUp: 20 * ms}, {giveUp: 250 * ms}, {giveUp: 20 * ms, hangUp: true},
			{giveUp: 20 * ms, terms: submit.Terms{Timeout: 20 * ms}},
		} {
			for _, lines := range []int{16, 128} {
				d := newFrontEnd(t, uint64(i), viaEdge)
				g, start := d.newGateways(lines, callers), d.now+500*ms
				g.offer(0, 2800*ms, capacity*0.6)
				g.offer(500*ms, 1800*ms, capacity*2.4)
				d.runFor(2900 * ms)
				g.checkCharges()
				// Callers that hurry and do not say so lose the time that it takes to notice them.
				_, _, first := g.outcome(start, start+time.Second, g.giveUp)
				_, _, later := g.outcome(start+300*ms, start+1300*ms, g.giveUp)
				sent, _, prompt := g.outcome(start+1900*ms, start+2300*ms, 20*ms)
				if float64(first) < 0.7*capacity || float64(later) < 0.8*capacity || prompt < sent {
					t.Errorf("callers %d on %d lines: of a capacity of %.0f, %d in time at first and %d later; afterwards %d of %d", i, lines, capacity, first, later, prompt, sent)
				}
			}
		}
	})
}

// In format 7 each command waits for a round trip before it may leave the queue, which is longer than an overloaded user's may wait for their turn.
func TestAStormOfCommandsThatGoByTheTimeKeepsGoodputAndEnds(t *testing.T) {
	longtest.Mark(t)
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		for _, f := range []format.Number{format.First, format.Eight} {
			d := newFrontEndIn(t, f, 1, viaEdge)
			d.delay = 4 * ms
			g, start := d.newGateways(16, gateways{giveUp: 100 * ms, expiring: true}), d.now+500*ms
			g.offer(0, 2800*ms, capacity*0.5)
			g.offer(500*ms, 1800*ms, capacity*2.4)
			d.runFor(2900 * ms)
			g.checkCharges()
			_, _, during := g.outcome(start+300*ms, start+1300*ms, g.giveUp)
			sent, _, prompt := g.outcome(start+1900*ms, start+2300*ms, g.giveUp)
			if float64(during) < 0.7*capacity || prompt < sent {
				t.Errorf("of a capacity of %.0f, %d were in time; afterwards %d of %d", capacity, during, prompt, sent)
			}
		}
	})
}

// A long stall fills the queue. Whoever has left by its end must not be charged.
func TestWhatWasAbandonedInTheQueueChargesNothing(t *testing.T) {
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, _ float64) {
		for i, callers := range []gateways{{giveUp: 100 * ms, hangUp: true}, {terms: submit.Terms{Timeout: 100 * ms}}} {
			d := newFrontEnd(t, uint64(i), viaEdge)
			blockers := d.newGateways(1, gateways{})
			for _, m := range d.machines {
				m.diskStalledUntil = d.now + 700*ms
			}
			blockers.load(2000)
			g := d.newGateways(8, callers)
			g.offer(10*ms, 50*ms, 2000)
			d.runFor(2 * time.Second)
			g.checkCharges()
		}
	})
}

func TestLoadersAreSlowedAndAnotherUserIsServed(t *testing.T) {
	longtest.Mark(t)
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		d := newFrontEnd(t, 1, viaEdge)
		other := d.newGateways(2, gateways{terms: submit.Terms{User: "other"}})
		other.offer(0, 2500*ms, capacity/10)
		d.runFor(200 * ms)
		loaders, start := d.newGateways(16, gateways{loaders: true, terms: submit.Terms{Patient: true}}), d.now
		loaders.load(int(capacity * 1.5 / 16))
		d.runFor(2500 * ms)
		sent, _, good := other.outcome(start+400*ms, d.now, 20*ms)
		if _, refused, _ := loaders.outcome(0, d.now, 0); refused > 0 || good < sent*99/100 {
			t.Errorf("%d of the loaders' commands were refused; the other user had %d of %d in time", refused, good, sent)
		}
	})
}

func TestAStallAndAnElectionAreWaitedOut(t *testing.T) {
	eachFrontEnd(t, func(t *testing.T, viaEdge bool, capacity float64) {
		d := newFrontEnd(t, 1, viaEdge)
		g := d.newGateways(16, gateways{})
		g.offer(0, 2*time.Second, capacity/2)
		d.runFor(500 * ms)
		for _, m := range d.machines {
			m.diskStalledUntil = d.now + 300*ms
		}
		d.runFor(time.Second)
		d.machines[0].process.paused = true
		d.runFor(time.Second)
		if sent, _, good := g.outcome(0, d.now, time.Second); good < sent {
			t.Errorf("%d of %d were answered", good, sent)
		}
	})
}

// One replica of three is down, and another is frozen for longer than it takes to seem dead.
func TestAStallInABareMajorityIsWaitedOut(t *testing.T) {
	t.Parallel()
	for _, viaEdge := range []bool{false, true} {
		for _, c := range []struct {
			stall, timeout time.Duration
			depth          int
		}{{stall: 700 * ms}, {stall: 2 * time.Second, timeout: 4 * time.Second}, {stall: 2 * time.Second, depth: admit.DeepPipeline}} {
			d := newFrontEnd(t, 1, viaEdge)
			d.machines[2].process.paused = true
			d.runFor(time.Second)
			g := d.newGateways(1, gateways{terms: submit.Terms{Timeout: c.timeout}})
			d.machines[0].process.paused = true
			d.runFor(c.stall - 100*ms)
			if g.load(c.depth); c.depth == 0 {
				g.offer(0, 200*ms, 200)
			}
			d.runFor(100 * ms)
			d.machines[0].process.resume()
			d.runFor(2 * time.Second)
			if sent, refused, good := g.outcome(0, d.now, time.Minute); good < sent {
				t.Errorf("through an edge %t, %+v: of %d, %d were refused and %d answered", viaEdge, c, sent, refused, good)
			}
		}
	}
}
