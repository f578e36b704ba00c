//go:build !race

package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

// The files of the usual storms are too small for the log's slots, so all their writes take two syncs.
func TestStormsWithOneSyncForAGroup(t *testing.T) {
	longtest.Mark(t)
	run := func(seed uint64, trace io.Writer) Result {
		rng := rand.New(rand.NewPCG(seed, 0))
		s := randomShape(rng)
		s.logBytes = 2 << 20
		w := newWorld(s, rng, trace)
		return w.run(seed, w.weatherStorm)
	}
	for _, err := range Campaign(run, *firstSeed, cmp.Or(*seedCount, 100), 5).Failures {
		t.Error(err)
	}
}
