package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
)

// Its socket was last empty six seconds ago. An id that was alive then may have been swept away since.
func TestANewIDFromDeepInALoadersBacklogRuns(t *testing.T) {
	knownbug.Expect(t, "K63", "got TRYAGAIN", func() error {
		m, order := NewMachine(capacity.Config{Chunks: 1}), onceOf("order", 60_000, parse("incrby k 1"))
		order.AddDoubt(6 * time.Second)
		if got := apply(m, order, at(10_000)).String(); got != "1" {
			return fmt.Errorf("the first use of an id got %s", got)
		}
		return nil
	})
}

// With hashes of four bits, one of a few commands has the first's fingerprint.
func TestAnIDIsRefusedForEveryOtherCommand(t *testing.T) {
	defer keyed.Weaken()()
	m := keyedMachine(capacity.Config{Chunks: 1})
	apply(m, parse("once id 1000 incrby a 7"), epoch)
	knownbug.Expect(t, "A13", "got 7$", func() error {
		for n := range 1000 {
			if reply := apply(m, parse(fmt.Sprint("once id 1000 incrby b ", n)), at(1)); reply.Code() != command.CodeErr {
				return fmt.Errorf("an add of %d to another key got %v", n, reply)
			}
		}
		return nil
	})
}
