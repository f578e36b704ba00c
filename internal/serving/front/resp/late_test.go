package resp

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/serving/admit"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
)

// tooLate refuses every command, and counts them.
type tooLate struct{ seen atomic.Int64 }

func (*tooLate) OrdersWrites() bool { return false }

func (b *tooLate) Open(deliver func(submit.Pack)) submit.Source {
	return sourceFunc(func(commands submit.Pack) {
		for tag, _, rest, ok := commands.Next(); ok; tag, _, rest, ok = rest.Next() {
			b.seen.Add(1)
			deliver(submit.Pack{}.Append(tag, admit.Overloaded))
		}
	})
}

func TestALateLineOnOneKeyIsNotRefusedARoundTripAtATime(t *testing.T) {
	const transactions = 10
	for patience, want := range map[string]int64{"60000": 2, "0": transactions} {
		backend := new(tooLate)
		_, addr := start(t, Config{Backend: backend})
		w := dial(t, addr)
		w.play("TH.DEADLINE " + patience + " → OK")
		w.send(slices.Repeat([]string{"MULTI", "INCR a", "EXEC"}, transactions)...)
		w.expect(slices.Repeat([]string{"OK", "QUEUED", "-TRYAGAIN: overloaded…"}, transactions)...)
		if got := backend.seen.Load(); got != want {
			t.Errorf("with a deadline of %s the backend was asked %d times, want %d", patience, got, want)
		}
	}
}
