//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const accounts = 10_000

// A size is that of a request: how many keys it has, and how long they are.
type size struct {
	name           string
	keys, keyBytes int
}

var sizes = []size{{"small", 1, 24}, {"large", 8, 100}}

// load sends one interface's requests, on keys of its own.
type load struct {
	take           taker
	windows        []window
	failed         atomic.Int64
	failure, wrong atomic.Pointer[error]
}

// window is what is known of the keys of one request. Each answer tells its request's place among those that were counted.
type window struct {
	keys []string

	mu           sync.Mutex
	sent, latest int64
	taken        []bool // by place
}

// begin returns the last place that is known to be taken before a new request.
func (w *window) begin() (after int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent, w.taken = w.sent+1, append(w.taken, false)
	return w.latest
}

func (w *window) check(after, place int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case place <= after || place > w.sent:
		return fmt.Errorf("a request on %q was counted as number %d, after number %d was answered and with %d sent", w.keys, place, after, w.sent)
	case w.taken[place-1]:
		return fmt.Errorf("two requests on %q were counted as number %d", w.keys, place)
	}
	w.taken[place-1], w.latest = true, max(w.latest, place)
	return nil
}

func newLoad(name string, size size, take taker) *load {
	l := &load{take: take, windows: make([]window, accounts)}
	for i := range l.windows {
		for key := range size.keys {
			l.windows[i].keys = append(l.windows[i].keys, fmt.Sprintf("%s:%d:%0*d", name, key, size.keyBytes-len(name)-len(":0:"), i))
		}
	}
	return l
}

func (l *load) request() (answered bool) {
	w := &l.windows[rand.IntN(accounts)]
	after := w.begin()
	remaining, err := l.take(w.keys)
	if err != nil {
		l.failure.Store(new(err))
		l.failed.Add(1)
		return false
	}
	if err := w.check(after, limit-remaining); err != nil {
		l.wrong.CompareAndSwap(nil, &err)
	}
	return true
}

func (l *load) verdict() error {
	if wrong := l.wrong.Load(); wrong != nil {
		return *wrong
	}
	return nil
}

// steady returns the waits, shortest first. A request that fails counts as the longest.
func (l *load) steady(length time.Duration) []time.Duration {
	waits, began := make([]time.Duration, 1+int(length.Seconds()*float64(*rate))), time.Now()
	var requests sync.WaitGroup
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		requests.Go(func() {
			if waits[i] = time.Minute; l.request() {
				waits[i] = time.Since(due)
			}
		})
	}
	requests.Wait()
	slices.Sort(waits)
	return waits
}

func (l *load) saturate(length time.Duration) int64 {
	var answers atomic.Int64
	var calling sync.WaitGroup
	end := time.Now().Add(length)
	for range *callers {
		calling.Go(func() {
			for more := true; more; more = time.Now().Before(end) {
				if l.request() {
					answers.Add(1)
				}
			}
		})
	}
	calling.Wait()
	return answers.Load()
}
