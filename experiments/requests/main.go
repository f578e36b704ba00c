//go:build linux

// Requests measures what each request to the disk adds to a write of the log, when five logs write
// to one disk without a pause. Results are in journal entry 1682.
//
//	go run ./experiments/requests -dir /on/the/disk
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const fileBytes, slotBytes, slotsAt = 32 << 20, 12 << 10, 30 << 20

var (
	dir     = flag.String("dir", ".", "where to put 320 MiB of temporary files")
	writers = flag.Int("writers", 5, "logs that share the disk")
	turn    = flag.Duration("turn", 100*time.Millisecond, "length of each of a pattern's five turns")
)

// A writer has one file that it writes through the kernel's cache, and one that it writes directly.
type writer struct {
	cached, direct int
	data           []byte
	at, slot       int64
}

func (w *writer) put(fd, bytes int, at int64) { must(unix.Pwrite(fd, w.data[:bytes], at)) }

func flush(fd int) { must(0, unix.Fdatasync(fd)) }

var patterns = []struct {
	name  string
	write func(w *writer, bytes int)
}{
	{"two syncs", func(w *writer, bytes int) {
		w.put(w.cached, bytes, w.at)
		flush(w.cached)
		w.put(w.cached, 4<<10, w.slot)
		flush(w.cached)
	}},
	{"slots", func(w *writer, bytes int) {
		w.put(w.cached, slotBytes, w.slot)
		w.put(w.cached, bytes, w.at)
		flush(w.cached)
	}},
	{"slots, direct", func(w *writer, bytes int) {
		w.put(w.direct, slotBytes, w.slot)
		w.put(w.direct, bytes, w.at)
		flush(w.direct)
	}},
	{"one place", func(w *writer, bytes int) {
		w.put(w.cached, bytes+slotBytes, w.at)
		flush(w.cached)
	}},
	{"one, direct", func(w *writer, bytes int) {
		w.put(w.direct, bytes+slotBytes, w.at)
		flush(w.direct)
	}},
	{"no flush", func(w *writer, bytes int) { w.put(w.direct, bytes+slotBytes, w.at) }},
}

func main() {
	flag.Parse()
	var all []*writer
	for range *writers {
		data := must(unix.Mmap(-1, 0, 1<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
		rand.Read(data)
		all = append(all, &writer{cached: create(data, 0), direct: create(data, unix.O_DIRECT), data: data})
	}
	lines := make([]string, len(patterns))
	for _, kib := range []int{8, 32, 256} {
		waits := make([][]time.Duration, len(patterns))
		for range 5 {
			for i, p := range patterns {
				waits[i] = append(waits[i], measure(all, p.write, kib<<10)...)
			}
		}
		for i, w := range waits {
			slices.Sort(w)
			lines[i] += fmt.Sprintf(" | %d KiB: %d, %d", kib, w[len(w)/2].Microseconds(), w[len(w)*99/100].Microseconds())
		}
	}
	fmt.Println("p50 and p99 in µs")
	for i, p := range patterns {
		fmt.Printf("%-14s%s\n", p.name, lines[i])
	}
}

func measure(all []*writer, write func(*writer, int), bytes int) []time.Duration {
	waits, until := make([][]time.Duration, len(all)), time.Now().Add(*turn)
	var running sync.WaitGroup
	for i, w := range all {
		running.Go(func() {
			for start := time.Now(); start.Before(until); start = time.Now() {
				w.at, w.slot = (w.at+int64(bytes))%(slotsAt-1<<20), slotsAt+int64(len(waits[i])%2)*slotBytes
				write(w, bytes)
				waits[i] = append(waits[i], time.Since(start))
			}
		})
	}
	running.Wait()
	return slices.Concat(waits...)
}

// create returns a file that has been written once, and has no name.
func create(data []byte, flags int) (fd int) {
	file := must(os.CreateTemp(*dir, "requests"))
	defer os.Remove(file.Name())
	defer file.Close()
	fd = must(unix.Open(file.Name(), unix.O_RDWR|flags, 0))
	for range fileBytes >> 18 {
		must(unix.Write(fd, data[:1<<18]))
	}
	flush(fd)
	return fd
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
