package order

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// deepen puts so many commands in flight that the gate coalesces nothing.
func deepen(g *Gate) {
	for i := range coalesceKeys + 1 {
		g.Admit(0, op(command.KindGet, fmt.Sprint("deep", i)))
		g.Release()
	}
}

func releaseAll(g *Gate) (sent []*Ticket) {
	for t := g.Release(); t != nil; t = g.Release() {
		sent = append(sent, t)
	}
	return sent
}

func TestOnlyAWaitingWriteGathersLaterCommands(t *testing.T) {
	for _, c := range []struct {
		waiting        command.Kind
		ordersWrites   bool
		deep, coalesce bool
	}{
		{waiting: command.KindDebit, coalesce: true},
		{waiting: command.KindAdd},
		{waiting: command.KindGet},
		{waiting: command.KindDebit, ordersWrites: true},
		{waiting: command.KindDebit, deep: true},
	} {
		g := Gate{Backend: Backend{OrdersWrites: c.ordersWrites}}
		if c.deep {
			deepen(&g)
		}
		g.Admit(0, op(command.KindGet, "hot"))
		g.Release()
		if !g.Admit(1, op(c.waiting, "hot")) {
			t.Fatalf("%+v: the second command did not wait", c)
		}
		if held := g.Admit(2, op(command.KindAdd, "cold")); held != c.coalesce || (g.Release() == nil) != c.coalesce {
			t.Errorf("%+v: the cold command's held is %t", c, held)
		}
	}
}

// longestWait sends one TH.ALL on skewed keys at each tick, and returns how many
// ticks the slowest took.
func longestWait(g *Gate, roundTrip int) (longest int) {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 2000)
	answeredAt := map[int][]*Ticket{}
	for now := range 5000 {
		for _, t := range answeredAt[now] {
			longest = max(longest, now-int(t.Tags()[0]))
			g.Done(t)
		}
		cmd := command.AppendGroup(nil, command.KindAll, 3)
		for range 3 {
			cmd = append(cmd, op(command.KindDebit, fmt.Sprint(zipf.Uint64()))...)
		}
		g.Admit(uint64(now), cmd)
		answeredAt[now+roundTrip] = releaseAll(g)
	}
	return longest
}

func TestSkewedWritesWaitTwoRoundTripsAtMost(t *testing.T) {
	const roundTrip = 15
	var coalesces, chains Gate
	deepen(&chains)
	with, without := longestWait(&coalesces, roundTrip), longestWait(&chains, roundTrip)
	if with > 2*roundTrip || without < 4*roundTrip {
		t.Errorf("with a round trip of %d, the longest wait was %d with coalescing and %d without", roundTrip, with, without)
	}
}

func TestAfterARefusedTransactionOtherKeysAreNotGathered(t *testing.T) {
	var g Gate
	gathers := func() bool {
		g.Admit(0, op(command.KindDebit, "hot"))
		first := g.Release()
		g.Admit(1, op(command.KindDebit, "hot"))
		defer g.Done(first)
		return g.Admit(2, op(command.KindAdd, "new"))
	}
	if !gathers() {
		t.Fatal("nothing is gathered at first")
	}
	for ticket := g.Release(); ticket != nil; ticket = g.Release() {
		for range ticket.Replies(command.AppendError(nil, command.CodeOOM, "no room")) {
		}
		g.Done(ticket)
	}
	if gathers() {
		t.Error("a command that may be refused again has joined the hot key's")
	}
}
