package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// Between the steps the session's first pages are dropped, and it grows faster than it is copied.
func TestACopyOfALargeSessionTakesShortSteps(t *testing.T) {
	const pages, mostStepOutcomes = 2000, 256 * price.PageNumbers
	for name, late := range map[string]bool{"in order": false, "acknowledged before they came": true} {
		m, id := NewMachine(capacity.Config{Chunks: 1}), command.NewSessionID(epoch, 1)
		var last, acked uint64
		run := func(commands int) {
			for range commands {
				last++
				apply(m, numbered(parse("incrby k 1"), id, last, max(last, command.MaxUnacked)-command.MaxUnacked), epoch)
			}
		}
		if late {
			apply(m, numbered(parse("incrby k 1"), id, 1<<40, 1<<40-1), epoch)
		}
		run(pages * price.PageNumbers)

		copied, steps := map[uint64]int{}, 0
		for copier, done := m.Copy(1), false; !done; steps++ {
			var entries []byte
			entries, done = copier.Step(nil)
			outcomes := 0
			if err := entry.Read(entries, func(e *entry.Entry) error { copied[e.Number]++; outcomes++; return nil }); err != nil {
				t.Fatal(err)
			}
			if outcomes > mostStepOutcomes || steps > 20 {
				t.Fatalf("%s: step %d copied %d outcomes", name, steps, outcomes)
			}
			if run(mostStepOutcomes + 100); !late {
				acked += 1000
				apply(m, numbered(parse("incrby k 1"), id, last, acked), epoch)
				m.Barrier(epoch)
				m.SweepAll()
			}
		}
		for number := m.sessions.ByID[id].Floor + 1; number <= pages*price.PageNumbers; number++ {
			if copied[number] != 1 {
				t.Fatalf("%s: outcome %d was copied %d times", name, number, copied[number])
			}
		}
	}
}
