package quota

import (
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/draft"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// Two tries of one order both arrive within the id's life. One runs at once. The other is held
// up, before it gets its stamp or after, for every length of time, and across a checkpoint.
func TestATryThatIsHeldUpNeverChargesAgain(t *testing.T) {
	const ttlMs = 10_000
	order := func(arrivalMs int64) command.Command {
		c := onceOf("order", ttlMs, parse("debit k 30"))
		c.SetArrival(at(arrivalMs))
		return c
	}
	for _, arrivalMs := range []int64{-3000, 0, 3000, ttlMs - 1} {
		for turnMs := max(0, arrivalMs); turnMs < 3*ttlMs; turnMs += 500 {
			for _, stampMs := range []int64{arrivalMs, turnMs} {
				m := NewMachine(capacity.Config{Chunks: 1})
				apply(m, parse("add k 100"), at(0))
				first := apply(m, order(0), at(0)).String()
				m.Barrier(at(turnMs))
				m.SweepAll()
				m = restore(t, capacity.Config{Chunks: 1}, snapshot(m))

				want := first
				if turnMs-arrivalMs >= 5000 {
					want = command.HeldUp.String()
				}
				got := apply(m, order(arrivalMs), at(stampMs)).String()
				if left := apply(m, parse("get k"), at(turnMs)).String(); got != want || left != `"70"` {
					t.Fatalf("arrived at %d, stamped %d and run at %d ms: got %s, want %s; %s is left", arrivalMs, stampMs, turnMs, got, want, left)
				}
			}
		}
	}
}

func TestATryOfDoubtfulDateIsRefusedOnlyIfThatMatters(t *testing.T) {
	for _, c := range []struct {
		arrivalMs int64
		doubt     time.Duration
		want      string
	}{
		{900, 800 * time.Millisecond, "1"},
		{1020, 25 * time.Millisecond, command.HeldUp.String()},
		{1001, command.DatePrecision, "2"},
		{1020, 20 * time.Millisecond, "2"},
		{999, 900 * time.Millisecond, "1"},
		{1000, 900 * time.Millisecond, command.HeldUp.String()},
		{1050, 51 * time.Millisecond, command.HeldUp.String()},
		{1500, 600 * time.Millisecond, command.HeldUp.String()},
		{1500, 500 * time.Millisecond, "2"},
		{9000, 5 * time.Second, command.HeldUp.String()},
		{900_000, 65537 * time.Millisecond, command.HeldUp.String()},
	} {
		m, order := NewMachine(capacity.Config{Chunks: 1}), onceOf("order", 1000, parse("incrby k 1"))
		apply(m, order, at(0))
		order.AddDoubt(c.doubt)
		if got := apply(m, order, at(c.arrivalMs)).String(); got != c.want {
			t.Errorf("a try that came at %d ms, or up to %v before, got %s, want %s", c.arrivalMs, c.doubt, got, c.want)
		}
	}
}

func TestAnIDServesAgainAtItsEnd(t *testing.T) {
	m, order := NewMachine(capacity.Config{Chunks: 1}), onceOf("order", 100, parse("add k 1"))
	for _, ms := range []int64{0, 99, 100} {
		apply(m, order, at(ms))
	}
	if got := apply(m, parse("get k"), at(100)).String(); got != `"2"` {
		t.Errorf("two lives of an id added %s", got)
	}
}

func TestWhatIsHeldUpChangesNothing(t *testing.T) {
	hold := command.Op{Kind: command.KindReserve, Key: []byte("k"), Hold: []byte("h"), N: 30, TTLMs: 60_000}.Append(nil)
	for _, c := range []command.Command{hold, groupOf(command.KindMulti, parse("add k 1"), onceOf("order", 1000, parse("debit k 30")))} {
		m := NewMachine(capacity.Config{Chunks: 1})
		apply(m, parse("add k 100"), at(0))
		m.Barrier(at(5000))
		got := apply(m, c, at(0)).String()
		if left := apply(m, parse("get k"), at(5000)).String(); got != command.HeldUp.String() || left != `"100"` {
			t.Errorf("%v got %s, and left %s", c, got, left)
		}
	}
}

func TestAStrandedReserveDoesNotRunAmongOtherChecks(t *testing.T) {
	debit := command.Op{Kind: command.KindDebit, Key: []byte("k"), N: 1}
	reserve := command.Op{Kind: command.KindReserve, Key: []byte("j"), Hold: []byte("h"), N: 60, TTLMs: 60_000}
	for heldUp, second := range map[bool]command.Op{true: reserve, false: debit} {
		m := NewMachine(capacity.Config{Chunks: 1})
		m.Barrier(at(7000))
		all := second.Append(debit.Append(command.AppendGroup(nil, command.KindAll, 2)))
		if reply := apply(m, all, at(0)); reply.IsHeldUp() != heldUp {
			t.Errorf("%v got %v", all, reply)
		}
	}
}

func TestALateReserveTakesNothing(t *testing.T) {
	plain := parse("reserve k h 30 1000")
	for _, reserve := range []command.Command{plain, onceOf("h", 1000, plain)} {
		m := NewMachine(capacity.Config{Chunks: 1})
		for _, c := range []command.Command{parse("add k 100"), reserve, parse("settle k h 10"), reserve} {
			apply(m, c, at(0))
		}
		for _, now := range []command.Time{at(0), at(1000)} {
			m.Barrier(now)
			if got := apply(m, parse("get k"), now).String(); got != `"90"` {
				t.Errorf("%v left %s", reserve, got)
			}
		}
	}
}

func TestTheCommitOfARepeatRestsOnItsIDAlone(t *testing.T) {
	for meanwhile, stands := range map[string]bool{"debit budget 1": true, "forget id": false} {
		m, d, once := NewMachine(capacity.Config{Chunks: 1}), draft.New(), parse("once id 999999 debit budget 1")
		apply(m, parse("set budget 10"), epoch)
		apply(m, once, epoch)
		d.Begin(m.Store(), at(100))
		d.Loader.Load(m.Store(), eval.ReadsOf(once), 0)
		d.Start(eval.ReadsOf(once), 0)
		commit, _ := d.Commit(nil, once, d.Apply(nil, once))
		apply(m, parse(meanwhile), at(50))
		if reply := apply(m, commit, at(100)); reply.NeedsRunner() == stands {
			t.Errorf("after %s the commit gets %v", meanwhile, reply)
		}
	}
}
