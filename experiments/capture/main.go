//go:build ignore

// Capture compares three ways of saving the table while it changes: keeping old
// values by entry (the one we use), keeping them by page, and stopping the world.
//
//	go run ./experiments/capture -keys 20000000
//
// It runs on commit e883ede, whose table could be captured.
//
// One thread serves a batch of updates every millisecond, and between batches
// does its share of the capture. Work is timed on that thread's CPU clock and
// fed to a queue, so that other programs on the machine add little noise.
// Nothing is written: this measures the table alone. See journal entry 11.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

var (
	keys     = flag.Int("keys", 20_000_000, "counters in the table")
	rate     = flag.Int("rate", 300_000, "updates a second")
	duration = flag.Duration("over", 10*time.Second, "how long a paced capture takes")
	repeats  = flag.Int("repeats", 3, "runs of each method")
)

const (
	chunks     = 4096
	keyBytes   = 24
	valueBytes = 17
)

// A method saves the table as it stood when the method was made.
type method interface {
	// beforeChange is told of each value that is about to change.
	beforeChange(value []byte)
	// step saves a little more, unless the share that is due has been saved.
	step(due float64) (worked bool)
	keptBytes() int64
	savedBytes() int64
}

func main() {
	flag.Parse()
	runtime.LockOSThread()
	t := table.New(table.Config{Chunks: chunks, OffHeap: true})
	first := fill(t)
	fmt.Println("method       p50 µs   p99 µs   longest wait µs   CPU s   peak kept MB   saved MB")
	for range *repeats {
		serve("none", t, nothing{})
		serve("by entry", t, newByEntry(t))
		serve("by page", t, newByPage(t, first))
		serve("stop", t, stopTheWorld{newByEntry(t)})
	}
}

func cpuTime() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		panic(err)
	}
	return time.Duration(now.Nano())
}

// group is as many keys as the table prefetches together.
type group struct {
	keys  [table.PrefetchKeys]table.Key
	names [table.PrefetchKeys][keyBytes]byte
}

func (g *group) find(t *table.Table, ids []int) []table.Key {
	for i, id := range ids {
		binary.BigEndian.PutUint64(g.names[i][:], uint64(id))
		t.Hash(&g.keys[i], 0, g.names[i][:])
	}
	t.Prefetch(g.keys[:len(ids)])
	return g.keys[:len(ids)]
}

// fill makes the counters, reports the pauses of growing, and returns the first value.
func fill(t *table.Table) (first []byte) {
	var g group
	var pauses []time.Duration
	ids, began := make([]int, table.PrefetchKeys), time.Now()
	for made := 0; made < *keys; made += len(ids) {
		for i := range ids {
			ids[i] = made + i
		}
		start := cpuTime()
		for i := range g.find(t, ids) {
			if value := t.Put(&g.keys[i], valueBytes); first == nil {
				first = value
			}
		}
		pauses = append(pauses, cpuTime()-start)
		if len(pauses)%1024 == 0 { // grow by at most 1.5 million keys a second, our peak rate
			time.Sleep(time.Until(began.Add(time.Duration(made) * time.Second / 1_500_000)))
		}
	}
	slices.Sort(pauses)
	quick, _ := slices.BinarySearch(pauses, time.Millisecond)
	fmt.Printf("%d keys take key + %.1f bytes each; %d inserts took %v (p50), %v (p99.99), %v (longest); %d took over 1 ms\n",
		*keys, float64(t.ResidentBytes())/float64(*keys)-keyBytes, len(ids),
		percentile(pauses, 50), percentile(pauses, 99.99), percentile(pauses, 100), len(pauses)-quick)
	return first
}

func percentile(sorted []time.Duration, p float64) time.Duration {
	return sorted[int(float64(len(sorted)-1)*p/100)]
}

// pickKey is like the public workload: half of the traffic on a fifth of the
// keys with a Zipf exponent of 0.99, and the rest with 0.6. Popular keys are
// scattered, since customers do not sign up in order of size.
func pickKey() int {
	first, n, exponent := 0, *keys/5, 0.99
	if rand.IntN(2) == 0 {
		first, n, exponent = n, *keys-n, 0.6
	}
	rank := int(math.Pow(rand.Float64()*(math.Pow(float64(n), 1-exponent)-1)+1, 1/(1-exponent)))
	const prime = 2_147_483_647
	return first + rank*prime%n
}

func serve(name string, t *table.Table, m method) {
	var g group
	var waits []time.Duration
	var free, busy time.Duration // when the thread is next idle, and its work so far
	var peakKept int64
	work := func(start time.Duration) {
		took := cpuTime() - start
		free, busy = free+took, busy+took
	}
	batch := make([]int, *rate/1000)
	for now := time.Duration(0); now < *duration; now += time.Millisecond {
		for i := range batch {
			batch[i] = pickKey()
		}
		free = max(free, now)
		start := cpuTime()
		update(t, &g, batch, m)
		work(start)
		waits, peakKept = append(waits, free-now), max(peakKept, m.keptBytes())
		next := now + time.Millisecond
		for worked := true; worked && (free < next || next == *duration); {
			start := cpuTime()
			worked = m.step(float64(next) / float64(*duration))
			work(start)
		}
	}
	slices.Sort(waits)
	fmt.Printf("%-9s %9d %8d %17d %7.2f %14d %10d\n", name, percentile(waits, 50).Microseconds(),
		percentile(waits, 99).Microseconds(), percentile(waits, 100).Microseconds(),
		busy.Seconds(), peakKept/1e6, m.savedBytes()/1e6)
}

func update(t *table.Table, g *group, batch []int, m method) {
	for ids := range slices.Chunk(batch, table.PrefetchKeys) {
		for i := range g.find(t, ids) {
			m.beforeChange(t.Get(&g.keys[i]))
			t.Put(&g.keys[i], valueBytes)[valueBytes-1]++
		}
	}
}
