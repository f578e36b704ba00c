package table

import "unsafe"

// typicalValueBytes is how far past a name to prefetch.
const typicalValueBytes = 24

func prefetchSlots(first, last *slot) { prefetch(unsafe.Pointer(first), unsafe.Pointer(last)) }

func (a *arena) prefetchRecord(at offset, bytes int) {
	last := min(int(at)+bytes, len(a.memory)) - 1
	prefetch(unsafe.Pointer(&a.memory[at]), unsafe.Pointer(&a.memory[last]))
}
