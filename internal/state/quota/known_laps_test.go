package quota

import (
	"fmt"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/knownbug"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

func TestHoldsThatWereSettledDriveNoLap(t *testing.T) {
	const keys, holds, lifeMs = 10_000, 2000, 120_000
	growAt := func(ms int64) error {
		m := NewMachine(capacity.Config{Chunks: 16, MaxMemoryBytes: 64 << 20})
		m.Barrier(epoch)
		for i := range keys {
			apply(m, parse(fmt.Sprintf("set k%d 1", i)), epoch)
		}
		for i := range holds {
			apply(m, parse(fmt.Sprintf("reserve k%d h 1 %d", i, lifeMs)), epoch)
			apply(m, parse(fmt.Sprintf("settle k%d h 1", i)), epoch)
		}
		m.Barrier(at(ms))
		var pages int64
		for i := range keys {
			m.sweeper.Records.Visited = 0
			apply(m, parse(fmt.Sprintf("set n%d 1", i)), m.Clock())
			pages += record.OneIf(m.sweeper.Records.Visited > 0)
		}
		if pages > 1 {
			return fmt.Errorf("%d pages were swept", pages)
		}
		return nil
	}
	if err := growAt(lifeMs / 2); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "K225", "pages were swept$", func() error { return growAt(lifeMs + 1000) })
}
