package table

import "unsafe"

// Burst gathers memory that is about to be read, and asks for all of it at once.
//
// Even a prefetch holds the processor up while it walks the page tables, which in a virtual machine takes
// longer than a command. Only walks that begin within a few instructions of each other overlap.
type Burst struct {
	// Nothing is ever read at these, so they may be stale, or lie beyond what they were taken from.
	addresses []uintptr
}

// Add takes the cache line at p.
func (b *Burst) Add(p unsafe.Pointer) { b.addresses = append(b.addresses, uintptr(p)) }

// AddBytes takes the start of some bytes. Whoever reads on from there is followed by the processor itself.
func (b *Burst) AddBytes(bytes []byte) {
	b.addRun(uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), len(bytes))
}

// addRun takes up to 129 bytes. To name a line twice is cheaper than a branch.
func (b *Burst) addRun(first uintptr, bytes int) {
	last := uintptr(min(bytes-1, 2*cacheLineBytes))
	b.addresses = append(b.addresses, first, first+last/2, first+last)
}

// Fetch asks for all that was added, and does not wait for it.
func (b *Burst) Fetch() {
	if len(b.addresses) > 0 {
		prefetchEach(b.addresses)
		b.addresses = b.addresses[:0]
	}
}
