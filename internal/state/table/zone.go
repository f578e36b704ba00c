package table

import (
	"cmp"
	"math/bits"
)

// A walk goes in hash order, and so reads records from all over their slab.
// Over a gigabyte, most of its time would go to waiting for memory and for the
// page tables. So a run of chunks, a zone, has slabs of its own, and a walk
// stays within a few megabytes at a time.
//
// The price is a started page for each slab. That is why only small records
// have zones, and why a small table has few.
const (
	zonedClasses = 128/fineStep + 1 // records of up to 128 bytes
	maxZones     = 64
	zonesShare   = 32 // their started pages take at most one part in this many of the memory
)

// zones is a power of two.
func (c Config) zones() int {
	zones := maxZones
	switch {
	case !c.OffHeap:
		zones = 2 // no gain, but then small tables test the same code
	case c.ExpectedBytes > 0:
		for zones > 1 && int64(zones)*zonedClasses*offHeapPageBytes > c.ExpectedBytes/zonesShare {
			zones /= 2
		}
	}
	return min(zones, c.Chunks, cmp.Or(c.mostZones, maxZones))
}

// slabs holds all the slabs of records.
type slabs struct {
	small [][zonedClasses]slab // by zone
	shift int                  // from a chunk to its zone
	large [classes - zonedClasses]slab
}

func newSlabs(c Config) slabs {
	zones := c.zones()
	return slabs{small: make([][zonedClasses]slab, zones), shift: bits.TrailingZeros(uint(c.Chunks / zones))}
}

// of returns the slab for a chunk's records of one class.
func (s *slabs) of(class, chunk int) *slab {
	if class < zonedClasses {
		return &s.small[chunk>>s.shift][class]
	}
	return &s.large[class-zonedClasses]
}
