package catchup

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// watch shows a Meter a gap that grows by 1,000 a second, and shrinks in uneven steps by so much.
func watch(closing func(now time.Duration) float64, each func(now time.Duration, e Estimate)) {
	var m Meter
	r, gap, owed := rand.New(rand.NewPCG(1, 1)), 30_000.0, 0.0
	for now := time.Duration(0); now < time.Minute && gap > 0; now += 10 * tick {
		if gap, owed = gap+10, owed+closing(now)/100; r.IntN(20) == 0 {
			gap, owed = gap-owed, 0
		}
		m.Note(now, "extensions", gap)
		each(now, m.Estimate())
	}
}

func TestAnEstimateIsSteady(t *testing.T) {
	watch(func(time.Duration) float64 { return 1500 }, func(now time.Duration, e Estimate) {
		if truth := time.Minute - now; now > 5*time.Second && (e.NotGaining || math.Abs((e.Left-truth).Seconds()) > 2+truth.Seconds()/4) {
			t.Fatalf("with %v left it says %+v", truth, e)
		}
	})
}

func TestAGapThatHoversOrGrowsIsNotGainedOn(t *testing.T) {
	const change = 10 * time.Second
	for _, closing := range []float64{0, 900, 1000} {
		watch(func(now time.Duration) float64 {
			if now < change {
				return 2000
			}
			return closing
		}, func(now time.Duration, e Estimate) {
			if now > change+meterSpan && (!e.NotGaining || e.Left != 0) {
				t.Fatalf("closing at %v, after %v it says %+v", closing, now, e)
			}
		})
	}
}
