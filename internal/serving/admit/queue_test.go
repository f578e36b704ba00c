package admit

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func packOf(commands int, text string) (pack submit.Pack) {
	for tag := range uint64(commands) {
		pack = pack.Append(tag, []byte(text))
	}
	return pack
}

func newQueue(bytes int) *Queue {
	return New(Config{Deadline: timeouts.DefaultDeadline, Bytes: bytes, Turn: 1})
}

// takeOne removes the command whose turn it is.
func takeOne(q *Queue, now time.Duration) (c Command, ok bool) {
	r := q.NextRun(now)
	if r == nil {
		return c, false
	}
	tag, body, rest, _ := r.Commands.Next()
	c = Command{Source: r.Source, Tag: tag, Body: body, Cost: command.Command(body).Cost()}
	q.TakeRun(1, len(r.Commands)-len(rest), c.Cost)
	return c, true
}

// drain takes all that waits, and joins the bodies.
func drain(q *Queue, now time.Duration) (bodies string) {
	for c, ok := takeOne(q, now); ok; c, ok = takeOne(q, now) {
		bodies += string(c.Body)
	}
	return bodies
}

func TestUsersTakeTurnsAndThenTheirConnections(t *testing.T) {
	q := newQueue(1 << 20)
	q.Submit(0, new(Source), packOf(3, "a"), submit.Terms{User: "one"})
	q.Submit(0, new(Source), packOf(3, "b"), submit.Terms{User: "one"})
	q.Submit(0, new(Source), packOf(3, "X"), submit.Terms{User: "other"})
	if got := drain(q, 0); got != "aXbXaXbab" {
		t.Errorf("the order is %s", got)
	}
}

func TestTurnsGoByCost(t *testing.T) {
	const ops = 100
	wide := command.AppendGroup(nil, command.KindMulti, ops)
	for range ops {
		wide = command.Op{Kind: command.KindGet, Key: []byte("k")}.Append(wide)
	}
	for _, heavy := range []string{"same", "another"} {
		q := newQueue(1 << 20)
		var light Source
		q.Submit(0, new(Source), packOf(10, string(wide)), submit.Terms{User: heavy})
		q.Submit(0, &light, packOf(3*ops, "a"), submit.Terms{User: "same"})
		passed := 0
		for !light.empty() {
			if c, _ := takeOne(q, 0); c.Source != &light {
				passed++
			}
		}
		if passed > 4 {
			t.Errorf("%d wide commands of %s user left with the light ones, which cost as much as 3", passed, heavy)
		}
	}
}

func TestWhatNobodyWaitsForIsNotSentOn(t *testing.T) {
	q := newQueue(1 << 20)
	var closed Source
	q.Submit(0, &closed, packOf(2, "closed "), submit.Terms{})
	q.Submit(0, new(Source), packOf(1, "expired "), submit.Terms{Timeout: 5 * ms})
	q.Submit(0, new(Source), packOf(1, "old "), submit.Terms{Timeout: 20 * ms, Age: 15 * ms})
	q.Submit(0, new(Source), packOf(1, "very-old "), submit.Terms{Age: timeouts.DefaultDeadline})
	q.Submit(0, new(Source), packOf(1, "wanted"), submit.Terms{Timeout: 20 * ms})
	q.Close(&closed)
	got, replies := drain(q, 6*ms), 0
	q.Deliver(func(_ *Source, pack submit.Pack) { replies += pack.Count() })
	if got != "wanted" || replies != 3 || q.Refused() != 5 || q.Bytes() != 0 {
		t.Errorf("sent on %q, with %d replies, %d refused and %d bytes left", got, replies, q.Refused(), q.Bytes())
	}
}

func TestAFullQueueKeepsRoomForTheLight(t *testing.T) {
	const bound = 1 << 20
	q, long := newQueue(bound), strings.Repeat("x", 100)
	for range 200 {
		q.Submit(0, new(Source), packOf(1000, long), submit.Terms{User: "flood"})
	}
	refused := q.Refused()
	q.Submit(0, new(Source), packOf(10, long), submit.Terms{User: "other"})
	if q.Bytes() > bound || refused == 0 || q.Refused() != refused {
		t.Errorf("%d bytes wait; %d were refused, and then %d", q.Bytes(), refused, q.Refused()-refused)
	}
}

func TestIdleSourcesDoNotKeepTheirBursts(t *testing.T) {
	const bound = 1 << 20
	q, sources := newQueue(bound), make([]Source, 100)
	for i := range sources {
		q.Submit(0, &sources[i], packOf(1000, "a command"), submit.Terms{})
	}
	q.RefuseAll(Overloaded)
	q.Deliver(func(*Source, submit.Pack) {})
	kept := q.spares.bytes
	for i := range sources {
		kept += cap(sources[i].replies)
	}
	if kept > bound {
		t.Errorf("%d bytes are kept", kept)
	}
}

func TestUsersThatHaveLeftAreForgotten(t *testing.T) {
	q := newQueue(1 << 20)
	for i := range 1000 {
		now := time.Duration(i) * 100 * ms
		q.Submit(now, new(Source), packOf(1, "a"), submit.Terms{User: now.String()})
		drain(q, now)
		q.Served(1)
		q.Tend(now, Overloaded)
	}
	if len(q.known.byName) > 20 || len(q.known.all) != len(q.known.byName) {
		t.Errorf("%d users are known, and %d by name", len(q.known.all), len(q.known.byName))
	}
}

func TestACommandThatIsSentAgainDoesNotCostALoaderItsTimeout(t *testing.T) {
	q := newQueue(1 << 20)
	var loader Source
	q.Submit(0, &loader, packOf(1000, "a"), submit.Terms{Age: 2 * second, Patient: true})
	takeOne(q, 0)
	q.Resubmit(0, &loader, packOf(1, "a"))
	if got := len(drain(q, ms)); got != 1000 {
		t.Errorf("%d commands were sent on", got)
	}
}

func TestAPassedPipelineHoldsUpNobodyAndKeepsItsCommands(t *testing.T) {
	q := newQueue(1 << 20)
	q.Submit(0, new(Source), packOf(2, "a"), submit.Terms{Patient: true})
	q.Submit(0, new(Source), packOf(2, "b"), submit.Terms{})
	for _, patient := range []bool{true, false} {
		if r := q.NextRun(0); r.Patient != patient {
			t.Fatalf("the run is %+v", r)
		} else if patient {
			q.Postpone()
		}
	}
	got := drain(q, 0)
	q.Resume()
	if got += drain(q, 0); got != "bbaa" || q.Bytes() != 0 {
		t.Errorf("the order is %s, and %d bytes are left", got, q.Bytes())
	}
}

// A replica makes a new queue whenever it opens its folder again, and its connections stay.
func TestAnIdleSourceDoesNotKeepItsLastQueue(t *testing.T) {
	q, idle := newQueue(1<<20), new(Source)
	q.Submit(0, idle, packOf(1000, "a burst"), submit.Terms{})
	q.RefuseAll(Overloaded)
	q.Deliver(func(*Source, submit.Pack) {})
	old, spareBytes := weak.Make(q), q.spares.bytes
	if runtime.GC(); old.Value() != nil {
		t.Errorf("the queue is still there, with %d spare bytes", spareBytes)
	}
	q = newQueue(1 << 20)
	if q.Submit(0, idle, packOf(1, "a"), submit.Terms{}); drain(q, 0) != "a" || len(q.known.all) != 1 {
		t.Error("the next queue does not serve the source as one of its own")
	}
}

func TestLentCommandsAreCopiedOnlyIfTheyStillWait(t *testing.T) {
	q, lent := newQueue(1<<20), packOf(3, "a")
	q.Lend(0, new(Source), lent, submit.Terms{})
	if r := q.NextRun(0); &r.Commands[0] != &lent[0] || r.Count != 3 {
		t.Fatalf("the run is %+v", r)
	}
	q.TakeRun(1, len(lent)/3, 1)
	q.Keep()
	copy(lent, packOf(3, "b"))
	if got := drain(q, 0); got != "aa" || q.Bytes() != 0 {
		t.Errorf("%q was sent on, and %d bytes are left", got, q.Bytes())
	}
}

// Each of 64 connections submits, and all is taken and answered. It reports the time for one command.
func BenchmarkPassing(b *testing.B) {
	for _, commands := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(commands, " at once"), func(b *testing.B) {
			q := New(Config{Deadline: timeouts.DefaultDeadline, Bytes: 16 << 20, Turn: 1 << 10})
			sources, pack, replies := make([]Source, 64), packOf(commands, strings.Repeat("c", 60)), packOf(commands, "reply")
			for done := 0; done < b.N; done += commands * len(sources) {
				for i := range sources {
					q.Lend(0, &sources[i], pack, submit.Terms{User: "user"})
				}
				for r := q.NextRun(0); r != nil; r = q.NextRun(0) {
					q.Replies(r.Source, replies)
					q.TakeRun(r.Count, len(r.Commands), r.Count)
				}
				q.Keep()
				q.Deliver(func(*Source, submit.Pack) {})
			}
		})
	}
}

// Replies is Reply for several commands of one source.
func (q *Queue) Replies(s *Source, replies submit.Pack) {
	if !s.closed && len(replies) > 0 {
		s.replies = append(q.roomForReplies(s, len(replies)), replies...)
	}
}
