package paxos

import (
	"cmp"
	"fmt"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/wire"
)

// MaxReplicas is the size of the largest cluster.
const MaxReplicas = 7

// nobody stands where a replica's id is expected and there is none.
const nobody = -1

// Incarnation names one life of a replica. The high half counts lives. The low
// half says which disk it was on, and is otherwise random, so that two lives do
// not share a name even if every record of the first is lost. Zero is a life
// that has no name yet.
type Incarnation uint64

// Count returns how many lives the replica has begun.
func (i Incarnation) Count() uint32 { return uint32(i >> 32) }

// randomBits are an incarnation's lowest. Those between them and the count are
// the same for every life on one disk.
const randomBits = 12

func (i Incarnation) disk() uint32 { return uint32(i) >> randomBits }

// void returns a stand-in for i's count that is no life's, and on no disk. It is
// the highest of that count, so that merging keeps it.
func (i Incarnation) void() Incarnation { return i | math.MaxUint32 }

// displaces reports whether i shows that the id has moved to another disk since
// the asker's last voted.
func (i Incarnation) displaces(m *reserve) bool {
	return m.trusted && i.disk() != m.incarnation.disk() && i.Count() > m.voted.Count()
}

// incarnations holds one incarnation for each replica.
type incarnations [MaxReplicas]Incarnation

func (v *incarnations) merge(other incarnations) {
	for r := range v {
		v[r] = max(v[r], other[r])
	}
}

func (v *incarnations) write(w *wire.Writer) {
	for _, i := range v {
		w.Uint(uint64(i))
	}
}

func (v *incarnations) read(r *wire.Reader) {
	for i := range v {
		v[i] = Incarnation(r.Uint())
	}
}

// LaneID names the lane in which one incarnation proposes.
type LaneID struct {
	Replica     int
	Incarnation Incarnation
}

func (l LaneID) compare(o LaneID) int {
	return cmp.Or(cmp.Compare(l.Replica, o.Replica), cmp.Compare(l.Incarnation, o.Incarnation))
}

func (l LaneID) String() string { return fmt.Sprintf("%d.%d", l.Replica, l.Incarnation.Count()) }

func (l LaneID) write(w *wire.Writer) {
	w.Int(l.Replica)
	w.Uint(uint64(l.Incarnation))
}

func readLaneID(r *wire.Reader) LaneID {
	return LaneID{r.Below(MaxReplicas), Incarnation(r.Uint())}
}

// ballot numbers a classic ballot. Its owner includes the incarnation, so a
// replica that has lost its disk cannot use a ballot twice.
type ballot struct {
	round uint64
	owner LaneID
}

func (b ballot) less(o ballot) bool {
	return cmp.Or(cmp.Compare(b.round, o.round), b.owner.compare(o.owner)) < 0
}

func (b ballot) write(w *wire.Writer) {
	w.Uint(b.round)
	b.owner.write(w)
}

func readBallot(r *wire.Reader) ballot { return ballot{r.Uint(), readLaneID(r)} }

// acceptance says that an acceptor holds a ballot's history up to a length.
type acceptance struct {
	ballot ballot
	length uint64
}

func (a acceptance) less(o acceptance) bool {
	return a.ballot.less(o.ballot) || a.ballot == o.ballot && a.length < o.length
}

// progress is how far an acceptor's disk has got. It only grows, so a disk
// that is behind a progress it once announced has been rolled back.
type progress struct {
	incarnation Incarnation
	syncs       uint64
}

func (p progress) less(o progress) bool {
	return cmp.Or(cmp.Compare(p.incarnation, o.incarnation), cmp.Compare(p.syncs, o.syncs)) < 0
}

func (p progress) write(w *wire.Writer) {
	w.Uint(uint64(p.incarnation))
	w.Uint(p.syncs)
}

func readProgress(r *wire.Reader) progress { return progress{Incarnation(r.Uint()), r.Uint()} }
