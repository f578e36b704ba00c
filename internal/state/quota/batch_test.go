package quota

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// amongManyPlans draws a command for which a batch shares work with others: it has an id, or uses or changes one of more plans than are kept.
func (w *world) amongManyPlans() command.Command {
	plan := func() string { return fmt.Sprint("p", w.IntN(20)) }
	spend := func() command.Command {
		return parseSpend(fmt.Sprintf("%d k%d=%s@%s", 1+w.IntN(9), w.IntN(40), plan(), plan())).Append(nil)
	}
	switch w.IntN(40) {
	case 0:
		return parsePlan(fmt.Sprintf("set %s %d 0 month%d", plan(), w.IntN(1000), 1+w.IntN(28))).Append(nil)
	case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12:
		return onceOf(fmt.Sprint("id", w.IntN(300)), 60_000, spend())
	}
	return spend()
}

func TestABatchDoesWhatItsCommandsDoOneByOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w, together, apart := newWorld(seed), NewMachine(capacity.Config{Chunks: 2}), NewMachine(capacity.Config{Chunks: 2})
		var batch []command.Command
		for i := range 19 {
			batch = append(batch, parsePlan(fmt.Sprintf("set p%d %d 0 month1", i, 100+i)).Append(nil))
		}
		for range 1000 {
			batch = append(batch, w.amongManyPlans())
		}
		together.Apply(batch, epoch, func(i int, got command.Reply) {
			if want := apply(apart, batch[i], epoch); !bytes.Equal(got, want) {
				t.Fatalf("seed %d, command %d: %v got %v, want %v", seed, i, batch[i], got, want)
			}
		})
		if got, want := entries(snapshot(together)), entries(snapshot(apart)); !slices.Equal(got, want) {
			t.Fatalf("seed %d: the batch left %v, want %v", seed, got, want)
		}
	}
}
