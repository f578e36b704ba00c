package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
)

// Its socket was last empty six seconds ago. An id that was alive then may have been swept away since.
func TestANewIDFromDeepInALoadersBacklogRuns(t *testing.T) {
	knownbug.Expect(t, "A loader's `TH.ONCE` is refused if it waits five seconds in its socket.", func() error {
		m, order := NewMachine(Config{Chunks: 1}), onceOf("order", 60_000, parse("incrby k 1"))
		order.AddDoubt(6 * time.Second)
		if got := apply(m, order, at(10_000)).String(); got != "1" {
			return fmt.Errorf("the first use of an id got %s", got)
		}
		return nil
	})
}
