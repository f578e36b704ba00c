package quota

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

func TestABatchThatHasPerishedDoesNothing(t *testing.T) {
	for age, want := range map[command.Time]string{txn.PerishSpan: "1", txn.PerishSpan + command.Millisecond: "0"} {
		m := NewMachine(capacity.Config{Chunks: 1})
		m.SetFormat(format.First)
		m.Barrier(epoch + age)
		m.Applier.ApplyBatches([]Batch{{Commands: []command.Command{parse("add k 1")}, Timing: txn.Timing{Stamp: epoch, Perishable: true}}})
		if got := apply(m, parse("incrby k 0"), epoch+age).String(); got != want {
			t.Errorf("after %v the balance is %s", age, got)
		}
	}
}
