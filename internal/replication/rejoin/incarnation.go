package rejoin

import (
	"cmp"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
)

// MaxReplicas is the size of the largest cluster.
const MaxReplicas = 7

// Incarnation numbers one run of a replica, from a start to the next.
//
//	count of starts (32 bits) | the disk's tag (20) | random (12)
//
// The count orders incarnations. The tag tells a replaced disk from its replacement. The random
// bits keep two incarnations apart even if every record of the first is lost. A replica that
// has not reserved its incarnation yet has zero.
type Incarnation uint64

const randomBits = 12

// Named returns the incarnation that a change of members gives a disk. No other can have its count, so it needs no luck.
func Named(count uint32, disk uint64) Incarnation {
	return Incarnation(count)<<32 | Incarnation(uint32(disk)<<randomBits)
}

// Count returns how many incarnations the replica has begun.
func (i Incarnation) Count() uint32 { return uint32(i >> 32) }

func (i Incarnation) disk() uint32 { return uint32(i) >> randomBits }

// OnDisk reports whether the incarnation ran on the folder that has the given Config.Disk.
func (i Incarnation) OnDisk(disk uint64) bool {
	return i.disk() == uint32(disk)<<randomBits>>randomBits
}

// Disk returns a number other than zero that OnDisk cannot tell from the Config.Disk on which the incarnation ran.
func (i Incarnation) Disk() uint64 { return 1<<63 | uint64(i.disk()) }

// void returns a value with i's count that belongs to no incarnation and no disk. Reserving it
// uses the count up without granting it to anybody. It is the highest with that count, so Merge
// keeps it.
func (i Incarnation) void() Incarnation { return i | math.MaxUint32 }

// displaces reports whether i shows that the asker's disk has been replaced: i is on another
// disk, and later than the last incarnation in which the asker's voted. That matters only if
// the asker trusts its disk.
func (i Incarnation) displaces(m *Request) bool {
	return m.Trusted && i.disk() != m.Incarnation.disk() && i.Count() > m.Voted.Count()
}

// Incarnations holds one incarnation for each replica.
type Incarnations [MaxReplicas]Incarnation

// Merge keeps the higher of each.
func (v *Incarnations) Merge(other Incarnations) {
	for r := range v {
		v[r] = max(v[r], other[r])
	}
}

// Write encodes them.
func (v *Incarnations) Write(w *wire.Writer) {
	for _, i := range v {
		w.Uint(uint64(i))
	}
}

// ReadIncarnations reads what Write wrote.
func ReadIncarnations(r *wire.Reader) (v Incarnations) {
	for i := range v {
		v[i] = Incarnation(r.Uint())
	}
	return v
}

// Progress is how far an acceptor's disk has got. It only grows, so a disk
// that is behind a progress it once announced has been rolled back.
type Progress struct {
	Incarnation Incarnation
	Syncs       uint64
}

// Less reports that p is earlier than o.
func (p Progress) Less(o Progress) bool {
	return cmp.Or(cmp.Compare(p.Incarnation, o.Incarnation), cmp.Compare(p.Syncs, o.Syncs)) < 0
}

// Write encodes it.
func (p Progress) Write(w *wire.Writer) {
	w.Uint(uint64(p.Incarnation))
	w.Uint(p.Syncs)
}

// ReadProgress reads what Write wrote.
func ReadProgress(r *wire.Reader) Progress { return Progress{Incarnation(r.Uint()), r.Uint()} }
