// Package knob throws switches at random, in all processes at once, five times a second. Each
// process notes what it saw in each period, so one run compares many switches under the same noise.
//
// VARY names the switches that are thrown, ON those that stay on, and EV a folder for the notes.
package knob

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const period = 200 * time.Millisecond

var (
	mu     sync.Mutex
	varied = map[string]*atomic.Bool{}
	waits  []int64
)

// New returns a switch.
func New(name string) *atomic.Bool {
	on := new(atomic.Bool)
	on.Store(slices.Contains(strings.Fields(os.Getenv("ON")), name))
	mu.Lock()
	defer mu.Unlock()
	if slices.Contains(strings.Fields(os.Getenv("VARY")), name) {
		varied[name] = on
	}
	return on
}

// Role is serve, edge or bench.
func Role() string { return os.Args[min(1, len(os.Args)-1)] }

// Waited is told of a sample of the requests.
func Waited(nanoseconds int64) {
	mu.Lock()
	defer mu.Unlock()
	waits = append(waits, nanoseconds)
}

func init() {
	if dir := os.Getenv("EV"); dir != "" {
		if notes, err := os.Create(fmt.Sprintf("%s/knob%d", dir, os.Getpid())); err == nil {
			go run(notes)
		}
	}
}

func run(notes *os.File) {
	for cpu := int64(0); ; {
		next := time.Now().UnixNano()/int64(period) + 1
		time.Sleep(time.Until(time.Unix(0, next*int64(period))))
		mu.Lock()
		for name, on := range varied {
			on.Store(sha256.Sum256(fmt.Append(nil, name, next))[0]&1 == 1)
		}
		seen := waits[len(waits)/4:] // the first belong to the period before
		waits = nil
		mu.Unlock()
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		used := usage.Utime.Nano() + usage.Stime.Nano() - cpu
		cpu += used
		if slices.Sort(seen); len(seen) == 0 {
			fmt.Fprintln(notes, next-1, used)
		} else {
			fmt.Fprintln(notes, next-1, len(seen), seen[len(seen)/2], seen[len(seen)*99/100])
		}
	}
}
