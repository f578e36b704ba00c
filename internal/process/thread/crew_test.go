package thread

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// The counts are plain variables, so the race detector sees whether each call is ordered after the last.
func TestACrewRunsEachPartOnce(t *testing.T) {
	for _, threads := range []int{1, 2, 5} {
		c := StartCrew(threads)
		r := rand.New(rand.NewPCG(1, 1))
		var got, want [MostParts]int
		for call := range 5000 {
			if call == 4000 {
				c.Close()
			}
			loads := make([]int, call%(MostParts+1))
			for part := range loads {
				loads[part] = r.IntN(4)
				want[part] += min(loads[part], 1)
			}
			c.Run(loads, func(part int) { got[part]++ })
			if got != want {
				t.Fatalf("call %d on %d threads leaves %v, and not %v", call, threads, got, want)
			}
		}
	}
}

// This hangs unless every helper wakes each time, and wakes the caller that has gone to sleep.
func TestACrewRunsPartsSideBySideAndWaitsForTheSlowest(t *testing.T) {
	const threads = 3
	c := StartCrew(threads)
	defer c.Close()
	for call := range 60 {
		var begun sync.WaitGroup
		begun.Add(threads)
		ended := false
		c.Run([]int{1, 1, 1}, func(part int) {
			begun.Done()
			begun.Wait()
			if part == call%threads {
				time.Sleep(3 * nap)
				ended = true
			}
		})
		if !ended {
			t.Fatalf("call %d has returned before its slowest part", call)
		}
	}
}

func TestACrewBeginsWithTheHeaviestPart(t *testing.T) {
	var order []int
	StartCrew(1).Run([]int{2, 0, 9, 1, 5}, func(part int) { order = append(order, part) })
	if want := []int{2, 4, 0, 3}; !slices.Equal(order, want) {
		t.Errorf("the parts ran in the order %v, and not %v", order, want)
	}
}
