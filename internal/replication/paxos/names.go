package paxos

import (
	"cmp"
	"fmt"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/replication/rejoin"
)

// MaxReplicas is the size of the largest cluster.
const MaxReplicas = rejoin.MaxReplicas

// nobody stands where a replica's id is expected and there is none.
const nobody = -1

// LaneID names the lane in which one incarnation of a replica proposes.
type LaneID struct {
	Replica     int
	Incarnation rejoin.Incarnation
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
	return LaneID{r.Below(MaxReplicas), rejoin.Incarnation(r.Uint())}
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
