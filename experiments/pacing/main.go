//go:build linux

// Pacing measures how late an open-loop generator would be with Go's timers, and
// with the kernel's. See journal entry 23.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func ppoll(d time.Duration) {
	spec := unix.NsecToTimespec(int64(d))
	unix.Ppoll(nil, &spec, nil)
}

func measure(name string, rate float64, sleep func(time.Duration)) {
	var late []time.Duration
	due := time.Now()
	for range int(2 * rate) {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9))
		for wait := time.Until(due); wait > 0; wait = time.Until(due) {
			sleep(wait)
		}
		late = append(late, time.Since(due))
	}
	slices.Sort(late)
	fmt.Printf("%-10s %6.0f/s: late by p50 %v, p99 %v\n", name, rate, late[len(late)/2], late[len(late)*99/100])
}

func main() {
	for _, rate := range []float64{300, 30_000} {
		measure("time.Sleep", rate, time.Sleep)
		measure("ppoll", rate, ppoll)
	}
}
