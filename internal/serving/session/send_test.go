package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestHeavySourceDoesNotDelayALightOne(t *testing.T) {
	s := newScript(t, Config{Replicas: 1, MaxBytes: 4 << 20})
	var heavy Source
	var flood submit.Pack
	for tag := range uint64(200_000) {
		flood = flood.Append(1000+tag, get("heavy"))
	}
	s.Submit(0, &heavy, flood, submit.Terms{})
	light := s.submit(get("light"))
	s.wantNoAnswer(light)
	if op, _ := s.wire[turnCost].command.Op(); string(op.Key) != "light" {
		t.Errorf("after one turn comes %v", s.wire[turnCost].command)
	}
	if s.ledger.bytes+s.queue.Bytes() > 4<<20 || len(s.answers) == 0 {
		t.Errorf("%d bytes are held, and %d commands were refused", s.ledger.bytes, len(s.answers))
	}
}

func TestCommandsThatNobodyWaitsForAreNotSent(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	s.LinkDown(0, 0)
	var leaver Source
	s.Submit(0, &leaver, submit.Pack(nil).Append(100, add("abandoned")), submit.Terms{})
	s.Submit(0, &s.source, submit.Pack(nil).Append(101, add("impatient")), submit.Terms{Timeout: 2 * ms})
	s.Close(&leaver)
	s.now = 3 * ms
	s.LinkUp(s.now, 0, Pong{Clock: epoch, Ready: true})
	s.wait(time.Second)
	s.wantNoAnswer(100)
	s.wantAnswer(101, command.CodeTryAgain)
	if len(s.wire) > 0 || !s.Idle() {
		t.Errorf("sent %v", s.wire)
	}
}

func TestThePaceFollowsTheRoundTrip(t *testing.T) {
	for _, c := range []struct {
		trip, gap time.Duration
		packs     int
	}{{ms / 2, ms / 10, 400}, {3 * ms, ms / 10, 100}, {30 * ms, ms / 10, 50}, {6 * ms, ms / 100, 100}} {
		trip, want := c.trip, c.packs
		s := newScript(t, Config{Replicas: 1})
		var due []time.Duration // when each command on the wire is answered
		var before uint64
		for ; s.now < 200*ms; s.now += c.gap {
			if s.now == 100*ms {
				before = s.stats.Packs
			}
			for ; len(due) > 0 && due[0] <= s.now; due, s.wire = due[1:], s.wire[1:] {
				s.Receive(s.now, 0, submit.Pack(nil).Append(s.wire[0].tag, ok))
			}
			for s.submit(get("k")); len(due) < len(s.wire); {
				due = append(due, s.now+trip)
			}
		}
		if packs := int(s.stats.Packs - before); packs < want*9/10 || packs > want*11/10 {
			t.Errorf("%d packs in 100 ms with a round trip of %v, want about %d", packs, trip, want)
		}
	}
}

func TestLongCommandsDoNotQueueBehindThePace(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	var commands submit.Pack
	for tag := range uint64(fullPackCommands - 1) {
		commands = commands.Append(tag, get(strings.Repeat("k", 512)))
	}
	s.Submit(0, &s.source, commands, submit.Terms{})
	s.Flush(0)
	if left := s.queue.Len() * 512; left >= FullPackBytes {
		t.Errorf("%d commands wait, which is more than a full pack", s.queue.Len())
	}
}

func TestALatePackDoesNotKeepTheBytesOfItsAnsweredCommands(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for _, w := range s.burst(500)[1:] {
		s.reply(w, ok)
	}
	s.wait(time.Second)
	if p := s.links.all[0].sentPack(0); cap(p.Commands) > 0 || len(s.strays.all) != 1 {
		t.Errorf("it keeps %d bytes, and %d strays", cap(p.Commands), len(s.strays.all))
	}
}

func TestPacksAreReusedWithinABound(t *testing.T) {
	s := newScript(t, Config{Replicas: 1})
	for range 220 {
		s.submit(multi(slices.Repeat([]command.Command{add(strings.Repeat("k", 500))}, 120)...))
		s.queue.Fly(-s.queue.InFlight()) // so that all are in flight together
	}
	for _, w := range s.take() {
		s.reply(w, ok)
	}
	if kept := s.links.spare.bytes; kept < mostSpareBytes/2 || kept > mostSpareBytes {
		t.Errorf("spare packs keep %d bytes, with a bound of %d", kept, mostSpareBytes)
	}
}

// echo submits a pack, and answers whatever that sends.
func echo(c *Client, now time.Duration, source *Source, commands submit.Pack, replies *submit.Pack) {
	c.Submit(now, source, commands, submit.Terms{})
	send := c.Flush(now).Sends[0]
	*replies = (*replies)[:0]
	for tag, _, rest, more := send.Commands.Next(); more; tag, _, rest, more = rest.Next() {
		*replies = replies.Append(tag, ok)
	}
	c.Receive(now, send.Replica, *replies)
}

func steadyClient() (round func()) {
	c := New(Config{Replicas: 5})
	for i := range 5 {
		c.LinkUp(0, i, Pong{Clock: epoch, Ready: true})
	}
	var source Source
	var commands, replies submit.Pack
	for tag := range uint64(64) {
		commands = commands.Append(tag, add("tenant:12345:requests"))
	}
	var now time.Duration
	return func() {
		now += ms
		echo(c, now, &source, commands, &replies)
	}
}

func TestNoAllocationForACommand(t *testing.T) {
	round := steadyClient()
	for range 100 {
		round()
	}
	if n := testing.AllocsPerRun(1000, round); n != 0 {
		t.Errorf("%v allocations for a pack", n)
	}
}

func BenchmarkPackOf64(b *testing.B) {
	round := steadyClient()
	b.ReportAllocs()
	for b.Loop() {
		round()
	}
}

// Scripts can stay unanswered for a second, so one user's may take all the credit,
// or all the memory.
func TestNobodyWaitsForWhatAnotherUserHasInFlight(t *testing.T) {
	for short, config := range map[string]Config{"credit": {Replicas: 1}, "memory": {Replicas: 1, MaxBytes: 100 << 10}} {
		s := newScript(t, config)
		var heavy Source
		var flood submit.Pack
		for tag := range uint64(4 * startingCredit) {
			flood = flood.Append(1000+tag, get("heavy"))
		}
		s.Submit(0, &heavy, flood, submit.Terms{User: "heavy", Patient: true})
		s.wait(5 * ms)
		s.take()
		s.submit(get("light"))
		s.wait(5 * ms)
		if len(s.wire) != 1 || string(s.wire[0].command) != string(get("light")) {
			t.Errorf("short of %s, it sent %d commands; want the other user's one", short, len(s.wire))
		}
	}
}
