package driver

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

func TestAFloodOfListingsSharesFewFencesThatEachBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fenceTakes, floodLasts = 3 * time.Millisecond, 10 * time.Second
		var fences sharedFences
		var begun, passed atomic.Int64
		pass := func() error {
			begun.Add(1)
			time.Sleep(fenceTakes)
			passed.Add(1)
			return nil
		}
		var flood sync.WaitGroup
		start := time.Now()
		for i := range 50 {
			flood.Go(func() {
				for time.Since(start) < floodLasts {
					time.Sleep(time.Duration(i) * time.Millisecond)
					before, asked := begun.Load(), time.Now()
					if err := fences.wait(t.Context(), pass); err != nil || passed.Load() <= before {
						t.Errorf("it gave %v, after no fence or one that had begun already", err)
						return
					}
					if waited := time.Since(asked); waited > (restPerFence+2)*fenceTakes {
						t.Errorf("it waited %v", waited)
						return
					}
				}
			})
		}
		flood.Wait()
		if most := int64((floodLasts + 2*timeouts.FenceRest) / (restPerFence * fenceTakes)); passed.Load() > most {
			t.Errorf("there were %d fences, and not at most %d", passed.Load(), most)
		}
	})
}

func TestAFewListingsInARowDoNotRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fences sharedFences
		start := time.Now()
		for range 10 {
			fences.wait(t.Context(), func() error { time.Sleep(time.Millisecond); return nil })
		}
		if took := time.Since(start); took != 10*time.Millisecond {
			t.Errorf("they took %v", took)
		}
	})
}
