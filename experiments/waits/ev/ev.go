//go:build linux

// Package ev records timed events in a mapped file, in the folder that EV names.
package ev

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Event is at a time of Now. What its numbers mean depends on its kind.
type Event struct{ At, Kind, A, B, C int64 }

// The kinds, which the report lists in the same order.
const (
	Turn = iota + 1
	Propose
	Take
	Sync
	Synced
	Apply
	Job
	Answer
	Work
	Edge
	Parse
	Held
	Round
	Placed
	Breath
)

// Now is the same in every process.
//
//go:linkname Now runtime.nanotime
func Now() int64

var (
	events []Event
	next   atomic.Int64
	on     *int32 = new(int32)
)

func mapped(name string, size int) unsafe.Pointer {
	f, _ := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	f.Truncate(int64(size))
	m, _ := syscall.Mmap(int(f.Fd()), 0, size, 3, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	return unsafe.Pointer(&m[0])
}

func init() {
	dir := os.Getenv("EV")
	if dir == "" || len(os.Args) < 4 || os.Args[1] != "serve" && os.Args[1] != "edge" {
		return
	}
	name := fmt.Sprintf("%s/edge%d", dir, os.Getpid())
	if os.Args[1] == "serve" {
		name = dir + "/serve" + os.Args[3]
	}
	const n = 2 << 20
	events = unsafe.Slice((*Event)(mapped(name, n*40)), n)
	clear(events)
	on = (*int32)(mapped(dir+"/on", 4))
}

// Note does nothing until the file "on" says so.
func Note(kind, a, b, c int64) {
	if atomic.LoadInt32(on) != 0 {
		if i := next.Add(1) - 1; i < int64(len(events)) {
			events[i] = Event{Now(), kind, a, b, c}
		}
	}
}

// Bit is 1 for true.
func Bit(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

// PC returns where a function begins.
func PC[F any](f F) int64 { return **(**int64)(unsafe.Pointer(&f)) }
