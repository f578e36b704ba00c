package leftover

import (
	"encoding/binary"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Count is a number that a file follows with no system call. It is safe for concurrent use. The zero value has no file.
type Count struct {
	mu sync.Mutex
	n  int64
	// mapped is never unmapped, so that it may be used after its file is closed.
	mapped *atomic.Int64
}

// Add changes the number.
func (c *Count) Add(more int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.n += more
	if c.mapped != nil {
		defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
		defer func() { _ = recover() }() // a disk that is full or broken must not end the process
		c.mapped.Store(c.n)
	}
}

// Load returns the number.
func (c *Count) Load() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.n
}

func (c *Count) keepIn(file *os.File) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	// The write takes the page, for which there might be no room once it is mapped.
	if err := binary.Write(file, binary.NativeEndian, c.n); err != nil {
		return err
	}
	page, err := unix.Mmap(int(file.Fd()), 0, binary.Size(c.n), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		c.mapped = (*atomic.Int64)(unsafe.Pointer(&page[0]))
	}
	return err
}
