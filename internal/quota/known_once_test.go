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

// Both tries come 20 ms after the id's end. One came by a socket that was last seen empty before that end.
func TestAnIDEndsAtOneMomentWhereverItIsAsked(t *testing.T) {
	reuse := func(doubt time.Duration) string {
		m, order := NewMachine(Config{Chunks: 1}), onceOf("order", 1000, parse("incrby k 1"))
		apply(m, order, at(0))
		order.AddDoubt(doubt)
		return apply(m, order, at(1020)).String()
	}
	knownbug.Expect(t, "An id can hold for up to 50 ms too long.", func() error {
		if here, there := reuse(0), reuse(25*time.Millisecond); here != there {
			return fmt.Errorf("a new use of an id got %s by one way, and %s by another", here, there)
		}
		return nil
	})
}
