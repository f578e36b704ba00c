package table

import (
	"sync/atomic"
	"unsafe"
)

const (
	hugePageBytes  = 2 << 20
	warmAheadBytes = 8 * hugePageBytes
)

// warmer touches mapped memory before the table grows into it. The first touch
// of a huge page can take over ten milliseconds in a virtual machine, and no
// command should wait for that. It changes no byte, so it cannot be observed.
type warmer struct {
	memory []byte
	wanted atomic.Int64
	wake   chan struct{}
	done   chan struct{}
}

func startWarmer(memory []byte) *warmer {
	w := &warmer{memory: memory, wake: make(chan struct{}, 1), done: make(chan struct{})}
	go func() {
		defer close(w.done)
		var warm int64
		for range w.wake {
			for ; warm < min(w.wanted.Load(), int64(len(memory))); warm += hugePageBytes {
				touch(memory[warm:])
			}
		}
	}()
	w.keepAheadOf(0)
	return w
}

func (w *warmer) touchAt(offset int64) {
	if offset < int64(len(w.memory)) {
		touch(w.memory[offset:])
	}
}

// touch prefers to leave the work to a system call. A goroutine in a page fault
// cannot be stopped, so a garbage collection that began meanwhile would keep
// every other goroutine waiting for it.
func touch(page []byte) {
	if !populate(page[:1]) {
		// Adding zero is a write that is harmless even if the table got here first.
		atomic.AddUint32((*uint32)(unsafe.Pointer(&page[0])), 0)
	}
}

func (w *warmer) keepAheadOf(usedBytes int) {
	if usedBytes%hugePageBytes != 0 {
		return
	}
	w.wanted.Store(int64(usedBytes) + warmAheadBytes)
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

func (w *warmer) stop() {
	close(w.wake)
	<-w.done
}
