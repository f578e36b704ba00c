package order

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

var edge, replica = Backend{KeepsOrder: true}, Backend{OrdersWrites: true}

func TestWhatPasses(t *testing.T) {
	once := append(command.AppendOnce(nil, []byte("id"), 1), op(command.KindDebit, "a")...)
	for _, c := range []struct {
		cmd           command.Command
		edge, replica bool
	}{
		{op(command.KindDebit, "a"), true, true}, {op(command.KindAdd, "a"), true, false}, {op(command.KindGet, "a"), true, false},
		{once, true, false}, {command.Call{Program: []byte("x")}.Append(nil, nil), false, false},
	} {
		for backend, want := range map[Backend]bool{edge: c.edge, replica: c.replica, {}: false} {
			if g := (Gate{Backend: backend}); g.Passes(c.cmd, nil) != want {
				t.Errorf("with %+v, whether %q passes should be %v", backend, c.cmd, want)
			}
		}
	}
}

func TestNothingPassesATicketOnItsKey(t *testing.T) {
	for _, backend := range []Backend{edge, replica} {
		g := Gate{Backend: backend}
		g.Admit(0, op(command.KindGet, "a"))
		read := g.Release()
		if g.Passes(op(command.KindDebit, "a"), nil) || !g.Passes(op(command.KindDebit, "b"), nil) {
			t.Errorf("with %+v, a read that may go again must hold back its own key, and no other", backend)
		}
		if g.Done(read); !g.Passes(op(command.KindDebit, "a"), nil) {
			t.Errorf("with %+v, an answered read holds back its key", backend)
		}
	}
}

func TestAnEdgeIsNotLeftToHoldBackCalls(t *testing.T) {
	g, debit := Gate{Backend: edge}, op(command.KindDebit, "a")
	call := command.Call{Program: []byte("x")}.Append(nil, [][]byte{[]byte("a")})
	if g.Passes(call, nil) || g.Passes(debit, nil) {
		t.Fatal("a call passed, or the command behind it")
	}
	g.Admit(0, debit)
	if g.Release(); !g.Admit(1, call) {
		t.Error("a call does not wait for the command on its key")
	}
	for range wariness {
		g.Passes(debit, nil)
	}
	if !g.Passes(op(command.KindDebit, "b"), nil) {
		t.Error("nothing passes any more")
	}
}

func TestOnlyALongRunOfAddsOrReadsIsStopped(t *testing.T) {
	const commands = 4 * longRun
	for _, c := range []struct {
		kind   command.Kind
		keys   string
		passed int
	}{{command.KindAdd, "a", longRun}, {command.KindGet, "a", longRun}, {command.KindAdd, "aaab", commands}, {command.KindDebit, "a", commands}} {
		g, before, passed := Gate{Backend: edge}, command.Command(nil), 0
		for i := range commands {
			cmd := op(c.kind, c.keys[i%len(c.keys):][:1])
			if g.Passes(cmd, before) {
				passed++
			}
			before = cmd
		}
		if passed != c.passed {
			t.Errorf("%+v: %d passed", c, passed)
		}
	}
}

func TestCommandsThatCannotBeJoinedTakeNoRoundTripEachBehindALook(t *testing.T) {
	onAccount := func(op account.Op) command.Command {
		return (&account.Command{Op: op, Path: []byte("acme")}).Append(nil)
	}
	transaction := append(command.AppendGroup(nil, command.KindMulti, 1), op(command.KindDebit, "a")...)
	look, charge := onAccount(account.OpGet), onAccount(account.OpCharge)
	g := Gate{Backend: edge}
	if g.Passes(look, nil) || !g.Passes(charge, nil) || !g.Passes(transaction, nil) {
		t.Fatal("a look passed, or what came behind it on other keys did not")
	}
	g.Admit(0, look)
	looking := g.Release()
	for tag := range uint64(5) {
		if g.Passes(charge, nil) || !g.Admit(1+tag, charge) {
			t.Fatal("a charge did not wait for the look at its customer")
		}
	}
	g.Done(looking)
	released := 0
	for g.Release() != nil {
		released++
	}
	if released != 5 {
		t.Errorf("%d of 5 charges went once the look was answered", released)
	}
}
