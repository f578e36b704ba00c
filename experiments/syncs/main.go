//go:build linux

// Syncs measures how long five logs on one disk wait for their syncs, for
// several ways of writing a log and of writing snapshots beside it.
//
//	go run ./experiments/syncs -dir /on/the/disk [-only regexp]
//
// The variants take turns, round after round, so that they share whatever else
// the disk is doing. Results are in journal entries 14 and 15.
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"
)

var (
	dir        = flag.String("dir", ".", "where to put about 2 GiB of temporary files")
	only       = flag.String("only", "", "run the variants that match")
	rounds     = flag.Int("rounds", 3, "turns for each variant")
	turn       = flag.Duration("turn", 2*time.Second, "length of a turn")
	writers    = flag.Int("writers", 5, "replicas sharing the disk")
	groupBytes = flag.Int("group-bytes", 9000, "size of a group; each log writes one a millisecond at most")
	snapshotMB = flag.Int("snapshot-mb", 40, "MB a second that each snapshot is paced to")
)

type variant struct {
	name     string
	log      func(dir string) (write func(group []byte), close func())
	snapshot *snapshotter
}

var variants = []variant{
	{name: "growing file", log: rawLog{grow: true}.open},
	{name: "reused, buffered", log: rawLog{}.open},
	{name: "reused, direct", log: rawLog{direct: true}.open},
	{name: "wal, files with holes", log: realLog{}.open},
	{name: "wal, being prepared", log: realLog{prepare: true}.open},
	{name: "wal", log: reusedLog},
	{"beside 64 KiB, fdatasync", reusedLog, &snapshotter{pieceBytes: 64 << 10}},
	{"beside 256 KiB, fdatasync", reusedLog, &snapshotter{pieceBytes: 256 << 10}},
	{"beside 1 MiB, fdatasync", reusedLog, &snapshotter{pieceBytes: 1 << 20}},
	{"beside 16 MiB, fdatasync", reusedLog, &snapshotter{pieceBytes: 16 << 20}},
	{"beside 64 KiB, sync_file_range", reusedLog, &snapshotter{pieceBytes: 64 << 10, ranged: true}},
	{"beside 256 KiB, sync_file_range", reusedLog, &snapshotter{pieceBytes: 256 << 10, ranged: true}},
	{"beside 1 MiB, sync_file_range", reusedLog, &snapshotter{pieceBytes: 1 << 20, ranged: true}},
	{"beside 256 KiB, new file", reusedLog, &snapshotter{pieceBytes: 256 << 10, fresh: true}},
}

type result struct {
	mu            sync.Mutex
	waits         []time.Duration
	p99s          []time.Duration // one for each round
	snapshotBytes int64
}

func main() {
	flag.Parse()
	chosen := slices.DeleteFunc(variants, func(v variant) bool { return !regexp.MustCompile(*only).MatchString(v.name) })
	results := make([]result, len(chosen))
	for range *rounds {
		for _, i := range rand.Perm(len(chosen)) {
			results[i].measure(chosen[i])
		}
	}
	seconds := float64(*rounds**writers) * turn.Seconds()
	fmt.Println("| variant | syncs/s each | p50 | p99 | p99.9 | max | median round's p99 | snapshot MB/s each |")
	for i, v := range chosen {
		r := &results[i]
		fmt.Printf("| %s | %.0f | %v | %v | %v | %v | %v | %.0f |\n", v.name, float64(len(r.waits))/seconds,
			quantile(r.waits, .5), quantile(r.waits, .99), quantile(r.waits, .999), quantile(r.waits, 1),
			quantile(r.p99s, .5), float64(r.snapshotBytes)/seconds/1e6)
	}
}

func (r *result) measure(v variant) {
	before := len(r.waits)
	var ready, done, all sync.WaitGroup
	ready.Add(*writers)
	done.Add(*writers)
	for range *writers {
		all.Go(func() {
			folder := must(os.MkdirTemp(*dir, "syncs"))
			defer os.RemoveAll(folder)
			r.runReplica(v, folder, &ready)
			done.Done()
			done.Wait() // Cleaning up would disturb the others.
		})
	}
	all.Wait()
	r.p99s = append(r.p99s, quantile(r.waits[before:], .99))
}

func (r *result) runReplica(v variant, folder string, ready *sync.WaitGroup) {
	write, closeLog := v.log(folder)
	defer closeLog()
	writeSnapshot := v.snapshot.open(folder)
	ready.Done()
	ready.Wait()
	deadline := time.Now().Add(*turn)
	snapshotBytes := make(chan int64)
	go func() { snapshotBytes <- writeSnapshot(deadline) }()

	var waits []time.Duration
	group := noise(*groupBytes)
	for start := time.Now(); start.Before(deadline); start = time.Now() {
		write(group)
		waits = append(waits, time.Since(start))
		time.Sleep(time.Until(start.Add(time.Millisecond)))
	}
	written := <-snapshotBytes
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waits = append(r.waits, waits...)
	r.snapshotBytes += written
}

func quantile(waits []time.Duration, q float64) time.Duration {
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)-1))].Round(10 * time.Microsecond)
}

func noise(n int) []byte {
	p := make([]byte, n)
	rand.NewChaCha8([32]byte{}).Read(p)
	return p
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
