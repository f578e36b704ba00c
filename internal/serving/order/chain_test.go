package order

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestOnlyAConflictSpeaksForAChain(t *testing.T) {
	const add, get, debit = command.KindAdd, command.KindGet, command.KindDebit
	for kinds, want := range map[[2]command.Kind]bool{{add, add}: false, {get, get}: false, {add, get}: true, {debit, debit}: true} {
		var g Gate
		g.Admit(0, op(kinds[0], "a"))
		if g.Admit(1, op(kinds[1], "b")); g.Conflicted() {
			t.Errorf("%v conflict on different keys", kinds)
		}
		if g.Admit(2, op(kinds[1], "a")); g.Conflicted() != want {
			t.Errorf("whether %v conflict should be %v", kinds, want)
		}
	}
}

func TestAConnectionChangesWaysOnlyWhileIdle(t *testing.T) {
	var c Chain
	debit, script := op(command.KindDebit, "a"), command.Call{Program: []byte("any")}.Append(nil, nil)
	expect := func(position uint64, cmd command.Command, idle, goes, chained bool) {
		t.Helper()
		if got := c.Steer(position, cmd, idle); got != goes || (c.ID() != 0) != chained {
			t.Fatalf("at %d: it may go: %v, in chain %d", position, got, c.ID())
		}
	}
	expect(0, debit, true, true, false)
	c.NoteConflict(1)
	expect(2, debit, false, true, false)
	expect(1+chainPatience, debit, false, false, false)
	expect(1+chainPatience, debit, true, true, true)
	first := c.ID()
	expect(2*chainLease, debit, false, true, true)
	expect(2*chainLease+1, script, false, false, true)
	expect(2*chainLease+1, script, true, true, false)
	c.NoteConflict(2*chainLease + 2)
	expect(2*chainLease+3, debit, true, true, false)
	c.NoteConflict(3 * chainLease)
	if expect(3*chainLease+1, debit, true, true, true); c.ID() == first {
		t.Error("two chains have one id")
	}
	expect(5*chainLease, debit, true, true, false)
}
