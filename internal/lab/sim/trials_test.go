//go:build !race

package sim

import (
	"io"
	"math/rand/v2"
	"testing"
)

// wantTrialToPass runs a trial by itself, which TestSeeds reaches only now and then.
func wantTrialToPass(t *testing.T, trial func(*world), seeds int) {
	if *seedCount > 0 {
		seeds = *seedCount
	}
	run := func(seed uint64, trace io.Writer) Result {
		rng := rand.New(rand.NewPCG(seed, 0))
		w := newWorld(plainShape(1), rng, trace)
		return w.run(seed, func() { trial(w) })
	}
	for _, err := range Campaign(run, *firstSeed, seeds, 5).Failures {
		t.Error(err)
	}
}

func TestStrandedTriesChargeOnce(t *testing.T) { wantTrialToPass(t, (*world).tryStranded, 40) }

func TestAMinorityOfClocksCannotHurryTime(t *testing.T) {
	wantTrialToPass(t, (*world).tryWrongMinority, 40)
}
