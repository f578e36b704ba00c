package slot

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
)

// ChildName returns the name of the cluster that a split of another founds. A restored copy of either has another name.
func ChildName(parent, born uint64) uint64 {
	sum := sha256.Sum256(fmt.Append([]byte{0}, parent, born))
	return binary.LittleEndian.Uint64(sum[:]) | 1
}

// family finds out which claims descend from which, by their clusters' names.
type family struct {
	claims []Claim
	// parents has those that have been looked for, with -1 for none.
	parents map[int]int
}

func (f family) parentOf(i int) int {
	if _, known := f.parents[i]; !known {
		child := f.claims[i]
		f.parents[i] = slices.IndexFunc(f.claims, func(c Claim) bool {
			return c.born() < child.born() && ChildName(c.Cluster, child.born()) == child.Cluster
		})
	}
	return f.parents[i]
}

// yields reports that a claim is only late: its own cluster has since given the slots away, and they have come to the heir.
func (f family) yields(late, heir int) bool {
	for parent := f.parentOf(heir); parent >= 0; heir, parent = parent, f.parentOf(parent) {
		if parent == late {
			return f.claims[late].Ownership.VersionOrZero() <= f.claims[heir].born()
		}
	}
	return false
}
