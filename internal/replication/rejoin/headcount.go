package rejoin

import (
	"math/bits"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// Any minority of the disks may be old or lost. A quorum must still be a majority without them, or
// it could miss the majority that chose something. Verified disks are not among them, so a majority
// of those is a quorum. Otherwise all the bad disks may be inside it, and only leaving out no sound
// one makes sure of a sound majority: it needs every replica, except those known to have lost their disks.
//
// Lost disks never use up the whole allowance: such a quorum is also one more than a majority. What looks
// lost may be a volume that is not mounted, and the only sound copy of what one old disk has forgotten.
//
// Each unverified replica says for itself which disks are lost, from what it has heard since it started. So
// a loss that was repaired before its own disk was put back is never taken to excuse an absence.

// Set has a bit for each replica.
type Set uint8

// Everybody returns the replicas of a cluster of some size.
func Everybody(replicas int) Set { return 1<<replicas - 1 }

// Has reports whether a replica is in the set.
func (s Set) Has(id int) bool { return s&(1<<id) != 0 }

// Len counts its replicas.
func (s Set) Len() int { return bits.OnesCount8(uint8(s)) }

// Put adds a replica, or takes it out.
func (s *Set) Put(id int, in bool) {
	if *s &^= 1 << id; in {
		*s |= 1 << id
	}
}

// IDs lists its replicas.
func (s Set) IDs() (ids []int) {
	for id := range MaxReplicas {
		if s.Has(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// Write encodes it.
func (s Set) Write(w *wire.Writer) { w.Uint(uint64(s)) }

// ReadSet reads what Write wrote.
func ReadSet(r *wire.Reader) Set { return Set(r.Below(1 << MaxReplicas)) }

// Headcount gathers a quorum.
type Headcount struct {
	present Set
	needs   [MaxReplicas]Set
}

// Add counts a replica. needs is its [Replica.Needs].
func (h *Headcount) Add(id int, needs Set) {
	h.present.Put(id, true)
	h.needs[id] = needs
}

// Heads counts all who are present, verified or not.
func (h Headcount) Heads() int { return h.present.Len() }

// Reaches reports whether a majority is left, whichever minority of the disks is old or lost, and whichever
// single disk is old. It leaves out whoever needs somebody that is absent or left out. So one more
// voice never spoils a quorum, not even the last word of a replica that has lost its disk since.
func (h Headcount) Reaches(majority int) bool {
	for counted := h.present; counted.Len() >= majority; {
		before := counted
		for id, needs := range h.needs {
			if needs&^counted != 0 {
				counted.Put(id, false)
			}
		}
		if counted == before {
			return counted.Len() > majority || h.allVerified(counted)
		}
	}
	return false
}

func (h Headcount) allVerified(some Set) bool {
	for id, needs := range h.needs {
		if some.Has(id) && needs != 0 {
			return false
		}
	}
	return true
}

// without returns the count in which nobody needs a certain replica.
func (h Headcount) without(id int) Headcount {
	for other := range h.needs {
		h.needs[other].Put(id, false)
	}
	return h
}
