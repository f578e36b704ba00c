//go:build ignore

// This shows how much slower one core computes while others are busy, and whether two cores of a
// virtual machine are always threads of one real core. See journal/7000.
package main

import (
	"crypto/md5"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/dchest/siphash"
	"golang.org/x/sys/unix"
)

// rates returns the hashes in a microsecond on each of the cores, while all of them are busy.
func rates(cores []int, span time.Duration) []float64 {
	var running sync.WaitGroup
	found := make([]float64, len(cores))
	for i, core := range cores {
		running.Go(func() {
			runtime.LockOSThread()
			var set unix.CPUSet
			set.Set(core)
			if err := unix.SchedSetaffinity(0, &set); err != nil {
				panic(err)
			}
			name, count, start := md5.Sum(nil), 0, time.Now()
			for ; time.Since(start) < span; count += 1000 {
				for key := range uint64(1000) {
					siphash.Hash(key, 0, name[:])
				}
			}
			found[i] = float64(count) / float64(time.Since(start).Microseconds())
		})
	}
	running.Wait()
	return found
}

func main() {
	var all []int
	for core := range runtime.NumCPU() {
		all = append(all, core)
	}
	for _, busy := range []int{1, 4, 8, 12, 16, 24, len(all)} {
		found := rates(all[:busy], 500*time.Millisecond)
		slices.Sort(found)
		fmt.Printf("%d busy: %.0f, %.0f, %.0f; ", busy, found[0], found[busy/2], found[busy-1])
	}
	fmt.Print("\ncore 0 beside each other:")
	for _, other := range all[1:] {
		fmt.Printf(" %.0f", rates([]int{0, other}, 100*time.Millisecond)[0])
	}
	fmt.Println()
}
