//go:build !race

package sim

import (
	"flag"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// Each case runs three times, since only two seeds in five notice a sweep that falls behind.
var turnoverSeeds = flag.Int("turnover-seeds", 3*len(turnoverMixes)*len(lastingFullnesses), "how many seeds TestMemoryIsBoundedInReplaysAndCatchUps runs")

func TestMemoryIsBoundedInReplaysAndCatchUps(t *testing.T) {
	longtest.Mark(t)
	result := Campaign(func(seed uint64, trace io.Writer) Result {
		w := newWorld(plainShape(1), rand.New(rand.NewPCG(seed, 2)), trace)
		mixes := uint64(len(turnoverMixes))
		return w.run(seed, func() {
			w.tryTurnover(turnoverMixes[seed%mixes], lastingFullnesses[seed/mixes%uint64(len(lastingFullnesses))])
		})
	}, 1, *turnoverSeeds, 1)
	for _, err := range result.Failures {
		t.Fatal(err)
	}
	if result.Reached["read a peer's log"] == 0 {
		t.Error("no replica read a peer's log, so this proves nothing about that")
	}
}
