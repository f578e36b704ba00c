package prefetch

import "unsafe"

// Burst gathers memory that is about to be used, and asks for all of it at once.
//
// Even a prefetch holds the processor up while it walks the page tables, which in a virtual machine takes
// longer than a command. Only walks that begin within a few instructions of each other overlap.
type Burst struct{ addresses []uintptr }

// Add takes the cache line at an address.
func (b *Burst) Add(address uintptr) { b.addresses = append(b.addresses, address) }

// AddRun takes the first three lines of some bytes, or fewer. Whoever reads on from there is followed by the processor itself.
func (b *Burst) AddRun(first uintptr, bytes int) {
	const lineBytes = 64
	last := uintptr(min(bytes-1, 2*lineBytes))
	b.addresses = append(b.addresses, first, first+last/2, first+last) // to name a line twice is cheaper than a branch
}

// AddBytes is AddRun for a slice.
func (b *Burst) AddBytes(bytes []byte) {
	b.AddRun(uintptr(unsafe.Pointer(unsafe.SliceData(bytes))), len(bytes))
}

// AddEnds takes the lines of the first and the last of some bytes.
func (b *Burst) AddEnds(bytes []byte) {
	first := uintptr(unsafe.Pointer(unsafe.SliceData(bytes)))
	b.addresses = append(b.addresses, first, first+uintptr(len(bytes)-1))
}

// Len is how many lines wait.
func (b *Burst) Len() int { return len(b.addresses) }

// Fetch asks for all that was added.
func (b *Burst) Fetch() {
	Each(b.addresses)
	b.addresses = b.addresses[:0]
}

// Each is a Burst of addresses that the caller has gathered. It asks twice, since a busy processor drops some requests.
func Each(addresses []uintptr) {
	if len(addresses) > 0 {
		each(addresses)
		each(addresses)
	}
}
