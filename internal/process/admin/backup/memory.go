package backup

import "runtime/debug"

// A restore runs on a replica's machine, and holds the whole state on Go's heap while it copies that from blocks into chunks.

// collectEagerly keeps the heap from growing to twice the state. That costs little, since the state has no pointers to follow.
func collectEagerly() (undo func()) {
	const percentOfGarbage = 5
	before := debug.SetGCPercent(percentOfGarbage)
	return func() { debug.SetGCPercent(before) }
}

// released counts bytes that have left the heap for a machine's mapped memory, of which the collector knows nothing.
type released int

func (r *released) add(bytes int) {
	const worthReturning = 32 << 20
	*r += released(bytes)
	if *r >= worthReturning {
		*r = 0
		debug.FreeOSMemory()
	}
}
