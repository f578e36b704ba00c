//go:build linux

// Log-writes times ways of making one group of the log durable, with five writers on one disk.
// The ways take turns of 100 ms, so that a noisy disk treats them alike. Run it in a folder on that disk.
package main

import (
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const fileBytes, groupBytes, page = 32 << 20, 40 << 10, 4096

var ways = []struct {
	name      string
	flags     int
	slotPages int
}{
	{"no slot, as the skeleton", 0, 0},
	{"a slot of one page", 0, 1},
	{"a slot of three, as the store", 0, 3},
	{"that, direct", syscall.O_DIRECT, 3},
	{"no slot, direct and synchronous", syscall.O_DIRECT | syscall.O_DSYNC, 0},
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func open(flags int) (fd int) {
	f := must(os.CreateTemp(".", "log-"))
	defer os.Remove(f.Name())
	defer f.Close()
	for range fileBytes >> 18 {
		must(f.Write(make([]byte, 1<<18)))
	}
	must(0, f.Sync())
	return must(syscall.Open(f.Name(), syscall.O_RDWR|flags, 0))
}

func write(start time.Time, note func(way int, took time.Duration)) {
	var files []int
	for _, way := range ways {
		files = append(files, open(way.flags))
	}
	group := must(syscall.Mmap(-1, 0, groupBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE))
	rand.Read(group)
	time.Sleep(time.Until(start))
	for i := 0; time.Since(start) < 12*time.Second; i++ {
		began := time.Now()
		n := int(began.Sub(start)/(100*time.Millisecond)) % len(ways)
		if pages := ways[n].slotPages; pages > 0 {
			must(syscall.Pwrite(files[n], group[:pages*page], int64(fileBytes-(1+i%2)*3*page)))
		}
		must(syscall.Pwrite(files[n], group, int64(i*(groupBytes-page)%(fileBytes-1<<20))))
		if ways[n].flags&syscall.O_DSYNC == 0 {
			must(0, syscall.Fdatasync(files[n]))
		}
		note(n, time.Since(began))
		time.Sleep(100 * time.Microsecond)
	}
}

func main() {
	var writers sync.WaitGroup
	var mu sync.Mutex
	times, start := make([][]time.Duration, len(ways)), time.Now().Add(2*time.Second)
	for range 5 {
		writers.Go(func() {
			write(start, func(way int, took time.Duration) {
				mu.Lock()
				defer mu.Unlock()
				times[way] = append(times[way], took)
			})
		})
	}
	writers.Wait()
	for n, all := range times {
		slices.Sort(all)
		fmt.Printf("%-32s p50 %4d µs, p90 %4d\n", ways[n].name, all[len(all)/2].Microseconds(), all[len(all)*9/10].Microseconds())
	}
}
