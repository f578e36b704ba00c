package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/command"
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
				m := NewMachine(Config{Chunks: 1})
				apply(m, parse("add k 100"), at(0))
				first := apply(m, order(0), at(0)).String()
				m.Barrier(at(turnMs))
				m.SweepAll()
				m = restore(t, Config{Chunks: 1}, snapshot(m))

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

func TestAnIDServesAgainAtItsEnd(t *testing.T) {
	m, order := NewMachine(Config{Chunks: 1}), onceOf("order", 100, parse("add k 1"))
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
		m := NewMachine(Config{Chunks: 1})
		apply(m, parse("add k 100"), at(0))
		m.Barrier(at(5000))
		got := apply(m, c, at(0)).String()
		if left := apply(m, parse("get k"), at(5000)).String(); got != command.HeldUp.String() || left != `"100"` {
			t.Errorf("%v got %s, and left %s", c, got, left)
		}
	}
}
